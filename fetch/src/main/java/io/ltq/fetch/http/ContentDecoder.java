package io.ltq.fetch.http;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** Removes a body's content coding within a size limit. */
final class ContentDecoder {
    /** Exactly one component is present. */
    record Result(@Nullable Body body, @Nullable Failure failure) {}

    private ContentDecoder() {}

    static Result decodeContent(byte[] bytes, @Nullable String encoding, int maxBytes) {
        byte[] decoded = bytes;
        boolean isEncoded = encoding != null && !encoding.isEmpty() && !encoding.equalsIgnoreCase("identity");
        // Empty members take time and yield nothing, so the limit applies to the input too.
        if (isEncoded && bytes.length <= maxBytes) {
            // Requests accept gzip only, and any other coding fails the check of its magic number.
            // The JDK's decoder would take a damaged header of a later member for the end of the body.
            ByteArrayInputStream source = new ByteArrayInputStream(bytes);
            int paddingLength = measurePadding(bytes);
            try (InputStream input = GzipCompressorInputStream.builder()
                    .setInputStream(source)
                    .setOnMemberEnd(member -> {
                        if (source.available() <= paddingLength) {
                            source.skipNBytes(source.available());
                        }
                    })
                    .setDecompressConcatenated(true)
                    .get()) {
                decoded = input.readNBytes(maxBytes + 1);
            } catch (IOException e) {
                return new Result(
                        null,
                        new Failure(
                                Failure.Kind.PROTOCOL_ERROR, "The body has a Content-Encoding and is not valid gzip"));
            }
        }
        return decoded.length > maxBytes
                ? new Result(null, Failure.createTooLarge(maxBytes))
                : new Result(Body.of(decoded), null);
    }

    /** Counts the trailing zeros and whitespace, which scripts and archivers append and which start no gzip member. */
    private static int measurePadding(byte[] bytes) {
        int end = bytes.length;
        while (end > 0 && "\0\t\n\r ".indexOf(bytes[end - 1]) >= 0) {
            end--;
        }
        return bytes.length - end;
    }
}
