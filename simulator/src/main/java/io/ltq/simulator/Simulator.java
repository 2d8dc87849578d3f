package io.ltq.simulator;

import com.sun.net.httpserver.HttpServer;
import io.ltq.simulator.auth.OpenIdProvider;
import io.ltq.simulator.auth.TokenCache;
import io.ltq.simulator.auth.TokenIssuer;
import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.directory.DirectoryPods;
import io.ltq.simulator.directory.DirectorySettings;
import io.ltq.simulator.http.BindAddress;
import io.ltq.simulator.http.PodServer;
import io.ltq.simulator.http.ServerSettings;
import io.ltq.simulator.http.TlsIdentity;
import io.ltq.simulator.record.SimulatorReport;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A running simulator process: pods, token issuer and control endpoint. Thread-safe.
 *
 * <pre>{@code
 * try (Simulator simulator = Simulator.start(WorldSettings.of(Variant.HEALTHY))) {
 *     WorkloadQuery query = new Workload(simulator.getWorld()).createQuery(QueryShape.ORDERED, viewer);
 *     String token = simulator.getTokenIssuer().mintToken(viewer, Instant.now().plusSeconds(600));
 *     // Run the query on an engine that is configured with simulator.getEngineSettings().
 *     assertThat(simulator.getReport().violationCount()).isZero();
 * }
 * }</pre>
 */
public final class Simulator implements AutoCloseable {
    private static final int EPHEMERAL_ORIGIN_COUNT = 16;

    /** A client that pauses in the middle of a request must not block the issuer for all others. */
    private final ExecutorService controlThreads = Executors.newCachedThreadPool();

    private final PodServer podServer;
    private final HttpServer controlServer;
    private final PodContent content;
    private final TokenIssuer tokenIssuer;
    private final @Nullable TlsIdentity tlsIdentity;
    private final String controlUrl;

    private interface ContentFactory {
        PodContent createContent(OriginLayout boundLayout) throws IOException;
    }

    private Simulator(
            ContentFactory factory, ServerSettings settings, ProcessAssignment assignment, BindAddress address)
            throws IOException {
        controlServer = bindControlServer(
                address.getControlAddress(assignment.getControlUri().getPort()));
        podServer =
                new PodServer(settings, address, assignment.getOriginIndexes().size());
        try {
            OriginLayout layout = bindOrigins(assignment);
            controlUrl = layout.controlUrls().get(assignment.processIndex());
            content = factory.createContent(layout);
            tokenIssuer = new TokenIssuer(content);
            tlsIdentity = layout.usesTls()
                    ? new TlsIdentity(
                            content.getSeed(), assignment.getControlUri().getHost())
                    : null;
            podServer.startServing(content, new TokenCache(tokenIssuer), tlsIdentity);
            controlServer.createContext(
                    "/",
                    new ControlHandler(
                            content,
                            podServer,
                            new OpenIdProvider(tokenIssuer, settings.auth()),
                            assignment.processIndex()));
        } catch (IOException | RuntimeException e) {
            controlServer.start(); // HttpServer releases its port only from its dispatcher thread.
            close();
            throw e;
        }
        controlServer.start();
    }

    /** Serves a world over plain HTTP on ephemeral loopback ports. */
    public static Simulator start(WorldSettings world) throws IOException {
        return start(world, ServerSettings.DEFAULT);
    }

    public static Simulator start(WorldSettings world, ServerSettings settings) throws IOException {
        return start(world, settings, ProcessAssignment.ofEphemeralPorts(false, EPHEMERAL_ORIGIN_COUNT));
    }

    /** Serves one process's share of a world. The celebrity and the hub are always watched. */
    public static Simulator start(WorldSettings world, ServerSettings settings, ProcessAssignment assignment)
            throws IOException {
        List<Integer> watchedPods = Stream.concat(
                        settings.watchedPods().stream(), Stream.of(World.CELEBRITY_POD, World.HUB_POD))
                .toList();
        Simulator simulator = new Simulator(
                layout -> new World(world, layout),
                settings.withWatchedPods(watchedPods),
                assignment,
                assignment.resolveBindAddress(world.hasVariant(Variant.ORIGIN_PER_POD)));
        if (assignment.getOriginIndexes().contains(assignment.layout().getOriginIndex(World.HUB_POD))) {
            simulator.getWorld().preloadHubProfile();
        }
        return simulator;
    }

    /** Serves the files of a directory. The assignment must have exactly one origin. */
    public static Simulator start(DirectorySettings directory, ServerSettings settings, ProcessAssignment assignment)
            throws IOException {
        return new Simulator(
                layout -> new DirectoryPods(directory, layout),
                settings,
                assignment,
                assignment.resolveBindAddress(false));
    }

    public PodContent getContent() {
        return content;
    }

    public World getWorld() {
        if (content instanceof World world) {
            return world;
        }
        throw new IllegalStateException("this simulator serves a directory, not a generated world");
    }

    public TokenIssuer getTokenIssuer() {
        return tokenIssuer;
    }

    public String getControlUrl() {
        return controlUrl;
    }

    /** Returns the options for an engine, without the CA file that TLS also needs. */
    public EngineSettings getEngineSettings() {
        return EngineSettings.of(content, null);
    }

    /** Writes the CA certificate to {@code caFile} if the pods use TLS, and returns the complete options. */
    public EngineSettings exportEngineSettings(Path caFile) throws IOException {
        if (tlsIdentity == null) {
            return getEngineSettings();
        }
        tlsIdentity.writeCaCertificate(caFile);
        return EngineSettings.of(content, caFile);
    }

    /** Serves the present content of {@code file} on the control port, under its name. */
    void publishFile(Path file) throws IOException {
        byte[] body = Files.readAllBytes(file);
        controlServer.createContext("/" + file.getFileName(), exchange -> {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
    }

    public SimulatorReport getReport() {
        return podServer.createReport(false);
    }

    /** Replaces the health that the world gives {@code pod}; null restores it. */
    public void setPodHealth(int pod, @Nullable PodHealth health) {
        podServer.setPodHealth(pod, health);
    }

    @Override
    public void close() throws IOException {
        controlServer.stop(0);
        controlThreads.shutdown();
        podServer.close();
    }

    private static HttpServer bindControlServer(InetSocketAddress address) throws IOException {
        try {
            return HttpServer.create(address, 1024);
        } catch (IOException e) {
            throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
    }

    /** Returns the layout with the ports that were actually bound. */
    private OriginLayout bindOrigins(ProcessAssignment assignment) throws IOException {
        List<String> origins = new ArrayList<>(assignment.layout().origins());
        for (int index : assignment.getOriginIndexes()) {
            URI origin = URI.create(origins.get(index));
            origins.set(index, replacePort(origin, podServer.bindOrigin(index, origin.getPort())));
        }
        List<String> controlUrls = new ArrayList<>(assignment.layout().controlUrls());
        controlUrls.set(
                assignment.processIndex(),
                replacePort(
                        assignment.getControlUri(), controlServer.getAddress().getPort()));
        return new OriginLayout(origins, controlUrls);
    }

    private static String replacePort(URI origin, int port) {
        return origin.getScheme() + "://" + origin.getHost() + ":" + port;
    }
}
