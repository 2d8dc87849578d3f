package io.ltq.server.http;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.vertx.core.Vertx;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TlsOptionsTest {
    @AutoClose
    private final Vertx vertx = Vertx.vertx();

    @ParameterizedTest
    @EnumSource(names = {"ecp256", "ecp384", "rsa2048"})
    void acceptsOnlyTheKeyOfTheCertificate(CertificateBuilder.Algorithm algorithm, @TempDir Path directory)
            throws Exception {
        CertificateBuilder builder = new CertificateBuilder()
                .subject("CN=node")
                .setIsCertificateAuthority(true)
                .algorithm(algorithm);
        X509Bundle own = builder.buildSelfSigned();
        Path certificate = Files.writeString(directory.resolve("certificate"), own.getCertificatePEM());
        Path ownKey = Files.writeString(directory.resolve("own"), own.getPrivateKeyPEM());
        Path otherKey = Files.writeString(
                directory.resolve("other"), builder.buildSelfSigned().getPrivateKeyPEM());

        assertThatCode(() -> TlsOptions.requireMatchingKey(vertx, certificate, ownKey))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> TlsOptions.requireMatchingKey(vertx, certificate, otherKey))
                .hasMessageContaining("is not the key of --tls-certificate");
    }
}
