package io.ltq.cluster.membership;

import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Registration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Groups failed members into failures. Overload stalls members at random, so the failure of all members of a zone has one
 * cause: it counts once in the damping of removals, and its members are removed together.
 */
final class FailureGroups {
    private FailureGroups() {}

    /** Returns one group per zone of {@code view} that is wholly among {@code failed}, and one per other failed member. */
    static List<List<Registration>> groupFailures(ClusterView view, List<Registration> failed) {
        if (failed.isEmpty()) {
            return List.of();
        }
        Set<Integer> failedIds = failed.stream().map(Registration::id).collect(Collectors.toSet());
        Set<String> survivingZones = new HashSet<>();
        for (Registration registration : view.listRegistrations()) {
            String zone = registration.member().zone();
            if (zone != null && !failedIds.contains(registration.id())) {
                survivingZones.add(zone);
            }
        }
        Map<Object, List<Registration>> groups = new LinkedHashMap<>();
        for (Registration registration : failed) {
            String zone = registration.member().zone();
            Object cause = zone == null || survivingZones.contains(zone) ? registration : zone;
            groups.computeIfAbsent(cause, key -> new ArrayList<>()).add(registration);
        }
        return List.copyOf(groups.values());
    }
}
