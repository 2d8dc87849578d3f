package io.ltq.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectWriter;
import io.ltq.api.Json;
import io.ltq.api.Manifest;
import io.ltq.api.Outcome;
import io.ltq.cli.ExitCodes;
import io.ltq.cli.output.Terminal;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the manifest of a query that ended on a cluster. */
@Command(
        name = "manifest",
        description = "Print the manifest of an ended query as JSON.",
        footer = {
            "%nExample, to find out why a friend's posts are missing:",
            "  ltq manifest ID --server http://127.0.0.1:8080 --url-prefix https://bob.example/"
        })
public final class ManifestCommand implements Callable<Integer> {
    @Parameters(paramLabel = "ID", description = "The query's id.")
    private String id = "";

    @Mixin
    private final CredentialOption credentialOption = new CredentialOption();

    @Mixin
    private final ServerOptions serverOptions = new ServerOptions();

    @Option(
            names = "--outcome",
            paramLabel = "OUTCOME",
            description = "Only entries that are read, redirected, denied, absent, not_rdf, failed or skipped.")
    private @Nullable Outcome outcome;

    @Option(names = "--url-prefix", paramLabel = "PREFIX", description = "Only entries whose URL has this prefix.")
    private @Nullable String urlPrefix;

    @Override
    public Integer call() throws IOException {
        Manifest manifest = serverOptions.createClient(credentialOption).getManifest(id, outcome, urlPrefix);
        ObjectWriter writer =
                Json.MAPPER.writerWithDefaultPrettyPrinter().without(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
        if (Terminal.isStandardOutput()) {
            System.out.write(
                    Terminal.escapeLines(writer.writeValueAsString(manifest)).getBytes(UTF_8));
        } else {
            writer.writeValue(System.out, manifest);
        }
        System.out.println();
        return System.out.checkError() ? ExitCodes.ERROR : ExitCodes.SUCCESS;
    }
}
