package io.ltq.server.http;

import io.ltq.cluster.ClusterCertificates;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.net.TCPSSLOptions;
import java.nio.file.Path;

/** Configures TLS from PEM files. */
public final class TlsOptions {
    private TlsOptions() {}

    public static void enableTls(TCPSSLOptions options, Path certificateFile, Path keyFile) {
        options.setSsl(true)
                .setKeyCertOptions(new PemKeyCertOptions()
                        .setCertPath(certificateFile.toString())
                        .setKeyPath(keyFile.toString()));
    }

    /** Presents the member certificate and trusts only the cluster's own authority. */
    public static void enableMutualTls(TCPSSLOptions options, ClusterCertificates certificates) {
        enableTls(options, certificates.getCertificateFile(), certificates.getKeyFile());
        if (OpenSSLEngineOptions.isAvailable()) {
            // The JDK's handshakes and ciphers are slow until they are compiled.
            options.setSslEngineOptions(new OpenSSLEngineOptions());
        }
        options.setUseAlpn(true)
                .setTrustOptions(new PemTrustOptions()
                        .addCertPath(certificates.getAuthorityFile().toString()));
    }
}
