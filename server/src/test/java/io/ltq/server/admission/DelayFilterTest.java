package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DelayFilterTest {
    @ParameterizedTest
    @CsvSource({"3, 5, 0", "5, 0.07, 0.02", "10, 0.5, 0.5"})
    void ignoresAPauseButNotALastingQueue(int sampleCount, double sampleSeconds, double expectedSeconds) {
        DelayFilter filter = new DelayFilter();

        for (int index = 0; index < sampleCount; index++) {
            filter.addSample(sampleSeconds);
        }

        assertThat(filter.getDelaySeconds()).isCloseTo(expectedSeconds, within(1e-4));
    }
}
