package io.ltq.cluster.membership.view;

import static java.util.Objects.requireNonNullElse;

import java.util.List;

/**
 * Everything that determines which member is allocated which permits.
 *
 * @param registrations in ascending order of their ids
 * @param podPatternsVersion changes whenever URLs may map to other pods and shards
 * @param futureShards replaces {@code shards} after the present handover
 * @param permitsSplit whether the handover has reached its second stage; see {@link ShardAllocator}. Any other change
 *     returns it to the first
 */
public record Layout(
        int version,
        List<Registration> registrations,
        int podPatternsVersion,
        ShardTable shards,
        ShardTable futureShards,
        boolean permitsSplit) {
    static final Layout EMPTY = new Layout(0, List.of(), 0, ShardTable.EMPTY, ShardTable.EMPTY, false);

    /** A view of format 1 has no shard tables. */
    public Layout {
        shards = requireNonNullElse(shards, ShardTable.EMPTY);
        futureShards = requireNonNullElse(futureShards, ShardTable.EMPTY);
    }

    Layout withRegistrations(List<Registration> newRegistrations) {
        return newRegistrations.equals(registrations)
                ? this
                : new Layout(version, newRegistrations, podPatternsVersion, shards, futureShards, false);
    }

    Layout withShards(ShardTable newShards, ShardTable newFutureShards) {
        return new Layout(version, registrations, podPatternsVersion, newShards, newFutureShards, false);
    }

    /** The shards of the new patterns hold other pods, so the measured tables no longer apply. */
    Layout withNextPodPatterns() {
        return new Layout(version, registrations, podPatternsVersion + 1, ShardTable.EMPTY, ShardTable.EMPTY, false);
    }

    Layout withSplitPermits() {
        return new Layout(version, registrations, podPatternsVersion, shards, futureShards, true);
    }

    Layout withVersion(int newVersion) {
        return new Layout(newVersion, registrations, podPatternsVersion, shards, futureShards, permitsSplit);
    }
}
