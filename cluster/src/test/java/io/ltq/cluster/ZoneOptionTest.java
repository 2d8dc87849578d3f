package io.ltq.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class ZoneOptionTest {
    @Test
    void zoneIsOptionalAndCaseInsensitive() {
        assertThat(parseZone()).isNull();
        assertThat(parseZone("--zone", "EU-West-1a")).isEqualTo("eu-west-1a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " a", "a,b", "a/b", "$(ZONE)", ".a"})
    void rejectsInvalidName(String name) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parseZone("--zone=" + name))
                .withMessageContainingAll("--zone", "'" + name + "'");
    }

    private static String parseZone(String... arguments) {
        return CommandLine.populateCommand(new ZoneOption(), arguments).getZone();
    }
}
