package io.ltq.cli.query;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.cli.TextFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that names a credential toward pods. */
final class CredentialOption {
    @Option(
            names = "--credential-file",
            paramLabel = "FILE",
            description = "A JSON file with a podCredential of type bearer, dpop or client_credentials.")
    private @Nullable Path credentialFile;

    private @Nullable PodCredential lastCredential;

    /** Reads a regular file on every call, so that a session uses a token that was renewed meanwhile. */
    @Nullable
    PodCredential readCredential() {
        if (credentialFile != null && (lastCredential == null || Files.isRegularFile(credentialFile))) {
            lastCredential = TextFiles.rereadFile(credentialFile, CredentialOption::parseFile, lastCredential);
        }
        return lastCredential;
    }

    private static PodCredential parseFile(Path credentialFile) {
        String expectation =
                credentialFile + " must hold a JSON object whose \"type\" is bearer, dpop or client_credentials";
        try {
            return Optional.ofNullable(Json.MAPPER.readValue(TextFiles.readText(credentialFile), PodCredential.class))
                    .orElseThrow(() -> new IllegalArgumentException(expectation));
        } catch (JsonProcessingException e) {
            // Jackson's message may quote the secret.
            throw e.getCause() instanceof LtqException invalidField
                    ? invalidField
                    : new IllegalArgumentException(expectation);
        }
    }
}
