package io.ltq.simulator.world;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;

/**
 * Determines a world, apart from its network addresses.
 *
 * @param podCount the number of pods; 5,000 for each query per second gives the reference load per pod
 * @param followLimit the maximum number of ordinary follows per user, for tests that need small homepages; 0 for the
 *     reference sizes
 * @param failureOriginEpochMillis the time from which the schedule of failing pods counts, so that a later run can repeat it
 */
public record WorldSettings(
        long seed, int podCount, Set<Variant> variants, int followLimit, long failureOriginEpochMillis) {
    public static final long DEFAULT_SEED = 1;
    public static final int DEFAULT_POD_COUNT = 2_000_000;

    /** The largest homepage needs this many pods. */
    public static final int MIN_POD_COUNT = 5_000;

    /** Paths and client ids have pod numbers of at most eight digits. No memory is used per pod. */
    public static final int MAX_POD_COUNT = 100_000_000;

    /** {@link Variant#ORIGIN_PER_POD} has this many loopback addresses to assign. */
    private static final int MAX_ORIGIN_PER_POD_COUNT = 16_000_000;

    public WorldSettings {
        if (podCount < MIN_POD_COUNT || podCount > MAX_POD_COUNT) {
            throw new IllegalArgumentException(
                    "podCount must be in [" + MIN_POD_COUNT + ", " + MAX_POD_COUNT + "], got " + podCount);
        }
        if (variants.contains(Variant.ORIGIN_PER_POD) && podCount > MAX_ORIGIN_PER_POD_COUNT) {
            throw new IllegalArgumentException(
                    "podCount must be at most " + MAX_ORIGIN_PER_POD_COUNT + " with origin-per-pod, got " + podCount);
        }
        if (followLimit < 0) {
            throw new IllegalArgumentException("followLimit must not be negative, got " + followLimit);
        }
        variants = variants.isEmpty() ? Set.of() : Collections.unmodifiableSet(EnumSet.copyOf(variants));
    }

    public WorldSettings(long seed, int podCount, Set<Variant> variants, int followLimit) {
        this(seed, podCount, variants, followLimit, 0);
    }

    /** Returns the settings of the reference world with {@code variants}. */
    public static WorldSettings of(Variant... variants) {
        return new WorldSettings(DEFAULT_SEED, DEFAULT_POD_COUNT, Set.of(variants), 0);
    }

    public WorldSettings withSeed(long newSeed) {
        return new WorldSettings(newSeed, podCount, variants, followLimit, failureOriginEpochMillis);
    }

    public WorldSettings withPodCount(int newPodCount) {
        return new WorldSettings(seed, newPodCount, variants, followLimit, failureOriginEpochMillis);
    }

    public WorldSettings withFollowLimit(int newFollowLimit) {
        return new WorldSettings(seed, podCount, variants, newFollowLimit, failureOriginEpochMillis);
    }

    public WorldSettings withFailureOrigin(long epochMillis) {
        return new WorldSettings(seed, podCount, variants, followLimit, epochMillis);
    }

    public boolean hasVariant(Variant variant) {
        return variants.contains(variant);
    }

    /** Returns the revision of documents and permissions at {@code epochMillis}; always 0 without live edits. */
    int getRevision(long epochMillis) {
        return hasVariant(Variant.LIVE_EDITS) ? Math.floorMod(epochMillis / 1_000, 1_000_000_000) + 1 : 0;
    }
}
