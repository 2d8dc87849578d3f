package io.ltq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;

/** The outcome of a command that ran in this JVM. */
record CommandResult(int exitCode, String output, String errorOutput) {
    static CommandResult runCommand(List<String> arguments) {
        PrintStream originalOutput = System.out;
        PrintStream originalErrorOutput = System.err;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        ByteArrayOutputStream errorOutput = new ByteArrayOutputStream();
        try {
            System.setOut(new PrintStream(output, true, UTF_8));
            System.setErr(new PrintStream(errorOutput, true, UTF_8));
            int exitCode = LtqCommand.createCommandLine(Map.of()).execute(arguments.toArray(String[]::new));
            return new CommandResult(exitCode, output.toString(UTF_8), errorOutput.toString(UTF_8));
        } finally {
            System.setOut(originalOutput);
            System.setErr(originalErrorOutput);
        }
    }
}
