package io.ltq.engine.rdf.jsonld;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.rdf.ByteStringTable;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The keywords of JSON-LD 1.1. */
enum Keyword {
    BASE,
    CONTAINER,
    CONTEXT,
    DIRECTION,
    GRAPH,
    ID,
    IMPORT,
    INCLUDED,
    INDEX,
    JSON,
    LANGUAGE,
    LIST,
    NEST,
    NONE,
    PREFIX,
    PROPAGATE,
    PROTECTED,
    REVERSE,
    SET,
    TYPE,
    VALUE,
    VERSION,
    VOCAB;

    private static final Keyword[] VALUES = values();
    private static final ByteStringTable TEXTS = new ByteStringTable();

    static {
        for (Keyword keyword : VALUES) {
            byte[] bytes = keyword.text.getBytes(UTF_8);
            TEXTS.internBytes(bytes, 0, bytes.length);
        }
    }

    final String text = "@" + name().toLowerCase(Locale.ROOT);

    static @Nullable Keyword findByText(byte[] bytes, int start, int end) {
        int id = start < end && bytes[start] == '@' ? TEXTS.findBytes(bytes, start, end - start) : 0;
        return id == ByteStringTable.ABSENT ? null : VALUES[id - 1];
    }

    static @Nullable Keyword findByText(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return findByText(bytes, 0, bytes.length);
    }

    /** Returns whether the text is {@code @} and letters. Unless it is a keyword, it is reserved and ignored. */
    static boolean hasKeywordForm(byte[] bytes, int start, int end) {
        boolean hasForm = end - start > 1 && bytes[start] == '@';
        for (int index = start + 1; hasForm && index < end; index++) {
            hasForm = (bytes[index] | 0x20) >= 'a' && (bytes[index] | 0x20) <= 'z';
        }
        return hasForm;
    }

    /** Returns whether {@code text} has the form of a keyword and is none. */
    static boolean isReserved(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return hasKeywordForm(bytes, 0, bytes.length) && findByText(bytes, 0, bytes.length) == null;
    }
}
