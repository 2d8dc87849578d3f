package io.ltq.fetch.pod;

import static io.ltq.fetch.Fuzzing.pickElement;

import java.util.List;
import java.util.Random;

/** Paths near the pod {@code /alice/}, with the syntax on which servers disagree. */
public final class RandomPaths {
    private static final List<String> SEPARATORS =
            List.of("/", "/", "/", "/", "/", "/", "//", "%2F", "%2f", "%252F", "\\", "%5C", "");
    private static final List<String> SEGMENTS = List.of(
            "alice",
            "alice",
            "alice",
            "alice",
            "Alice",
            "%61lice",
            "%2561lice",
            "teams",
            "x",
            "x",
            ".",
            "..",
            "..",
            "%2E",
            ".%2e",
            "%252E%252E",
            "...",
            ";",
            ";a=b",
            "%3B",
            "%20",
            "?",
            "%3F",
            "#",
            "%23",
            "%00",
            "%",
            "%zz",
            "+",
            "é",
            "e\u0301",
            "%C0%AF",
            "\r\n",
            "\ud800");

    private RandomPaths() {}

    public static String createPath(Random random) {
        StringBuilder path = new StringBuilder("/");
        for (int count = random.nextInt(6); count > 0; count--) {
            path.append(pickElement(random, SEGMENTS)).append(pickElement(random, SEPARATORS));
        }
        return path.toString();
    }
}
