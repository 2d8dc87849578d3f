package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A pairing heap of requests by {@link PodRequest#promotionNanos}, linked through the requests themselves. Most requests
 * pass through a pod's queue of about four, for which a {@code PriorityQueue} costs three more objects and their cache
 * misses. A heap is denoted by its root. A request is in at most one heap, once.
 */
final class PromotionHeap {
    private PromotionHeap() {}

    /** Returns the heap of both arguments' requests. Of two equal roots, that of {@code first} stays in front. */
    static @Nullable PodRequest mergeHeaps(@Nullable PodRequest first, @Nullable PodRequest second) {
        if (first == null || second == null) {
            return first == null ? second : first;
        }
        boolean isFirstRoot = first.promotionNanos <= second.promotionNanos;
        PodRequest root = isFirstRoot ? first : second;
        PodRequest child = isFirstRoot ? second : first;
        child.heapSibling = root.heapChild;
        root.heapChild = child;
        return root;
    }

    /** Returns the heap without {@code root}. */
    static @Nullable PodRequest removeRoot(PodRequest root) {
        // The children are linked newest first. They are paired in that order, and the pairs merged oldest first.
        PodRequest pairs = null;
        PodRequest newer = root.heapChild;
        root.heapChild = null;
        while (newer != null) {
            PodRequest older = unlinkSibling(newer);
            PodRequest rest = older == null ? null : unlinkSibling(older);
            PodRequest pair = requireNonNull(mergeHeaps(older, newer));
            pair.heapSibling = pairs;
            pairs = pair;
            newer = rest;
        }
        PodRequest merged = null;
        while (pairs != null) {
            PodRequest rest = unlinkSibling(pairs);
            merged = mergeHeaps(merged, pairs);
            pairs = rest;
        }
        return merged;
    }

    /** Returns the requests of the heap at {@code root}, each before those that are below it. */
    static List<PodRequest> listRequests(@Nullable PodRequest root) {
        List<PodRequest> requests = new ArrayList<>();
        if (root != null) {
            requests.add(root);
        }
        for (int index = 0; index < requests.size(); index++) {
            for (PodRequest child = requests.get(index).heapChild; child != null; child = child.heapSibling) {
                requests.add(child);
            }
        }
        return requests;
    }

    private static @Nullable PodRequest unlinkSibling(PodRequest request) {
        PodRequest sibling = request.heapSibling;
        request.heapSibling = null;
        return sibling;
    }
}
