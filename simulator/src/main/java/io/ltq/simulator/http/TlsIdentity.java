package io.ltq.simulator.http;

import com.nimbusds.jose.JOSEException;
import io.ltq.simulator.auth.EcKeys;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLException;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A certificate for one host and its subdomains. The key of the issuing authority is derived from the seed, so the CA
 * certificate of any process is valid for all processes of a simulation. Immutable.
 */
public final class TlsIdentity {
    private static final X500Name AUTHORITY_NAME = new X500Name("CN=ltq simulator CA");
    private static final X500Name SERVER_NAME = new X500Name("CN=ltq simulated pods");

    private final KeyPair serverKeys;
    private final X509Certificate authorityCertificate;
    private final X509Certificate serverCertificate;

    public TlsIdentity(long seed, String host) throws IOException {
        try {
            KeyPair authorityKeys =
                    EcKeys.deriveKey(seed, "certificate-authority").toKeyPair();
            serverKeys = EcKeys.deriveKey(seed, "server").toKeyPair();
            ContentSigner signer = new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate());
            JcaX509CertificateConverter converter = new JcaX509CertificateConverter();
            authorityCertificate = converter.getCertificate(createBuilder(AUTHORITY_NAME, authorityKeys)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(true))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
                    .build(signer));
            serverCertificate = converter.getCertificate(createBuilder(SERVER_NAME, serverKeys)
                    .addExtension(Extension.subjectAlternativeName, false, createAlternativeNames(host))
                    .build(signer));
        } catch (JOSEException | OperatorCreationException | CertificateException e) {
            throw new IOException("cannot create a certificate for host " + host, e);
        }
    }

    public void writeCaCertificate(Path file) throws IOException {
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
            writer.writeObject(authorityCertificate);
        }
    }

    SslContext createServerContext(boolean offersHttp2) throws SSLException {
        return SslContextBuilder.forServer(serverKeys.getPrivate(), serverCertificate)
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        offersHttp2
                                ? List.of(ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1)
                                : List.of(ApplicationProtocolNames.HTTP_1_1)))
                .build();
    }

    private static X509v3CertificateBuilder createBuilder(X500Name subject, KeyPair subjectKeys) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                AUTHORITY_NAME,
                new BigInteger(127, ThreadLocalRandom.current()),
                Date.from(now.minus(Duration.ofDays(1))),
                Date.from(now.plus(Duration.ofDays(90))),
                subject,
                subjectKeys.getPublic());
    }

    private static GeneralNames createAlternativeNames(String host) {
        if (IPAddress.isValid(host)) {
            return new GeneralNames(new GeneralName(GeneralName.iPAddress, host));
        }
        return new GeneralNames(new GeneralName[] {
            new GeneralName(GeneralName.dNSName, host), new GeneralName(GeneralName.dNSName, "*." + host)
        });
    }
}
