package io.ltq.engine.traversal.graph;

import io.ltq.api.Access;
import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.traversal.graph.DocumentOutcome.Read;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores the outcomes and triples of one query's documents without an object per document. A read document is an entry
 * in a shared chunk: the outcome, followed by the triples or by a deferred block. Other outcomes are interned. Confined to the query's thread.
 *
 * <p>A positive <em>content id</em> is the index of a chunk, and a negative one the complement of an outcome's index.
 */
final class ContentArena {
    /** Five longs and the access with its flag. */
    private static final int OUTCOME_LENGTH = 11;

    private static final int ANONYMOUS_COPY_FLAG = 1 << 8;
    private static final int MAX_CHUNK_LENGTH = 8192;
    private static final int UNREAD_OUTCOME_BYTES = 96;
    private static final int MAX_INTERNED_OUTCOMES = 256;
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final Access[] ACCESSES = Access.values();

    private final List<DocumentOutcome> unreadOutcomes = new ArrayList<>();
    private final Object2IntMap<DocumentOutcome> contentIdsByOutcome = new Object2IntOpenHashMap<>();
    private int[][] chunks = {IntArrays.EMPTY_ARRAY};
    private int chunkIndex;
    private long retainedBytes;
    private int[] chunk = IntArrays.EMPTY_ARRAY;
    private int size;

    /** Returns the empty array unless {@code contentId} is that of a read document. */
    int[] getChunk(int contentId) {
        return chunks[Math.max(0, contentId)];
    }

    DocumentOutcome loadOutcome(int contentId, int triplesStart) {
        return contentId < 0 ? unreadOutcomes.get(~contentId) : mapRead(contentId, triplesStart, Read::new);
    }

    <T extends @Nullable Object> T mapRead(int contentId, int triplesStart, DocumentOutcome.ReadMapper<T> mapper) {
        int[] content = chunks[contentId];
        int offset = triplesStart - OUTCOME_LENGTH;
        return mapper.mapRead(
                readLong(content, offset),
                readLong(content, offset + 2),
                readLong(content, offset + 4),
                readLong(content, offset + 6),
                ACCESSES[content[offset + 8] & ~ANONYMOUS_COPY_FLAG],
                readLong(content, offset + 9),
                (content[offset + 8] & ANONYMOUS_COPY_FLAG) != 0);
    }

    /** Takes {@link Document#getContentAddress} of read documents. The loop is short, so that its cache misses overlap. */
    void prefetchOutcomes(long[] addresses, int count, Prefetcher prefetcher) {
        int sum = 0;
        int[][] arrays = chunks;
        for (int index = 0; index < count; index++) {
            int[] content = arrays[(int) (addresses[index] >>> Integer.SIZE)];
            sum += content[(int) addresses[index] - OUTCOME_LENGTH] + content[(int) addresses[index] - 1];
        }
        prefetcher.consumeValue(sum);
    }

    void storeContent(Document document, DocumentOutcome outcome, int[] triples) {
        if (outcome instanceof Read read) {
            storeRead(document, read, triples);
        } else {
            document.setContent(internOutcome(outcome), 0, 0);
        }
    }

    /** Stores {@code block} and its length after the outcome of {@code document}, which has no triples meanwhile. */
    void storeBlock(Document document, Read outcome, byte[] block) {
        appendOutcome(outcome, 1 + (block.length + Integer.BYTES - 1) / Integer.BYTES);
        document.setContent(chunkIndex, size, size);
        int[] target = chunk;
        int offset = size;
        target[offset++] = block.length;
        int index = 0;
        for (; index + Integer.BYTES <= block.length; index += Integer.BYTES) {
            target[offset++] = (int) INTS.get(block, index);
        }
        for (; index < block.length; index++) {
            target[offset] |= (block[index] & 0xFF) << (Byte.SIZE * index);
        }
        size = offset + (block.length % Integer.BYTES == 0 ? 0 : 1);
    }

    /** Returns the block that {@link #storeBlock} stored. */
    byte[] loadBlock(Document document) {
        int[] content = document.getContent();
        int offset = document.getTriplesStart();
        byte[] block = new byte[content[offset++]];
        for (int index = 0; index < block.length; index++) {
            block[index] = (byte) (content[offset + index / Integer.BYTES] >>> (Byte.SIZE * index));
        }
        return block;
    }

    long getRetainedBytes() {
        return retainedBytes;
    }

    /** The map is bounded because a pod chooses an outcome's strings, and could make their hash codes collide. */
    private int internOutcome(DocumentOutcome outcome) {
        int contentId = contentIdsByOutcome.getInt(outcome);
        if (contentId == 0) {
            contentId = ~unreadOutcomes.size();
            unreadOutcomes.add(outcome);
            retainedBytes += UNREAD_OUTCOME_BYTES;
            if (contentIdsByOutcome.size() == MAX_INTERNED_OUTCOMES) {
                contentIdsByOutcome.clear();
            }
            contentIdsByOutcome.put(outcome, contentId);
        }
        return contentId;
    }

    private void storeRead(Document document, Read outcome, int[] triples) {
        appendOutcome(outcome, triples.length);
        System.arraycopy(triples, 0, chunk, size, triples.length);
        document.setContent(chunkIndex, size, size + triples.length);
        size += triples.length;
    }

    /** Leaves space for {@code contentLength} elements after the outcome. */
    private void appendOutcome(Read outcome, int contentLength) {
        int length = OUTCOME_LENGTH + contentLength;
        if (length > chunk.length - size) {
            chunk = new int[Math.max(length, Math.min(2 * chunk.length, MAX_CHUNK_LENGTH))];
            chunks = ObjectArrays.grow(chunks, ++chunkIndex + 1);
            chunks[chunkIndex] = chunk;
            retainedBytes += (long) Integer.BYTES * chunk.length;
            size = 0;
        }
        appendLong(outcome.hash0());
        appendLong(outcome.hash1());
        appendLong(outcome.hash2());
        appendLong(outcome.hash3());
        chunk[size++] = outcome.access().ordinal() | (outcome.isAnonymousCopy() ? ANONYMOUS_COPY_FLAG : 0);
        appendLong(outcome.fetchedAtMillis());
    }

    private void appendLong(long value) {
        chunk[size++] = (int) (value >>> Integer.SIZE);
        chunk[size++] = (int) value;
    }

    private static long readLong(int[] content, int offset) {
        return ((long) content[offset] << Integer.SIZE) | Integer.toUnsignedLong(content[offset + 1]);
    }
}
