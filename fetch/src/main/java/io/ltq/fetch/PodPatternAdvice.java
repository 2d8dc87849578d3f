package io.ltq.fetch;

import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocator;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A pod pattern that the fetch policy lacks. See journal/inferred-pod-patterns.md.
 *
 * @param discoveredPodCount the number of its pods that were discovered one by one, under their origin's single limit
 */
public record PodPatternAdvice(String podPattern, int discoveredPodCount) {
    private static final int MAX_ADVICE_COUNT = 20;

    /** Servers choose their roots, and an operator pastes the pattern into a file or a command. */
    private static final Pattern PLAIN_KEY = Pattern.compile("[a-z0-9._~:/\\[\\]-]+");

    /**
     * Returns a pattern for each container with more of {@code rootKeys} than one second discovers, the largest first. A container
     * within a storage gets none, because the pattern would give each of that storage's directories a limit of its own.
     */
    static List<PodPatternAdvice> listAdvice(Set<String> rootKeys, PodLocator locator) {
        return rootKeys.stream()
                .filter(key -> !key.endsWith("/") && findParentKeyEnd(key) > 0 && !matchesPattern(key, locator))
                .collect(Collectors.groupingBy(key -> key.substring(0, findParentKeyEnd(key)), Collectors.counting()))
                .entrySet()
                .stream()
                .filter(container -> container.getValue() > SendAuthority.POD_PERMIT_COUNT
                        && PLAIN_KEY.matcher(container.getKey()).matches()
                        && !isWithinStorage(container.getKey(), rootKeys))
                .map(container -> new PodPatternAdvice(
                        container.getKey() + "/*/", container.getValue().intValue()))
                .sorted(Comparator.comparingInt(PodPatternAdvice::discoveredPodCount)
                        .reversed()
                        .thenComparing(PodPatternAdvice::podPattern))
                .limit(MAX_ADVICE_COUNT)
                .toList();
    }

    private static boolean matchesPattern(String key, PodLocator locator) {
        DocumentUrl url = DocumentUrl.parse(key + "/");
        return url != null && locator.locatePod(url).matchedPattern();
    }

    private static boolean isWithinStorage(String key, Set<String> rootKeys) {
        int parentEnd = findParentKeyEnd(key);
        return rootKeys.contains(key) || (parentEnd > 0 && isWithinStorage(key.substring(0, parentEnd), rootKeys));
    }

    /** Returns 0 if {@code key} is an origin. */
    private static int findParentKeyEnd(String key) {
        int index = key.lastIndexOf('/');
        return index > key.indexOf('/') + 1 ? index : 0;
    }
}
