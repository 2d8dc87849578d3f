package io.ltq.server.queries;

import static io.ltq.server.queries.JsonBytes.toBytes;

import io.ltq.api.Access;
import io.ltq.api.Json;
import io.ltq.api.Outcome;
import io.ltq.api.Reason;
import io.ltq.api.WireNamed;
import io.ltq.engine.record.StoredEntry;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import io.vertx.core.buffer.Buffer;
import java.util.Arrays;

/**
 * Encodes manifest entries from their stored values. The output equals that of {@link Json#encodeValue}, which encodes
 * the rare ones: those with further text, a reused outcome, or a URL that is long or not plain ASCII. Not thread-safe.
 */
final class ManifestEncoder {
    /** Bounds the buffer that a reader keeps. */
    private static final int MAX_URL_BYTES = 2048;

    private static final int MILLIS_PER_MINUTE = 60_000;

    private static final byte[] ENTRY_START = toBytes("{\"url\":\"");
    private static final byte[] SUPPLIER_START = toBytes(",\"discoveredFrom\":\"");
    private static final byte[] HASH_START = toBytes(",\"sha256\":\"");
    private static final byte[] TIME_START = toBytes(",\"fetchedAt\":\"");
    private static final byte[] STATUS_START = toBytes(",\"httpStatus\":");
    private static final byte[] SPECULATIVE_FIELD = toBytes(",\"speculative\":true");
    private static final byte[][] OUTCOME_FIELDS = encodeFields("outcome", Outcome.values());
    private static final byte[][] ACCESS_FIELDS = encodeFields("access", Access.values());
    private static final byte[][] REASON_FIELDS = encodeFields("reason", Reason.values());

    private final JsonBytes json = new JsonBytes();
    private long lastMinute = Long.MIN_VALUE;

    /** The text of {@link #lastMinute}, up to its seconds. */
    private byte[] minutePrefix = {};

    void appendEntry(Buffer chunk, StoredEntry entry) {
        if (tryEncodeEntry(entry)) {
            json.copyTo(chunk);
        } else {
            chunk.appendBytes(Json.encodeValue(entry.toManifestEntry()));
        }
    }

    /** Returns the field {@code name} with each of {@code values}, in their order. */
    private static byte[][] encodeFields(String name, WireNamed[] values) {
        return Arrays.stream(values)
                .map(value -> toBytes(",\"" + name + "\":\"" + value.getWireName() + "\""))
                .toArray(byte[][]::new);
    }

    private boolean tryEncodeEntry(StoredEntry entry) {
        DocumentOutcome outcome = entry.outcome();
        json.truncateTo(0);
        if (entry.reusedAtMillis() != null || !tryAppendUrl(ENTRY_START, entry.url())) {
            return false;
        }
        json.appendBytes(OUTCOME_FIELDS[outcome.kind().ordinal()]);
        if (entry.supplierUrl() != null && !tryAppendUrl(SUPPLIER_START, entry.supplierUrl())) {
            return false;
        }
        if (outcome instanceof DocumentOutcome.Read read) {
            appendReadFields(read);
        } else if (outcome instanceof DocumentOutcome.Unread unread
                && unread.contentType() == null
                && unread.detail() == null) {
            appendStatus(unread.httpStatus());
        } else {
            return false;
        }
        if (outcome.reason() != null) {
            json.appendBytes(REASON_FIELDS[outcome.reason().ordinal()]);
        }
        if (entry.isSpeculative()) {
            json.appendBytes(SPECULATIVE_FIELD);
        }
        json.appendByte('}');
        return true;
    }

    private boolean tryAppendUrl(byte[] fieldStart, byte[] url) {
        json.appendBytes(fieldStart);
        boolean isPlain = url.length <= MAX_URL_BYTES && json.appendPlainText(url, 0, url.length) == url.length;
        json.appendByte('"');
        return isPlain;
    }

    private void appendStatus(int httpStatus) {
        if (httpStatus != 0) {
            json.appendBytes(STATUS_START);
            json.appendNumber(httpStatus);
        }
    }

    private void appendReadFields(DocumentOutcome.Read read) {
        json.appendBytes(HASH_START);
        json.appendHex(read.hash0());
        json.appendHex(read.hash1());
        json.appendHex(read.hash2());
        json.appendHex(read.hash3());
        json.appendByte('"');
        json.appendBytes(ACCESS_FIELDS[read.access().ordinal()]);
        json.appendBytes(TIME_START);
        appendTime(read.fetchedAtMillis());
        json.appendByte('"');
    }

    /** Formatting a date costs as much as the rest of an entry, and nearly all entries have the minute of the one before. */
    private void appendTime(long epochMillis) {
        long minute = Math.floorDiv(epochMillis, MILLIS_PER_MINUTE);
        if (minute != lastMinute) {
            lastMinute = minute;
            String time = StoredEntry.formatTime(epochMillis);
            minutePrefix = toBytes(time.substring(0, time.lastIndexOf(':') + 1));
        }
        json.appendBytes(minutePrefix);
        int millis = Math.floorMod(epochMillis, MILLIS_PER_MINUTE);
        json.appendByte('0' + millis / 10_000);
        json.appendByte('0' + millis / 1_000 % 10);
        if (millis % 1_000 != 0) {
            json.appendByte('.');
            json.appendByte('0' + millis / 100 % 10);
            json.appendByte('0' + millis / 10 % 10);
            json.appendByte('0' + millis % 10);
        }
        json.appendByte('Z');
    }
}
