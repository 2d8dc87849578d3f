package io.ltq.engine.traversal.demand;

import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.reachability.demand.CertainLinks;
import io.ltq.engine.traversal.graph.OutgoingLinks;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Map;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;

/** Finds the {@link CertainLinks} of a seed, or of a term that a guard has yielded. Confined to the query's thread. */
final class CertainLinkIndex {
    private static final int BYTES_PER_SUBJECT = 16;

    private record Predicates(IntList links, IntList required) {}

    /** By the term of a seed or of a guard's number. */
    private final Int2ObjectMap<Predicates> predicatesByKey = new Int2ObjectOpenHashMap<>();

    private final Int2IntMap guardNumbersBySubject = new Int2IntOpenHashMap();

    CertainLinkIndex(Map<Node, CertainLinks> certainLinks, TermDictionary dictionary) {
        certainLinks.forEach((key, links) -> predicatesByKey.put(
                dictionary.internNode(key),
                new Predicates(
                        internNodes(links.predicates(), dictionary),
                        internNodes(links.requiredPredicates(), dictionary))));
    }

    /** Records that the guard whose number is the term {@code guardNumber} has yielded {@code subject}. */
    void addSubject(int subject, int guardNumber) {
        guardNumbersBySubject.putIfAbsent(subject, guardNumber);
    }

    /** Returns those of {@code walkedLinks} that are certain to be demanded, or null if none is. */
    @Nullable
    OutgoingLinks restrictLinks(OutgoingLinks walkedLinks) {
        int subject = walkedLinks.subject();
        Predicates certain = predicatesByKey.get(guardNumbersBySubject.getOrDefault(subject, subject));
        if (certain == null) {
            return null;
        }
        IntList predicates = new IntArrayList(walkedLinks.predicates());
        predicates.retainAll(certain.links());
        return predicates.isEmpty() ? null : new OutgoingLinks(subject, predicates, certain.required());
    }

    long getRetainedBytes() {
        return (long) BYTES_PER_SUBJECT * guardNumbersBySubject.size();
    }

    private static IntList internNodes(Set<Node> nodes, TermDictionary dictionary) {
        return IntArrayList.toList(nodes.stream().mapToInt(dictionary::internNode));
    }
}
