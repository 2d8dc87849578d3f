package io.ltq.server;

import io.ltq.cluster.ClusterCertificates;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Where and how the HTTP API listens.
 *
 * @param corsOrigins the origins whose pages may call the API; {@code *} for all
 * @param tlsFiles null for plain HTTP on {@code port}
 * @param certificates null for plain HTTP on {@code forwardPort}
 */
record ApiConfig(
        String bindAddress,
        int port,
        int forwardPort,
        List<String> corsOrigins,
        @Nullable TlsFiles tlsFiles,
        @Nullable ClusterCertificates certificates) {
    ApiConfig {
        corsOrigins = corsOrigins.stream().map(ApiConfig::normalizeOrigin).toList();
    }

    /** Returns {@code origin} as a browser spells it. */
    private static String normalizeOrigin(String origin) {
        if (!origin.matches("\\*|(?i)https?://[^/*\\s]+/?")) {
            throw new IllegalArgumentException(
                    "--cors-origin must be * or an origin such as https://app.example, got '" + origin + "'");
        }
        return origin.toLowerCase(Locale.ROOT).replaceFirst("/$", "");
    }

    /** The PEM files of the public API. */
    record TlsFiles(Path certificateFile, Path keyFile) {}
}
