package io.ltq.server.operator;

import io.ltq.fetch.PodLoad;
import java.util.List;

/**
 * The body of {@code GET /v1/node}.
 *
 * @param utilization the used share of the node's CPU
 * @param pressure the used share of the node's burst; from 1 on it accepts no query
 * @param hottestPods the pods in most demand among those that this node owns
 * @param awaitedKeySources the ids of the members from which this node still has to import keys and proofs
 */
public record NodeLoad(
        boolean ready,
        long runningQueryCount,
        float utilization,
        float pressure,
        List<PodLoad> hottestPods,
        List<String> awaitedKeySources) {}
