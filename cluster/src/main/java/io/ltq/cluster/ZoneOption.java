package io.ltq.cluster;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --zone} option of nodes and coordinators, as a picocli mixin. */
public final class ZoneOption {
    @Option(
            names = "--zone",
            paramLabel = "NAME",
            description = "The availability zone of this machine, such as eu-west-1a; case-insensitive.")
    private @Nullable String zone;

    /**
     * Returns the zone in lower case, so that two spellings do not count as independent zones, or null if there is
     * none. Throws an {@link IllegalArgumentException} if the name is invalid.
     */
    public @Nullable String getZone() {
        if (zone == null) {
            return null;
        }
        ClusterNames.validateName("--zone", zone);
        return zone.toLowerCase(Locale.ROOT);
    }
}
