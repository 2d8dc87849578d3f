package io.ltq.engine.evaluation.dataset;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.state.StateRegistry;
import io.ltq.engine.storage.IntRecords;
import java.util.BitSet;

/**
 * The triples of one predicate whose subject is not yet a key of a semi-join. Most never join, so they are neither hashed
 * nor deduplicated: a <em>run</em> of one subject in one document is prepended to a list, and each triple in it costs one
 * integer. Term ids are dense, so a fixed number of consecutive subjects share a list. Confined to the query's thread.
 */
final class DeferredTriples {
    private static final int SUBJECTS_PER_LIST = 16;
    private static final int NO_RUN = -1;

    private static final int SUBJECT = 0;
    private static final int FIRST_OBJECT = 1;
    private static final int DOCUMENT_INDEX = 2;
    private static final int PREVIOUS_RUN = 3;
    private static final int FIELD_COUNT = 4;

    /** Receives a triple that was deferred. */
    @FunctionalInterface
    interface TripleConsumer {
        void acceptTriple(int subject, int object, int documentIndex);
    }

    private final StateRegistry registry;
    private final BitSet admittedSubjects = new BitSet(0);
    private final IntRecords runs = new IntRecords(FIELD_COUNT);
    private final IntRecords objects = new IntRecords(1);

    /** For each list, its last run plus one. */
    private int[] lastRuns = {};

    /** The subject of the last run, or NONE if that run may not be extended. */
    private int runSubject = NONE;

    private int runDocumentIndex;

    // The cursor over the list of the last admitted subject.
    private int replayedSubject;
    private int replayedRun = NO_RUN;
    private int replayedObject;

    DeferredTriples(StateRegistry registry) {
        this.registry = registry;
    }

    /** Stores the triple and returns true, unless {@code subject} has been admitted. */
    boolean deferTriple(int subject, int object, int documentIndex) {
        if (subject != runSubject || documentIndex != runDocumentIndex) {
            if (admittedSubjects.get(subject)) {
                return false;
            }
            startRun(subject, documentIndex);
        }
        objects.setField(objects.addRecord(), 0, object);
        registry.addRetainedBytes(Integer.BYTES);
        return true;
    }

    /** Makes {@link #replayTriple} yield the triples of {@code subject}. Requires no {@link #hasTriplesToReplay}. */
    void admitSubject(int subject) {
        if (admittedSubjects.get(subject)) {
            return;
        }
        int previousBitCount = admittedSubjects.size();
        admittedSubjects.set(subject);
        registry.addRetainedBytes((admittedSubjects.size() - previousBitCount) / Byte.SIZE);
        runSubject = NONE;
        replayedSubject = subject;
        int list = subject / SUBJECTS_PER_LIST;
        startReplay(list < lastRuns.length ? lastRuns[list] - 1 : NO_RUN);
    }

    boolean hasTriplesToReplay() {
        return replayedRun != NO_RUN;
    }

    /** Passes one triple to {@code consumer}, or skips one run of another subject. */
    void replayTriple(TripleConsumer consumer) {
        if (runs.getField(replayedRun, SUBJECT) == replayedSubject) {
            consumer.acceptTriple(
                    replayedSubject, objects.getField(replayedObject++, 0), runs.getField(replayedRun, DOCUMENT_INDEX));
            int end =
                    replayedRun + 1 < runs.getSize() ? runs.getField(replayedRun + 1, FIRST_OBJECT) : objects.getSize();
            if (replayedObject < end) {
                return;
            }
        }
        startReplay(runs.getField(replayedRun, PREVIOUS_RUN));
    }

    private void startRun(int subject, int documentIndex) {
        int list = subject / SUBJECTS_PER_LIST;
        lastRuns = registry.ensureLength(lastRuns, list + 1);
        int run = runs.addRecord();
        runs.setField(run, SUBJECT, subject);
        runs.setField(run, FIRST_OBJECT, objects.getSize());
        runs.setField(run, DOCUMENT_INDEX, documentIndex);
        runs.setField(run, PREVIOUS_RUN, lastRuns[list] - 1);
        lastRuns[list] = run + 1;
        registry.addRetainedBytes(FIELD_COUNT * Integer.BYTES);
        runSubject = subject;
        runDocumentIndex = documentIndex;
    }

    private void startReplay(int run) {
        replayedRun = run;
        if (run != NO_RUN) {
            replayedObject = runs.getField(run, FIRST_OBJECT);
        }
    }
}
