package io.ltq.fetch.pod;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Finds the patterns that match an origin, in time logarithmic in their number. The patterns are sorted by origin, so
 * those with a common prefix form a range, which each character of the origin narrows. Immutable.
 */
final class WildcardIndex {
    /** Testing this many patterns costs less than narrowing their range. */
    private static final int MAX_SCAN_COUNT = 8;

    private final List<UrlPattern> patterns;

    WildcardIndex(Collection<UrlPattern> patterns) {
        this.patterns = patterns.stream()
                .sorted(Comparator.comparing(UrlPattern::getOrigin))
                .toList();
    }

    /** Returns a new, mutable list. */
    List<UrlPattern> findMatches(String origin) {
        List<UrlPattern> matches = new ArrayList<>();
        collectMatches(patterns, 0, origin, 0, matches);
        return matches;
    }

    /** The first {@code patternIndex} characters of all patterns in {@code range} match {@code origin} up to {@code originIndex}. */
    private static void collectMatches(
            List<UrlPattern> range, int patternIndex, String origin, int originIndex, List<UrlPattern> matches) {
        if (range.size() <= MAX_SCAN_COUNT || originIndex == origin.length()) {
            for (int index = 0; index < range.size(); index++) {
                if (range.get(index).matchesOrigin(origin)) {
                    matches.add(range.get(index));
                }
            }
            return;
        }
        char character = origin.charAt(originIndex);
        if (character != '*') {
            collectMatches(
                    narrowRange(range, patternIndex, character), patternIndex + 1, origin, originIndex + 1, matches);
        }
        int labelEnd = originIndex;
        while (labelEnd < origin.length() && UrlPattern.isLabelCharacter(origin.charAt(labelEnd))) {
            labelEnd++;
        }
        if (labelEnd > originIndex) {
            collectMatches(narrowRange(range, patternIndex, '*'), patternIndex + 1, origin, labelEnd, matches);
        }
    }

    private static List<UrlPattern> narrowRange(List<UrlPattern> range, int patternIndex, char character) {
        return range.subList(
                findLowerBound(range, patternIndex, character), findLowerBound(range, patternIndex, character + 1));
    }

    /** Returns the number of patterns that end before {@code patternIndex} or have a lower character there. */
    private static int findLowerBound(List<UrlPattern> range, int patternIndex, int character) {
        int low = 0;
        for (int high = range.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            String text = range.get(middle).getOrigin();
            if (patternIndex >= text.length() || text.charAt(patternIndex) < character) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
