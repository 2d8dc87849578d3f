package io.ltq.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.cluster.Member;
import io.ltq.server.directory.Readiness;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ReadinessTest {
    @Test
    void nodeWithLeaseAndLogIsUnreadyUntilItHasImportedKeys() {
        Member self = new Member("a", 1, "127.0.0.1", 0, 0, "");
        AtomicBoolean keysImported = new AtomicBoolean();
        Readiness readiness = new Readiness(new FakeMembership(self, List.of(self)), () -> true, keysImported::get);

        assertThatThrownBy(readiness::requireReady).hasMessageContaining("is importing idempotency keys");
        keysImported.set(true);
        assertThat(readiness.isReady()).isTrue();
    }
}
