package io.ltq.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.apache.zookeeper.util.PemReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCertificatesTest {
    @Test
    void successiveStepsOfARotationTrustEachOtherAndTheLastRejectsTheOldCertificate(@TempDir Path directory)
            throws Exception {
        List<ClusterCertificates> steps =
                new ArrayList<>(List.of(ClusterCertificates.generate(directory.resolve("old"))));
        steps.addAll(steps.get(0).generateRotation(directory.resolve("rotation")));

        for (int index = 1; index < steps.size(); index++) {
            assertThat(isTrusted(steps.get(index - 1), steps.get(index)))
                    .as("step %d by its predecessor", index)
                    .isTrue();
            assertThat(isTrusted(steps.get(index), steps.get(index - 1)))
                    .as("the predecessor by step %d", index)
                    .isTrue();
        }
        assertThat(isTrusted(steps.get(3), steps.get(0))).isFalse();
    }

    /** Reads the authorities as ZooKeeper does, which keeps one per subject. */
    private static boolean isTrusted(ClusterCertificates verifier, ClusterCertificates presenter)
            throws IOException, GeneralSecurityException {
        TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(PemReader.loadTrustStore(verifier.getAuthorityFile().toFile()));
        X509Certificate[] chain = PemReader.readCertificateChain(Files.readString(presenter.getCertificateFile()))
                .toArray(X509Certificate[]::new);
        try {
            ((X509TrustManager) factory.getTrustManagers()[0]).checkClientTrusted(chain, "RSA");
            return true;
        } catch (CertificateException rejected) {
            return false;
        }
    }
}
