package io.ltq.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ltq bench score}. */
@Command(
        name = "score",
        mixinStandardHelpOptions = true,
        description = "Merges the records of a run's generators and scores them.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class ScoreCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "DIR", description = "Holds the output of every generator, at any depth.")
    private Path directory;

    @Mixin
    private ScoreOptions scoreOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        return scoreOptions.scoreRun(directory, spec.commandLine().getOut());
    }
}
