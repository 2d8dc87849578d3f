package io.ltq.engine.evaluation.expression;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.rdf.TermEncoding;
import java.math.BigDecimal;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.NodeValue;

/** Limits on the size of computed values, which a chain of BINDs could otherwise double at every step. */
public final class ValueLimits {
    private static final int MAX_STRING_LENGTH = 4_000_000;

    private ValueLimits() {}

    public static void checkStringLength(String functionName, long length) {
        if (length > MAX_STRING_LENGTH) {
            throw new LtqException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    functionName + " produces a string of more than " + MAX_STRING_LENGTH + " characters");
        }
    }

    /** Raises an expression error if a typed literal with {@code lexicalForm} would have no value. */
    static void checkValueLength(String lexicalForm) {
        if (lexicalForm.length() > TermEncoding.MAX_VALUE_LENGTH) {
            throw new ExprEvalException("a value has more than " + TermEncoding.MAX_VALUE_LENGTH + " characters");
        }
    }

    /** Raises an expression error, as XPath prescribes for numeric overflow, if {@code value} has too many digits. */
    static void checkDigitCount(NodeValue value) {
        if (value.isDecimal()) {
            BigDecimal number = value.getDecimal();
            if (Math.max(number.precision(), Math.abs(number.scale())) > TermEncoding.MAX_VALUE_LENGTH) {
                throw new ExprEvalException("a number has more than " + TermEncoding.MAX_VALUE_LENGTH + " digits");
            }
        }
    }
}
