package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;

import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.SharedPauses;
import io.ltq.fetch.SharedStorageRoots;
import io.ltq.fetch.cache.ResponseInterpreter;
import io.ltq.fetch.http.ResponseHead;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocation;
import io.ltq.fetch.pod.PodLocator;
import io.ltq.fetch.pod.StorageLinks;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the pods of an origin without a pod pattern apart. URLs under no known root share the origin's one limit, which
 * is safe however they divide into pods. Roots are learned from the responses that queries cause anyway; requests of
 * its own, which take permits like any other, are made only while that shared limit delays something. {@link PodContainers}, which is off, would infer further roots.
 */
final class StorageDiscovery {
    private static final Logger LOG = LoggerFactory.getLogger(StorageDiscovery.class);

    private static final String WELL_KNOWN_DESCRIPTION = "/.well-known/solid";
    private static final int MAX_ROOT_DEPTH = 4;
    private static final int MAX_PROBE_DEPTH = 2;
    /** An origin that is not a Solid server gets no more probes than this while it is in use. */
    private static final int MAX_UNSUCCESSFUL_PROBES = 4;

    private static final int MAX_ROOT_COUNT = 50_000;
    private static final int MAX_ROOT_LENGTH = 512;

    private final SchedulerHost host;
    private final RunningClock clock;
    private final PodTable pods;
    private final WaiterOutcomes outcomes;
    private final SharedPauses sharedPauses;
    private final SharedStorageRoots sharedRoots;
    private final PodContainers containers;
    /** Pod keys, least recently used first. */
    private final ObjectLinkedOpenHashSet<String> roots = new ObjectLinkedOpenHashSet<>();

    StorageDiscovery(
            SchedulerHost host,
            RunningClock clock,
            PodTable pods,
            WaiterOutcomes outcomes,
            SharedPauses sharedPauses,
            SharedStorageRoots sharedRoots) {
        this.host = host;
        this.clock = clock;
        this.pods = pods;
        this.outcomes = outcomes;
        this.sharedPauses = sharedPauses;
        this.sharedRoots = sharedRoots;
        containers = new PodContainers(sharedRoots);
    }

    /** Returns the pod of a URL that matches no pod pattern. */
    Pod getOrCreatePod(DocumentUrl url, PodLocation location) {
        String root = findRoot(url);
        if (root == null) {
            root = adoptRoot(url, location);
        }
        return root == null ? getOrCreateOriginPod(location) : pods.getOrCreatePod(root, location);
    }

    /** Returns whether the root of {@code request} was discovered after it had been queued for its origin. */
    boolean belongsToOtherPod(PodRequest request) {
        return isUndiscovered(request) && findRoot(request.url) != null;
    }

    /** Returns the pod of {@code request}, whose root may have been discovered since it was sent. */
    Pod getCurrentPod(PodRequest request) {
        return belongsToOtherPod(request) ? getOrCreatePod(request.url, request.location) : request.pod;
    }

    void inspectResponse(PodRequest request, ResponseHead head) {
        if (!request.location.matchedPattern() && !isUndiscovered(request)) {
            checkInferredRoot(request, head);
        }
        if (!isUndiscovered(request) || findRoot(request.url) != null) {
            return;
        }
        String links = head.getField(ResponseHead.Field.LINK);
        if (links == null) {
            probeAncestors(request);
            return;
        }
        String description = StorageLinks.findDescription(links)
                .map(reference -> ResponseInterpreter.resolveReference(request.url, reference))
                .orElse(null);
        if (request.url.text().endsWith("/") && StorageLinks.declaresStorage(links)) {
            addRoot(request, request.url.text());
        } else if (description == null) {
            probeAncestors(request);
        } else if (description.endsWith(WELL_KNOWN_DESCRIPTION)) {
            addRoot(request, description.substring(0, description.length() - WELL_KNOWN_DESCRIPTION.length()));
        } else {
            sendProbe(request, description, (requestId, result) -> {
                if (result instanceof FetchResult.Fetched fetched) {
                    StorageLinks.listStorages(description, fetched.body()).forEach(root -> addRoot(request, root));
                }
            });
        }
    }

    /** Merges an inferred pod into the storage around its container, if its response names one. That also ends the inference. */
    private void checkInferredRoot(PodRequest request, ResponseHead head) {
        String key = request.pod.getKey();
        String links = head.getField(ResponseHead.Field.LINK);
        if (links == null || sharedRoots.containsRoot(key) || !containers.isInferredRoot(key)) {
            return;
        }
        DocumentUrl root = StorageLinks.findDescription(links)
                .map(reference -> ResponseInterpreter.resolveReference(request.url, reference))
                .filter(description -> description.endsWith(WELL_KNOWN_DESCRIPTION))
                .map(description -> DocumentUrl.parse(
                        description.substring(0, description.length() - WELL_KNOWN_DESCRIPTION.length()) + "/"))
                .orElse(null);
        if (root != null && key.startsWith(PodLocator.toIdentityForm(root).toLowerCase(Locale.ROOT))) {
            containers.withdrawRoot(key);
            roots.remove(key);
            addRoot(request, root.text());
            request.pod.listQueuedRequests().forEach(queued -> queued.endRequest(outcomes::resubmitWaiter));
        }
    }

    private Pod getOrCreateOriginPod(PodLocation location) {
        Pod pod = pods.getOrCreatePod(location);
        if (pod.undiscovered == null) {
            pod.undiscovered = new UndiscoveredOrigin();
        }
        return pod;
    }

    static boolean isUndiscovered(PodRequest request) {
        return request.pod.undiscovered != null && !request.location.matchedPattern();
    }

    /**
     * A pod in use counts as a root even if it was evicted from {@link #roots}, so that it never has two limiters; one of a former
     * pod pattern does not. A root that its former owner has paused counts too.
     */
    private @Nullable String findRoot(DocumentUrl url) {
        for (String prefix : listPrefixKeys(url)) {
            if (roots.contains(prefix) || isDiscoveredPodInUse(prefix) || sharedPauses.hasStorageRoot(prefix)) {
                roots.addAndMoveToLast(prefix);
                return prefix;
            }
        }
        return null;
    }

    private boolean isDiscoveredPodInUse(String key) {
        Pod pod = pods.findPod(key);
        return pod != null && !pod.location.matchedPattern() && !containers.isWithdrawn(key);
    }

    /**
     * Accepts {@code rootIri} only if it is an ancestor of the URL whose response named it. The origin's root keeps the origin's
     * limit, so it is only recorded, for {@link PauseKeeper}.
     */
    private void addRoot(PodRequest request, String rootIri) {
        DocumentUrl rootUrl = DocumentUrl.parse(rootIri);
        String originKey = request.location.podKey();
        if (rootUrl != null && rootUrl.text().equals(originKey + "/") && !sharedRoots.containsRoot(originKey)) {
            sharedRoots.addOwnRoot(originKey);
        }
        List<String> rootKeys = rootUrl == null ? List.of() : listPrefixKeys(rootUrl);
        if (rootKeys.isEmpty()
                || !listPrefixKeys(request.url).contains(rootKeys.get(0))
                || findRoot(request.url) != null) {
            return;
        }
        String key = rootKeys.get(0);
        sharedRoots.addOwnRoot(key);
        splitPod(key, request.location);
        if (isUndiscovered(request) && containers.recordRoot(PodContainers.getParentKey(key))) {
            probeContainer(request, PodContainers.getParentKey(key));
        }
    }

    /** Some servers have a storage around the others. {@link #inspectResponse} has recorded it before the probe's result arrives. */
    private void probeContainer(PodRequest cause, String containerKey) {
        DocumentUrl url = DocumentUrl.parse(containerKey + "/");
        // A key is in lower case and unescaped, so it may name another container than the request's.
        if (url == null || !cause.url.text().startsWith(url.text())) {
            return;
        }
        FetchListener listener = (requestId, result) -> {
            // A private container's 401 or 403 may name no storage although it lies in one.
            boolean confirmed = (result instanceof FetchResult.Fetched
                            || result instanceof FetchResult.NotRdf
                            || result instanceof FetchResult.Absent)
                    && findRoot(url) == null
                    && !sharedRoots.containsRoot(cause.location.podKey());
            containers.endProbe(containerKey, confirmed);
            if (confirmed) {
                LOG.info(
                        "Inferred a pod pattern. To spread its pods over all nodes, add: pod-pattern = {}*/",
                        url.text());
                getOrCreateOriginPod(cause.location).listQueuedRequests().stream()
                        .filter(queued -> queued.url.text().startsWith(url.text()))
                        .forEachOrdered(queued -> queued.endRequest(outcomes::resubmitWaiter));
            }
        };
        if (sendProbe(cause, url.text(), listener)) {
            containers.beginProbe(containerKey);
        }
    }

    /** Returns the root of {@code url} that another owner has discovered or that is inferred, if any, and makes it one of {@link #roots}. */
    private @Nullable String adoptRoot(DocumentUrl url, PodLocation location) {
        for (String prefix : listPrefixKeys(url)) {
            if (sharedRoots.containsRoot(prefix)
                    || (containers.isInferredRoot(prefix) && !sharedRoots.containsRoot(location.podKey()))) {
                splitPod(prefix, location);
                return prefix;
            }
        }
        return null;
    }

    /** Gives the root {@code key} its own limiter, which counts the recent requests that it made under its origin's. */
    private void splitPod(String key, PodLocation location) {
        Pod originPod = getOrCreateOriginPod(location);
        roots.add(key);
        if (roots.size() > MAX_ROOT_COUNT) {
            roots.removeFirst();
        }
        Pod pod = pods.getOrCreatePod(key, location);
        PauseKeeper.inheritPauses(pod, originPod);
        UndiscoveredOrigin undiscovered = requireNonNull(originPod.undiscovered);
        undiscovered.probedUrls.clear();
        undiscovered.chargeRequests(url -> key.equals(findRoot(url)), pod.limiter);
        for (PodRequest queued : originPod.listQueuedRequests()) {
            // A request whose URL spells the root otherwise moves when its turn comes.
            if (queued.url.text().regionMatches(true, 0, key, 0, key.length()) && belongsToOtherPod(queued)) {
                queued.endRequest(outcomes::resubmitWaiter);
            }
        }
    }

    /** Requests the topmost ancestor container not yet probed; {@link #inspectResponse} sees whether it is a root. */
    private void probeAncestors(PodRequest request) {
        String url = request.url.getTextWithoutQuery();
        int end = request.url.pathStart();
        for (int depth = 0; depth < MAX_PROBE_DEPTH; depth++) {
            end = url.indexOf('/', end + 1);
            if (end < 0
                    || end == url.length() - 1
                    || sendProbe(request, url.substring(0, end + 1), (requestId, result) -> {})) {
                return;
            }
        }
    }

    /** Probes only URLs that share the origin's limit, so that {@code listener} runs on this event loop. */
    private boolean sendProbe(PodRequest cause, String iri, FetchListener listener) {
        Set<String> probedUrls = requireNonNull(cause.pod.undiscovered).probedUrls;
        DocumentUrl url = DocumentUrl.parse(iri);
        if (cause.pod.queue == null
                || cause.pod.queue.isEmpty()
                || url == null
                || !cause.locator.locatePod(url).equals(cause.location)
                || probedUrls.size() >= MAX_UNSUCCESSFUL_PROBES
                || !probedUrls.add(iri)) {
            return false;
        }
        FetchListener unlessRelocated = (requestId, result) -> {
            if (cause.locator.equals(host.getLocator())) {
                listener.onResult(requestId, result);
            }
        };
        host.resubmitWaiter(Waiter.createInternal(url, cause.locator, FetchPriority.NEAR_SEED, clock, unlessRelocated));
        return true;
    }

    /** Returns the key of the top-level directory of {@code url}, or null if it has none. */
    static @Nullable String findDirectoryKey(DocumentUrl url) {
        List<String> keys = listPrefixKeys(url);
        return keys.isEmpty() ? null : keys.get(keys.size() - 1);
    }

    /** Returns the pod keys under which {@code url} can lie, longest first. */
    private static List<String> listPrefixKeys(DocumentUrl url) {
        String form = PodLocator.toIdentityForm(url).toLowerCase(Locale.ROOT) + "/";
        List<String> keys = new ArrayList<>();
        int end = form.indexOf('/', url.pathStart() + 1);
        while (end >= 0 && end <= MAX_ROOT_LENGTH && form.charAt(end - 1) != '/' && keys.size() < MAX_ROOT_DEPTH) {
            keys.add(0, form.substring(0, end));
            end = form.indexOf('/', end + 1);
        }
        return keys;
    }
}
