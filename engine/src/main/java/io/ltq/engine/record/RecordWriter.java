package io.ltq.engine.record;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.traversal.graph.PinnedDocument;
import java.util.BitSet;

/**
 * Encodes the records of one executor. Items accumulate until {@link #takeRecord}. Every record taken must be appended,
 * in order, because later ones refer to the terms that it defines. Confined to the query's thread.
 */
public final class RecordWriter {
    private final TermDictionary dictionary;
    private final ByteWriter output = new ByteWriter();
    private final BitSet definedTerms = new BitSet();
    private OutcomeCodec outcomeCodec = new OutcomeCodec();
    private int lastDefinedTerm = NONE;
    private int[] pinTerms = {};
    private int pinPosition;

    public RecordWriter(TermDictionary dictionary) {
        this.dictionary = dictionary;
    }

    public void writeRequest(QueryHeader header) {
        startItem(RecordFormat.REQUEST);
        output.writeJson(header);
    }

    public void writeResume(long resumedAtMillis) {
        startItem(RecordFormat.RESUME);
        output.writeSigned(resumedAtMillis);
    }

    public void writeRow(int rank, int[] terms, int[] sortKey) {
        startItem(RecordFormat.ROW);
        output.writeUnsigned(rank);
        writeTerms(terms);
        writeTerms(sortKey);
    }

    /** Declares that the document of the next pin, at {@code urlTerm}, was reused. */
    public void writeReuse(int urlTerm, long fetchedAtMillis) {
        startItem(RecordFormat.REUSE);
        writeTerm(urlTerm);
        output.writeSigned(fetchedAtMillis);
    }

    /** Starts a pin. No other item may start until {@link #continuePin} has returned 0. */
    public void startPin(PinnedDocument document) {
        startItem(RecordFormat.PIN);
        writeTerm(document.urlTerm());
        outcomeCodec.writeOutcome(document.outcome(), output);
        output.writeUnsigned(document.triples().length);
        pinTerms = document.triples();
        pinPosition = 0;
    }

    /** Writes at most {@code maxTermCount} more terms of the last pin's triples, and returns their number. */
    public int continuePin(int maxTermCount) {
        int termCount = Math.min(maxTermCount, pinTerms.length - pinPosition);
        for (int index = 0; index < termCount; index++) {
            writeTerm(pinTerms[pinPosition++]);
        }
        return termCount;
    }

    public void writeEnding(QueryEnding ending) {
        if (ending.criticalPath() != null) {
            startItem(RecordFormat.CRITICAL_PATH);
            output.writeJson(ending.criticalPath());
        }
        startItem(RecordFormat.ENDING);
        output.writeJson(ending.event());
        output.writeSigned(ending.endedAtMillis());
        output.writeString(ending.executionDescription());
        output.writeBytes(ending.manifest());
    }

    /** Returns the size of the record so far; 0 if it has no item. */
    public int getPendingBytes() {
        return output.getSize();
    }

    /** Returns the record so far, which may have no item. */
    public byte[] takeRecord() {
        startRecord();
        outcomeCodec = new OutcomeCodec();
        return output.takeBytes();
    }

    private void startRecord() {
        if (output.getSize() == 0) {
            output.writeUnsigned(RecordFormat.VERSION);
        }
    }

    private void startItem(int tag) {
        startRecord();
        output.writeUnsigned(tag);
    }

    private void writeTerms(int[] terms) {
        output.writeUnsigned(terms.length);
        for (int term : terms) {
            writeTerm(term);
        }
    }

    /** The lowest bit of a reference says whether a definition follows. */
    private void writeTerm(int term) {
        if (term == NONE || definedTerms.get(term)) {
            output.writeUnsigned((long) term << 1);
            return;
        }
        output.writeUnsigned(((long) term << 1) | 1);
        output.writeFrontCoded(dictionary, term, ByteWriter.measureSharedPrefix(dictionary, lastDefinedTerm, term));
        definedTerms.set(term);
        lastDefinedTerm = term;
    }
}
