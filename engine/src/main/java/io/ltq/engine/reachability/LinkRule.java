package io.ltq.engine.reachability;

import java.util.List;

/** Decides which terms of the documents read are links. */
public sealed interface LinkRule permits PathAutomaton, PatternRule {
    /** Describes the rule, one line per kind of link. */
    List<String> describeLinks();
}
