package io.ltq.engine.rdf;

import static io.ltq.engine.rdf.TurtleCharacters.isAsciiLetter;
import static io.ltq.engine.rdf.TurtleCharacters.isDigit;

/**
 * Validates the usual objects of Turtle without building their terms. Most triples of a document have a predicate that
 * the query drops, so this is the parser's most frequent path.
 *
 * <p>It accepts only a subset of the grammar, and only before a byte that ends a term in every case. Anything else, errors
 * included, is left to the general scanners from the same position.
 */
final class ObjectSkipper {
    private static final int NO_MATCH = -1;

    private final PrefixTable prefixes;

    ObjectSkipper(PrefixTable prefixes) {
        this.prefixes = prefixes;
    }

    /** Returns the index of the {@code ,}, {@code ;} or final {@code .} after the object at {@code start}, or -1. */
    int findSeparator(byte[] bytes, int start) {
        int first = peekByte(bytes, start);
        int end;
        if (first == '"') {
            end = skipLiteral(bytes, start);
        } else if (isDigit(first)) {
            end = skipDigits(bytes, start + 1);
        } else {
            end = skipIri(bytes, start);
        }
        if (end == NO_MATCH) {
            return NO_MATCH;
        }
        end += peekByte(bytes, end) == ' ' ? 1 : 0;
        int separator = peekByte(bytes, end);
        return separator == ';' || separator == ',' || (separator == '.' && peekByte(bytes, end + 1) == '\n')
                ? end
                : NO_MATCH;
    }

    private int skipLiteral(byte[] bytes, int start) {
        int end = ByteSearch.findPlainTextEnd(bytes, start + 1, '"');
        if (peekByte(bytes, end++) != '"') {
            return NO_MATCH;
        }
        int suffix = peekByte(bytes, end);
        if (suffix == '@' && isAsciiLetter(peekByte(bytes, end + 1))) {
            end += 2;
            while (isAsciiLetter(peekByte(bytes, end))) {
                end++;
            }
        } else if (suffix == '^' && peekByte(bytes, end + 1) == '^') {
            return skipIri(bytes, end + 2);
        }
        return end;
    }

    private int skipIri(byte[] bytes, int start) {
        int end;
        if (peekByte(bytes, start) == '<') {
            end = ByteSearch.findIriEnd(bytes, start + 1);
            return peekByte(bytes, end) == '>' ? end + 1 : NO_MATCH;
        }
        end = ByteSearch.findNameEnd(bytes, start);
        if (peekByte(bytes, end) != ':' || peekByte(bytes, end + 1) == '-' || !prefixes.isDeclared(bytes, start, end)) {
            return NO_MATCH;
        }
        return ByteSearch.findNameEnd(bytes, end + 1);
    }

    private static int skipDigits(byte[] bytes, int start) {
        int end = start;
        while (isDigit(peekByte(bytes, end))) {
            end++;
        }
        return end;
    }

    private static int peekByte(byte[] bytes, int index) {
        return index < bytes.length ? bytes[index] : 0;
    }
}
