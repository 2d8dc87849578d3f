package io.ltq.cli.cluster;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of {@code cluster.json}. */
public record ClusterDescription(List<ProcessDescription> nodes, List<ProcessDescription> coordinators) {
    /** One process. Running {@code command} from any directory starts it again. */
    public record ProcessDescription(
            String id,
            @Nullable String zone,
            String url,
            long pid,
            String dataDir,
            List<String> command,
            String logFile) {}

    public List<URI> listNodeUrls() {
        return nodes.stream().map(node -> URI.create(node.url())).toList();
    }
}
