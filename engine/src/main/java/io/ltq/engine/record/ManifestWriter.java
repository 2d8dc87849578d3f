package io.ltq.engine.record;

import static io.ltq.engine.rdf.TermDictionary.NONE;
import static io.ltq.engine.traversal.graph.DocumentOutcome.Read.SHA256_BYTES;
import static java.util.Objects.requireNonNull;

import io.ltq.api.Outcome;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.traversal.graph.Document;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import io.ltq.engine.traversal.graph.DocumentTable;
import it.unimi.dsi.fastutil.ints.Int2LongMap;

/**
 * Encodes a manifest in discovery order, a bounded number of entries at a time. The same bytes are logged and retained.
 *
 * <p>An entry is a signed header, a front-coded URL and an outcome. The header holds two flags and, above them, the
 * supplier's index minus the previous entry's supplier's index. A URL is mostly near its supplier's, the previous one
 * or a recent one in the same directory, so an entry has about 17 bytes beside its hash.
 */
public final class ManifestWriter {
    /** Flag: the URL is front-coded against the supplier's URL rather than the previous entry's. */
    static final int BASED_ON_SUPPLIER = 1;
    /** Flag: later entries name this one as their supplier, so a reader must keep its URL. */
    static final int IS_SUPPLIER = 2;

    /**
     * Follows {@link #BASED_ON_SUPPLIER} instead of a shared length, which is never 0 there. A distance in the
     * {@link BaseUrlWindow} and the URL, front-coded against the one at that distance, follow.
     */
    static final int BASED_ON_WINDOW = 0;

    static final int FLAG_BITS = 2;
    static final int NO_SUPPLIER = -1;

    private static final int PREFETCH_COUNT = 64;
    private static final int ESTIMATED_BYTES_BESIDE_HASH = 20;

    private final DocumentTable documents;
    private final TermDictionary dictionary;
    private final Int2LongMap reusedEntries;
    private final BaseUrlWindow baseUrls;
    private final ByteWriter output = new ByteWriter();
    private final OutcomeCodec outcomeCodec = new OutcomeCodec();
    private final DocumentOutcome.ReadMapper<ByteWriter> readWriter = outcomeCodec.createReadWriter(output);
    private int nextIndex;
    private int previousUrlTerm = NONE;
    private int previousSupplierIndex = NO_SUPPLIER;

    public ManifestWriter(DocumentTable documents, TermDictionary dictionary, Int2LongMap reusedEntries) {
        this.reusedEntries = reusedEntries;
        this.documents = documents;
        this.dictionary = dictionary;
        baseUrls = new BaseUrlWindow(dictionary);
    }

    /** Encodes at most {@code maxCount} more documents, which must have outcomes, and returns whether any remain. */
    public boolean writeEntries(int maxCount) {
        if (nextIndex == 0) {
            int readCount = documents.getOutcomeCounts()[Outcome.READ.ordinal()];
            output.reserveBytes(ESTIMATED_BYTES_BESIDE_HASH * documents.getSize() + SHA256_BYTES * readCount);
        }
        for (int count = 0; count < maxCount && nextIndex < documents.getSize(); count++) {
            if (nextIndex % PREFETCH_COUNT == 0) {
                prefetchEntries();
            }
            writeEntry(nextIndex++);
        }
        return nextIndex < documents.getSize();
    }

    public byte[] takeManifest() {
        return output.takeBytes();
    }

    private void prefetchEntries() {
        int endIndex = Math.min(nextIndex + PREFETCH_COUNT, documents.getSize());
        documents.prefetchOutcomes(nextIndex, endIndex);
        for (int index = nextIndex; index < endIndex; index++) {
            dictionary.prefetchTerm(documents.getDocument(index).getUrlTerm());
        }
    }

    /** No view of a document leaves this method, so none is allocated. */
    private void writeEntry(int index) {
        Document document = documents.getDocument(index);
        int supplierIndex = document.getSupplierIndex();
        int urlTerm = document.getUrlTerm();
        long header = ((long) (supplierIndex - previousSupplierIndex) << FLAG_BITS)
                | (document.isSupplier() ? IS_SUPPLIER : 0);
        writeHeaderAndUrl(
                header,
                urlTerm,
                supplierIndex == NO_SUPPLIER
                        ? NONE
                        : documents.getDocument(supplierIndex).getUrlTerm());
        if (documents.isSpeculative(index)) {
            output.writeUnsigned(OutcomeCodec.SPECULATIVE);
        }
        if (!reusedEntries.isEmpty() && reusedEntries.containsKey(urlTerm)) {
            output.writeUnsigned(OutcomeCodec.REUSED);
            outcomeCodec.writeFetchTime(reusedEntries.get(urlTerm), output);
        }
        if (document.isRead()) {
            document.mapRead(readWriter);
        } else {
            outcomeCodec.writeOutcome(
                    requireNonNull(documents.getDocument(index).getOutcome()), output);
        }
        previousUrlTerm = urlTerm;
        previousSupplierIndex = supplierIndex;
    }

    private void writeHeaderAndUrl(long header, int urlTerm, int supplierUrlTerm) {
        int distance = baseUrls.findOrAddBase(urlTerm);
        if (distance > 0) {
            output.writeSigned(header | BASED_ON_SUPPLIER);
            output.writeUnsigned(BASED_ON_WINDOW);
            output.writeUnsigned(distance);
            output.writeFrontCoded(
                    dictionary,
                    urlTerm,
                    ByteWriter.measureSharedPrefix(dictionary, baseUrls.getUrlTerm(distance), urlTerm));
            return;
        }
        int sharedWithPrevious = ByteWriter.measureSharedPrefix(dictionary, previousUrlTerm, urlTerm);
        int sharedWithSupplier = ByteWriter.measureSharedPrefix(dictionary, supplierUrlTerm, urlTerm);
        output.writeSigned(header | (sharedWithSupplier > sharedWithPrevious ? BASED_ON_SUPPLIER : 0));
        output.writeFrontCoded(dictionary, urlTerm, Math.max(sharedWithPrevious, sharedWithSupplier));
    }
}
