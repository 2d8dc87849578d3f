package io.ltq.system.simulation;

import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the pods have received and served. */
final class PodRecord {
    /** {@code buffered} is whether the request may have waited in a socket buffer while the server was paused. */
    record Arrival(Duration time, String senderAddress, boolean buffered) {}

    record Served(Document document, long lastServedNanos) {}

    final Map<Integer, List<Arrival>> arrivalsByPod = new TreeMap<>();
    final Map<String, Served> servedBySha256 = new HashMap<>();

    void recordArrival(int pod, Arrival arrival) {
        arrivalsByPod.computeIfAbsent(pod, key -> new ArrayList<>()).add(arrival);
    }

    void recordBody(byte[] body, Served served) {
        servedBySha256.put(Hashing.sha256().hashBytes(body).toString(), served);
    }
}
