package io.ltq.cluster.membership.view;

import java.util.List;

/**
 * Everything that determines which member is allocated which permits.
 *
 * @param registrations in the order of joining
 * @param podPatternsVersion changes whenever URLs may map to other pods and shards
 * @param originShardCount how many shards, from shard 0 on, are large enough that members need equal numbers of them
 */
public record Layout(int version, List<Registration> registrations, int podPatternsVersion, int originShardCount) {}
