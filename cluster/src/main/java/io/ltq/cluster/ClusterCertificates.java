package io.ltq.cluster;

import java.nio.file.Path;

/**
 * The PEM files for mutual TLS on every internal port, as {@code ltq cluster certificates} writes them. Any holder of
 * a certificate that the cluster's own authority signed is a member, so host names are not verified.
 */
public record ClusterCertificates(Path directory) {
    public Path getAuthorityFile() {
        return directory.resolve("ca.pem");
    }

    public Path getCertificateFile() {
        return directory.resolve("member.pem");
    }

    /** Returns the file with the unencrypted PKCS #8 RSA key. */
    public Path getKeyFile() {
        return directory.resolve("member.key");
    }

    /** Returns the file with the key followed by the certificate, the form that ZooKeeper reads. */
    public Path getKeyStoreFile() {
        return directory.resolve("member-keystore.pem");
    }
}
