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
public record PodLocation(String podKey, OriginRules rules, boolean matchedPattern, int originIndex) {
    /** Returns the shard. All versions that run in one cluster must compute the same value. */
    public int getShard() {
        return HashCommon.murmurHash3(podKey.hashCode()) & (SendAuthority.SHARD_COUNT - 1);
    }
}
