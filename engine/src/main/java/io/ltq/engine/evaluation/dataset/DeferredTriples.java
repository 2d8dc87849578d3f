package io.ltq.engine.evaluation.dataset;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.state.StateRegistry;
import io.ltq.engine.storage.IntRecords;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * The triples of one predicate whose subject is not yet a key of a semi-join. Most never join, so they are neither hashed
 * nor deduplicated: a <em>run</em> of one subject in one document costs one lookup, and each triple in it one integer.
 * Confined to the query's thread.
 */
final class DeferredTriples {
    // The values of lastRunsBySubject for a subject without a run, and for a key.
    private static final int NO_RUN = -1;
    private static final int ADMITTED = -2;

    private static final int FIRST_OBJECT = 0;
    private static final int DOCUMENT_INDEX = 1;
    private static final int PREVIOUS_RUN = 2;
    private static final int FIELD_COUNT = 3;

    private static final int BYTES_PER_SUBJECT = 16;

    /** Receives a triple that was deferred. */
    @FunctionalInterface
    interface TripleConsumer {
        void acceptTriple(int subject, int object, int documentIndex);
    }

    private final StateRegistry registry;
    private final Int2IntOpenHashMap lastRunsBySubject = new Int2IntOpenHashMap();
    private final IntRecords runs = new IntRecords(FIELD_COUNT);
    private final IntRecords objects = new IntRecords(1);

    /** The subject of the last run, or NONE if that run may not be extended. */
    private int runSubject = NONE;

    private int runDocumentIndex;

    // The cursor over the triples of the last admitted subject.
    private int replayedSubject;
    private int replayedRun = NO_RUN;
    private int replayedObject;

    DeferredTriples(StateRegistry registry) {
        this.registry = registry;
        lastRunsBySubject.defaultReturnValue(NO_RUN);
    }

    /** Stores the triple and returns true, unless {@code subject} has been admitted. */
    boolean deferTriple(int subject, int object, int documentIndex) {
        if ((subject != runSubject || documentIndex != runDocumentIndex) && !startRun(subject, documentIndex)) {
            return false;
        }
        objects.setField(objects.addRecord(), 0, object);
        registry.addRetainedBytes(Integer.BYTES);
        return true;
    }

    /** Makes {@link #replayTriple} yield the triples of {@code subject}. Requires no {@link #hasTriplesToReplay}. */
    void admitSubject(int subject) {
        int lastRun = putLastRun(subject, ADMITTED);
        runSubject = NONE;
        replayedSubject = subject;
        startReplay(lastRun == ADMITTED ? NO_RUN : lastRun);
    }

    boolean hasTriplesToReplay() {
        return replayedRun != NO_RUN;
    }

    void replayTriple(TripleConsumer consumer) {
        consumer.acceptTriple(
                replayedSubject, objects.getField(replayedObject++, 0), runs.getField(replayedRun, DOCUMENT_INDEX));
        int end = replayedRun + 1 < runs.getSize() ? runs.getField(replayedRun + 1, FIRST_OBJECT) : objects.getSize();
        if (replayedObject == end) {
            startReplay(runs.getField(replayedRun, PREVIOUS_RUN));
        }
    }

    private boolean startRun(int subject, int documentIndex) {
        if (lastRunsBySubject.get(subject) == ADMITTED) {
            return false;
        }
        int run = runs.addRecord();
        runs.setField(run, FIRST_OBJECT, objects.getSize());
        runs.setField(run, DOCUMENT_INDEX, documentIndex);
        runs.setField(run, PREVIOUS_RUN, putLastRun(subject, run));
        registry.addRetainedBytes(FIELD_COUNT * Integer.BYTES);
        runSubject = subject;
        runDocumentIndex = documentIndex;
        return true;
    }

    /** Returns the previous value. */
    private int putLastRun(int subject, int run) {
        int previousRun = lastRunsBySubject.put(subject, run);
        registry.addRetainedBytes(previousRun == NO_RUN ? BYTES_PER_SUBJECT : 0);
        return previousRun;
    }

    private void startReplay(int run) {
        replayedRun = run;
        if (run != NO_RUN) {
            replayedObject = runs.getField(run, FIRST_OBJECT);
        }
    }
}
