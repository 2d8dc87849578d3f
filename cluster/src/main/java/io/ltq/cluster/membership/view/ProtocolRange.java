package io.ltq.cluster.membership.view;

/** The versions of the peer protocol that a node supports, from {@code minVersion} to {@code maxVersion} inclusive. */
public record ProtocolRange(int minVersion, int maxVersion) {
    /** The range of a member of a release before 0.4.0, which published none and cannot read the present view. */
    public static final ProtocolRange UNPUBLISHED = new ProtocolRange(0, 0);

    public ProtocolRange {
        if (minVersion > maxVersion) {
            throw new IllegalArgumentException(
                    "minVersion must be at most maxVersion " + maxVersion + ", got " + minVersion);
        }
    }

    /** Ranges that overlap pairwise have a version in common. */
    public boolean overlaps(ProtocolRange other) {
        return minVersion <= other.maxVersion && other.minVersion <= maxVersion;
    }

    @Override
    public String toString() {
        return minVersion == maxVersion ? "version " + minVersion : "versions " + minVersion + " to " + maxVersion;
    }
}
