package io.ltq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Function;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** Reads the text files that users pass to commands. */
public final class TextFiles {
    private TextFiles() {}

    /** Returns {@code previous}, if present, while the file is invalid, as it is when a script rewrites it in place. */
    public static <T> T rereadFile(Path file, Function<Path, T> parser, @Nullable T previous) {
        try {
            return parser.apply(file);
        } catch (IllegalArgumentException e) {
            if (previous == null) {
                throw e;
            }
            return previous;
        }
    }

    /** Reads UTF-8 text without its byte order mark; the path {@code -} is standard input. */
    public static String readText(Path file) {
        try (InputStream input = BOMInputStream.builder()
                .setInputStream(file.toString().equals("-") ? System.in : Files.newInputStream(file))
                .get()) {
            return UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(input.readAllBytes()))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(file + " is not UTF-8 text; save it as UTF-8", e);
        } catch (NoSuchFileException e) {
            throw new IllegalArgumentException(file + " does not exist", e);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read " + file + ": " + e, e);
        }
    }
}
