package io.ltq.fetch.pod;

/**
 * The pod of a URL, as far as the fetch policy determines it.
 *
 * @param podKey the pod's root in lower case and without a trailing slash; the origin if no pattern matched
 * @param matchedPattern false if the origin's pods are told apart by storage discovery
 * @param originIndex the origin's index among those that pod patterns name without a wildcard, or -1
 */
public record PodLocation(String podKey, int shard, OriginRules rules, boolean matchedPattern, int originIndex) {}
