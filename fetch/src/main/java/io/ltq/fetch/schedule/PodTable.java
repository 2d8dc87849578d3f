package io.ltq.fetch.schedule;

import io.ltq.fetch.HashIndex;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.pod.PodLocation;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The pods of one event loop that are in use. A pod is identified by the keyed 64-bit hash of its key, which saves the
 * comparison of two strings per request. Two pods whose hashes collide would share one limit. Confined to that loop.
 */
final class PodTable {
    private final HashIndex<Pod> pods = new HashIndex<>();
    private final TimingWheel wheel;
    private final SendAuthority authority;

    private final Set<String> keys = new AbstractSet<>() {
        @Override
        public int size() {
            return pods.size();
        }

        @Override
        public boolean contains(@Nullable Object key) {
            return key instanceof String podKey && findPod(podKey) != null;
        }

        @Override
        public Iterator<String> iterator() {
            return pods.values().stream().map(Pod::getKey).iterator();
        }
    };

    PodTable(TimingWheel wheel, SendAuthority authority) {
        this.wheel = wheel;
        this.authority = authority;
    }

    int loadSlot(long keyHash) {
        return pods.loadSlot(keyHash);
    }

    @Nullable
    Pod findPod(long keyHash) {
        return pods.get(keyHash);
    }

    @Nullable
    Pod findPod(String key) {
        return findPod(PodLocation.hashKey(key));
    }

    /** Returns the pod that {@code location} names, which becomes its {@link Pod#location}. */
    Pod getOrCreatePod(PodLocation location) {
        return getOrCreatePod(location.keyHash(), null, location);
    }

    /** As {@link #getOrCreatePod(PodLocation)}, for a storage root that was discovered at {@code location}. */
    Pod getOrCreatePod(String rootKey, PodLocation location) {
        return getOrCreatePod(PodLocation.hashKey(rootKey), rootKey, location);
    }

    /** Returns a view of the pods' keys, in no reproducible order. */
    Set<String> getKeys() {
        return keys;
    }

    void removePod(Pod pod) {
        pods.remove(pod.keyHash, pod);
    }

    private Pod getOrCreatePod(long keyHash, @Nullable String rootKey, PodLocation location) {
        Pod pod = pods.get(keyHash);
        if (pod == null) {
            pod = new Pod(keyHash, authority.getRequestRate(location.rules().origin()), rootKey, location);
            pods.put(keyHash, pod);
            wheel.schedulePod(pod);
        } else {
            pod.setLocation(rootKey, location);
        }
        return pod;
    }
}
