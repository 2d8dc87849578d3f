package io.ltq.fetch.schedule;

import io.ltq.fetch.SharedStorageRoots;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;

/**
 * The containers under which storage roots were discovered, by key. Storages do not overlap, so below a container that lies in no
 * storage, no storage spans two members. Each member then gets a limit of its own without a discovery. See
 * journal/inferred-pod-patterns.md. Confined to the scheduler's event loop.
 */
final class PodContainers {
    /**
     * The system property that turns the inference on. It raises a homepage's coverage at an origin without a pod pattern from 6% to
     * 89% or more. It is off because no request can rule out a storage around the others, which then gets one burst above the pod
     * limit. Turn it on only if every reachable server keeps its storages apart, as the Solid Protocol requires, and declaring the
     * patterns that {@link io.ltq.fetch.PodPatternAdvice} lists is impractical. See journal/inferred-pod-patterns.md.
     */
    static final String INFERENCE_PROPERTY = "ltq.inferPodPatterns";

    /** Fewer roots may be one user's own, and their discovery delays little. */
    private static final int MIN_ROOT_COUNT = 8;

    private static final int MAX_CONTAINER_COUNT = 10_000;

    private static final int PROBING = -1;

    /** The state of a member whose response has named a storage around its container. */
    private static final int WITHDRAWN = -2;

    /** A confirmed container is among these with a trailing slash, which no pod key has, so that the next owner knows it. */
    private final SharedStorageRoots sharedRoots;

    /** The number of roots, {@link #PROBING} or {@link #WITHDRAWN}; the least recently changed is first. */
    private final Object2IntLinkedOpenHashMap<String> statesByKey = new Object2IntLinkedOpenHashMap<>();

    PodContainers(SharedStorageRoots sharedRoots) {
        this.sharedRoots = sharedRoots;
    }

    static String getParentKey(String key) {
        return key.substring(0, key.lastIndexOf('/'));
    }

    /** Counts a root directly below {@code containerKey}, and returns whether that container is to be probed. */
    boolean recordRoot(String containerKey) {
        if (!Boolean.getBoolean(INFERENCE_PROPERTY)) {
            return false;
        }
        int state = statesByKey.getInt(containerKey);
        setState(containerKey, state < 0 ? state : Math.min(state + 1, MIN_ROOT_COUNT));
        return state + 1 >= MIN_ROOT_COUNT;
    }

    void beginProbe(String containerKey) {
        statesByKey.replace(containerKey, PROBING);
    }

    /** Without {@code confirmed}, the container is probed again after as many further roots. */
    void endProbe(String containerKey, boolean confirmed) {
        statesByKey.replace(containerKey, 0);
        if (confirmed) {
            sharedRoots.addOwnRoot(containerKey + "/");
        }
    }

    /** Returns whether {@code key} is a member of a confirmed container, and not itself known to hold storages. */
    boolean isInferredRoot(String key) {
        return sharedRoots.containsRoot(getParentKey(key) + "/") && !statesByKey.containsKey(key);
    }

    void withdrawRoot(String key) {
        setState(key, WITHDRAWN);
    }

    boolean isWithdrawn(String key) {
        return statesByKey.getInt(key) == WITHDRAWN;
    }

    private void setState(String key, int state) {
        statesByKey.putAndMoveToLast(key, state);
        if (statesByKey.size() > MAX_CONTAINER_COUNT) {
            statesByKey.removeFirstInt();
        }
    }
}
