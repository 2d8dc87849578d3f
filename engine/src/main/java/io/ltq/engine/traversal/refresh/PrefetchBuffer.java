package io.ltq.engine.traversal.refresh;

import io.ltq.api.Outcome;
import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Holds the results of one query's prefetches until its rule reaches their URLs. Thread-safe. */
final class PrefetchBuffer {
    /** A result beyond this is dropped, and requested again if it is reached. */
    private static final long MAX_RESULT_BYTES = 16 << 20;

    private static final int BYTES_PER_URL = 128;

    private static final int PREFETCHES_PER_POD_SECOND = 5;

    private final UnaryOperator<String> podKeys;
    private final Map<String, Integer> prefetchCountsByPod = new HashMap<>();
    private final Map<String, Integer> sendMillisByUrl = new HashMap<>();
    private final Set<String> reachedUrls = new HashSet<>();
    private final Map<String, FetchResult> resultsByUrl = new HashMap<>();
    private long resultBytes;

    PrefetchBuffer(UnaryOperator<String> podKeys) {
        this.podKeys = podKeys;
    }

    /** Returns false if {@code url} has been prefetched or reached already. */
    synchronized boolean tryStartPrefetch(String url, int nowMillis) {
        if (reachedUrls.contains(url) || sendMillisByUrl.containsKey(url)) {
            return false;
        }
        int earlierCount = prefetchCountsByPod.merge(podKeys.apply(url), 1, Integer::sum) - 1;
        sendMillisByUrl.put(url, nowMillis + 1_000 * (earlierCount / PREFETCHES_PER_POD_SECOND));
        return true;
    }

    /** Returns when the prefetch of {@code url} was sent if its pod was otherwise idle, or else {@code nowMillis}. */
    synchronized int estimateSendMillis(String url, int nowMillis) {
        return Math.min(nowMillis, sendMillisByUrl.getOrDefault(url, nowMillis));
    }

    synchronized int getPrefetchCount() {
        return sendMillisByUrl.size();
    }

    synchronized void addResult(String url, FetchResult result) {
        long byteCount = RetainedDocument.measureResult(url, result);
        if (isFinal(result) && !reachedUrls.contains(url) && resultBytes + byteCount <= MAX_RESULT_BYTES) {
            resultsByUrl.put(url, result);
            resultBytes += byteCount;
        }
    }

    /** Records that the rule has reached {@code url}, and returns its result if that has arrived. */
    synchronized @Nullable FetchResult takeResult(String url) {
        reachedUrls.add(url);
        FetchResult result = resultsByUrl.remove(url);
        resultBytes -= result == null ? 0 : RetainedDocument.measureResult(url, result);
        return result;
    }

    synchronized long getRetainedBytes() {
        return resultBytes + (long) BYTES_PER_URL * (sendMillisByUrl.size() + reachedUrls.size());
    }

    /** Returns false if a request of a higher priority, or with a renewed credential, may get a better result. */
    private static boolean isFinal(FetchResult result) {
        if (result instanceof FetchResult.Missed missed) {
            return missed.reason().getOutcome() == Outcome.FAILED && missed.reason() != Reason.CREDENTIAL_REJECTED;
        }
        return !(result instanceof FetchResult.Fetched fetched && fetched.isAnonymousCopy());
    }
}
