package io.ltq.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParametersTest {
    @ParameterizedTest
    @CsvSource({"Zo%C3%AB, UTF-8", "Zo\u00C3\u00AB, UTF-8", "Zo%EB, ISO-8859-1"})
    void decodesRawAndEscapedBytesInTheCharset(String encoded, Charset charset) {
        assertThat(Parameters.parseForm("name=" + encoded, charset).findValue("name"))
                .isEqualTo("Zoë");
    }

    @Test
    void refusesBytesOfAnotherCharset() {
        assertThatThrownBy(() -> Parameters.parseForm("name=Zo%EB", StandardCharsets.UTF_8))
                .hasMessage("parameter name is not valid UTF-8");
    }
}
