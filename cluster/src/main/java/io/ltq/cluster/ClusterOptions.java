package io.ltq.cluster;

import io.ltq.cluster.membership.MembershipConfig;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The command-line options that tune membership and the peer transport. */
public final class ClusterOptions {
    @Option(
            names = "--lease-ms",
            paramLabel = "MS",
            description =
                    "How long this node may send to pods after a renewal. Its pods fail over 1 s after half of that."
                            + " Raise it if coordinator writes often take more than half of it. Default: ${DEFAULT-VALUE}.")
    private long leaseMs = MembershipConfig.DEFAULT.lease().toMillis();

    @Option(
            names = "--removal-timeout-ms",
            paramLabel = "MS",
            description = "How long a paused node may be silent before it is removed. Default: ${DEFAULT-VALUE}.")
    private long removalTimeoutMs = MembershipConfig.DEFAULT.removalTimeout().toMillis();

    @Option(
            names = "--standby-permits",
            paramLabel = "N",
            description =
                    "Of each pod's 10 permits, those that its next owner may use 3 s before the others. This node has at"
                            + " most the others unanswered at once."
                            + " Default: ${DEFAULT-VALUE}.")
    private int standbyPermitCount = MembershipConfig.DEFAULT.standbyPermitCount();

    /** Throws an {@link IllegalArgumentException} that names an invalid value. */
    public MembershipConfig toMembershipConfig() {
        return new MembershipConfig(
                Duration.ofMillis(leaseMs), Duration.ofMillis(removalTimeoutMs), standbyPermitCount);
    }
}
