package io.ltq.engine.rdf;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The predicates whose triples a query keeps, numbered from 1 in the same way on every node. Equal sets are one instance,
 * so the queries of one template share a table that stays in the processor's cache. Immutable.
 */
public final class PredicateSet {
    private static final Cache<List<ByteBuffer>, PredicateSet> INSTANCES =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    private final List<byte[]> predicates;
    private final ByteStringTable table = new ByteStringTable();
    private final int hashCode;

    private PredicateSet(List<ByteBuffer> sortedPredicates) {
        predicates = sortedPredicates.stream().map(PredicateSet::copyBytes).toList();
        predicates.forEach(predicate -> table.internBytes(predicate, 0, predicate.length));
        hashCode = sortedPredicates.hashCode();
    }

    /** Returns the set of {@code predicates}, which are in {@link TermEncoding} and must not be modified. */
    public static PredicateSet of(Collection<byte[]> predicates) {
        return INSTANCES.get(
                predicates.stream().map(ByteBuffer::wrap).distinct().sorted().toList(), PredicateSet::new);
    }

    /** Returns the encoded predicates in the order of their numbers. They must not be modified. */
    public List<byte[]> getPredicates() {
        return predicates;
    }

    /** Returns the number of the encoded predicate, or {@link TermDictionary#NONE}. */
    public int findPredicate(byte[] bytes, int offset, int length) {
        return table.findBytes(bytes, offset, length);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other;
    }

    /** Is the same in every process, and so are the collisions in the caches that it indexes. */
    @Override
    public int hashCode() {
        return hashCode;
    }

    private static byte[] copyBytes(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(0, bytes);
        return bytes;
    }
}
