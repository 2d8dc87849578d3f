package io.ltq.engine.reachability;

import static java.util.Objects.requireNonNull;

import io.ltq.api.Reachability;
import java.util.List;

/**
 * The seeds and the rule in effect for a query, with defaults applied. Immutable.
 *
 * @param reachability the rule as the {@code accepted} event and the manifest report it
 */
public record CompiledRule(List<String> seeds, Reachability reachability, LinkRule links, DocumentScope scope) {
    private static final int MAX_DESCRIBED_LINES = 100;

    public String describeRule() {
        StringBuilder text = new StringBuilder("Reachability: ")
                .append(requireNonNull(reachability.rule()).getWireName());
        if (reachability.within() != null) {
            text.append(" within ").append(reachability.within());
        }
        List<String> lines = links.describeLinks();
        lines.stream()
                .limit(MAX_DESCRIBED_LINES)
                .forEach(line -> text.append("\n  ").append(line));
        if (lines.size() > MAX_DESCRIBED_LINES) {
            text.append("\n  and ").append(lines.size() - MAX_DESCRIBED_LINES).append(" more");
        }
        return text.toString();
    }
}
