package io.ltq.cluster.membership.view;

import java.util.List;
import java.util.Set;

/**
 * The results of a member's connection probes.
 *
 * @param unreachableOrigins the suspect origins to which the member's last probe could not connect
 * @param unroutedIds the registrations to one of whose {@code unreachableOrigins} the member could connect
 */
public record RouteReport(List<String> unreachableOrigins, Set<Integer> unroutedIds) {
    public static final RouteReport EMPTY = new RouteReport(List.of(), Set.of());
}
