package io.ltq.server.auth;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.TimeSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefreshingValueTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 2", "3, 2"})
    void downloadsOnceMoreIfAnEarlierDownloadDoesNotSuffice(int requiredVersion, int expectedVersion) {
        CompletableFuture<Void> response = new CompletableFuture<>();
        AtomicInteger downloadCount = new AtomicInteger();
        RefreshingValue<Integer> value = new RefreshingValue<>(
                () -> response.thenApply(unused -> downloadCount.incrementAndGet()), TimeSource.SYSTEM);
        value.refreshValue();

        CompletableFuture<Integer> result = value.refreshValueFor(version -> version >= requiredVersion, Runnable::run);
        response.complete(null);

        assertThat(result.join()).isEqualTo(expectedVersion);
    }
}
