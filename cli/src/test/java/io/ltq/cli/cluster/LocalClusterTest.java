package io.ltq.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @TempDir
    private Path directory;

    @Test
    void exposesTheOperatorTokenOfEachStartInItsDirectory() throws IOException {
        Path localFile = directory.resolve("operator-token");
        Path configuredFile = Files.writeString(directory.resolve("configured"), "secret");
        assertThat(prepareToken()).containsExactly("--operator-token-file=" + localFile);

        assertThat(prepareToken("--operator-token-file=" + configuredFile)).isEmpty();
        assertThat(localFile).hasContent("secret");

        prepareToken();
        assertThat(localFile).content().matches("[0-9a-f]{64}");
        assertThat(configuredFile).hasContent("secret");
    }

    @Test
    void keepsConfiguredTokenThatIsAlreadyInItsDirectory() throws IOException {
        Path localFile = Files.writeString(directory.resolve("operator-token"), "secret");

        prepareToken("--operator-token-file=" + localFile);

        assertThat(localFile).hasContent("secret");
    }

    private List<String> prepareToken(String... nodeArguments) throws IOException {
        return new LocalCluster(new ClusterLayout(directory, 1, 1, 8080), List.of(), List.of(nodeArguments))
                .prepareOperatorToken();
    }
}
