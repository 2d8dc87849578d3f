package io.ltq.bench.load;

import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads each server's wall clock from {@code /healthz} once a second, on a thread per server. */
final class ClockMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClockMonitor.class);
    private static final int TIMEOUT_MILLIS = 2_000;

    /** Clocks are read in whole milliseconds, so each of two offsets can be wrong by one. */
    private static final int ROUNDING_MILLIS = 2;

    private final Map<URI, ClockOffset> offsetsByServer = new LinkedHashMap<>();
    private final ScheduledExecutorService threads;

    ClockMonitor(List<URI> servers) {
        servers.forEach(server -> offsetsByServer.put(server, new ClockOffset()));
        threads = Executors.newScheduledThreadPool(servers.size());
        offsetsByServer.forEach((server, offset) ->
                threads.scheduleWithFixedDelay(() -> readClock(server, offset), 0, 1, TimeUnit.SECONDS));
    }

    /** Reads each clock a last time. Returns a bound on the difference between any two, or null if one is unknown. */
    @Nullable
    Long measureSkewMillis() {
        LongSummaryStatistics offsetsMillis = new LongSummaryStatistics();
        offsetsMillis.accept(0);
        for (Map.Entry<URI, ClockOffset> server : offsetsByServer.entrySet()) {
            readClock(server.getKey(), server.getValue());
            if (!server.getValue().isMeasured()) {
                LOG.warn("The record has no clock skew, because {} never reported its time", server.getKey());
                return null;
            }
            server.getValue().addBoundsTo(offsetsMillis);
        }
        return offsetsMillis.getMax() - offsetsMillis.getMin() + ROUNDING_MILLIS;
    }

    /** Returns how far the clock of {@code server} is ahead of this process's. */
    long estimateOffsetMillis(URI server) {
        return Objects.requireNonNull(offsetsByServer.get(server)).estimateMillis();
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private static void readClock(URI server, ClockOffset offset) {
        try {
            URLConnection connection = server.resolve("/healthz").toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            long requestEpochMillis = System.currentTimeMillis();
            try (InputStream body = connection.getInputStream()) {
                long serverEpochMillis = connection.getHeaderFieldLong("Ltq-Time", -1);
                if (serverEpochMillis >= 0) {
                    offset.addExchange(requestEpochMillis, serverEpochMillis, System.currentTimeMillis());
                }
                body.readAllBytes();
            }
        } catch (IOException exception) {
            LOG.debug("Cannot read the clock of {}", server, exception);
        }
    }
}
