package io.ltq.simulator;

import io.ltq.api.Json;
import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.record.ControlClient;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldDescriptor;
import io.ltq.simulator.world.WorldSettings;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options by which {@code simulate}, {@code bench} and {@code verify} select the same world. */
@SuppressWarnings("FieldCanBeFinal") // picocli assigns the fields.
public final class WorldOptions {
    @Option(
            names = "--world",
            paramLabel = "FILE|URL",
            description = "A simulator's world.json or control URL. Replaces the other world options.")
    private @Nullable String descriptorLocation;

    @Option(names = "--seed", paramLabel = "N", description = "Seed of the world (default: ${DEFAULT-VALUE}).")
    private long seed = WorldSettings.DEFAULT_SEED;

    @Option(
            names = "--pods",
            paramLabel = "N",
            description = "Number of pods; use 5,000 for each query per second (default: ${DEFAULT-VALUE}).")
    private int podCount = WorldSettings.DEFAULT_POD_COUNT;

    @Option(names = "--variant", paramLabel = "NAME", split = ",", description = "Any of: ${COMPLETION-CANDIDATES}.")
    private Set<Variant> variants = Set.of();

    @Option(
            names = "--follow-limit",
            paramLabel = "N",
            description = "Shrinks homepages to N follows of about 86 documents each. Not the reference workload.")
    private int followLimit;

    @Option(
            names = "--failure-origin",
            paramLabel = "UNIX_TIME",
            description =
                    "The second from which the schedule of failing pods counts, to repeat it in another run (default: 0).")
    private long failureOriginSeconds;

    @Option(
            names = "--hosts",
            paramLabel = "HOST",
            split = ",",
            description = "The host name of each simulator process (default: 127.0.0.1).")
    private List<String> hosts = List.of("127.0.0.1");

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "First simulator port: one per process, then one per origin (default: ${DEFAULT-VALUE}).")
    private int basePort = 9000;

    @Option(
            names = "--origins",
            paramLabel = "N",
            description = "Number of provider origins (default: ${DEFAULT-VALUE}).")
    private int originCount = 64;

    @Option(names = "--tls", description = "Pods use HTTPS.")
    private boolean usesTls;

    /**
     * Returns the selected world.
     *
     * @throws IllegalArgumentException if an option is out of range
     * @throws UncheckedIOException if the descriptor named by {@code --world} cannot be read
     */
    public World createWorld() {
        if (descriptorLocation == null) {
            return new World(
                    new WorldSettings(seed, podCount, variants, followLimit, 1_000 * failureOriginSeconds),
                    OriginLayout.ofPortRange(usesTls, hosts, basePort, originCount));
        }
        try {
            WorldDescriptor descriptor = descriptorLocation.startsWith("http://")
                    ? new ControlClient(List.of(descriptorLocation)).fetchWorldDescriptor()
                    : Json.MAPPER.readValue(new File(descriptorLocation), WorldDescriptor.class);
            return new World(descriptor.settings(), descriptor.layout());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read --world " + descriptorLocation + ": " + e.getMessage(), e);
        }
    }
}
