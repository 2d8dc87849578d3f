package io.ltq.cluster.peer;

import io.ltq.engine.reachability.DocumentScope;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.LinkHint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * Selects, at an owner, the links that one session is certain to request from the pod that has just answered. The owner
 * requests them at once, which saves their round trip between the nodes. See journal/peer-transport.md. Thread-safe.
 */
final class LinkFollower {
    record Link(int requestNumber, String url) {}

    private record HintedRequest(String url, LinkHint hint) {}

    private final ToIntFunction<String> shardFunction;
    private final Map<Integer, HintedRequest> requestsByNumber = new HashMap<>();
    private final Set<String> knownUrls = new HashSet<>();
    private int linkCount;

    LinkFollower(ToIntFunction<String> shardFunction) {
        this.shardFunction = shardFunction;
    }

    synchronized void addHint(int requestNumber, String url, LinkHint hint) {
        requestsByNumber.put(requestNumber, new HintedRequest(url, hint));
        knownUrls.add(url);
    }

    /** Returns the links to follow from the result of a hinted request. Pods of one shard share their owner. */
    synchronized List<Link> selectLinks(int requestNumber, FetchResult result) {
        HintedRequest request = requestsByNumber.remove(requestNumber);

        if (request == null || !(result instanceof FetchResult.Fetched document) || document.projection() == null) {
            return List.of();
        }
        LinkHint hint = request.hint();
        int shard = shardFunction.applyAsInt(request.url());
        List<Link> links = new ArrayList<>();
        for (String object : hint.findTargets(document.body(), request.url())) {
            String url = DocumentScope.findDocumentUrl(object);
            if (url != null
                    && links.size() < LinkHint.MAX_LINK_COUNT
                    && shardFunction.applyAsInt(url) == shard
                    && knownUrls.add(url)) {
                links.add(new Link(RequestNumber.ofFollowedLink(linkCount++, hint.priority()), url));
            }
        }
        return links;
    }
}
