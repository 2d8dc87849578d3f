package io.ltq.simulator.world;

import io.ltq.simulator.content.AsciiBuffer;
import io.ltq.simulator.content.SeededHash;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates the literals of documents. A text is a substring of one random corpus, so it costs one copy. Immutable. */
final class LiteralWriter {
    /** The world's year has twelve months of 28 days. Added posts follow it, a second apart, from December 29. */
    static final int YEAR_SECONDS = 12 * 28 * 86_400;

    private static final List<String> CITIES =
            List.of(("Accra Bergen Cusco Delhi Essen Fukuoka Ghent Hanoi Izmir Jaipur "
                            + "Kigali Lyon Malaga Nairobi Osaka Porto Quito Riga Split Tartu")
                    .split(" ", -1));
    private static final List<String> WORDS = List.of(("we walked along the river after a long morning at market and "
                    + "found new music old friends good coffee near station before rain started again with my sister "
                    + "photos from last weekend concert garden bridge dinner tomorrow")
            .split(" ", -1));
    private static final int CORPUS_WORD_COUNT = 6_000;

    private final String corpus;
    private final SeededHash textHash;
    private final SeededHash dateHash;

    LiteralWriter(long seed) {
        textHash = new SeededHash(seed, "text");
        dateHash = new SeededHash(seed, "date");
        corpus = IntStream.range(0, CORPUS_WORD_COUNT)
                .mapToObj(index -> WORDS.get(textHash.getInt(index, WORDS.size())))
                .collect(Collectors.joining(" "));
    }

    static String getCityName(int city) {
        return CITIES.get(city);
    }

    /** Appends {@code length} characters that depend on {@code document} and on the position in {@code output}. */
    AsciiBuffer appendText(long document, int length, AsciiBuffer output) {
        int start = textHash.getInt(document, output.getLength(), corpus.length() - length);
        return output.append(corpus, start, start + length);
    }

    /** Returns a number that orders documents by their creation time. */
    int getCreationSecond(long document) {
        return AddedPosts.isAddedPost(document)
                ? YEAR_SECONDS + DocumentKind.getIndex(document)
                : dateHash.getInt(document, YEAR_SECONDS);
    }

    AsciiBuffer appendCreationTime(long document, AsciiBuffer output) {
        return appendDateTime(getCreationSecond(document), output);
    }

    static AsciiBuffer appendDateTime(int second, AsciiBuffer output) {
        int day = second / 86_400;
        int monthIndex = Math.min(day / 28, 11);
        output.append("\"2026-").appendDigits(1 + monthIndex, 2);
        output.append("-").appendDigits(1 + day - 28 * monthIndex, 2);
        output.append("T").appendDigits(second / 3_600 % 24, 2);
        output.append(":").appendDigits(second / 60 % 60, 2);
        return output.append(":").appendDigits(second % 60, 2).append("Z\"^^xsd:dateTime");
    }
}
