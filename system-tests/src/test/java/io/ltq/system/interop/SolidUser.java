package io.ltq.system.interop;

import static io.ltq.system.interop.SolidServer.createRequest;
import static io.ltq.system.interop.SolidServer.fetchJson;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.UUID;

/** An account of a {@link SolidServer}: its credentials, and write access to its pod. */
final class SolidUser {
    private final SolidServer server;
    private final String name;
    private final PodCredential.ClientCredentials clientCredentials;

    /** Logs in and registers client credentials. */
    SolidUser(SolidServer server, String name) throws IOException {
        this.server = server;
        this.name = name;
        JsonNode login =
                postJson(createRequest(server.getUrl(".account/login/password/")), SolidServer.describeAccount(name));
        String authorization =
                "CSS-Account-Token " + login.required("authorization").asText();
        String registrationUrl = fetchJson(
                        createRequest(server.getUrl(".account/")).header("Authorization", authorization))
                .requiredAt("/controls/account/clientCredentials")
                .asText();
        JsonNode client = postJson(
                createRequest(registrationUrl).header("Authorization", authorization),
                Map.of("name", "ltq", "webId", getWebId()));
        clientCredentials = new PodCredential.ClientCredentials(
                server.getUrl(""),
                client.required("id").asText(),
                client.required("secret").asText());
    }

    String getUrl(String relativePath) {
        return server.getUrl(name + "/" + relativePath);
    }

    String getWebId() {
        return getUrl("profile/card#me");
    }

    PodCredential.ClientCredentials getClientCredentials() {
        return clientCredentials;
    }

    String fetchBearerToken() throws IOException {
        return fetchToken(createRequest(getTokenUrl()));
    }

    PodCredential.Dpop fetchDpopCredential() throws IOException, JOSEException {
        ECKey key = new ECKeyGenerator(Curve.P_256).generate();
        return new PodCredential.Dpop(
                fetchToken(createRequest(getTokenUrl()).header("DPoP", createProof(key, getTokenUrl()))),
                key.toJSONObject());
    }

    /** Returns a proof for a POST to {@code url}. */
    static String createProof(ECKey key, String url) throws JOSEException {
        SignedJWT proof = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.ES256)
                        .type(new JOSEObjectType("dpop+jwt"))
                        .jwk(key.toPublicJWK())
                        .build(),
                new JWTClaimsSet.Builder()
                        .jwtID(UUID.randomUUID().toString())
                        .claim("iat", Instant.now().getEpochSecond())
                        .claim("htm", "POST")
                        .claim("htu", url)
                        .build());
        proof.sign(new ECDSASigner(key));
        return proof.serialize();
    }

    void putDocument(String relativePath, String contentType, String body) throws IOException {
        SolidServer.sendRequest(createRequest(getUrl(relativePath))
                .header("Authorization", "Bearer " + fetchBearerToken())
                .header("Content-Type", contentType)
                .PUT(BodyPublishers.ofString(body)));
    }

    /** Lets {@code readers}, a Turtle predicate-object list, read a container and its members. */
    void putAccessControlList(String containerPath, String readers) throws IOException {
        putDocument(containerPath + ".acl", "text/turtle", """
                PREFIX acl: <http://www.w3.org/ns/auth/acl#>
                PREFIX foaf: <http://xmlns.com/foaf/0.1/>
                <#owner> a acl:Authorization ; acl:accessTo <./> ; acl:default <./> ;
                    acl:mode acl:Read, acl:Write, acl:Control ; acl:agent <%s> .
                <#readers> a acl:Authorization ; acl:accessTo <./> ; acl:default <./> ; acl:mode acl:Read ; %s .
                """.formatted(getWebId(), readers));
    }

    private String getTokenUrl() {
        return server.getUrl(".oidc/token");
    }

    private String fetchToken(HttpRequest.Builder request) throws IOException {
        byte[] idAndSecret = (clientCredentials.clientId() + ":" + clientCredentials.clientSecret()).getBytes(UTF_8);
        return fetchJson(request.header(
                                "Authorization", "Basic " + Base64.getEncoder().encodeToString(idAndSecret))
                        .header("Content-Type", "application/x-www-form-urlencoded")
                        .POST(BodyPublishers.ofString("grant_type=client_credentials&scope=webid")))
                .required("access_token")
                .asText();
    }

    private static JsonNode postJson(HttpRequest.Builder request, Map<String, ?> body) throws IOException {
        return fetchJson(request.header("Content-Type", "application/json")
                .POST(BodyPublishers.ofString(Json.MAPPER.writeValueAsString(body))));
    }
}
