package io.ltq.server;

import static io.ltq.server.ApiClient.selectValues;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryStream;
import io.ltq.api.client.LtqClient;
import io.ltq.server.ApiClient.OpenStream;
import io.ltq.server.TestCluster.TestNode;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** How a query's credential guards its results and is renewed. */
class QueryCredentialTest {
    private static final PodCredential FIRST = new PodCredential.Bearer("first");
    private static final PodCredential SECOND = new PodCredential.Bearer("second");

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    private final TestNode executor = cluster.startNode();
    private final TestNode peer = cluster.startNode();
    private final LtqClient anonymousClient =
            LtqClient.newBuilder(List.of(URI.create(peer.member().url()))).build();

    @Test
    void showsAnAnonymousQueryOnlyToItsPodCredential() {
        String path = executor.client()
                .withToken(null)
                .runQuery(selectValues("3").setPodCredential(FIRST))
                .getHeader("Location");
        ApiClient client = peer.client().withToken(null);

        for (String suffix : List.of("", "/results", "/manifest", "/rows")) {
            client.get(path + suffix).assertProblem(ErrorCode.QUERY_NOT_FOUND, "podCredential");
            client.get(path + suffix, PodCredential.HEADER_NAME, formatJson(SECOND))
                    .assertProblem(ErrorCode.QUERY_NOT_FOUND, "podCredential");
            assertThat(client.get(path + suffix, PodCredential.HEADER_NAME, formatJson(FIRST))
                            .status())
                    .isEqualTo(200);
        }
        client.send("DELETE", path, "").assertProblem(ErrorCode.QUERY_NOT_FOUND, "podCredential");
        assertThat(client.send("POST", path + "/results", formatResume(FIRST)).getEvents("row"))
                .hasSize(3);
    }

    @Test
    void bindsAnAnonymousQueryToThePrivateKeyAcrossTokensAndATakeover() throws JOSEException {
        ECKey key = new ECKeyGenerator(Curve.P_256).generate();
        OpenStream stream =
                executor.client().withToken(null).startHeldQuery(new PodCredential.Dpop("first", key.toJSONObject()));
        cluster.members.remove(executor.member());
        Map<String, Object> samePublicKey = key.toJSONObject();
        samePublicKey.put("d", new ECKeyGenerator(Curve.P_256).generate().getD().toString());

        peer.client()
                .withToken(null)
                .get(
                        stream.path(),
                        PodCredential.HEADER_NAME,
                        formatJson(new PodCredential.Dpop("first", samePublicKey)))
                .assertProblem(ErrorCode.QUERY_NOT_FOUND, "podCredential");
        anonymousClient
                .resumeQuery(stream.getQueryId(), 3, new PodCredential.Dpop("second", key.toJSONObject()))
                .close();
        assertThat(cluster.getClaimCount(stream.getQueryId())).isOne();
    }

    @Test
    void letsTheClientThatSubmittedAnAnonymousQueryReadIt() {
        try (QueryStream stream = anonymousClient.submitQuery(
                selectValues("3").setPodCredential(FIRST).build())) {
            String id = ((QueryEvent.Accepted) stream.readEvent()).id();
            stream.forEach(event -> {});

            assertThat(anonymousClient.getManifest(id).rowCount()).isEqualTo(3);
        }
    }

    @Test
    void addsNoCredentialToAQueryThatAnyoneWithItsIdCanRead() {
        OpenStream stream = executor.client().withToken(null).startHeldQuery(null);

        peer.client()
                .withToken(null)
                .send("POST", stream.path() + "/results", formatResume(FIRST))
                .assertProblem(ErrorCode.QUERY_NOT_FOUND, "podCredential");
        assertThat(cluster.pods.updatedCredentials).isEmpty();
    }

    @Test
    void passesAResumesPodCredentialToTheRunningQuery() {
        OpenStream stream = executor.client().withToken(null).startHeldQuery(FIRST);

        anonymousClient
                .withPodCredential(FIRST)
                .resumeQuery(stream.getQueryId(), 3, SECOND)
                .close();

        assertThat(cluster.pods.updatedCredentials).containsExactly(SECOND);
    }

    @Test
    void passesAResumesTokenOnlyToAQueryWithoutPodCredential() {
        String freshToken = cluster.issuer.mintToken("alice");
        ApiClient renewed = peer.client().withToken(freshToken);

        renewed.resumeQuery(executor.client().startHeldQuery(FIRST).path()).awaitEvent("accepted");
        assertThat(cluster.pods.updatedCredentials).isEmpty();
        renewed.resumeQuery(executor.client().startHeldQuery(null).path()).awaitEvent("accepted");
        assertThat(cluster.pods.updatedCredentials).containsExactly(new PodCredential.Bearer(freshToken));
    }

    private static String formatResume(PodCredential credential) {
        return "{\"podCredential\": " + formatJson(credential) + "}";
    }

    private static String formatJson(Object value) {
        return Json.MAPPER.valueToTree(value).toString();
    }
}
