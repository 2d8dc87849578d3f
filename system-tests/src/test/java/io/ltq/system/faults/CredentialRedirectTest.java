package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reason;
import io.ltq.bench.record.QueryRecord;
import io.ltq.simulator.content.PodContent;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.fixture.TestCluster;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.UserQuery;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A pod that may see a bearer token cannot pass it on by redirecting. */
@Tag("slow")
class CredentialRedirectTest {
    private final List<HttpServer> pods = new ArrayList<>();
    private final Set<String> originsWithCredential = ConcurrentHashMap.newKeySet();

    @AfterEach
    void stopPods() {
        pods.forEach(pod -> pod.stop(0));
    }

    @Test
    void withholdsABearerTokenFromTheTargetOfARedirect(@TempDir Path directory) throws IOException {
        String target = startPod(401, Map.of());
        String source = startPod(302, Map.of("Location", target + "/document"));
        try (TestCluster cluster = TestCluster.start(
                directory,
                1,
                List.of(
                        "--allowed-origins-only",
                        "--allow-origin=" + source + "," + target,
                        "--bearer-origin=" + source))) {
            QueryRequest request = UserQuery.newRequestBuilder("SELECT * { <" + source + "/document> ?p ?o }")
                    .setPodCredential(new PodCredential.Bearer("secret", PodCredential.MAX_EXPIRY))
                    .build();

            QueryRecord record =
                    Deployment.recordQuery(cluster.createClient(), PodContent.ANONYMOUS, request, event -> {});

            assertThat(originsWithCredential).containsExactly(source);
            assertThat(PromiseAssertions.getEnd(record).reasons()).isEqualTo(Map.of(Reason.CREDENTIAL_WITHHELD, 1));
        }
    }

    /** Starts a server with a single response, and returns its origin. */
    private String startPod(int status, Map<String, String> headers) throws IOException {
        HttpServer pod = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        String origin = "http://127.0.0.1:" + pod.getAddress().getPort();
        pod.createContext("/", exchange -> {
            if (exchange.getRequestHeaders().containsKey("Authorization")) {
                originsWithCredential.add(origin);
            }
            headers.forEach(exchange.getResponseHeaders()::add);
            exchange.sendResponseHeaders(status, -1);
            exchange.close();
        });
        pod.start();
        pods.add(pod);
        return origin;
    }
}
