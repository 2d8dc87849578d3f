package io.ltq.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.cli.cluster.ClusterDescription.ProcessDescription;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A JVM that runs another ltq command, with its output in a log file. */
record ChildProcess(ProcessDescription description, Process process) {
    private static final int REPORTED_LOG_LINES = 15;

    /** Starts the process {@code id} with its data directory and log file in {@code directory}. */
    static ChildProcess start(
            String id,
            @Nullable String zone,
            String url,
            Path directory,
            List<String> jvmOptions,
            List<String> arguments)
            throws IOException {
        Path dataDirectory = directory.resolve(id);
        Path logFile = directory.resolve(id + ".log");
        List<String> command = createJavaCommand(jvmOptions);
        command.addAll(arguments);
        command.add("--data-dir=" + dataDirectory);
        if (zone != null) {
            command.add("--zone=" + zone);
        }
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        // The arguments have the options in effect, and omit defaults, which a variable would otherwise override.
        builder.environment().keySet().removeIf(name -> name.startsWith("LTQ_") && !name.equals("LTQ_LOG_LEVEL"));
        Process process = builder.start();
        return new ChildProcess(
                new ProcessDescription(
                        id, zone, url, process.pid(), dataDirectory.toString(), command, logFile.toString()),
                process);
    }

    /** Throws, with the end of the process's log, if it has exited. */
    void requireAlive() throws IOException {
        if (!process.isAlive()) {
            List<String> lines = new String(Files.readAllBytes(Path.of(description.logFile())), UTF_8)
                    .lines()
                    .toList();
            throw new IllegalStateException(description.id() + " exited with code " + process.exitValue() + ":\n"
                    + String.join("\n", lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINES), lines.size())));
        }
    }

    /** Returns the JVM options in {@code LTQ_JAVA_OPTS}. */
    static Stream<String> streamUserOptions() {
        return Pattern.compile("\\S+")
                .matcher(System.getenv().getOrDefault("LTQ_JAVA_OPTS", ""))
                .results()
                .map(MatchResult::group);
    }

    private static List<String> createJavaCommand(List<String> jvmOptions) {
        Path home = Path.of(Objects.requireNonNull(
                        System.getProperty("ltq.home"), "the system property ltq.home is not set"))
                .toAbsolutePath();
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("@" + home.resolve("bin/jvm.options"));
        command.addAll(jvmOptions);
        // Each child has a heap size of its own, with which the variable's could conflict.
        streamUserOptions().filter(option -> !option.matches("-Xm[sx].*")).forEach(command::add);
        // bin/ltq sets ltq.classpath to the short, wildcard form of the class path.
        command.addAll(List.of(
                "-cp",
                System.getProperty("ltq.classpath", System.getProperty("java.class.path")),
                "io.ltq.cli.LtqCommand"));
        return command;
    }
}
