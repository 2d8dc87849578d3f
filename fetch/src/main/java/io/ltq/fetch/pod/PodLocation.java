package io.ltq.fetch.pod;

import io.ltq.fetch.SendAuthority;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * The pod of a URL, as far as the fetch policy determines it.
 *
 * @param podKey the pod's root in lower case and without a trailing slash; the origin if no pattern matched
 * @param matchedPattern false if the origin's pods are told apart by storage discovery
 * @param originIndex the origin's index among those that pod patterns name without a wildcard, or -1
 */
public record PodLocation(String podKey, int shard, OriginRules rules, boolean matchedPattern, int originIndex) {
    PodLocation(String podKey, OriginRules rules, boolean matchedPattern, int originIndex) {
        this(podKey, computeShard(podKey), rules, matchedPattern, originIndex);
    }

    /** All versions that run in one cluster must compute the same value. */
    private static int computeShard(String podKey) {
        return HashCommon.murmurHash3(podKey.hashCode()) & (SendAuthority.SHARD_COUNT - 1);
    }
}
