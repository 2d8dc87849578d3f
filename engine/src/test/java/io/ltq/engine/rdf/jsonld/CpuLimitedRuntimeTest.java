package io.ltq.engine.rdf.jsonld;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.apicatalog.jsonld.JsonLdError;
import com.apicatalog.jsonld.JsonLdErrorCode;
import com.apicatalog.jsonld.JsonLdOptions;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CpuLimitedRuntimeTest {
    private static final Duration MAX_CPU_TIME = Duration.ofMillis(500);

    @Test
    @Timeout(60)
    void countsCpuTimeButNotPauses() throws InterruptedException, JsonLdError {
        CpuLimitedRuntime runtime = new CpuLimitedRuntime(new JsonLdOptions((url, options) -> null), MAX_CPU_TIME);

        Thread.sleep(MAX_CPU_TIME.plusMillis(100).toMillis());
        runtime.tick();

        JsonLdError error = catchThrowableOfType(JsonLdError.class, () -> {
            while (!Thread.interrupted()) {
                runtime.tick();
            }
        });
        assertThat(error.getCode()).isEqualTo(JsonLdErrorCode.PROCESSING_TIMEOUT_EXCEEDED);
    }
}
