package io.ltq.server.http;

import io.ltq.cluster.ClusterCertificates;
import io.vertx.core.Vertx;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.net.TCPSSLOptions;
import io.vertx.core.net.impl.KeyStoreHelper;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.interfaces.RSAKey;

/** Configures TLS from PEM files. */
public final class TlsOptions {
    private TlsOptions() {}

    public static void enableTls(TCPSSLOptions options, Path certificateFile, Path keyFile) {
        options.setSsl(true)
                .setKeyCertOptions(new PemKeyCertOptions()
                        .setCertPath(certificateFile.toString())
                        .setKeyPath(keyFile.toString()));
    }

    /** Throws unless the key belongs to the certificate. A server would start, and then fail every handshake. */
    public static void requireMatchingKey(Vertx vertx, Path certificateFile, Path keyFile) {
        PemKeyCertOptions files =
                new PemKeyCertOptions().setCertPath(certificateFile.toString()).setKeyPath(keyFile.toString());
        try {
            KeyStore store = files.loadKeyStore(vertx);
            String alias = store.aliases().nextElement();
            PrivateKey key = (PrivateKey) store.getKey(alias, KeyStoreHelper.DUMMY_PASSWORD.toCharArray());
            Signature signature = Signature.getInstance(key instanceof RSAKey ? "SHA256withRSA" : "SHA256withECDSA");
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(store.getCertificate(alias).getPublicKey());
            if (!signature.verify(signed)) {
                throw new SignatureException("its public key is another");
            }
        } catch (Exception exception) {
            throw new IllegalArgumentException(
                    "--tls-key " + keyFile + " is not the key of --tls-certificate " + certificateFile + ": "
                            + exception.getMessage(),
                    exception);
        }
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
