package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadReportTest {
    private final LoadReport report =
            new LoadReport(0.5f, 0.004f, 30_000, new LoadReport.Load(9_000, 0.25f), new LoadReport.Load(12_000, 0.75f));

    @Test
    void decodesWhatItEncodes() {
        assertThat(LoadReport.decodeBytes(report.encodeBytes())).isEqualTo(report);
        assertThat(LoadReport.decodeBytes(LoadReport.encodeNotReady())).isNull();
    }
}
