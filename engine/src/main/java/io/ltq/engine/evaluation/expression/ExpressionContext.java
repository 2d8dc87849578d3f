package io.ltq.engine.evaluation.expression;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.state.StepBudget;
import io.ltq.engine.rdf.TermDictionary;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.time.Instant;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.query.ARQ;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.function.FunctionEnvBase;
import org.apache.jena.vocabulary.XSD;
import org.jspecify.annotations.Nullable;

/** What the expressions of one evaluation share: the current row, NOW(), and conversion between ids and values. */
public final class ExpressionContext extends FunctionEnvBase {
    private static final int CACHE_SIZE = 64;
    private static final int MAX_CACHED_TERM_BYTES = 1024;
    /** A stored character outlives the row, so it is charged as this many character operations. */
    private static final int STORED_CHARACTER_COST = 4;

    private final TermDictionary dictionary;
    private final StepBudget budget;
    private final long nowEpochMillis;
    private final int[] cachedTerms = new int[CACHE_SIZE];
    private final NodeValue[] cachedValues = new NodeValue[CACHE_SIZE];
    private final Int2IntOpenHashMap integerTerms = new Int2IntOpenHashMap();
    private @Nullable NodeValue now;
    private int[] currentRow = {};
    private long solutionNumber;

    public ExpressionContext(TermDictionary dictionary, StepBudget budget, long nowEpochMillis) {
        super(ARQ.getContext());
        this.dictionary = dictionary;
        this.budget = budget;
        this.nowEpochMillis = nowEpochMillis;
    }

    /** Returns the value of {@code term}, which must not be {@code NONE}. */
    public NodeValue decodeValue(int term) {
        int cacheIndex = term & (CACHE_SIZE - 1);
        if (cachedTerms[cacheIndex] == term) {
            return cachedValues[cacheIndex];
        }
        budget.chargeSteps(1);
        budget.chargeTerm(dictionary.getLength(term));
        NodeValue value = Literals.toValue(dictionary.decodeNode(term));
        if (dictionary.getLength(term) <= MAX_CACHED_TERM_BYTES) {
            cachedTerms[cacheIndex] = term;
            cachedValues[cacheIndex] = value;
        }
        return value;
    }

    public int internValue(NodeValue value) {
        int term = dictionary.internNode(value.asNode());
        budget.chargeCharacters((long) STORED_CHARACTER_COST * dictionary.getLength(term));
        return term;
    }

    public int internInteger(int value) {
        int term = integerTerms.get(value);
        if (term == NONE) {
            term = internValue(NodeValue.makeInteger(value));
            integerTerms.put(value, term);
        }
        return term;
    }

    /** Begins a new scope for BNODE(label), which returns one blank node per label and solution. */
    public void startSolution() {
        solutionNumber++;
    }

    NodeValue createBlankNode(String label) {
        String digest = DigestUtils.sha256Hex(solutionNumber + " " + label);
        return NodeValue.makeNode(NodeFactory.createBlankNode("f" + digest.substring(0, 32)));
    }

    NodeValue getNow() {
        if (now == null) {
            now = Literals.parseValue(Instant.ofEpochMilli(nowEpochMillis).toString(), XSD.dateTime.getURI());
        }
        return now;
    }

    TermDictionary getDictionary() {
        return dictionary;
    }

    StepBudget getBudget() {
        return budget;
    }

    void setCurrentRow(int[] row) {
        currentRow = row;
    }

    int getCurrentTerm(int slot) {
        return currentRow[slot];
    }
}
