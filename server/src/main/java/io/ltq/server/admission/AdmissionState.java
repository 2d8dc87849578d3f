package io.ltq.server.admission;

/**
 * What a node's decisions currently rest on, for its metrics.
 *
 * @param targetDelaySeconds the median delay from which the window shrinks
 * @param usableShare see {@link WorkWindow#getUsableShare}
 * @param executorShare see {@link ExecutorShare}
 */
public record AdmissionState(
        ClusterLoad cluster, double targetDelaySeconds, double usableShare, double executorShare) {}
