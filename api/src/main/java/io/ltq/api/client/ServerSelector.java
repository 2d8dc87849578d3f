package io.ltq.api.client;

import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Selects servers round-robin. A server that did not answer gets one request per {@link #PROBE_INTERVAL_NANOS} until
 * it answers again, unless no other server is left, so that a paused node delays few requests. Thread-safe.
 */
final class ServerSelector {
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int SERVERS_PER_UNREADY_SERVER = 5;

    private final List<URI> servers;
    private final Map<URI, Long> nextProbeNanos = new HashMap<>();
    private int index;

    ServerSelector(List<URI> servers) {
        this.servers = servers;
        this.index = ThreadLocalRandom.current().nextInt(servers.size());
    }

    synchronized URI selectServer() {
        long nowNanos = System.nanoTime();
        for (int count = 0; count < servers.size(); count++) {
            URI server = advanceIndex();
            Long probeNanos = nextProbeNanos.get(server);
            if (probeNanos == null) {
                return server;
            }
            if (nowNanos - probeNanos >= 0) {
                recordFailure(server);
                return server;
            }
        }
        return advanceIndex();
    }

    synchronized void recordFailure(URI server) {
        nextProbeNanos.put(server, System.nanoTime() + PROBE_INTERVAL_NANOS);
    }

    /** Records that {@code server} cannot start queries. If many cannot, the cause is shared and they recover together. */
    synchronized void recordUnready(URI server) {
        if (nextProbeNanos.size() < servers.size() / SERVERS_PER_UNREADY_SERVER) {
            recordFailure(server);
        }
    }

    synchronized void recordResponse(URI server) {
        nextProbeNanos.remove(server);
    }

    private URI advanceIndex() {
        index = (index + 1) % servers.size();
        return servers.get(index);
    }
}
