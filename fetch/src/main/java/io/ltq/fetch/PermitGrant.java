package io.ltq.fetch;

import static io.ltq.fetch.SendAuthority.POD_PERMIT_COUNT;

import java.util.stream.IntStream;

/**
 * What this process may send to one pod. The two limits are one value, because a pod's next owner relies on their
 * combination and they can change between two reads.
 *
 * @param permitCount how many permits may be in use; 0 to wait
 * @param maxInTransitCount how many requests may be written but not known to have arrived. Only those can arrive after this
 *     process has lost its authority, so a successor may use the other permits without waiting for the arrival bound
 */
public record PermitGrant(int permitCount, int maxInTransitCount) {
    private static final int VALUE_COUNT = POD_PERMIT_COUNT + 1;
    private static final PermitGrant[] INSTANCES = IntStream.range(0, VALUE_COUNT * VALUE_COUNT)
            .mapToObj(index -> new PermitGrant(index / VALUE_COUNT, index % VALUE_COUNT))
            .toArray(PermitGrant[]::new);

    public static final PermitGrant NONE = of(0, 0);
    public static final PermitGrant ALL = of(POD_PERMIT_COUNT, POD_PERMIT_COUNT);

    /** Returns a shared instance. Both counts must be in [0, {@link SendAuthority#POD_PERMIT_COUNT}]. */
    public static PermitGrant of(int permitCount, int maxInTransitCount) {
        return INSTANCES[permitCount * VALUE_COUNT + maxInTransitCount];
    }

    /** Returns whether this is over half of the permits, which an owner has except during a change of owner. */
    public boolean hasMostPermits() {
        return permitCount > POD_PERMIT_COUNT / 2;
    }

    public PermitGrant limitPermits(int maxPermitCount) {
        return of(Math.min(permitCount, maxPermitCount), maxInTransitCount);
    }

    /** Returns what both this grant and {@code other} allow. */
    public PermitGrant intersectGrant(PermitGrant other) {
        return of(Math.min(permitCount, other.permitCount), Math.min(maxInTransitCount, other.maxInTransitCount));
    }
}
