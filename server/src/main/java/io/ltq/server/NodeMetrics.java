package io.ltq.server;

import io.ltq.cluster.log.BookKeeperLogStore;
import io.ltq.cluster.membership.ZooKeeperMembership;
import io.ltq.cluster.peer.ClusterFetcher;
import io.ltq.cluster.peer.PeerCounter;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.fetch.DurationHistogram;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.PodFetcher;
import io.ltq.server.admission.AdmissionController;
import io.ltq.server.admission.Refusal;
import io.ltq.server.directory.LocalQueries;
import io.ltq.server.directory.Readiness;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.util.internal.PlatformDependent;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Exports the counters of a node's parts. No name or tag contains a user, a query or a pod. */
final class NodeMetrics implements AutoCloseable {
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final JvmGcMetrics gcMetrics = new JvmGcMetrics();

    NodeMetrics() {
        List.of(
                        new ProcessorMetrics(),
                        new JvmMemoryMetrics(),
                        new FileDescriptorMetrics(),
                        new UptimeMetrics(),
                        gcMetrics)
                .forEach(binder -> binder.bindTo(registry));
        addGauge(
                "ltq.netty.direct.bytes",
                "Direct memory that Netty accounts for itself",
                () -> Math.max(0, PlatformDependent.usedDirectMemory()));
    }

    PrometheusMeterRegistry getRegistry() {
        return registry;
    }

    void bindQueries(QueryEngine engine, LocalQueries localQueries) {
        addCounter(
                "ltq.documents.read",
                "Documents read by this node's queries",
                engine,
                source -> source.getStatistics().getDocumentsRead());
        addGauge(
                "ltq.documents.pending",
                "Documents that running queries wait for",
                () -> engine.getStatistics().getDocumentsPending());
        addGauge(
                "ltq.queries.running",
                "Queries that this node executes",
                () -> engine.getStatistics().getRunningQueryCount());
        addGauge(
                "ltq.queries.running.bytes",
                "Estimated heap of running queries",
                () -> engine.getStatistics().getRetainedBytes());
        addGauge(
                "ltq.documents.retained.bytes",
                "Estimated heap of the documents that queries retain for later ones",
                () -> engine.getStatistics().getRetainedDocumentBytes());
        addGauge("ltq.queries.ended.bytes", "Estimated heap of cached ended queries", localQueries::getEndedBytes);
    }

    void bindAdmission(AdmissionController admission, Readiness readiness) {
        addGauge("ltq.ready", "1 if the node can start queries", () -> readiness.isReady() ? 1 : 0);
        addGauge(
                "ltq.admission.utilization",
                "Used share of the node's CPU",
                () -> admission.getLoadReport().utilization());
        addGauge(
                "ltq.admission.pressure",
                "Used share of the node's burst; from 1 on, new queries are forwarded or refused",
                () -> admission.getLoadReport().foreground().pressure());
        addGauge(
                "ltq.admission.window.documents",
                "Work that the cluster may have in flight per node",
                () -> admission.getLoadReport().windowSize());
        addGauge(
                "ltq.admission.cluster.delay.seconds",
                "Mean of the nodes' longest standing delays, to which the window adapts",
                () -> admission.getClusterReport().delaySeconds());
        addGauge(
                "ltq.admission.target.delay.seconds",
                "Cluster delay from which the window shrinks",
                admission::getTargetDelaySeconds);
        admission
                .getQueueDelays()
                .forEach((queue, delay) -> Gauge.builder("ltq.admission.delay.seconds", delay::getAsDouble)
                        .description("Standing delay of a queue on this node")
                        .tag("queue", queue)
                        .register(registry));
        for (Refusal refusal : Refusal.values()) {
            FunctionCounter.builder(
                            "ltq.admission.refusals", admission, source -> (double) source.getRefusalCount(refusal))
                    .description("Queries that this node refused")
                    .tag("reason", refusal.name().toLowerCase(Locale.ROOT))
                    .register(registry);
        }
    }

    void bindFetchers(PodFetcher podFetcher, ClusterFetcher clusterFetcher) {
        for (FetchCounter counter : FetchCounter.values()) {
            addCounter(
                    counter.getMetricName(), counter.getDescription(), podFetcher, source -> source.getCount(counter));
        }
        addCounter(
                "ltq.fetch.signing.microseconds",
                "Time spent on DPoP proofs with keys other than P-256",
                podFetcher,
                source -> source.getSigningNanos() / 1000);
        addHistogram(
                "ltq_fetch_permit_wait_seconds",
                "Time that a request waited for its pod's permit",
                podFetcher.listHistograms(counters -> counters.permitWaits));
        addHistogram(
                "ltq_fetch_response_seconds",
                "Time from a request's write to the end of its response or its failure",
                podFetcher.listHistograms(counters -> counters.responseTimes));
        for (PeerCounter counter : PeerCounter.values()) {
            addCounter(
                    counter.getMetricName(),
                    counter.getDescription(),
                    clusterFetcher,
                    source -> source.getCount(counter));
        }
        addGauge(
                "ltq.fetch.open.documents",
                "Documents requested from this owner and not yet returned",
                podFetcher::getOpenDocumentCount);
        addGauge("ltq.fetch.open.connections", "Connections to pods", podFetcher::getConnectionCount);
        addGauge("ltq.fetch.cache.bytes", "Size of the response cache", podFetcher::getCacheBytes);
        addGauge("ltq.peer.open.connections", "Connections to other nodes", clusterFetcher::getConnectionCount);
        addGauge(
                "ltq.peer.queued.requests",
                "Requests that wait because their owner holds too many",
                clusterFetcher::getQueuedRequestCount);
    }

    void bindMembership(ZooKeeperMembership membership) {
        addGauge(
                "ltq.members",
                "Members in this node's view",
                () -> membership.getMembers().size());
        addGauge("ltq.owned.shards", "The shards that this node owns, of 65,536", membership::countOwnShards);
        addGauge(
                "ltq.policy.version",
                "Version of the fetch policy",
                () -> membership.getVersionedPolicy().version());
        addCounter(
                "ltq.lease.expiries",
                "Times that this node's lease expired",
                membership,
                source -> source.getStatistics().leaseExpiryCount());
        addCounter(
                "ltq.members.removed",
                "Unresponsive members removed",
                membership,
                source -> source.getStatistics().removedMemberCount());
        addCounter(
                "ltq.rejoins",
                "Times that this node joined again after its removal",
                membership,
                source -> source.getStatistics().rejoinCount());
    }

    void bindLog(BookKeeperLogStore store) {
        addCounter(
                "ltq.log.records",
                "Records appended",
                store,
                source -> source.getStatistics().appendedRecordCount());
        addCounter(
                "ltq.log.bytes",
                "Bytes appended",
                store,
                source -> source.getStatistics().appendedByteCount());
        addCounter(
                "ltq.log.entries",
                "Group commits",
                store,
                source -> source.getStatistics().entryCount());
        addCounter(
                "ltq.log.claims",
                "Logs claimed for a takeover",
                store,
                source -> source.getStatistics().claimCount());
        addCounter(
                "ltq.log.ledgers.failed",
                "Ledgers that could no longer be written",
                store,
                source -> source.getStatistics().failedLedgerCount());
        addCounter(
                "ltq.log.ledgers.deleted",
                "Ledgers deleted after retention",
                store,
                source -> source.getStatistics().deletedLedgerCount());
        addCounter(
                "ltq.log.ledgers.restored",
                "Ledgers whose lost copies were restored",
                store,
                source -> source.getStatistics().restoredLedgerCount());
    }

    @Override
    public void close() {
        gcMetrics.close();
        registry.close();
    }

    /** Micrometer's histograms would cost each request several atomic instructions on memory that all loops share. */
    void addHistogram(String name, String description, List<DurationHistogram> parts) {
        Collector collector = () -> HistogramSnapshot.builder()
                .name(name)
                .help(description)
                .dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(
                                DurationHistogram.listUpperBounds(), DurationHistogram.sumCounts(parts)))
                        .sum(parts.stream()
                                .mapToDouble(DurationHistogram::getSumSeconds)
                                .sum())
                        .build())
                .build();
        registry.getPrometheusRegistry().register(collector);
    }

    private void addGauge(String name, String description, Supplier<Number> value) {
        Gauge.builder(name, value).description(description).register(registry);
    }

    /** The registry refers to {@code source} weakly, so it must be a long-lived object and not a lambda. */
    private <T> void addCounter(String name, String description, T source, ToLongFunction<T> count) {
        FunctionCounter.builder(name, source, target -> (double) count.applyAsLong(target))
                .description(description)
                .register(registry);
    }
}
