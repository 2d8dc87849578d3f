package io.ltq.fetch.pod;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WildcardIndexTest {
    @Test
    void findsTheSamePatternsAsALinearSearch() {
        List<String> labels = List.of("*", "a*", "ab*", "a", "ab", "b");
        List<UrlPattern> patterns = createOrigins(labels, List.of("*", "1", "12")).stream()
                .map(origin -> UrlPattern.parse(origin, "--pod-pattern"))
                .toList();
        WildcardIndex index = new WildcardIndex(patterns);

        for (String origin : createOrigins(List.of("a", "ab", "abc", "c", "*"), List.of("1", "12", "123", "a"))) {
            assertThat(index.findMatches(origin))
                    .as(origin)
                    .containsExactlyInAnyOrderElementsOf(patterns.stream()
                            .filter(pattern -> pattern.matchesOrigin(origin))
                            .toList());
        }
    }

    private static List<String> createOrigins(List<String> labels, List<String> numbers) {
        List<String> schemes = List.of("http://", "https://");
        List<String> dot = List.of(".");
        List<String> ports = List.of("", ":8443");
        return Stream.of(
                        combineParts(List.of(schemes, labels, ports)),
                        combineParts(List.of(schemes, labels, dot, labels, ports)),
                        combineParts(List.of(schemes, labels, dot, labels, dot, labels, ports)),
                        combineParts(List.of(schemes, List.of("127.0."), numbers, dot, numbers, ports)))
                .flatMap(List::stream)
                .toList();
    }

    private static List<String> combineParts(List<List<String>> alternatives) {
        return alternatives.stream()
                .reduce(
                        List.of(""),
                        (prefixes, parts) -> prefixes.stream()
                                .flatMap(prefix -> parts.stream().map(prefix::concat))
                                .toList());
    }
}
