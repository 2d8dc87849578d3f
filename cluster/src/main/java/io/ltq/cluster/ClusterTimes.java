package io.ltq.cluster;

import java.time.Duration;

/** The time scales by which the processes of a cluster wait for each other, on every port. See journal/duration-constants.md. */
public final class ClusterTimes {
    /** The pause before a failed attempt is repeated, or an awaited condition is read again. */
    public static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

    /** How often a node checks that its peers, its lease and its ledger are still usable. */
    public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    /** What a node repeats on every tick or two, such as a heartbeat or a report, has ceased once it is missing for this long. */
    public static final Duration SIGNAL_LIFETIME = Duration.ofMillis(500);

    /** After this long, a TCP connection attempt is given up for a new one. */
    public static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);

    /** A process from which something is due, and that sends nothing for this long, counts as lost, also during a shutdown. */
    public static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(2);

    /** Long enough for a cold JVM to complete a TLS handshake with every peer. */
    public static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);

    /** How long sessions and operations wait for the coordinators. It outlasts a leader election. */
    public static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(6);

    /** For how long a ledger or a bookie's file takes new results. Each is deleted as a whole, so this delays their deletion. */
    public static final Duration LOG_SEGMENT_DURATION = Duration.ofSeconds(15);

    private ClusterTimes() {}
}
