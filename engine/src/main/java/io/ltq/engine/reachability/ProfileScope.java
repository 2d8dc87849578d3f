package io.ltq.engine.reachability;

import java.util.List;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;

/** The documents besides a term's own in which a step from that term looks. */
enum ProfileScope {
    NONE(List.of()),
    /** The extended profiles that the term's own document links. */
    EXTENDED(Vocabulary.PROFILE_PREDICATES),
    /** The term's extended profiles and preferences files, also those that one of them links. */
    TRANSITIVE(Stream.concat(Vocabulary.PROFILE_PREDICATES.stream(), Stream.of(Vocabulary.PREFERENCES_FILE))
            .toList());

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<Node> predicates;

    ProfileScope(List<Node> predicates) {
        this.predicates = predicates;
    }

    List<Node> getPredicates() {
        return predicates;
    }
}
