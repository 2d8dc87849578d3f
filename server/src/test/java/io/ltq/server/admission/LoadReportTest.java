package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class LoadReportTest {
    /** A utilization of 0.5 and a pressure of 0.25, as version 0.1.0 encodes them. */
    private static final byte[] EARLIER_REPORT = HexFormat.of().parseHex("3f0000003e800000");

    private final LoadReport report = new LoadReport(0.5f, 0.25f, 0.75f, 0.004f, 30_000);

    @Test
    void decodesWhatItEncodes() {
        assertThat(LoadReport.decodeBytes(report.encodeBytes())).isEqualTo(report);
        assertThat(LoadReport.decodeBytes(LoadReport.encodeNotReady())).isNull();
    }

    @Test
    void coexistsWithTheEarlierVersionDuringARollingUpgrade() {
        assertThat(report.encodeBytes()).startsWith(EARLIER_REPORT);
        assertThat(LoadReport.decodeBytes(EARLIER_REPORT)).isNull();
    }
}
