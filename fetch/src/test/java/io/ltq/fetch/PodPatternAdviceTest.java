package io.ltq.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.fetch.pod.PodLocator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PodPatternAdviceTest {
    private final Set<String> rootKeys = new HashSet<>();

    @Test
    void listsContainersWithMostPodsFirst() {
        addRoots("https://a.test", 11);
        addRoots("https://b.test:8443/users", 30);
        addRoots("https://small.test", 10);

        assertThat(listAdvice())
                .containsExactly(
                        new PodPatternAdvice("https://b.test:8443/users/*/", 30),
                        new PodPatternAdvice("https://a.test/*/", 11));
    }

    @Test
    void omitsPatternOnceItIsDeclared() {
        addRoots("https://a.test/users", 20);

        assertThat(listAdvice(listAdvice().get(0).podPattern())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"https://a.test", "https://a.test/team", "https://a.test/team/users"})
    void omitsContainerWithinStorage(String outerRootKey) {
        addRoots("https://a.test/team/users", 20);
        rootKeys.add(outerRootKey);

        assertThat(listAdvice()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"*", "a,https:", "$(id)", "a b"})
    void omitsContainerWithSpecialCharacters(String segment) {
        addRoots("https://a.test/" + segment, 20);

        assertThat(listAdvice()).isEmpty();
    }

    private void addRoots(String containerKey, int count) {
        IntStream.range(0, count).forEach(index -> rootKeys.add(containerKey + "/pod" + index));
    }

    private List<PodPatternAdvice> listAdvice(String... podPatterns) {
        return PodPatternAdvice.listAdvice(
                rootKeys, PodLocator.of(new FetchPolicy(List.of(podPatterns), List.of(), List.of(), List.of(), false)));
    }
}
