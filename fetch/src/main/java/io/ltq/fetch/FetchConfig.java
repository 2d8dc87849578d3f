package io.ltq.fetch;

import static io.ltq.fetch.FetchTimes.MAX_TICK_NANOS;

import com.sun.management.UnixOperatingSystemMXBean;
import io.ltq.engine.rdf.jsonld.PreloadedContexts;
import io.ltq.fetch.pod.OriginSet;
import java.lang.management.ManagementFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;

/**
 * The fetch settings that may differ between nodes.
 *
 * @param cacheBytes the bound on stored responses
 * @param maxDocumentBytes the bound on one body, before and after content decoding
 * @param maxConnections the bound on connections to all pod servers
 * @param maxFlushInterval the longest time for which a busy event loop collects requests before it writes them
 * @param hedgeDelay after how long an unanswered request is repeated with a spare permit; zero for never.
 *     It ends a homepage 9-19% sooner where slow responses are independent. It is off by default because it adds
 *     requests and holds a second connection to every stalled pod; turn it on for HTTP/2 pods, a little above their
 *     usual response times, if CPU is spare. See journal/hedging.md
 * @param extraCaCertificates certificates to trust in addition to the platform's
 * @param directOrigins origins whose HTTP/2 connections end at the pod server itself. A request has reached such a pod
 *     once a later one is answered, so its permit is free sooner by about a response time, and fewer queries wait for
 *     one. None by default, because a proxy may forward requests out of order, and its pods could then see more than
 *     the limit; list the servers that you know to have no proxy. See journal/background-requests.md
 */
public record FetchConfig(
        long cacheBytes,
        int maxDocumentBytes,
        int maxConnections,
        Duration maxFlushInterval,
        Duration hedgeDelay,
        List<X509Certificate> extraCaCertificates,
        OriginSet directOrigins,
        DemandThresholds thresholds,
        PreloadedContexts jsonLdContexts) {
    static final int MIB = 1024 * 1024;

    private static final int MAX_DOCUMENT_MIB = 1024;

    /** How long a credential or a document stays in memory at most after its last use. */
    public static final Duration CACHE_IDLE_TIMEOUT = Duration.ofMinutes(5);

    /** A backlog of fewer users at a pod waits for its deadlines instead of being shed. */
    public static final int MIN_SHEDDING_USER_COUNT = 4;

    public static final FetchConfig DEFAULT = new FetchConfig(
            Math.min(512L * MIB, Runtime.getRuntime().maxMemory() / 16),
            32 * MIB,
            computeDefaultMaxConnections(),
            Duration.ofMillis(20),
            Duration.ZERO,
            List.of());

    public FetchConfig {
        requireRange(
                "The cache size in bytes", cacheBytes, 0, Runtime.getRuntime().maxMemory() / 2);
        requireRange("The maximum document size in bytes", maxDocumentBytes, 1, MAX_DOCUMENT_MIB * (long) MIB);
        requireRange("The maximum number of pod connections", maxConnections, 1, Integer.MAX_VALUE);
        requireRange(
                "The flush interval in milliseconds",
                maxFlushInterval.toMillis(),
                0,
                Duration.ofNanos(MAX_TICK_NANOS).toMillis());
        requireRange("The hedge delay in milliseconds", hedgeDelay.toMillis(), 0, Integer.MAX_VALUE);
        extraCaCertificates = List.copyOf(extraCaCertificates);
    }

    /** Creates settings under which every pod server may be behind a proxy. */
    public FetchConfig(
            long cacheBytes,
            int maxDocumentBytes,
            int maxConnections,
            Duration maxFlushInterval,
            Duration hedgeDelay,
            List<X509Certificate> extraCaCertificates) {
        this(
                cacheBytes,
                maxDocumentBytes,
                maxConnections,
                maxFlushInterval,
                hedgeDelay,
                extraCaCertificates,
                List.of());
    }

    /** Parses {@code directOrigins}, whose hosts may contain wildcards. */
    public FetchConfig(
            long cacheBytes,
            int maxDocumentBytes,
            int maxConnections,
            Duration maxFlushInterval,
            Duration hedgeDelay,
            List<X509Certificate> extraCaCertificates,
            List<String> directOrigins) {
        this(
                cacheBytes,
                maxDocumentBytes,
                maxConnections,
                maxFlushInterval,
                hedgeDelay,
                extraCaCertificates,
                new OriginSet(directOrigins, "--direct-origin"),
                DemandThresholds.DEFAULT,
                PreloadedContexts.DEFAULT);
    }

    public FetchConfig withThresholds(DemandThresholds newThresholds) {
        return new FetchConfig(
                cacheBytes,
                maxDocumentBytes,
                maxConnections,
                maxFlushInterval,
                hedgeDelay,
                extraCaCertificates,
                directOrigins,
                newThresholds,
                jsonLdContexts);
    }

    public FetchConfig withJsonLdContexts(PreloadedContexts newContexts) {
        return new FetchConfig(
                cacheBytes,
                maxDocumentBytes,
                maxConnections,
                maxFlushInterval,
                hedgeDelay,
                extraCaCertificates,
                directOrigins,
                thresholds,
                newContexts);
    }

    /** Leaves an eighth of the descriptors to clients, peers and files, and stays within Linux's ephemeral ports. */
    private static int computeDefaultMaxConnections() {
        long descriptorLimit = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : 8192;
        return (int) Math.min(descriptorLimit / 8 * 7, 28_000);
    }

    private static void requireRange(String description, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(description + " must be in [" + min + ", " + max + "], got " + value);
        }
    }
}
