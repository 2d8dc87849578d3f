package io.ltq.engine.record;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.api.Reason;
import io.ltq.engine.rdf.TermDictionary;

/** Encodes one record of {@link FetchHints}. It refers to no other record. Confined to the query's thread. */
public final class HintWriter {
    private final TermDictionary dictionary;
    private final ByteWriter output = new ByteWriter();
    private int previousUrlTerm = NONE;

    public HintWriter(TermDictionary dictionary) {
        this.dictionary = dictionary;
        output.writeUnsigned(RecordFormat.HINT_VERSION);
    }

    public void writeSlowRequest(int urlTerm) {
        writeItem(RecordFormat.SLOW_REQUEST, urlTerm);
    }

    public void writeFailedRequest(int urlTerm, Reason reason) {
        writeItem(RecordFormat.FAILED_REQUEST, urlTerm);
        output.writeUnsigned(OutcomeCodec.REASONS.indexOf(reason));
    }

    public boolean isEmpty() {
        return previousUrlTerm == NONE;
    }

    public byte[] takeRecord() {
        return output.takeBytes();
    }

    private void writeItem(int tag, int urlTerm) {
        output.writeUnsigned(tag);
        output.writeFrontCoded(
                dictionary, urlTerm, ByteWriter.measureSharedPrefix(dictionary, previousUrlTerm, urlTerm));
        previousUrlTerm = urlTerm;
    }
}
