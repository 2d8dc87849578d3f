package io.ltq.cluster.membership;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.VersionedPolicy;
import io.ltq.fetch.FetchPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The policy changes requested at this node. Each is decided by the views that follow, since the outcome of a write
 * may be unknown. Confined to the membership thread.
 */
final class PolicyUpdates {

    private record Request(
            int expectedVersion, FetchPolicy policy, long deadlineNanos, CompletableFuture<Boolean> result) {}

    private final List<Request> requests = new ArrayList<>();

    /** The future tells whether {@code policy} replaced version {@code expectedVersion}. */
    CompletableFuture<Boolean> addRequest(int expectedVersion, FetchPolicy policy, long nowNanos) {
        Request request = new Request(
                expectedVersion,
                policy,
                nowNanos + ClusterTimes.COORDINATOR_TIMEOUT.toNanos(),
                new CompletableFuture<>());
        requests.add(request);
        return request.result();
    }

    void completeRequests(VersionedPolicy current, long nowNanos) {
        for (Request request : requests) {
            if (current.version() != request.expectedVersion()) {
                request.result()
                        .complete(current.equals(new VersionedPolicy(request.expectedVersion() + 1, request.policy())));
            } else if (nowNanos - request.deadlineNanos() >= 0) {
                request.result()
                        .completeExceptionally(new LtqException(
                                ErrorCode.UNAVAILABLE,
                                "the coordinators did not confirm the policy within "
                                        + ClusterTimes.COORDINATOR_TIMEOUT.toSeconds()
                                        + " s; it may still take effect"));
            }
        }
        requests.removeIf(request -> request.result().isDone());
    }

    /** Returns {@code view} with the first applicable request applied. */
    ClusterView applyRequest(ClusterView view) {
        return requests.stream()
                .filter(request -> request.expectedVersion() == view.policy().version())
                .findFirst()
                .map(request -> view.withUpdatedPolicy(request.policy()))
                .orElse(view);
    }
}
