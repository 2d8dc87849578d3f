package io.ltq.fetch.http;

import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The status and those header fields of a response that the fetcher reads. Values stay in the decoder's representation,
 * because few are ever needed as strings. Not modified once it is reported.
 */
public final class ResponseHead {
    public enum Field {
        AGE,
        CACHE_CONTROL,
        CONTENT_ENCODING,
        CONTENT_LENGTH,
        CONTENT_TYPE,
        DPOP_NONCE,
        ETAG,
        LINK,
        LOCATION,
        RETRY_AFTER,
        VARY,
        WAC_ALLOW,
        WWW_AUTHENTICATE
    }

    private static final Field[] FIELDS = Field.values();
    private static final AsciiString[] NAMES = Arrays.stream(FIELDS)
            .map(field -> AsciiString.of(field.name().replace('_', '-')).toLowerCase())
            .toArray(AsciiString[]::new);

    private final @Nullable CharSequence[] values = new CharSequence[FIELDS.length];
    private final int status;

    public ResponseHead(int status) {
        this.status = status;
    }

    /** Stores a field if it is one that the fetcher reads. Repeated fields, except Content-Type, are joined. */
    public void addField(CharSequence name, CharSequence value) {
        int length = name.length();
        for (int index = 0; index < NAMES.length; index++) {
            if (NAMES[index].length() == length && NAMES[index].contentEqualsIgnoreCase(name)) {
                boolean replaces = values[index] == null || FIELDS[index] == Field.CONTENT_TYPE;
                values[index] = replaces ? value : values[index] + "," + value;
                return;
            }
        }
    }

    public int getStatus() {
        return status;
    }

    public @Nullable String getField(Field field) {
        return Objects.toString(getRawField(field), null);
    }

    /** Returns a field's value without a copy: a {@link String} or an {@link AsciiString}. */
    public @Nullable CharSequence getRawField(Field field) {
        return values[field.ordinal()];
    }

    /** Returns a field's value as a non-negative integer, at most {@link Integer#MAX_VALUE}; -1 if it is not one. */
    public int getNumber(Field field) {
        return parseNumber(getRawField(field));
    }

    /** Parses as {@link #getNumber} does. */
    public static int parseNumber(@Nullable CharSequence text) {
        if (text == null || text.isEmpty()) {
            return -1;
        }
        long number = 0;
        for (int index = 0; index < text.length(); index++) {
            int digit = text.charAt(index) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            number = Math.min(number * 10 + digit, Integer.MAX_VALUE);
        }
        return (int) number;
    }
}
