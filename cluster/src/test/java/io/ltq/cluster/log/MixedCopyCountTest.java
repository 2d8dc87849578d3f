package io.ltq.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.log.QueryLogStore.WritableLog;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose {@code copyCount} differs, as while a cluster grows from one or two nodes. */
class MixedCopyCountTest extends LogClusterTestBase {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void repairKeepsTheCopiesOfOtherWriters(int maintainerCopyCount) throws IOException {
        cluster.startNodes("a", "b", "c");
        WritableLog log = cluster.writeLog("a", RECORDS);
        log.log().close();
        cluster.stopNodes("a", "b", "c");

        cluster.setCopyCount(maintainerCopyCount);
        cluster.startNodes("a", "b", "c");
        cluster.awaitVerifiedLedger(log.queryId());

        assertThat(cluster.getCurrentLedger(log.queryId()).getEnsembleSize()).isEqualTo(3);
    }
}
