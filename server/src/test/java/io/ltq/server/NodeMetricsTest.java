package io.ltq.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ltq.fetch.DurationHistogram;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeMetricsTest {
    @Test
    void exportsHistogramsOfAllLoopsAsOne() {
        List<DurationHistogram> parts = List.of(new DurationHistogram(), new DurationHistogram());
        parts.get(0).recordDuration(-1);
        parts.get(0).recordDuration(2_000_000);
        parts.get(1).recordDuration(2_000_001);
        parts.get(1).recordDuration(100_000_000_000L);

        try (NodeMetrics metrics = new NodeMetrics()) {
            metrics.addHistogram("wait_seconds", "A wait", parts);

            assertThat(metrics.getRegistry().scrape().lines())
                    .contains(
                            "wait_seconds_bucket{le=\"0.001\"} 1",
                            "wait_seconds_bucket{le=\"0.002\"} 2",
                            "wait_seconds_bucket{le=\"0.004\"} 3",
                            "wait_seconds_bucket{le=\"65.536\"} 3",
                            "wait_seconds_bucket{le=\"+Inf\"} 4");
            assertThat(parts.get(1).getSumSeconds()).isCloseTo(100.002, within(1e-6));
        }
    }
}
