package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DelayFilterTest {
    @ParameterizedTest
    @CsvSource({"1, 5, 0.0033", "3, 0.024, 0.008", "9, 0.5, 0.5"})
    void clipsAPauseButNeitherBurstsNorALastingQueue(int sampleCount, double sampleSeconds, double expectedSeconds) {
        DelayFilter filter = new DelayFilter(0.01);

        for (int index = 0; index < sampleCount; index++) {
            filter.addSample(sampleSeconds);
        }

        assertThat(filter.getDelaySeconds()).isCloseTo(expectedSeconds, within(1e-4));
    }
}
