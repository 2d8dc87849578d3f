package io.ltq.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The properties of standard output, and the escaping that keeps text from pods from controlling it. */
public final class Terminal {
    private static final int DEFAULT_WIDTH = 160;
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\u202A-\\u202E\\u2066-\\u2069]");

    private Terminal() {}

    /** Returns whether standard input and output are a terminal. */
    @SuppressWarnings("SystemConsoleNull")
    public static boolean isInteractive() {
        Console console = System.console();
        try {
            // Java 22 to 24 have a console in a pipe too, and this method to tell the difference.
            return console != null
                    && (Boolean) Console.class.getMethod("isTerminal").invoke(console);
        } catch (ReflectiveOperationException e) {
            return true;
        }
    }

    /** Returns the terminal's number of columns, or a default where there is no terminal. */
    public static int getWidth() {
        try (InputStream size = new ProcessBuilder("stty", "size")
                .redirectInput(ProcessBuilder.Redirect.INHERIT)
                .start()
                .getInputStream()) {
            int width = Integer.parseInt(new String(size.readAllBytes(), UTF_8)
                    .replaceFirst("^\\d+", "")
                    .strip());
            return width > 0 ? width : DEFAULT_WIDTH;
        } catch (IOException | NumberFormatException e) {
            return DEFAULT_WIDTH;
        }
    }

    /** Replaces control characters, line breaks included, with their escape sequences. */
    public static String escapeText(String text) {
        return CONTROL_CHARACTER
                .matcher(text)
                .replaceAll(match -> "\\\\u%04X".formatted((int) match.group().charAt(0)));
    }

    /** Replaces control characters other than line breaks with their escape sequences. */
    public static String escapeLines(String text) {
        return text.lines().map(Terminal::escapeText).collect(Collectors.joining(System.lineSeparator()));
    }
}
