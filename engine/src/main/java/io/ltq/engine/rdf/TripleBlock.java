package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The triples of one document whose predicates are in a {@link PredicateSet}, in a form that needs no parsing. Nodes
 * exchange it, so all releases in a cluster must agree on it. A block is a sequence of terms in {@link TermEncoding}:
 *
 * <pre>
 * 1 byte    role: SUBJECT, or the number of the predicate that links the last subject to this object
 * 1 byte    omission: below URL_OMISSION, the number of leading bytes that the term shares with the document's URL;
 *           URL_OMISSION, that whole URL, at the start of the term;
 *           XSD_OMISSION + n, the XSD namespace before the last n bytes
 * 2 bytes   length of the rest, big-endian
 *           the rest of the term
 * </pre>
 */
public final class TripleBlock {
    static final int SUBJECT = 0;
    static final int MAX_PREDICATE_COUNT = 0xFF;
    static final int MAX_TERM_BYTES = 0xFFFF;

    private static final int HEADER_BYTES = 4;
    private static final int URL_OMISSION = 231;
    private static final int XSD_OMISSION = 232;
    private static final int MAX_XSD_NAME_BYTES = 0xFF - XSD_OMISSION;
    private static final byte[] XSD_NAMESPACE = "http://www.w3.org/2001/XMLSchema#".getBytes(UTF_8);

    private TripleBlock() {}

    /** Appends the term that {@code bytes} holds from {@code start} to {@code end}. {@link #setRole} must follow. */
    static void appendTerm(byte[] bytes, int start, int end, byte[] url, TermBuffer block) {
        int nameStart = findXsdName(bytes, start, end);
        if (nameStart >= 0) {
            appendHeader(XSD_OMISSION + end - nameStart, end - start - XSD_NAMESPACE.length, block);
            block.appendRange(bytes, start, nameStart - XSD_NAMESPACE.length);
            block.appendRange(bytes, nameStart, end);
            return;
        }
        int mismatchIndex = Arrays.mismatch(bytes, start, end, url, 0, url.length);
        boolean startsWithUrl = mismatchIndex < 0 || mismatchIndex == url.length;
        int sharedLength = startsWithUrl ? url.length : Math.min(mismatchIndex, URL_OMISSION - 1);
        appendHeader(startsWithUrl ? URL_OMISSION : sharedLength, end - start - sharedLength, block);
        block.appendRange(bytes, start + sharedLength, end);
    }

    static void setRole(byte[] block, int position, int role) {
        block[position] = (byte) role;
    }

    /**
     * Appends the triples of {@code block} to {@code triples}, with placeholders of {@code terms} for subjects and
     * objects. The document's URL is {@code urlBytes[urlStart, urlEnd)}.
     */
    static void readTriples(
            byte[] block, byte[] urlBytes, int urlStart, int urlEnd, TermBatch terms, IntArrayList triples) {
        int subject = TermDictionary.NONE;
        for (int position = 0; position < block.length; ) {
            int role = block[position] & 0xFF;
            position = readTerm(block, position, urlBytes, urlStart, urlEnd, terms.beginTerm());
            if (role == SUBJECT) {
                subject = terms.endTerm();
            } else {
                triples.add(subject);
                triples.add(terms.getFilter().getTerm(role));
                triples.add(terms.endTerm());
            }
        }
    }

    /**
     * Returns the objects, in {@link TermEncoding} as text, of the triples whose subject is {@code url} with {@code fragment}, and
     * whose predicate's number is a bit of {@code predicateMask}.
     */
    public static List<String> findObjects(byte[] block, String url, String fragment, long predicateMask) {
        byte[] urlBytes = url.getBytes(UTF_8);
        byte[] subject = (url + fragment).getBytes(UTF_8);
        TermBuffer term = new TermBuffer();
        List<String> objects = new ArrayList<>();
        boolean isInSubject = false;
        for (int position = 0; position < block.length; ) {
            int role = block[position] & 0xFF;
            term.truncateTo(0);
            position = readTerm(block, position, urlBytes, 0, urlBytes.length, term);
            if (role == SUBJECT) {
                isInSubject = Arrays.equals(term.getArray(), 0, term.getSize(), subject, 0, subject.length);
            } else if (isInSubject && role < Long.SIZE && (predicateMask >>> role & 1) != 0) {
                objects.add(new String(term.getArray(), 0, term.getSize(), UTF_8));
            }
        }
        return objects;
    }

    /**
     * Returns whether every subject of {@code block} is its document's URL, with or without a fragment, and {@code
     * numberTest} accepts the number of every predicate.
     */
    public static boolean hasOnlyLocalSubjects(byte[] block, IntPredicate numberTest) {
        for (int position = 0; position < block.length; ) {
            int role = block[position] & 0xFF;
            int length = readLength(block, position);
            boolean isAccepted = role == SUBJECT
                    ? (block[position + 1] & 0xFF) == URL_OMISSION
                            && (length == 0 || block[position + HEADER_BYTES] == '#')
                    : numberTest.test(role);
            if (!isAccepted) {
                return false;
            }
            position += HEADER_BYTES + length;
        }
        return true;
    }

    /** Returns {@code block}, which has the predicates {@code source}, as one for {@code target}; null if it lacks any of those. */
    public static byte @Nullable [] narrowBlock(byte[] block, PredicateSet source, PredicateSet target) {
        int[] targetNumbers = new int[1 + source.getPredicates().size()];
        int targetNumber = 0;
        for (byte[] predicate : target.getPredicates()) {
            int sourceNumber = source.findPredicate(predicate, 0, predicate.length);
            if (sourceNumber == TermDictionary.NONE) {
                return null;
            }
            targetNumbers[sourceNumber] = ++targetNumber;
        }
        TermBuffer narrowed = new TermBuffer();
        for (int position = 0; position < block.length; ) {
            int role = block[position] & 0xFF;
            int end = position + HEADER_BYTES + readLength(block, position);
            if (role == SUBJECT || targetNumbers[role] != TermDictionary.NONE) {
                narrowed.appendByte(targetNumbers[role]);
                narrowed.appendRange(block, position + 1, end);
            }
            position = end;
        }
        return narrowed.removeFrom(0);
    }

    /** Appends the term at {@code position} to {@code term}, and returns the position after it. */
    private static int readTerm(
            byte[] block, int position, byte[] urlBytes, int urlStart, int urlEnd, TermBuffer term) {
        int omission = block[position + 1] & 0xFF;
        int start = position + HEADER_BYTES;
        int end = start + readLength(block, position);
        if (omission < XSD_OMISSION) {
            term.appendRange(urlBytes, urlStart, omission == URL_OMISSION ? urlEnd : urlStart + omission);
            term.appendRange(block, start, end);
        } else {
            int nameStart = end - (omission - XSD_OMISSION);
            term.appendRange(block, start, nameStart);
            term.appendBytes(XSD_NAMESPACE);
            term.appendRange(block, nameStart, end);
        }
        return end;
    }

    private static int readLength(byte[] block, int position) {
        return ((block[position + 2] & 0xFF) << Byte.SIZE) | (block[position + 3] & 0xFF);
    }

    private static void appendHeader(int omission, int length, TermBuffer block) {
        block.appendInt((omission << Short.SIZE) | length);
    }

    /** Returns the index after the XSD namespace if the term is a literal that ends with a name in it, else -1. */
    private static int findXsdName(byte[] bytes, int start, int end) {
        if (start == end || bytes[start] != TermEncoding.LITERAL) {
            return -1;
        }
        int nameStart = ByteSearch.findEither(bytes, Math.max(start, end - MAX_XSD_NAME_BYTES - 1), end, '#', '#') + 1;
        int namespaceStart = nameStart - XSD_NAMESPACE.length;
        boolean isXsdName = nameStart <= end
                && namespaceStart > start
                && Arrays.equals(bytes, namespaceStart, nameStart, XSD_NAMESPACE, 0, XSD_NAMESPACE.length);
        return isXsdName ? nameStart : -1;
    }
}
