package io.ltq.engine.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.ManifestEntry;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import java.time.Instant;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A manifest entry whose values are not yet text. The URLs are in UTF-8, and must not be modified.
 *
 * @param reusedAtMillis when the {@code previous} query obtained the outcome, or null if this query did
 */
@SuppressWarnings("ArrayRecordComponent")
public record StoredEntry(
        byte[] url,
        byte @Nullable [] supplierUrl,
        DocumentOutcome outcome,
        boolean isSpeculative,
        @Nullable Long reusedAtMillis) {
    public ManifestEntry toManifestEntry() {
        DocumentOutcome.Read read = outcome instanceof DocumentOutcome.Read value ? value : null;
        DocumentOutcome.Unread unread = outcome instanceof DocumentOutcome.Unread value ? value : null;
        String reusedAt = reusedAtMillis == null ? null : formatTime(reusedAtMillis);
        return new ManifestEntry(
                new String(url, UTF_8),
                outcome.kind(),
                supplierUrl == null ? null : new String(supplierUrl, UTF_8),
                read == null ? null : HexFormat.of().formatHex(read.copySha256()),
                read == null ? null : read.access(),
                read == null ? reusedAt : formatTime(read.fetchedAtMillis()),
                outcome instanceof DocumentOutcome.Redirected redirect ? redirect.location() : null,
                unread == null || unread.httpStatus() == 0 ? null : unread.httpStatus(),
                unread == null ? null : unread.contentType(),
                outcome.reason(),
                unread == null ? null : unread.detail(),
                isSpeculative ? true : null,
                reusedAtMillis != null ? true : null);
    }

    public static String formatTime(long epochMillis) {
        return Instant.ofEpochMilli(epochMillis).toString();
    }
}
