package io.ltq.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.TestServer.Protocol;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Providers derive subdomains from pod names, which need not be host names by RFC 1123. */
class TlsHostNameTest extends LoopbackFixture {
    @ParameterizedTest
    @CsvSource({
        "john_doe.pods.test,*.pods.test,true,true",
        "bob-.pods.test,*.PODS.test,true,true",
        "john_doe.pods.test,john_doe.pods.test,true,true",
        "john_doe.pods.test,*.pods.test,false,false",
        "john_doe.pods.test,*.other.test,true,false",
        "john_doe.pods.test,jane_doe.pods.test,true,false",
        "john_doe.pods.test,pods.test,true,false",
        "a.john_doe.pods.test,*.pods.test,true,false",
        "john_doe.test,*.test,true,false"
    })
    void requiresTrustedCertificateForHost(String host, String certificateName, boolean trusted, boolean expectedRead)
            throws Exception {
        CertificateBuilder authorityBuilder =
                new CertificateBuilder().subject("CN=Test CA").setIsCertificateAuthority(true);
        X509Bundle authority = authorityBuilder.buildSelfSigned();
        TestServer server = startTlsServer(
                Protocol.HTTP_1,
                trusted ? authority : authorityBuilder.buildSelfSigned(),
                certificateName,
                TlsHostNameTest::sendRequestedServerName);
        String origin = "https://" + host + ":" + server.getPort();
        config = new FetchConfig(0, 1000, 10, Duration.ZERO, Duration.ZERO, List.of(authority.getCertificate()));
        setPodOrigins(List.of(origin));

        FetchResult result = fetchDocument(origin + "/a/doc");

        if (expectedRead) {
            assertThat(getBodyText(result)).isEqualTo(host);
        } else {
            assertMissed(result, Reason.UNREACHABLE, "certificate is not accepted");
            assertThat(server.calls).isEmpty();
        }
    }

    private static void sendRequestedServerName(TestServer.Call call) {
        call.sendResponse(200, call.serverName().getBytes(UTF_8));
    }
}
