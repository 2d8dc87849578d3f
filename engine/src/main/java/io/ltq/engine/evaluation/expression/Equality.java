package io.ltq.engine.evaluation.expression;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import org.apache.jena.sparql.expr.NodeValue;

/**
 * The operands of a condition {@code first = second} or {@code sameTerm(first, second)}, by which a join can hash its
 * inputs.
 *
 * @param keySlot a slot for the hash key, which is not a term id
 */
public record Equality(Expression first, Expression second, int keySlot) {
    /** The key of dates, durations, booleans and unknown datatypes, whose equality depends on more than their terms. */
    private static final int UNHASHED_KEY = 1;

    public Equality swapOperands() {
        return new Equality(second, first, keySlot);
    }

    /** Returns a positive number that is the same for equal values, or {@code NONE} if no single number is. */
    public static int computeKey(NodeValue value) {
        if (value.isNumber()) {
            // A number is compared as a float with a float, and as a double with a double. Both must give one key.
            float rounded = (float) value.getDouble();
            boolean isAmbiguous = value.isFloat() && value.getFloat() != rounded;
            return isAmbiguous ? NONE : toKey(rounded == 0 ? 0 : Float.hashCode(rounded));
        }
        if (value.isString() || value.isLangString()) {
            return toKey(value.getString().hashCode());
        }
        return value.isLiteral() ? UNHASHED_KEY : toKey(value.asNode().hashCode());
    }

    /** Returns whether {@code key} is a hash of its value. */
    static boolean isSelective(int key) {
        return key > UNHASHED_KEY;
    }

    private static int toKey(int hashCode) {
        return Math.max(UNHASHED_KEY + 1, hashCode & Integer.MAX_VALUE);
    }
}
