package io.ltq.fetch.http;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.Protocol;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Client TLS with certificate and host name checks, on BoringSSL where it loads. Contexts are built on first use,
 * because loading the library and the trust store would delay every start. Thread-safe.
 */
final class TlsContexts {
    static final List<String> HTTP_1_ONLY = List.of(ApplicationProtocolNames.HTTP_1_1);
    static final List<String> HTTP_2_OR_1 = List.of(ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1);

    private final List<X509Certificate> extraCaCertificates;
    private final Map<List<String>, SslContext> contextsByProtocols = new ConcurrentHashMap<>();

    TlsContexts(List<X509Certificate> extraCaCertificates) {
        this.extraCaCertificates = extraCaCertificates;
    }

    /** Returns the context that offers {@code protocols} by ALPN. */
    SslContext getContext(List<String> protocols) {
        return contextsByProtocols.computeIfAbsent(protocols, this::createContext);
    }

    private SslContext createContext(List<String> protocols) {
        try {
            return SslContextBuilder.forClient()
                    .trustManager(listTrustedCertificates())
                    .endpointIdentificationAlgorithm("HTTPS")
                    .applicationProtocolConfig(new ApplicationProtocolConfig(
                            Protocol.ALPN,
                            SelectorFailureBehavior.NO_ADVERTISE,
                            SelectedListenerFailureBehavior.ACCEPT,
                            protocols))
                    .build();
        } catch (GeneralSecurityException | SSLException e) {
            throw new IllegalStateException("Cannot initialize TLS toward pods", e);
        }
    }

    private List<X509Certificate> listTrustedCertificates() throws GeneralSecurityException {
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init((KeyStore) null);
        List<X509Certificate> certificates = new ArrayList<>(extraCaCertificates);
        for (TrustManager manager : factory.getTrustManagers()) {
            if (manager instanceof X509TrustManager platformManager) {
                certificates.addAll(List.of(platformManager.getAcceptedIssuers()));
            }
        }
        return certificates;
    }
}
