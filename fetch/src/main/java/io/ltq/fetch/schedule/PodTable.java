package io.ltq.fetch.schedule;

import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.pod.PodLocation;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The pods of one event loop that are in use. Confined to that loop. */
final class PodTable {
    private final Map<String, Pod> pods = new HashMap<>();
    private final TimingWheel wheel;
    private final SendAuthority authority;

    PodTable(TimingWheel wheel, SendAuthority authority) {
        this.wheel = wheel;
        this.authority = authority;
    }

    @Nullable
    Pod findPod(String key) {
        return pods.get(key);
    }

    /** Afterwards {@link Pod#location} equals {@code location}. */
    Pod getOrCreatePod(String key, PodLocation location) {
        Pod pod = pods.get(key);
        if (pod == null) {
            int requestRate = authority.getRequestRate(location.rules().origin());
            pod = new Pod(key, location, new PermitLimiter(requestRate));
            pods.put(key, pod);
            wheel.schedulePod(pod);
        } else if (!pod.location.equals(location)) {
            pod.location = location;
        }
        return pod;
    }

    Set<String> getKeys() {
        return Collections.unmodifiableSet(pods.keySet());
    }

    void removePod(Pod pod) {
        pods.remove(pod.key, pod);
    }
}
