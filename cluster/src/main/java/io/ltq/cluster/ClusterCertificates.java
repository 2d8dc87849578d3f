package io.ltq.cluster;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.CertificateBuilder.KeyUsage;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The PEM files for mutual TLS on every internal port, as {@code ltq cluster certificates} writes them. Any holder of
 * a certificate that the cluster's own authority signed is a member, so host names are not verified.
 */
public record ClusterCertificates(Path directory) {
    private static final Duration VALIDITY = Duration.ofDays(3650);

    /**
     * Writes a new authority and one member certificate. The authority's key is discarded, so that no further
     * certificate can be issued.
     *
     * @throws FileAlreadyExistsException if {@code directory} holds certificates already; nothing is overwritten
     */
    public static ClusterCertificates generate(Path directory) throws IOException {
        X509Bundle member = issueMemberCertificate();
        return writeFiles(
                directory, member.getRootCertificatePEM(), member.getCertificatePathPEM(), member.getPrivateKeyPEM());
    }

    /**
     * Writes the three sets of files by which a running cluster replaces these certificates, to {@code step-1} to
     * {@code step-3} in {@code outputDirectory}. Processes with successive sets accept each other: the first adds the new
     * authority, the second presents the new certificate, and the third removes the old authority.
     */
    public List<ClusterCertificates> generateRotation(Path outputDirectory) throws IOException {
        requireReadableFiles();
        X509Bundle member = issueMemberCertificate();
        String bothAuthorities =
                Files.readString(getAuthorityFile()).stripTrailing() + "\n" + member.getRootCertificatePEM();
        return List.of(
                writeFiles(
                        outputDirectory.resolve("step-1"),
                        bothAuthorities,
                        Files.readString(getCertificateFile()),
                        Files.readString(getKeyFile())),
                writeFiles(
                        outputDirectory.resolve("step-2"),
                        bothAuthorities,
                        member.getCertificatePathPEM(),
                        member.getPrivateKeyPEM()),
                writeFiles(
                        outputDirectory.resolve("step-3"),
                        member.getRootCertificatePEM(),
                        member.getCertificatePathPEM(),
                        member.getPrivateKeyPEM()));
    }

    private static ClusterCertificates writeFiles(
            Path directory, String authorityPem, String certificatePem, String keyPem) throws IOException {
        ClusterCertificates files = new ClusterCertificates(directory);
        for (Path file : files.listFiles()) {
            if (Files.exists(file)) {
                throw new FileAlreadyExistsException(file.toString(), null, "exists; choose another directory");
            }
        }
        Files.createDirectories(directory);
        if (directory.getFileSystem().supportedFileAttributeViews().contains("posix")) {
            Files.createFile(
                    files.getKeyFile(),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        }
        Files.writeString(files.getKeyFile(), keyPem);
        Files.writeString(files.getCertificateFile(), certificatePem);
        Files.writeString(files.getAuthorityFile(), authorityPem);
        return files;
    }

    /** Throws unless {@code host} is a loopback address or {@code certificates} protect the ports bound to it. */
    public static void requireBeyondLoopback(String host, @Nullable ClusterCertificates certificates)
            throws UnknownHostException {
        if (certificates == null && !InetAddress.getByName(host).isLoopbackAddress()) {
            throw new IllegalArgumentException("host " + host + " is not a loopback address, so mutual TLS is required:"
                    + " run 'ltq cluster certificates' and pass its directory with --certificates");
        }
    }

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

    /** Returns a context, on BoringSSL where it loads, that requires a member certificate from every client. */
    public SslContext createServerContext() throws SSLException {
        requireReadableFiles();
        return SslContextBuilder.forServer(
                        getCertificateFile().toFile(), getKeyFile().toFile())
                .trustManager(getAuthorityFile().toFile())
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(SslProtocols.TLS_v1_3)
                .build();
    }

    /** Returns a context, on BoringSSL where it loads, that accepts any server with a member certificate. */
    public SslContext createClientContext() throws SSLException {
        return createClientBuilder().build();
    }

    /** Returns a JDK context for either side. A server socket made from it must still require client certificates. */
    public SSLContext createJdkContext() throws SSLException {
        return ((JdkSslContext)
                        createClientBuilder().sslProvider(SslProvider.JDK).build())
                .context();
    }

    private SslContextBuilder createClientBuilder() {
        requireReadableFiles();
        return SslContextBuilder.forClient()
                .keyManager(getCertificateFile().toFile(), getKeyFile().toFile())
                .trustManager(getAuthorityFile().toFile())
                .endpointIdentificationAlgorithm(null)
                .protocols(SslProtocols.TLS_v1_3);
    }

    private List<Path> listFiles() {
        return List.of(getAuthorityFile(), getCertificateFile(), getKeyFile());
    }

    private void requireReadableFiles() {
        for (Path file : listFiles()) {
            if (!Files.isReadable(file)) {
                throw new IllegalArgumentException("cannot read " + file + ", which 'ltq cluster certificates' writes");
            }
        }
    }

    private static X509Bundle issueMemberCertificate() throws IOException {
        // A machine whose clock is behind must accept the certificates too.
        CertificateBuilder template = new CertificateBuilder()
                .rsa2048()
                .notBefore(Instant.EPOCH)
                .notAfter(Instant.now().plus(VALIDITY));
        try {
            // ZooKeeper keeps only one trusted certificate per subject, and a rotation trusts two.
            X509Bundle authority = template.copy()
                    .subject("CN=ltq cluster authority " + UUID.randomUUID())
                    .setIsCertificateAuthority(true)
                    .setKeyUsage(true, KeyUsage.keyCertSign)
                    .buildSelfSigned();
            return template.copy()
                    .subject("CN=ltq cluster member")
                    .setKeyUsage(true, KeyUsage.digitalSignature, KeyUsage.keyEncipherment)
                    .addExtendedKeyUsageServerAuth()
                    .addExtendedKeyUsageClientAuth()
                    .buildIssuedBy(authority);
        } catch (Exception e) {
            throw new IOException("cannot generate the certificates: " + e.getMessage(), e);
        }
    }
}
