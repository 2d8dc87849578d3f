package io.ltq.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.QueryEvent;
import java.io.BufferedOutputStream;
import java.io.PrintStream;
import java.util.Timer;
import java.util.TimerTask;

/**
 * Prints results without a system call per row. A timer thread flushes the buffer, so that a row does not wait for the
 * next event. One other thread prints.
 */
public final class BufferedPrinter implements ResultPrinter, AutoCloseable {
    private static final int BUFFER_BYTES = 64 * 1024;
    private static final long FLUSH_INTERVAL_MILLIS = 10;

    private final PrintStream standardOutput;
    private final PrintStream buffer;
    private final ResultPrinter delegate;
    private final Timer flushTimer;
    private final boolean isTerminal = Terminal.isStandardOutput();

    public BufferedPrinter(OutputFormat format, QueryEvent.Accepted accepted, PrintStream standardOutput) {
        this.standardOutput = standardOutput;
        buffer = new PrintStream(new BufferedOutputStream(standardOutput, BUFFER_BYTES), false, UTF_8);
        delegate = format.createPrinter(accepted, buffer);
        TimerTask flushTask = new TimerTask() {
            @Override
            public void run() {
                buffer.flush();
            }
        };
        flushTimer = new Timer("ltq-output-flush", true);
        flushTimer.schedule(flushTask, FLUSH_INTERVAL_MILLIS, FLUSH_INTERVAL_MILLIS);
    }

    /** Throws {@link IllegalStateException} once a write has failed, as it does to a closed pipe. */
    @Override
    public void printEvent(QueryEvent event) {
        delegate.printEvent(event);
        // The progress line and the summary on standard error must not overtake the results.
        if (isTerminal || !(event instanceof QueryEvent.Row)) {
            buffer.flush();
        }
        if (standardOutput.checkError()) {
            throw new IllegalStateException("cannot write to standard output");
        }
    }

    @Override
    public boolean printsRowsOnArrival() {
        return delegate.printsRowsOnArrival();
    }

    @Override
    public void close() {
        flushTimer.cancel();
        buffer.flush();
    }
}
