package io.ltq.engine.rdf.jsonld;

import static io.ltq.engine.rdf.jsonld.JsonTape.NO_TOKEN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.rdf.ByteSearch;
import io.ltq.engine.rdf.jsonld.ContextProcessor.Scope;

/**
 * The members of one JSON object that decide what it is, found before any triple is produced. Each field is the token
 * of the keyword's value, or {@link JsonTape#NO_TOKEN}. The members of {@code @nest} count as the object's own.
 */
final class ObjectKeywords {
    static final String INVALID_DIRECTION = "@direction must be ltr, rtl or null";

    int id = NO_TOKEN;
    int type = NO_TOKEN;
    int value = NO_TOKEN;
    int language = NO_TOKEN;
    int list = NO_TOKEN;
    int set = NO_TOKEN;

    /** A bit per {@link Keyword} that is present. */
    private int keywordMask;

    private boolean hasProperty;
    private boolean hasScopedType;

    /** Reads the keys of {@code object} under {@code context}. */
    ObjectKeywords(JsonTape tape, ContextProcessor processor, ActiveContext context, int object) {
        addMembers(tape, processor, context, object);
    }

    static int toMask(Keyword... keywords) {
        int mask = 0;
        for (Keyword keyword : keywords) {
            mask |= 1 << keyword.ordinal();
        }
        return mask;
    }

    static boolean isDirection(String text) {
        return text.equals("ltr") || text.equals("rtl");
    }

    boolean hasKeyword(Keyword keyword) {
        return (keywordMask & (1 << keyword.ordinal())) != 0;
    }

    /** Returns whether the object has no property, and no keyword outside {@code allowedMask}. */
    boolean hasOnly(int allowedMask) {
        return !hasProperty && (keywordMask & ~allowedMask) == 0;
    }

    /** Returns whether one of the object's types has a scoped context. */
    boolean hasScopedType() {
        return hasScopedType;
    }

    private void addMembers(JsonTape tape, ContextProcessor processor, ActiveContext context, int object) {
        for (int key = object + 1, end = tape.skipToken(object); key < end; key = tape.skipMember(key)) {
            TermDefinition term = tape.findKey(context, key);
            if (term.keyword == null) {
                hasProperty = hasProperty || isProperty(tape, context, term, key);
            } else if (term.keyword == Keyword.NEST) {
                ActiveContext nestContext = processor.applyScoped(context, term, Scope.PROPERTY, key);
                for (int item = tape.getFirstItem(key + 1); item < tape.skipMember(key); item = tape.skipToken(item)) {
                    if (!tape.isObject(item)) {
                        throw tape.createError(item, "@nest must contain objects");
                    }
                    int outerValue = value;
                    addMembers(tape, processor, nestContext, item);
                    if (value != outerValue) {
                        throw tape.createError(item, "@nest must contain objects without @value");
                    }
                }
            } else if (term.keyword != Keyword.CONTEXT) {
                addKeyword(tape, context, term.keyword, key);
            }
        }
    }

    private void addKeyword(JsonTape tape, ActiveContext context, Keyword keyword, int key) {
        if (hasKeyword(keyword) && keyword != Keyword.TYPE && keyword != Keyword.INCLUDED) {
            throw tape.createError(key, "an object has two keys for " + keyword.text);
        }
        keywordMask |= 1 << keyword.ordinal();
        switch (keyword) {
            case ID -> id = requireString(tape, key + 1, keyword);
            case LANGUAGE -> language = tape.isNull(key + 1) ? NO_TOKEN : requireString(tape, key + 1, keyword);
            case INDEX -> requireString(tape, key + 1, keyword);
            case DIRECTION -> {
                if (!tape.isNull(key + 1)
                        && !(tape.isString(key + 1) && isDirection(new String(tape.copyText(key + 1), UTF_8)))) {
                    throw tape.createError(key + 1, INVALID_DIRECTION);
                }
            }
            case VALUE -> value = key + 1;
            case LIST -> list = key + 1;
            case SET -> set = key + 1;
            case TYPE -> {
                type = key + 1;
                for (int item = tape.getFirstItem(type); item < tape.skipToken(type); item = tape.skipToken(item)) {
                    hasScopedType |= tape.findKey(context, requireString(tape, item, keyword)).scopedContext != null;
                }
            }
            default -> {}
        }
    }

    /** Returns whether the member with {@code key} survives expansion. */
    private static boolean isProperty(JsonTape tape, ActiveContext context, TermDefinition term, int key) {
        if (tape.isNull(key + 1) && term.typeKeyword != Keyword.JSON) {
            return false;
        }
        if (term != TermDefinition.UNDEFINED) {
            return term.iri != null;
        }
        byte[] text = tape.getArray(key);
        int start = tape.getStart(key);
        int end = tape.getEnd(key);
        return !Keyword.hasKeywordForm(text, start, end)
                && (context.vocabulary != null || ByteSearch.findEither(text, start, end, ':', ':') < end);
    }

    private static int requireString(JsonTape tape, int token, Keyword keyword) {
        if (!tape.isString(token)) {
            throw tape.createError(token, keyword.text + " must be a string");
        }
        return token;
    }
}
