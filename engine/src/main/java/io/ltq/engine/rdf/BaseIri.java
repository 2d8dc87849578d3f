package io.ltq.engine.rdf;

import static io.ltq.engine.rdf.ByteSearch.findEither;

/** An absolute IRI in UTF-8, against which references are resolved as in RFC 3986, section 5.2. */
public final class BaseIri {
    private static final int MAX_USUAL_LENGTH = 256;

    private final byte[] base;
    private final int schemeEnd;
    private final int pathStart;
    private final int directoryEnd;
    private final int pathEnd;
    private final int queryEnd;

    public BaseIri(byte[] base) {
        this.base = base;
        schemeEnd = findSchemeEnd(base, 0, base.length);
        pathEnd = findEither(base, schemeEnd, base.length, '?', '#');
        pathStart = findPathStart(base, schemeEnd, pathEnd);
        queryEnd = findEither(base, pathEnd, base.length, '#', '#');
        directoryEnd = findDirectoryEnd(base, pathStart, pathEnd);
    }

    /**
     * Appends the target of the reference that {@code source} holds from {@code start} to {@code end}.
     *
     * @param mayHaveDotSegment false if no dot starts the reference or follows a slash in it
     */
    public void resolveReference(byte[] source, int start, int end, boolean mayHaveDotSegment, TermBuffer target) {
        int targetStart = target.getSize();
        if (start == end || source[start] == '#') {
            target.appendRange(base, 0, queryEnd);
            target.appendRange(source, start, end);
        } else if (source[start] == '?') {
            target.appendRange(base, 0, pathEnd);
            target.appendRange(source, start, end);
        } else if (!mayHaveDotSegment || !tryAppendFromAncestor(source, start, end, target)) {
            appendInheritedPrefix(source, start, end, target);
            target.appendRange(source, start, end);
            if (mayHaveDotSegment) {
                removeDotSegments(target, targetStart);
            }
        }
    }

    /** Returns the work of resolving a reference that its target's length may not show, which is 0 for usual bases. */
    public int getExtraWork() {
        return Math.max(0, base.length - MAX_USUAL_LENGTH);
    }

    /** Returns whether the reference has a scheme, so that its target is the same under every base. */
    public static boolean isAbsolute(byte[] source, int start, int end) {
        return findSchemeEnd(source, start, end) > start;
    }

    /** Returns whether the range has a scheme and only the characters that Turtle allows in an IRI. */
    @SuppressWarnings("ShortCircuitBoolean") // The loop has no branch to mispredict.
    public static boolean isValidIri(byte[] iri, int start, int end) {
        boolean isValid = isAbsolute(iri, start, end);
        for (int index = start + 1; index < end; index++) {
            isValid &= iri[index] < 0 | TurtleCharacters.isAsciiIriByte(iri[index]);
        }
        return isValid;
    }

    /** Resolves the usual reference with dot segments, whose only dots are leading {@code ../}, without rewriting it. */
    private boolean tryAppendFromAncestor(byte[] source, int start, int end, TermBuffer target) {
        if (directoryEnd == pathStart || base[pathStart] != '/' || containsDot(base, pathStart, directoryEnd)) {
            return false;
        }
        int ancestorEnd = directoryEnd;
        int restStart = start;
        for (;
                end - restStart >= 3
                        && source[restStart] == '.'
                        && source[restStart + 1] == '.'
                        && source[restStart + 2] == '/';
                restStart += 3) {
            ancestorEnd = Math.max(pathStart + 1, findDirectoryEnd(base, pathStart, ancestorEnd - 1));
        }
        if (restStart == start || containsDot(source, restStart, end)) {
            return false;
        }
        target.appendRange(base, 0, ancestorEnd);
        target.appendRange(source, restStart, end);
        return true;
    }

    private static boolean containsDot(byte[] iri, int start, int end) {
        return findEither(iri, start, end, '.', '.') < end;
    }

    private void appendInheritedPrefix(byte[] source, int start, int end, TermBuffer target) {
        if (source[start] == '/') {
            target.appendRange(base, 0, hasAuthority(source, start, end) ? schemeEnd : pathStart);
        } else if (!isAbsolute(source, start, end)) {
            target.appendRange(base, 0, directoryEnd);
            if (pathStart == pathEnd && pathStart > schemeEnd) {
                target.appendByte('/');
            }
        }
    }

    /** Rewrites in place the path of the IRI that ends {@code buffer}. A path without a leading slash is opaque. */
    private static void removeDotSegments(TermBuffer buffer, int start) {
        byte[] iri = buffer.getArray();
        int end = buffer.getSize();
        int pathEnd = findEither(iri, start, end, '?', '#');
        int pathStart = findPathStart(iri, findSchemeEnd(iri, start, end), pathEnd);
        if (pathStart == pathEnd || iri[pathStart] != '/') {
            return;
        }
        int writeIndex = pathStart;
        for (int slashIndex = pathStart; slashIndex < pathEnd; ) {
            int segmentEnd = findEither(iri, slashIndex + 1, pathEnd, '/', '/');
            int segmentLength = segmentEnd - slashIndex - 1;
            if ((segmentLength == 1 || segmentLength == 2)
                    && iri[slashIndex + 1] == '.'
                    && iri[segmentEnd - 1] == '.') {
                if (segmentLength == 2) {
                    writeIndex = Math.max(pathStart, findDirectoryEnd(iri, pathStart, writeIndex) - 1);
                }
                if (segmentEnd == pathEnd) {
                    iri[writeIndex++] = '/';
                }
            } else {
                System.arraycopy(iri, slashIndex, iri, writeIndex, segmentLength + 1);
                writeIndex += segmentLength + 1;
            }
            slashIndex = segmentEnd;
        }
        System.arraycopy(iri, pathEnd, iri, writeIndex, end - pathEnd);
        buffer.truncateTo(writeIndex + end - pathEnd);
    }

    /** Returns the index after the scheme's colon, or {@code start} if there is no scheme. */
    private static int findSchemeEnd(byte[] iri, int start, int end) {
        for (int index = start; index < end; index++) {
            int character = iri[index];
            if (!TurtleCharacters.isAsciiLetter(character)) {
                if (index > start && character == ':') {
                    return index + 1;
                }
                if (index == start
                        || !(TurtleCharacters.isDigit(character)
                                || character == '+'
                                || character == '-'
                                || character == '.')) {
                    break;
                }
            }
        }
        return start;
    }

    private static int findPathStart(byte[] iri, int schemeEnd, int pathEnd) {
        return hasAuthority(iri, schemeEnd, pathEnd) ? findEither(iri, schemeEnd + 2, pathEnd, '/', '/') : schemeEnd;
    }

    private static boolean hasAuthority(byte[] iri, int start, int end) {
        return end - start >= 2 && iri[start] == '/' && iri[start + 1] == '/';
    }

    /** Returns the index after the last slash of the range, or {@code start}. */
    private static int findDirectoryEnd(byte[] iri, int start, int end) {
        int index = end;
        while (index > start && iri[index - 1] != '/') {
            index--;
        }
        return index;
    }
}
