package io.ltq.engine.evaluation.expression;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.rdf.TermEncoding;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import org.apache.jena.vocabulary.XSD;

/** Reads the two usual forms of {@code xsd:dateTime} from a term's bytes, which spares Jena's parsers and a value. */
final class UtcDateTimes {
    /** The result for any other term. */
    static final long NO_TIME = Long.MIN_VALUE;

    /** A 0 stands for any digit. The form without a fraction is a prefix; both end with a Z. */
    private static final byte[] LAYOUT = "0000-00-00T00:00:00.000".getBytes(US_ASCII);

    private static final int LENGTH_WITHOUT_FRACTION = "0000-00-00T00:00:00".length();
    private static final byte[] DATATYPE = XSD.dateTime.getURI().getBytes(UTF_8);

    private UtcDateTimes() {}

    static long findEpochMillis(TermDictionary dictionary, int term) {
        return findEpochMillis(dictionary.getArray(term), dictionary.getOffset(term), dictionary.getLength(term));
    }

    /** Returns {@link #NO_TIME} unless the encoded term is a valid time in UTC, in whole seconds or milliseconds. */
    static long findEpochMillis(byte[] bytes, int offset, int length) {
        int start = offset + 1;
        int zoneIndex = offset + length - DATATYPE.length - 2;
        boolean hasFraction = zoneIndex - start == LAYOUT.length;
        if ((!hasFraction && zoneIndex - start != LENGTH_WITHOUT_FRACTION)
                || bytes[offset] != TermEncoding.LITERAL
                || bytes[start] == '0'
                || bytes[zoneIndex] != 'Z'
                || bytes[zoneIndex + 1] != TermEncoding.DATATYPE
                || !Arrays.equals(bytes, zoneIndex + 2, offset + length, DATATYPE, 0, DATATYPE.length)
                || !matchesLayout(bytes, start, zoneIndex)) {
            return NO_TIME;
        }
        try {
            LocalDateTime time = LocalDateTime.of(
                    100 * parsePair(bytes, start) + parsePair(bytes, start + 2),
                    parsePair(bytes, start + 5),
                    parsePair(bytes, start + 8),
                    parsePair(bytes, start + 11),
                    parsePair(bytes, start + 14),
                    parsePair(bytes, start + 17));
            int millis = hasFraction ? 10 * parsePair(bytes, start + 20) + bytes[start + 22] - '0' : 0;
            return 1_000 * time.toEpochSecond(ZoneOffset.UTC) + millis;
        } catch (DateTimeException e) {
            return NO_TIME;
        }
    }

    private static boolean matchesLayout(byte[] bytes, int start, int end) {
        for (int index = start; index < end; index++) {
            byte expected = LAYOUT[index - start];
            if (expected == '0' ? bytes[index] < '0' || bytes[index] > '9' : bytes[index] != expected) {
                return false;
            }
        }
        return true;
    }

    private static int parsePair(byte[] bytes, int index) {
        return 10 * (bytes[index] - '0') + bytes[index + 1] - '0';
    }
}
