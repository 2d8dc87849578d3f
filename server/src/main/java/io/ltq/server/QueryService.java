package io.ltq.server;

import io.ltq.cluster.ClusterTimes;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.server.admission.AdmissionController;
import io.ltq.server.auth.Authenticator;
import io.ltq.server.directory.ClusterAccess;
import io.ltq.server.directory.LocalQueries;
import io.ltq.server.directory.PartitionDetector;
import io.ltq.server.directory.QueryDirectory;
import io.ltq.server.directory.QueryLauncher;
import io.ltq.server.directory.QueryRecorder;
import io.ltq.server.directory.QueryTracer;
import io.ltq.server.http.Forwarder;
import io.ltq.server.idempotency.KeyRegistry;
import io.ltq.server.queries.QueryEndpoints;
import io.ltq.server.queries.QueryRouter;
import io.ltq.server.queries.QuerySubmitter;
import io.ltq.server.sparql.SparqlEndpoint;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.vertx.core.Vertx;
import io.vertx.ext.web.Router;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires the handling of queries, from the endpoints to the engine, and owns its threads. Thread-safe. */
final class QueryService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(QueryService.class);

    private final ClusterAccess cluster;
    private final AdmissionController admission;
    private final LocalQueries localQueries;
    private final QueryLauncher launcher;
    private final QueryRecorder recorder;
    private final PartitionDetector partitionDetector;
    private final ExecutorService workers = ThreadPools.createCpuPool("ltq-launcher");
    private final ScheduledExecutorService maintenance =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("ltq-directory", true));

    QueryService(
            ClusterAccess cluster,
            QueryEngine engine,
            AdmissionController admission,
            LocalQueries localQueries,
            QueryRecorder recorder) {
        this.cluster = cluster;
        this.admission = admission;
        this.localQueries = localQueries;
        this.recorder = recorder;
        launcher = new QueryLauncher(cluster, engine, admission, localQueries, recorder, workers);
        partitionDetector = new PartitionDetector(cluster.membership(), admission::countPeerReports);
        long intervalMillis = ClusterTimes.TICK_INTERVAL.toMillis();
        maintenance.scheduleWithFixedDelay(
                this::maintainQueries, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    }

    /** Creates the endpoints once, and returns the function that adds them to a router. */
    Consumer<Router> createRoutes(Vertx vertx, Authenticator authenticator, Forwarder forwarder, KeyRegistry keys) {
        QueryDirectory directory = new QueryDirectory(cluster, localQueries, launcher, workers);
        QuerySubmitter submitter =
                new QuerySubmitter(cluster.readiness(), admission, launcher, directory, forwarder, recorder);
        Consumer<Router> queryRoutes = new QueryEndpoints(
                        authenticator, submitter, new QueryRouter(directory, forwarder, authenticator, recorder), keys)
                ::addRoutes;
        return queryRoutes
                .andThen(keys::addRoutes)
                .andThen(new SparqlEndpoint(vertx, authenticator, submitter)::addRoutes);
    }

    void setTracer(QueryTracer tracer) {
        recorder.setTracer(tracer);
    }

    boolean isIdle() {
        return admission.isIdle();
    }

    /** Stops the running queries, so that their clients resume them on another node. */
    void abandonQueries(String reason) {
        for (QueryHandle query : localQueries.listRunningQueries()) {
            LOG.atWarn()
                    .addKeyValue("query_id", query.getIdPrefix())
                    .addKeyValue("reason", reason)
                    .log("Abandoning a query");
            query.abandonQuery();
        }
    }

    @Override
    public void close() {
        maintenance.shutdownNow();
        workers.shutdown();
    }

    private void maintainQueries() {
        localQueries.evictQueries();
        if (!cluster.readiness().isReady()) {
            localQueries.recordOutage();
        }
        boolean isPartitioned = partitionDetector.detectPartition(ClusterTimes.TICK_INTERVAL);
        cluster.readiness().setPartitioned(isPartitioned);
        if (isPartitioned) {
            abandonQueries("partition");
        }
    }
}
