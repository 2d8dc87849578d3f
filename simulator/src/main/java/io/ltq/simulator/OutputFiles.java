package io.ltq.simulator;

import io.ltq.api.Json;
import io.ltq.simulator.record.SimulatorReport;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.WorkloadQuery;
import io.ltq.simulator.world.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;

/** The files that {@code ltq simulate} writes for engines, load generators and users. */
record OutputFiles(Path directory) {
    /** Writes world.json last, so that a script can wait for it in a new directory. */
    void writeStartupFiles(Simulator simulator, boolean offersHttp2) throws IOException {
        Files.createDirectories(directory);
        EngineSettings settings = simulator.exportEngineSettings(directory.resolve("ca.pem"));
        settings.withoutHttp2().writeProperties(directory.resolve("node-http1.properties"));
        (offersHttp2 ? settings : settings.withoutHttp2()).writeProperties(directory.resolve("node.properties"));
        if (settings.caFile() != null) {
            simulator.publishFile(settings.caFile());
        }
        simulator.publishFile(directory.resolve("node.properties"));
        if (simulator.getContent() instanceof World world) {
            Instant now = Instant.now();
            WorkloadQuery query = new Workload(world)
                    .sampleQuery(QueryShape.ORDERED, new SplittableRandom(world.getSeed()), now.toEpochMilli());
            Files.writeString(directory.resolve("homepage.rq"), query.sparql());
            Files.writeString(
                    directory.resolve("homepage.token"),
                    simulator.getTokenIssuer().mintToken(query.viewer(), now.plus(Duration.ofDays(1))));
            writeJson("world.json", world.getDescriptor());
        }
    }

    void writeReport(SimulatorReport report) throws IOException {
        writeJson("report.json", report);
    }

    private void writeJson(String fileName, Object value) throws IOException {
        Path temporaryFile =
                directory.resolve(fileName + "." + ProcessHandle.current().pid() + ".tmp");
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(temporaryFile.toFile(), value);
        Files.move(temporaryFile, directory.resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
    }
}
