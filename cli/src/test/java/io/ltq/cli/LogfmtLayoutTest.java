package io.ltq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.slf4j.event.KeyValuePair;

class LogfmtLayoutTest {
    private static final String PREFIX = "time=1970-01-01T00:00:01.000Z level=WARN logger=Node ";

    @Test
    void keepsEachValueInsideItsField() {
        LoggingEvent event = createEvent("first\nlevel=ERROR");
        event.addKeyValuePair(new KeyValuePair("user", "alice\"\r\nrows=\"1"));

        assertThat(new LogfmtLayout().doLayout(event).lines())
                .containsExactly(PREFIX + "message=\"first level=ERROR\" user=\"alice   rows= 1\"");
    }

    @Test
    void appendsTheStackTraceWithItsCauses() {
        LoggingEvent event = createEvent("failed");
        event.setThrowableProxy(new ThrowableProxy(new IllegalStateException("outer", new IOException("inner"))));

        assertThat(new LogfmtLayout().doLayout(event).lines().toList())
                .startsWith(PREFIX + "message=\"failed\"", "java.lang.IllegalStateException: outer")
                .contains("Caused by: java.io.IOException: inner");
    }

    private static LoggingEvent createEvent(String message) {
        LoggingEvent event = new LoggingEvent();
        event.setInstant(Instant.ofEpochSecond(1));
        event.setLevel(Level.WARN);
        event.setLoggerName("io.ltq.server.Node");
        event.setMessage(message);
        return event;
    }
}
