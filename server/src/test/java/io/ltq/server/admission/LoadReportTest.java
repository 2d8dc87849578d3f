package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadReportTest {
    @Test
    void prefersPeerOnlyIfItIsReadyAndMuchLessUtilized() {
        LoadReport slowNode = new LoadReport(0.9f, 0.1f);
        assertThat(new LoadReport(0.6f, 0.1f).hasMuchMoreIdleCpuThan(slowNode)).isTrue();
        assertThat(new LoadReport(0.85f, 0.1f).hasMuchMoreIdleCpuThan(slowNode)).isFalse();
        assertThat(LoadReport.NOT_READY.hasMuchMoreIdleCpuThan(slowNode)).isFalse();
        assertThat(new LoadReport(0.1f, 0).hasMuchMoreIdleCpuThan(new LoadReport(0.5f, 0.1f)))
                .isFalse();
    }
}
