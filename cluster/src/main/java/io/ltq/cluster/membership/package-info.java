/**
 * Who is in the cluster, which node owns which pods, and the lease under which it may send to them.
 *
 * <p>A member is removed if it stops renewing its lease ({@code FailureDetector}), renews it too late ({@code
 * LateRenewalDetector}) or has the most broken peer connections ({@code PartitionResolver}). Safety depends on none of
 * these detectors, only on the lease. Only monotonic clocks are used, and no clock value leaves its node.
 *
 * <p>One member, the {@code Supervisor}, reads all heartbeats and changes the view for the others.
 *
 * <p>After a lease has ended, its permits pass to the next owner in stages:
 *
 * <ol>
 *   <li>For one second, every request of the old owner still counts at the pod.
 *   <li>Then only its unanswered requests can count, so the standby permits are free. The old owner leaves them
 *       unused in the second half of a lease, so that second counts from the middle of the lease.
 *   <li>One second after the arrival bound, the others are free, except one: the old owner may be paused between its
 *       lease check and a socket write.
 *   <li>That permit is free once the old owner confirms the new view, rejoins, is replaced at its address or is
 *       declared dead, and at the latest after {@code PermitTable.MAX_HOLDBACK_DURATION}.
 * </ol>
 *
 * <p>At each origin, the third stage also waits for a response that shows that its server is not paused ({@code
 * FormerOwners}).
 *
 * <p>docs/guarantees.md lists the assumptions.
 */
@NullMarked
package io.ltq.cluster.membership;

import org.jspecify.annotations.NullMarked;
