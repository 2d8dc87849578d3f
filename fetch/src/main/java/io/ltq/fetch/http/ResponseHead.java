package io.ltq.fetch.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The status and those header fields of a response that the fetcher reads. Not modified once it is reported. */
public final class ResponseHead {
    /** Separates the values of several Location fields, since a comma can be part of one. */
    public static final String LOCATION_SEPARATOR = "\n";

    public enum Field {
        AGE,
        CACHE_CONTROL,
        CONNECTION,
        CONTENT_ENCODING,
        CONTENT_LENGTH,
        CONTENT_TYPE,
        DATE,
        DPOP_NONCE,
        ETAG,
        LAST_MODIFIED,
        LINK,
        LOCATION,
        RETRY_AFTER,
        TRANSFER_ENCODING,
        VARY,
        WAC_ALLOW,
        WWW_AUTHENTICATE;

        private static final Field[] FIELDS = values();
        private static final byte[][] NAMES = Arrays.stream(FIELDS)
                .map(field ->
                        field.name().replace('_', '-').toLowerCase(Locale.ROOT).getBytes(ISO_8859_1))
                .toArray(byte[][]::new);

        /** By the length of a name: the ordinals of the fields that have it. */
        private static final int[][] ORDINALS_BY_LENGTH = IntStream.range(0, 32)
                .mapToObj(length -> IntStream.range(0, NAMES.length)
                        .filter(ordinal -> NAMES[ordinal].length == length)
                        .toArray())
                .toArray(int[][]::new);

        static @Nullable Field find(String name) {
            return find(name.getBytes(ISO_8859_1), 0, name.length());
        }

        /** Returns the field whose name is {@code bytes[start, end)} in any letter case. */
        static @Nullable Field find(byte[] bytes, int start, int end) {
            if (end - start >= ORDINALS_BY_LENGTH.length) {
                return null;
            }
            for (int ordinal : ORDINALS_BY_LENGTH[end - start]) {
                byte[] name = NAMES[ordinal];
                int index = 0;
                while (index < name.length && AsciiString.toLowerCase((char) bytes[start + index]) == name[index]) {
                    index++;
                }
                if (index == name.length) {
                    return FIELDS[ordinal];
                }
            }
            return null;
        }

        /** Returns whether a server sends few distinct values. */
        boolean isRepetitive() {
            return this != CONTENT_LENGTH && this != ETAG && this != LAST_MODIFIED && this != LINK && this != LOCATION;
        }
    }

    private record ParsedDate(String text, @Nullable Instant time) {}

    /** Servers send the same Date for a second. */
    private static volatile ParsedDate lastDate = new ParsedDate("", null);

    private final @Nullable String[] values = new String[Field.FIELDS.length];
    private final int status;

    public ResponseHead(int status) {
        this.status = status;
    }

    /** Stores a field if it is one that the fetcher reads. */
    public void addField(String name, String value) {
        Field field = Field.find(name);
        if (field != null) {
            addField(field, value);
        }
    }

    /** Different values of a repeated field, except Content-Type, are joined. */
    void addField(Field field, String value) {
        String earlier = getField(field);
        if (earlier == null || field == Field.CONTENT_TYPE) {
            setField(field, value);
        } else if (!earlier.equals(value)) {
            setField(field, earlier + (field == Field.LOCATION ? LOCATION_SEPARATOR : ",") + value);
        }
    }

    void setField(Field field, @Nullable String value) {
        values[field.ordinal()] = value;
    }

    public int getStatus() {
        return status;
    }

    public @Nullable String getField(Field field) {
        return values[field.ordinal()];
    }

    /** Returns the status code in {@code bytes[start, end)}, or -1 unless those are three digits. */
    static int parseStatus(byte[] bytes, int start, int end) {
        int status = end - start == 3 ? 0 : -1;
        for (int index = start; index < end && status >= 0; index++) {
            status = bytes[index] >= '0' && bytes[index] <= '9' ? status * 10 + bytes[index] - '0' : -1;
        }
        return status;
    }

    /** Returns a field's value as a non-negative integer, at most {@link Integer#MAX_VALUE}; -1 if it is not one. */
    public int getNumber(Field field) {
        return parseNumber(getField(field));
    }

    /** Returns a field's value as a time; null if it is not an HTTP date. */
    public @Nullable Instant getTime(Field field) {
        String value = getField(field);
        if (value == null) {
            return null;
        }
        ParsedDate parsed = lastDate;
        if (!parsed.text().equals(value)) {
            Date date = DateFormatter.parseHttpDate(value);
            parsed = new ParsedDate(value, date == null ? null : date.toInstant());
            if (field == Field.DATE) {
                lastDate = parsed;
            }
        }
        return parsed.time();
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
