package io.ltq.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.awaitility.Awaitility.await;

import io.ltq.api.QueryEvent;
import io.ltq.api.QueryForm;
import io.ltq.api.Reachability;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BufferedPrinterTest {
    private static final QueryEvent.Accepted ACCEPTED = new QueryEvent.Accepted(
            "id", QueryForm.SELECT, List.of(), false, List.of(), Reachability.ofRule(Reachability.Rule.NONE));

    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final PrintStream standardOutput = new PrintStream(bytes, true, UTF_8);

    @AutoClose
    private final BufferedPrinter printer = new BufferedPrinter(OutputFormat.NDJSON, ACCEPTED, standardOutput);

    @Test
    void writesRowWithoutWaitingForNextEvent() {
        printer.printEvent(new QueryEvent.Row(0, 0, Map.of()));

        await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> bytes.toString(UTF_8),
                        "{\"type\":\"row\",\"offset\":0,\"rank\":0,\"bindings\":{}}\n"::equals);
    }

    @Test
    void reportsClosedOutput() {
        standardOutput.close();

        assertThatIllegalStateException()
                .isThrownBy(() -> printer.printEvent(ACCEPTED))
                .withMessage("cannot write to standard output");
    }
}
