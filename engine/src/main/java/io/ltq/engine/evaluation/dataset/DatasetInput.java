package io.ltq.engine.evaluation.dataset;

import static io.ltq.engine.evaluation.state.SupportGraph.SUPPORT_SLOT;
import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.state.IntColumn;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.SlotSet;
import io.ltq.engine.evaluation.state.StateRegistry;
import io.ltq.engine.evaluation.state.SupportGraph;
import io.ltq.engine.evaluation.syntax.Placeholders;
import io.ltq.engine.rdf.TermDictionary;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of data into one evaluation. Its tables are not part of checkpoints, because data that arrives
 * during a preview must outlast it. Confined to the query's thread.
 */
public final class DatasetInput {
    private static final PatternTable[] NO_TABLES = {};

    private record TableKey(Triple triple, GraphScope graph) {}

    private record DocumentTable(RowTable table, int[] slots, IntPredicate includesUrl) {}

    private final TermDictionary dictionary;
    private final StateRegistry registry;
    private final List<PatternTable> patternTables = new ArrayList<>();
    private final Int2ObjectOpenHashMap<PatternTable[]> tablesByPredicate = new Int2ObjectOpenHashMap<>();
    private final List<DocumentTable> documentTables = new ArrayList<>();
    private final Map<Set<String>, IntSet> internedUrlSets = new HashMap<>();
    private final IntColumn urlOfDocument;
    private final int[] row;
    private @Nullable Map<TableKey, RowTable> sharedTables;
    private Placeholders placeholders = Placeholders.NONE;
    private PatternTable[] anyPredicateTables = NO_TABLES;

    // Consecutive triples often have the same predicate.
    private int lastPredicate = NONE;
    private PatternTable[] lastPredicateTables = NO_TABLES;

    private IntUnaryOperator subjectLoader = subject -> 0;
    private boolean needsUrls;
    private long matchCount;

    public DatasetInput(TermDictionary dictionary, StateRegistry registry, int slotCount) {
        this.dictionary = dictionary;
        this.registry = registry;
        this.urlOfDocument = new IntColumn(registry);
        this.row = new int[slotCount];
        tablesByPredicate.defaultReturnValue(NO_TABLES);
    }

    /** Lets equal patterns share a table from now on. The reports about single patterns are then not exact. */
    public void shareTables() {
        sharedTables = new HashMap<>();
    }

    public boolean sharesTables() {
        return sharedTables != null;
    }

    /** See {@link io.ltq.engine.evaluation.Evaluator#setSubjectLoader}. */
    public void setSubjectLoader(IntUnaryOperator loader) {
        subjectLoader = loader;
    }

    /** Must precede the creation of tables. */
    public void setPlaceholders(Placeholders values) {
        placeholders = values;
    }

    public Placeholders getPlaceholders() {
        return placeholders;
    }

    /** Returns the term of a constant of the plan, which may be a placeholder. */
    public int internConstant(Node node) {
        return dictionary.internNode(placeholders.bindNode(node));
    }

    /** Returns a table that will receive the distinct solutions of {@code pattern}. */
    public RowTable createPatternTable(TriplePattern pattern) {
        return sharedTables == null
                ? addPatternTable(pattern, null).getTable()
                : sharedTables.computeIfAbsent(
                        new TableKey(pattern.triple(), pattern.graph()),
                        key -> addPatternTable(pattern, null).getTable());
    }

    /** Returns a new table that will receive the distinct solutions of {@code pattern} for the subjects that it admits. */
    public PatternTable createDeferringTable(TriplePattern pattern) {
        return addPatternTable(pattern, new DeferredTriples(registry));
    }

    private PatternTable addPatternTable(TriplePattern pattern, @Nullable DeferredTriples deferredTriples) {
        GraphScope graph = pattern.graph();
        needsUrls |= graph.slot() != GraphScope.MERGED || graph.documentUrls() != null;
        PatternTable created = new PatternTable(
                pattern, createUrlTest(graph.documentUrls()), deferredTriples, this::internConstant, registry);
        patternTables.add(created);
        int predicate = created.getSelector().predicate();
        PatternTable[] previous = tablesByPredicate.get(predicate);
        PatternTable[] extended = Arrays.copyOf(previous, previous.length + 1);
        extended[previous.length] = created;
        tablesByPredicate.put(predicate, extended);
        anyPredicateTables = tablesByPredicate.get(NONE);
        lastPredicate = NONE;
        return created;
    }

    /** Returns a new table that will receive the URL, in all {@code slots}, of each document in {@code documentUrls}. */
    public RowTable createDocumentTable(SlotSet slots, @Nullable Set<String> documentUrls) {
        RowTable table = new RowTable(slots, registry);
        documentTables.add(new DocumentTable(table, slots.toArray(), createUrlTest(documentUrls)));
        return table;
    }

    public void addDocument(int documentIndex, int url) {
        if (needsUrls) {
            urlOfDocument.setValue(documentIndex, url);
        }
        for (int index = 0; index < documentTables.size(); index++) {
            DocumentTable target = documentTables.get(index);
            if (target.includesUrl().test(url)) {
                row[SUPPORT_SLOT] = SupportGraph.ofDocument(documentIndex);
                for (int slot : target.slots()) {
                    row[slot] = url;
                }
                matchCount += target.table().addRowIfAbsent(row) ? 1 : 0;
            }
        }
    }

    public void addTriple(int subject, int predicate, int object, int documentIndex) {
        if (predicate != lastPredicate) {
            lastPredicate = predicate;
            lastPredicateTables = tablesByPredicate.get(predicate);
        }
        int url = needsUrls ? urlOfDocument.getValue(documentIndex) : NONE;
        for (PatternTable table : lastPredicateTables) {
            matchCount += table.addTriple(subject, predicate, object, url, documentIndex, row) ? 1 : 0;
        }
        for (PatternTable table : anyPredicateTables) {
            matchCount += table.addTriple(subject, predicate, object, url, documentIndex, row) ? 1 : 0;
        }
    }

    /**
     * Stops deferring the triples of {@code subject} in {@code table}, and returns the steps that loading them took.
     * Requires no {@link PatternTable#hasTriplesToReplay}.
     */
    public int admitSubject(PatternTable table, int subject) {
        int stepCount = subjectLoader.applyAsInt(subject);
        table.admitSubject(subject);
        return stepCount;
    }

    /** See {@link io.ltq.engine.evaluation.Evaluator#isDeferrable}. */
    public boolean isDeferrable(int predicate) {
        for (PatternTable table : tablesByPredicate.get(predicate)) {
            // The first match must be seen, or the pattern would be reported as unmatched.
            if (!table.isDeferring() || !table.hasMatch()) {
                return false;
            }
        }
        return anyPredicateTables.length == 0;
    }

    /** Returns whether {@code predicate} has patterns, and {@link PatternTable#isUnjoined} holds for all it matches. */
    public boolean isUnjoined(int term, int predicate) {
        PatternTable[] tables = tablesByPredicate.get(predicate);
        return tables.length > 0 && areUnjoined(tables, term) && areUnjoined(anyPredicateTables, term);
    }

    /** Returns the number of rows that have entered a table on arrival. The answer cannot change while it stays the same. */
    public long getMatchCount() {
        return matchCount;
    }

    public List<PatternTable> getPatternTables() {
        return Collections.unmodifiableList(patternTables);
    }

    private static boolean areUnjoined(PatternTable[] tables, int term) {
        for (PatternTable table : tables) {
            if (!table.isUnjoined(term)) {
                return false;
            }
        }
        return true;
    }

    private IntPredicate createUrlTest(@Nullable Set<String> documentUrls) {
        if (documentUrls == null) {
            return url -> true;
        }
        IntSet urls = internedUrlSets.computeIfAbsent(
                documentUrls, key -> IntOpenHashSet.toSet(key.stream().mapToInt(dictionary::internIri)));
        return urls::contains;
    }
}
