package io.ltq.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.ltq.api.Json;
import io.ltq.cli.ExitCodes;
import io.ltq.cli.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reads or replaces the cluster-wide fetch policy. */
@Command(
        name = "policy",
        description = "Show or change the issuers, pod patterns and origin lists of a running cluster.",
        footer = {
            "%nExample:",
            "  ltq cluster policy --data-dir data > policy.json",
            "  $EDITOR policy.json",
            "  ltq cluster policy --data-dir data --apply policy.json"
        })
final class PolicyCommand implements Callable<Integer> {
    @Mixin
    private final OperatorOptions operatorOptions = new OperatorOptions();

    @Option(
            names = "--apply",
            paramLabel = "FILE",
            description =
                    "Apply an edited copy of this command's output. Refused if its version is older than the cluster's.")
    private @Nullable Path policyFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        JsonNode update = policyFile == null ? null : Json.MAPPER.readTree(TextFiles.readText(policyFile));
        System.out.println(operatorOptions
                .sendCall("/v1/cluster/policy", update, JsonNode.class)
                .toPrettyString());
        return ExitCodes.SUCCESS;
    }
}
