package io.ltq.fetch.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.fetch.FetchConfig;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BodyBufferTest {
    private static final int MAX_BYTES = 1_000_000;

    private final ClientResources resources =
            new ClientResources(new FetchConfig(0, MAX_BYTES, 1, Duration.ZERO, Duration.ZERO, List.of()));
    private final byte[] source = new byte[MAX_BYTES];

    @Test
    void distinguishesSizeLimitFromOverdrawnBudget() {
        BodyBuffer buffer = new BodyBuffer(resources, "user", -1);
        boolean reserved = true;
        while (reserved) {
            reserved = resources.bodyBudget.tryReserveArrived(MAX_BYTES);
        }

        assertThat(buffer.appendBytes(source, 0, MAX_BYTES).kind()).isEqualTo(Failure.Kind.REFUSED);
        resources.bodyBudget.releaseBody("user", 0, MAX_BYTES, false);
        assertThat(buffer.appendBytes(source, 0, MAX_BYTES)).isNull();
        assertThat(buffer.appendBytes(source, 0, 1).kind()).isEqualTo(Failure.Kind.TOO_LARGE);
    }

    @Test
    void blocksOnlyUserWhoFillsBudgetAndExemptsOneBodyAtATime() {
        boolean reserved = true;
        while (reserved) {
            reserved = resources.bodyBudget.tryReserveWindow("user", 0, MAX_BYTES);
        }
        BodyBuffer first = new BodyBuffer(resources, "user", MAX_BYTES);
        BodyBuffer second = new BodyBuffer(resources, "user", MAX_BYTES);
        first.appendBytes(source, 0, BodyBuffer.INITIAL_WINDOW_BYTES);

        assertThat(first.tryExtendWindow()).isZero();
        assertThat(new BodyBuffer(resources, "other", MAX_BYTES).tryExtendWindow())
                .isPositive();
        assertThat(first.isBlocked()).isTrue();
        assertThat(first.tryExtendWindowByExemption()).isEqualTo(MAX_BYTES - BodyBuffer.INITIAL_WINDOW_BYTES);
        assertThat(first.isBlocked()).isFalse();
        assertThat(second.tryExtendWindowByExemption()).isZero();
        first.releaseReservation();
        assertThat(second.tryExtendWindowByExemption()).isPositive();
    }
}
