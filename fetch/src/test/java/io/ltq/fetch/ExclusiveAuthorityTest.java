package io.ltq.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExclusiveAuthorityTest {
    @Test
    void appliesTheLowestMatchingRateAndOtherwiseTen() {
        SendAuthority authority =
                new ExclusiveAuthority(Map.of("https://*.pods.test", 100, "HTTPS://Slow.pods.test:443", 2));

        assertThat(Stream.of("https://a.pods.test", "https://slow.pods.test", "https://other.test")
                        .map(authority::getRequestRate))
                .containsExactly(100, 2, 10);
    }

    @ParameterizedTest
    @CsvSource({"https://pods.test,0", "https://pods.test,1001", "https://pods.test/alice/,20", "pods.test,20"})
    void namesTheOptionAndOriginOfAnInvalidRate(String origin, int rate) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new ExclusiveAuthority(Map.of(origin, rate)))
                .withMessageContainingAll("--request-rate", origin);
    }
}
