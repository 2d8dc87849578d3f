package io.ltq.api.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryingTransportTest {
    @ParameterizedTest
    @CsvSource({"1, 0, 50", "20, 1, 250", "20, 4, 1000", "20, 600, 2000"})
    void backoffGrowsWithTheOutageAndHasJitter(int failureCount, int outageSeconds, long expectedMinMillis) {
        LongSummaryStatistics delaysMillis = LongStream.generate(() ->
                        RetryingTransport.computeBackoffMillis(failureCount, TimeUnit.SECONDS.toNanos(outageSeconds)))
                .limit(100)
                .summaryStatistics();

        assertThat(delaysMillis.getMin()).isGreaterThanOrEqualTo(expectedMinMillis);
        assertThat(delaysMillis.getMax()).isStrictlyBetween(delaysMillis.getMin(), expectedMinMillis * 3 / 2);
    }
}
