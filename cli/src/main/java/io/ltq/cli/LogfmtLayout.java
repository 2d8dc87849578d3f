package io.ltq.cli;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Formats an event as one logfmt line, followed by the stack trace of its exception. Thread-safe. */
final class LogfmtLayout extends LayoutBase<ILoggingEvent> {
    private static final DateTimeFormatter MILLISECOND_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

    /** With these, text from a user or a pod could end its field or its line. */
    private static final Pattern DELIMITERS = Pattern.compile("[\"\\p{Cc}]");

    @Override
    public String doLayout(ILoggingEvent event) {
        String loggerName = event.getLoggerName();
        StringBuilder text = new StringBuilder();
        text.append("time=").append(MILLISECOND_FORMAT.format(event.getInstant()));
        text.append(" level=").append(event.getLevel());
        text.append(" logger=").append(loggerName.substring(loggerName.lastIndexOf('.') + 1));
        appendField(text, "message", event.getFormattedMessage());
        if (event.getKeyValuePairs() != null) {
            event.getKeyValuePairs().forEach(pair -> appendField(text, pair.key, pair.value));
        }
        text.append(System.lineSeparator());
        return text.append(ThrowableProxyUtil.asString(event.getThrowableProxy()))
                .toString();
    }

    private static void appendField(StringBuilder text, String key, @Nullable Object value) {
        String safeValue = DELIMITERS.matcher(String.valueOf(value)).replaceAll(" ");
        text.append(' ').append(key).append("=\"").append(safeValue).append('"');
    }
}
