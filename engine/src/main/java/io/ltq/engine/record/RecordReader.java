package io.ltq.engine.record;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.api.CriticalPath;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryEvent;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.traversal.graph.PinnedDocument;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Decodes the records that the successive executors of one query wrote with {@link RecordWriter}. */
public final class RecordReader {
    private final TermDictionary dictionary;
    private final Consumer<LoggedQuery.Row> rowConsumer;
    private final Int2IntOpenHashMap termsByLoggedId = new Int2IntOpenHashMap();
    private final List<PinnedDocument> pinnedDocuments = new ArrayList<>();
    private final Int2LongMap reusedEntries = new Int2LongOpenHashMap(0);
    private final LongConsumer sizeListener;
    private long pinnedTripleBytes;
    private byte[] lastDefinedTerm = ByteArrays.EMPTY_ARRAY;
    private @Nullable QueryHeader header;
    private @Nullable CriticalPath criticalPath;
    private @Nullable QueryEnding ending;
    private boolean isOutdated;
    private boolean skipsTerms;

    private RecordReader(TermDictionary dictionary, Consumer<LoggedQuery.Row> rowConsumer, LongConsumer sizeListener) {
        this.sizeListener = sizeListener;
        this.dictionary = dictionary;
        this.rowConsumer = rowConsumer;
    }

    /**
     * Decodes a log or a prefix of it.
     *
     * @throws LtqException {@code query_not_found} if there is no record, {@code unavailable} if a record has a later
     *     format version, which another node may be able to read
     */
    public static LoggedQuery readRecords(List<byte[]> records) {
        return readRecords(records, byteCount -> {});
    }

    /** Decodes a log, and passes the size of the result so far to {@code sizeListener}, which may throw to stop it. */
    public static LoggedQuery readRecords(List<byte[]> records, LongConsumer sizeListener) {
        RecordReader reader = new RecordReader(new TermDictionary(), row -> {}, sizeListener);
        records.forEach(reader::readRecord);
        return reader.buildQuery(consumer ->
                records.forEach(new RecordReader(reader.dictionary, consumer, byteCount -> {})::readRecord));
    }

    /** Returns whether the log with these records has no ending and belongs to {@code owner}. */
    public static boolean isInterruptedQueryOf(@Nullable String owner, byte[] firstRecord, byte[] lastRecord) {
        RecordReader reader = new RecordReader(new TermDictionary(), row -> {}, byteCount -> {});
        // The records in between define terms to which the last one refers.
        reader.skipsTerms = true;
        reader.readRecord(firstRecord);
        reader.readRecord(lastRecord);
        return reader.ending == null && reader.header != null && reader.header.isOwnedBy(owner);
    }

    private LoggedQuery buildQuery(LoggedQuery.RowSource rows) {
        if (header == null) {
            throw new LtqException(ErrorCode.QUERY_NOT_FOUND, "no query has this id");
        }
        return new LoggedQuery(header, dictionary, rows, pinnedDocuments, reusedEntries, isOutdated, ending);
    }

    private void readRecord(byte[] record) {
        ByteReader input = new ByteReader(record);
        int version = input.readUnsignedInt();
        if (version < 1 || version > RecordFormat.VERSION) {
            throw new LtqException(
                    ErrorCode.UNAVAILABLE,
                    "the query's log has format version " + version + "; this node reads up to "
                            + RecordFormat.VERSION);
        }
        OutcomeCodec outcomeCodec = new OutcomeCodec();
        while (input.hasRemaining()) {
            int tag = input.readUnsignedInt();
            isOutdated |= version < RecordFormat.VERSION && (tag == RecordFormat.ROW || tag == RecordFormat.PIN);
            readItem(tag, input, outcomeCodec);
        }
    }

    private void readItem(int tag, ByteReader input, OutcomeCodec outcomeCodec) {
        switch (tag) {
            case RecordFormat.REQUEST -> header = input.readJson(QueryHeader.class);
            case RecordFormat.RESUME -> input.readSigned();
            case RecordFormat.ROW ->
                rowConsumer.accept(new LoggedQuery.Row(input.readUnsignedInt(), readTerms(input), readTerms(input)));
            case RecordFormat.PIN ->
                pinnedDocuments.add(
                        new PinnedDocument(readTerm(input), outcomeCodec.readOutcome(input), readTriples(input)));
            case RecordFormat.REUSE -> reusedEntries.put(readTerm(input), input.readSigned());
            case RecordFormat.CRITICAL_PATH -> criticalPath = input.readJson(CriticalPath.class);
            case RecordFormat.ENDING ->
                ending = new QueryEnding(
                        input.readJson(QueryEvent.class),
                        input.readSigned(),
                        input.readString(),
                        input.readBytes(),
                        criticalPath);
            default -> throw new IllegalArgumentException("unknown item tag " + tag + " in a log record");
        }
    }

    private int[] readTriples(ByteReader input) {
        int[] triples = readTerms(input);
        pinnedTripleBytes += (long) Integer.BYTES * triples.length;
        reportSize();
        return triples;
    }

    private void reportSize() {
        sizeListener.accept(dictionary.getRetainedBytes() + pinnedTripleBytes);
    }

    private int[] readTerms(ByteReader input) {
        int[] terms = new int[input.readUnsignedInt()];
        for (int index = 0; index < terms.length; index++) {
            terms[index] = readTerm(input);
        }
        return terms;
    }

    private int readTerm(ByteReader input) {
        long reference = input.readUnsigned();
        int loggedId = (int) (reference >>> 1);
        boolean isDefinition = (reference & 1) != 0;
        if (isDefinition) {
            lastDefinedTerm = input.readFrontCoded(lastDefinedTerm);
        }
        if (skipsTerms) {
            return NONE;
        }
        if (isDefinition) {
            termsByLoggedId.put(loggedId, dictionary.internEncoded(lastDefinedTerm, 0, lastDefinedTerm.length));
            reportSize();
        }
        int term = termsByLoggedId.getOrDefault(loggedId, NONE);
        if (term == NONE && loggedId != NONE) {
            throw new IllegalArgumentException("a log record refers to the undefined term id " + loggedId);
        }
        return term;
    }
}
