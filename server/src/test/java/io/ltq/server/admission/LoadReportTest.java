package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadReportTest {
    private final LoadReport report = new LoadReport(
            0.5f, 0.004f, 30_000, 0.5f, new LoadReport.Load(9_000, 0.25f), new LoadReport.Load(12_000, 0.75f));

    @ParameterizedTest
    @ValueSource(floats = {Float.NaN, Float.POSITIVE_INFINITY, -1})
    void rejectsReportWithInvalidValue(float value) {
        for (int index = 0; index < report.encodeBytes().length; index += Float.BYTES) {
            byte[] bytes =
                    ByteBuffer.wrap(report.encodeBytes()).putFloat(index, value).array();
            assertThat(LoadReport.decodeBytes(bytes)).isNull();
        }
    }

    @Test
    void decodesWhatItEncodes() {
        assertThat(LoadReport.decodeBytes(report.encodeBytes())).isEqualTo(report);
        assertThat(LoadReport.decodeBytes(LoadReport.encodeNotReady())).isNull();
    }
}
