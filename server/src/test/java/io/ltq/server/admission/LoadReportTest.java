package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoadReportTest {
    private final LoadReport report = new LoadReport(
            0.5f,
            0.004f,
            0.003f,
            8_000,
            30_000,
            0.5f,
            new LoadReport.Load(9_000, 0.25f),
            new LoadReport.Load(12_000, 0.75f));

    @ParameterizedTest
    @ValueSource(floats = {Float.NaN, Float.POSITIVE_INFINITY, -1})
    void rejectsReportWithInvalidValue(float value) {
        for (int index = 0; index < report.encodeBytes().length; index += Float.BYTES) {
            byte[] bytes =
                    ByteBuffer.wrap(report.encodeBytes()).putFloat(index, value).array();
            assertThat(LoadReport.decodeBytes(bytes)).isNull();
        }
    }

    @ParameterizedTest
    @CsvSource({"0.001, 0.003", "0.05, 0.0275"})
    void limitsTheCountedDelayOfOnlyTheSlowestQuarter(float thirdDelaySeconds, float expectedDelaySeconds) {
        List<LoadReport> reports = Stream.of(0.001f, 0.1f, thirdDelaySeconds, 0.001f)
                .map(delaySeconds ->
                        new LoadReport(0, delaySeconds, 0, 0, 0, 0, LoadReport.Load.NONE, LoadReport.Load.NONE))
                .toList();

        assertThat(LoadReport.average(reports).delaySeconds()).isCloseTo(expectedDelaySeconds, within(1e-6f));
    }

    @Test
    void decodesWhatItEncodes() {
        assertThat(LoadReport.decodeBytes(report.encodeBytes())).isEqualTo(report);
        assertThat(LoadReport.decodeBytes(LoadReport.encodeNotReady())).isNull();
    }
}
