package io.ltq.simulator.directory;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How the files of a directory map to pods.
 *
 * @param podPathPattern the path of a pod's root, in which each {@code *} matches one segment. Everything outside these
 *     pods forms one further pod, whose root is the origin.
 * @param stripsExtensions whether the URL of an RDF file omits its extension
 * @param baseIri a prefix of IRIs in the RDF files that is replaced by the URL of the origin; null for none
 * @param seed determines the delays and the issuer's key
 */
public record DirectorySettings(
        Path directory,
        String podPathPattern,
        boolean stripsExtensions,
        @Nullable String baseIri,
        long seed) {
    /** Each subdirectory is one pod. */
    public static final String DEFAULT_POD_PATH_PATTERN = "/*/";

    public DirectorySettings {
        if (!podPathPattern.matches("/((\\*|[^/*]+)/)+")) {
            throw new IllegalArgumentException(
                    "podPathPattern must start and end with a slash, as /pods/*/ does, got " + podPathPattern);
        }
        if (baseIri != null && !baseIri.endsWith("/")) {
            baseIri += "/";
        }
    }

    public static DirectorySettings of(Path directory) {
        return new DirectorySettings(directory, DEFAULT_POD_PATH_PATTERN, false, null, 1);
    }
}
