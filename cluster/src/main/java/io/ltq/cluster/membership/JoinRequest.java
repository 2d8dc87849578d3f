package io.ltq.cluster.membership;

import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Registration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A node's request to be added to the view, which it has checked against the view that it last read. The request may reach
 * the supervisor late or twice, also after the node has stopped, so the supervisor checks what may have changed since.
 *
 * @param applicant the node's future registration, without an id
 * @param lastRegistrationId that of the view that the node read
 * @param policyVersion that of the view that the node read
 */
record JoinRequest(Registration applicant, int lastRegistrationId, int policyVersion) {
    /** Returns those of {@code requests} that can be granted together in {@code view}. */
    static List<JoinRequest> selectAdmissible(List<JoinRequest> requests, ClusterView view) {
        List<JoinRequest> admissible = new ArrayList<>();
        for (JoinRequest request : requests) {
            if (request.isAdmissible(view) && admissible.stream().noneMatch(request::conflictsWith)) {
                admissible.add(request);
            }
        }
        return admissible;
    }

    /** Returns whether the running member {@code other}, at another address, rules out the join of {@code applicant}. */
    static boolean isIncompatible(Registration applicant, Registration other) {
        return other.member().nodeId().equals(applicant.member().nodeId())
                || !other.peerProtocols().overlaps(applicant.peerProtocols());
    }

    /** Returns a name that differs between processes. */
    String formatName() {
        return applicant.member().nodeId() + "-" + applicant.member().incarnation();
    }

    /**
     * A join declares all registrations at its address stopped. The applicant knows that only of those that it has seen: a
     * later one may be its own or its successor's.
     */
    private boolean isAdmissible(ClusterView view) {
        boolean isOutdated = Stream.concat(
                        Stream.of(view.layout()), view.retiredLayouts().stream().map(retired -> retired.layout()))
                .flatMap(layout -> layout.registrations().stream())
                .anyMatch(other -> other.id() > lastRegistrationId && other.hasAddressOf(applicant.member()));
        return !isOutdated
                && policyVersion == view.policy().version()
                && view.listRegistrations().stream()
                        .noneMatch(
                                other -> !other.hasAddressOf(applicant.member()) && isIncompatible(applicant, other));
    }

    private boolean conflictsWith(JoinRequest other) {
        return other.applicant.hasAddressOf(applicant.member()) || isIncompatible(applicant, other.applicant);
    }
}
