package io.ltq.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.ltq.cli.ExitCodes;
import io.ltq.cluster.ClusterNames;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Ends the holdback of a permit for nodes that have failed. */
@Command(
        name = "declare-dead",
        description = "Give the pods of failed nodes their tenth request a second back before 15 minutes have passed."
                + " Use it only if the processes have ended: a paused one could exceed the pod limit when it resumes.",
        footer = {"%nExample:", "  ltq cluster declare-dead --data-dir data node-2"})
final class DeclareDeadCommand implements Callable<Integer> {
    @Mixin
    private final OperatorOptions operatorOptions = new OperatorOptions();

    @Parameters(arity = "1..*", paramLabel = "NODE_ID", description = "Nodes that the cluster lists as down.")
    private List<String> nodeIds = List.of();

    @Override
    public Integer call() throws IOException, InterruptedException {
        nodeIds.forEach(nodeId -> ClusterNames.validateName("NODE_ID", nodeId));
        for (String nodeId : nodeIds) {
            JsonNode response = operatorOptions.sendCall("/v1/cluster/dead-nodes/" + nodeId, Map.of(), JsonNode.class);
            System.out.println(nodeId + ": "
                    + (response.path("released").asBoolean()
                            ? "its pods regain their tenth permit in 4 s"
                            : "no permit is held back for it"));
        }
        return ExitCodes.SUCCESS;
    }
}
