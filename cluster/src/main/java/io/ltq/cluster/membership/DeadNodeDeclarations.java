package io.ltq.cluster.membership;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.membership.view.ClusterView;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The nodes that an operator has declared dead at this node, which frees the permit that is held back in case they are only
 * paused. A declaration covers the registrations that had been removed when it was made, so never a later process.
 * Confined to the membership thread.
 */
final class DeadNodeDeclarations {
    private record Declaration(
            String clusterId, Set<Integer> ids, long deadlineNanos, CompletableFuture<Boolean> result) {
        ClusterView applyTo(ClusterView view) {
            return view.clusterId().equals(clusterId) ? view.withStoppedSenders(ids) : view;
        }
    }

    private final List<Declaration> declarations = new ArrayList<>();

    /** The future tells whether a permit was held back for {@code nodeId}, once a view no longer does. */
    CompletableFuture<Boolean> addDeclaration(ClusterView view, String nodeId, long nowNanos) {
        if (view.listRegistrations().stream()
                .anyMatch(member -> member.member().nodeId().equals(nodeId))) {
            return CompletableFuture.failedFuture(new LtqException(
                    ErrorCode.INVALID_REQUEST,
                    "node " + nodeId + " is a member; stop it, and repeat this once the cluster lists it as down"));
        }
        Declaration declaration = new Declaration(
                view.clusterId(),
                view.collectUnstoppedSenderIds(nodeId),
                nowNanos + ClusterTimes.COORDINATOR_TIMEOUT.toNanos(),
                new CompletableFuture<>());
        declarations.add(declaration);
        return declaration.result();
    }

    void completeDeclarations(ClusterView view, long nowNanos) {
        for (Declaration declaration : declarations) {
            if (declaration.applyTo(view).equals(view)) {
                declaration.result().complete(!declaration.ids().isEmpty());
            } else if (nowNanos - declaration.deadlineNanos() >= 0) {
                declaration
                        .result()
                        .completeExceptionally(new LtqException(
                                ErrorCode.UNAVAILABLE,
                                "the coordinators did not confirm the declaration within "
                                        + ClusterTimes.COORDINATOR_TIMEOUT.toSeconds() + " s; repeat it"));
            }
        }
        declarations.removeIf(declaration -> declaration.result().isDone());
    }

    ClusterView applyDeclarations(ClusterView view) {
        ClusterView updated = view;
        for (Declaration declaration : declarations) {
            updated = declaration.applyTo(updated);
        }
        return updated;
    }
}
