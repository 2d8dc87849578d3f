package io.ltq.server.admission;

import io.ltq.cluster.Member;
import io.ltq.cluster.peer.transport.PeerLoad;
import io.ltq.fetch.BacklogExtent;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What admission samples from the other parts of a node.
 *
 * @param executors the other executors for which queries wait, grouped by the name of their queue in the metrics
 * @param backlogDelayNanos how long requests for this node's pods wait before a network loop accepts them
 * @param parserWaitNanos the running total, over all queries, of the time that their bodies have waited for a thread
 * @param backlogExtent whose requests wait for this node's connections or body buffers
 * @param poolDelayedQueryCount this node's overdue queries that have waited for a connection or a body buffer, and
 *     those that wait for an expansion permit. One provider or user can cause these waits
 * @param memoryUtilization the used share of the memory for running queries
 */
public record LoadSources(
        List<? extends ScheduledExecutorService> queryLoops,
        Map<String, List<? extends Executor>> executors,
        Supplier<Map<Member, PeerLoad>> peerLoads,
        LongSupplier backlogDelayNanos,
        LongSupplier parserWaitNanos,
        Supplier<BacklogExtent> backlogExtent,
        IntSupplier poolDelayedQueryCount,
        DoubleSupplier memoryUtilization) {}
