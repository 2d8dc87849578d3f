import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/** Calls {@code server} from other processes. Each method discards the output, and throws if the process fails. */
record Commands(URI server, String token) {
    private static final int EXIT_CODE_PARTIAL = 3;

    int runCurl(String path, String... options) throws IOException {
        List<String> command = new ArrayList<>(List.of("curl", "-fsS", server + path));
        command.addAll(List.of("-H", "Authorization: Bearer " + token));
        command.addAll(List.of(options));
        return runProcess(command.toArray(String[]::new));
    }

    int runTypeScriptClient(String call, String argument) throws IOException {
        return runProcess("node", "benchmarks/interfaces/client.mjs", server.toString(), call, argument);
    }

    int runProcess(String... command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD);
        builder.environment().put("LTQ_TOKEN", token);
        Process process = builder.start();
        String errorOutput = new String(process.getErrorStream().readAllBytes(), UTF_8);
        int exitCode = process.onExit().join().exitValue();
        if (exitCode != 0 && exitCode != EXIT_CODE_PARTIAL) {
            throw new IOException(command[0] + " exited with code " + exitCode + ": " + errorOutput);
        }
        return exitCode;
    }
}
