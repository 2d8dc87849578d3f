package io.ltq.fetch.http;

import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.internal.tcnative.SSL;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/**
 * TLS for host names with an underscore, or a hyphen at the edge of a label. The JDK neither sends such a name nor compares it
 * with a certificate, so this class does both. The certificate's chain is validated as for any host.
 */
final class IrregularHostNames {
    private static final Pattern IRREGULARITY = Pattern.compile("_|(?:^|\\.)-|-(?:\\.|$)");
    private static final Integer DNS_NAME_TYPE = 2;

    private IrregularHostNames() {}

    static boolean isIrregular(String host) {
        return IRREGULARITY.matcher(host).find();
    }

    /** Turns off the engine's own comparison of names, so {@link #verifyCertificateName} must follow the handshake. */
    static void configureEngine(SSLEngine engine, String host) {
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("");
        engine.setSSLParameters(parameters);
        // The JDK's SNIHostName cannot hold the name, so only BoringSSL can send it.
        if (engine instanceof ReferenceCountedOpenSslEngine nativeEngine) {
            SSL.setTlsExtHostName(nativeEngine.sslPointer(), host);
        }
    }

    /** Requires a DNS name that equals {@code host}, or has a wildcard for its first label and two more labels (RFC 9525, section 6.3). */
    static void verifyCertificateName(SSLEngine engine, String host) throws SSLException {
        if (!hasName(engine, host) && !hasWildcardName(engine, host)) {
            throw new SSLException(new CertificateException("No subject alternative DNS name matches " + host));
        }
    }

    /** Returns whether the server's certificate has a wildcard for the first label of {@code host}, before two more labels. */
    static boolean hasWildcardName(SSLEngine engine, String host) {
        String parentDomain = host.substring(host.indexOf('.') + 1);
        return parentDomain.contains(".") && hasName(engine, "*." + parentDomain);
    }

    private static boolean hasName(SSLEngine engine, String expectedName) {
        try {
            Collection<List<?>> names =
                    ((X509Certificate) engine.getSession().getPeerCertificates()[0]).getSubjectAlternativeNames();
            return names != null
                    && names.stream()
                            .filter(name -> DNS_NAME_TYPE.equals(name.get(0)))
                            .anyMatch(name -> expectedName.equalsIgnoreCase((String) name.get(1)));
        } catch (CertificateException | SSLException e) {
            return false;
        }
    }
}
