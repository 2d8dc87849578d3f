package io.ltq.engine.traversal.graph;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.Evaluator;
import io.ltq.engine.rdf.TermDictionary;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * Passes documents to one evaluator, a bounded number of triples at a time. A triple is withheld if its predicate is
 * {@linkplain Evaluator#isDeferrable deferrable} and its subject is <em>local</em>: its document's URL, with or without a
 * fragment. Withholding stores nothing, since the subject leads back to the document. Confined to the query's thread.
 *
 * <p>Invariant: no triple is withheld from a document of which the evaluator has asked for a local subject.
 */
public final class EvaluatorFeed {
    /** Adding the withheld triples cannot be suspended, so a larger document has none. */
    private static final int MAX_WITHHOLDING_TRIPLES = 1024;

    private final TermDictionary dictionary;
    private final DocumentTable documents;
    private final Evaluator evaluator;
    private final TripleQueue queue = new TripleQueue(this::offerTriple);
    private final BitSet requestedUrlTerms = new BitSet();
    private final BitSet withholdingIndexes = new BitSet();
    private final BitSet deferrablePredicates = new BitSet();
    private Consumer<Document> decoder = document -> {};

    // Consecutive triples mostly have the same subject and document.
    private int lastSubject = NONE;
    private int lastDocumentIndex;
    private boolean mayWithholdLastSubject;

    /** Becomes the subject loader of {@code evaluator}. */
    public EvaluatorFeed(TermDictionary dictionary, DocumentTable documents, Evaluator evaluator) {
        this.dictionary = dictionary;
        this.documents = documents;
        this.evaluator = evaluator;
        evaluator.setSubjectLoader(this::loadSubject);
    }

    /** Declares a document that was read, and queues its triples. */
    public void addDocument(Document document) {
        evaluator.addDocument(document.getIndex(), document.getUrlTerm());
        if (document.isDeferred()) {
            withholdingIndexes.set(document.getIndex());
        } else {
            queue.addDocument(document);
        }
    }

    public boolean isEmpty() {
        return queue.isEmpty();
    }

    /** Passes on or withholds at most {@code maxCount} triples, and returns their number. */
    public int drainTriples(int maxCount) {
        return queue.drainTriples(maxCount);
    }

    public long getRetainedBytes() {
        return ((long) requestedUrlTerms.size() + withholdingIndexes.size() + deferrablePredicates.size()) / Byte.SIZE;
    }

    /** Sets the action that gives a deferred document its triples, and ignores any other. */
    void setDecoder(Consumer<Document> documentDecoder) {
        decoder = documentDecoder;
    }

    boolean isRequested(Document document) {
        return requestedUrlTerms.get(document.getUrlTerm());
    }

    boolean isDeferrable(int predicate) {
        if (deferrablePredicates.get(predicate)) {
            return true;
        }
        boolean isDeferrable = evaluator.isDeferrable(predicate);
        if (isDeferrable) {
            deferrablePredicates.set(predicate);
        }
        return isDeferrable;
    }

    private void offerTriple(int[] triples, int offset, int documentIndex) {
        if (isDeferrable(triples[offset + 1]) && mayWithhold(triples[offset], documentIndex)) {
            withholdingIndexes.set(documentIndex);
        } else {
            evaluator.addTriple(triples[offset], triples[offset + 1], triples[offset + 2], documentIndex);
        }
    }

    private boolean mayWithhold(int subject, int documentIndex) {
        if (subject != lastSubject || documentIndex != lastDocumentIndex) {
            lastSubject = subject;
            lastDocumentIndex = documentIndex;
            Document document = documents.getDocument(documentIndex);
            mayWithholdLastSubject =
                    document.getTriplesEnd() - document.getTriplesStart() <= 3 * MAX_WITHHOLDING_TRIPLES
                            && !isRequested(document)
                            && isLocal(subject, document);
        }
        return mayWithholdLastSubject;
    }

    private boolean isLocal(int subject, Document document) {
        return dictionary.removeFragment(subject) == document.getUrlTerm();
    }

    private int loadSubject(int subject) {
        int urlTerm = dictionary.removeFragment(subject);
        if (requestedUrlTerms.get(urlTerm)) {
            return 0;
        }
        requestedUrlTerms.set(urlTerm);
        lastSubject = NONE;
        Document document = documents.findDocument(urlTerm);
        return document != null && withholdingIndexes.get(document.getIndex()) ? addWithheldTriples(document) : 0;
    }

    /** Some may have been added before their predicate became deferrable, or may still be queued. Repeating is harmless. */
    private int addWithheldTriples(Document document) {
        decoder.accept(document);
        int[] triples = document.getContent();
        int start = document.getTriplesStart();
        int end = document.getTriplesEnd();
        for (int offset = start; offset < end; offset += 3) {
            if (isDeferrable(triples[offset + 1]) && isLocal(triples[offset], document)) {
                evaluator.addTriple(triples[offset], triples[offset + 1], triples[offset + 2], document.getIndex());
            }
        }
        return (end - start) / 3;
    }
}
