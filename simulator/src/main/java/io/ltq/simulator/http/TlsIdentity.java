package io.ltq.simulator.http;

import io.ltq.simulator.auth.EcKeys;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.netty.util.NetUtil;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLException;

/**
 * A certificate for one host and its subdomains. The key of the issuing authority is derived from the seed, so the CA
 * certificate of any process is valid for all processes of a simulation. Immutable.
 */
public final class TlsIdentity {
    private final X509Bundle authority;
    private final X509Bundle server;

    public TlsIdentity(long seed, String host) throws SSLException {
        CertificateBuilder template = new CertificateBuilder()
                .notBefore(Instant.now().minus(Duration.ofDays(1)))
                .notAfter(Instant.now().plus(Duration.ofDays(90)));
        CertificateBuilder serverBuilder =
                template.copy().subject("CN=ltq simulated pods").addExtendedKeyUsageServerAuth();
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
            serverBuilder.addSanIpAddress(host);
        } else {
            serverBuilder.addSanDnsName(host).addSanDnsName("*." + host);
        }
        try {
            authority = template.copy()
                    .subject("CN=ltq simulator CA")
                    .keyPair(EcKeys.deriveKey(seed, "certificate-authority").toKeyPair())
                    .setIsCertificateAuthority(true)
                    .setKeyUsage(true, CertificateBuilder.KeyUsage.keyCertSign)
                    .buildSelfSigned();
            server = serverBuilder.buildIssuedBy(authority);
        } catch (Exception e) {
            throw new SSLException("cannot create a certificate for host " + host, e);
        }
    }

    public String getCaCertificatePem() {
        return authority.getCertificatePEM();
    }

    SslContext createServerContext(boolean offersHttp2) throws SSLException {
        return SslContextBuilder.forServer(server.getKeyPair().getPrivate(), server.getCertificate())
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        offersHttp2
                                ? List.of(ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1)
                                : List.of(ApplicationProtocolNames.HTTP_1_1)))
                .build();
    }
}
