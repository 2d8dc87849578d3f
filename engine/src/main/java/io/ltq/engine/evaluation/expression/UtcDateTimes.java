package io.ltq.engine.evaluation.expression;

import io.ltq.api.RdfTerm;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.apache.jena.vocabulary.XSD;

/** Reads the two usual forms of {@code xsd:dateTime}, for which Jena runs two general parsers and a calendar. */
final class UtcDateTimes {
    private static final Pattern LEXICAL_FORM =
            Pattern.compile("[1-9]\\d{3}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{3})?Z");

    private UtcDateTimes() {}

    /** Returns nothing unless {@code term} is a valid time in UTC, in whole seconds or milliseconds. */
    static OptionalLong findEpochMillis(RdfTerm term) {
        String text = term.value();
        if (!XSD.dateTime.getURI().equals(term.datatype())
                || !LEXICAL_FORM.matcher(text).matches()) {
            return OptionalLong.empty();
        }
        try {
            LocalDateTime time = LocalDateTime.of(
                    parseField(text, 0, 4),
                    parseField(text, 5, 7),
                    parseField(text, 8, 10),
                    parseField(text, 11, 13),
                    parseField(text, 14, 16),
                    parseField(text, 17, 19));
            int millis = text.charAt(19) == '.' ? parseField(text, 20, 23) : 0;
            return OptionalLong.of(time.toInstant(ZoneOffset.UTC).toEpochMilli() + millis);
        } catch (DateTimeException e) {
            return OptionalLong.empty();
        }
    }

    private static int parseField(String text, int startIndex, int endIndex) {
        return Integer.parseInt(text, startIndex, endIndex, 10);
    }
}
