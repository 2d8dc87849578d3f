package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Completeness;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.QueryRecord;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.WorkloadQuery;
import io.ltq.simulator.world.WorldSettings;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.harness.PromiseAssertions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shortest form of the crash tests, which is part of the default suite. */
class ResumeTest {
    @Test
    void resumesOnAnotherNodeAfterSigkillInMidStream(@TempDir Path directory) throws IOException {
        WorldSettings world =
                Deployment.createSmallWorld(Variant.HEALTHY, Variant.LIVE_EDITS).withFollowLimit(20);
        try (Deployment deployment = Deployment.start(directory, 3, world)) {
            WorkloadQuery query = new Workload(deployment.getWorld()).createQuery(QueryShape.ORDERED, 1_000);
            QueryRequest request = QueryRequest.newBuilder(query.sparql())
                    .setTimeoutMs(120_000)
                    .setFetchTimeoutMs(30_000)
                    .build();
            LtqClient client = deployment.createClient(query.viewer());
            AtomicReference<ClusterProcess> executor = new AtomicReference<>();

            QueryRecord record = Deployment.recordQuery(client, query.viewer(), request, event -> {
                if (event instanceof QueryEvent.Accepted accepted) {
                    executor.set(deployment.cluster().findExecutor(client, accepted.id()));
                } else if (event instanceof QueryEvent.Row row && row.offset() == 0) {
                    executor.get().killProcess();
                }
            });

            deployment.assertVerified(record);
            assertThat(record.wasResumed()).as("the query was resumed").isTrue();
            assertThat(record.manifest().status()).isEqualTo(Completeness.COMPLETE);
            assertThat(client.getStatus(record.manifest().id()).node())
                    .isNotEqualTo(executor.get().getId());
            PromiseAssertions.assertPodLimitKept(deployment.simulator().getReport());
        }
    }
}
