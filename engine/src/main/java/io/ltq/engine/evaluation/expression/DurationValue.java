package io.ltq.engine.evaluation.expression;

import io.ltq.engine.rdf.TermEncoding;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.nodevalue.NodeValueNode;
import org.apache.jena.sparql.expr.nodevalue.NodeValueVisitor;
import org.apache.jena.vocabulary.XSD;
import org.jspecify.annotations.Nullable;

/**
 * An XSD duration as a number of months and a number of seconds, which never have opposite signs. No operation takes
 * longer for a larger value, whereas Jena's add one month at a time. Immutable.
 */
final class DurationValue extends NodeValue {
    static final String DURATION = XSD.NS + "duration";
    static final String DAY_TIME = XSD.NS + "dayTimeDuration";
    static final String YEAR_MONTH = XSD.NS + "yearMonthDuration";
    static final int SECONDS_PER_DAY = 86_400;

    private static final Pattern LEXICAL_FORM = Pattern.compile(
            "(-)?P(?=.)(?:(\\d+)Y)?(?:(\\d+)M)?(?:(\\d+)D)?(T(?=.)(?:(\\d+)H)?(?:(\\d+)M)?(?:(\\d+\\.?\\d*|\\.\\d+)S)?)?");

    /** XML Schema orders two durations if they have the same order when added to each of these dates. */
    private static final List<LocalDate> REFERENCE_DATES = List.of(
            LocalDate.of(1696, 9, 1), LocalDate.of(1697, 2, 1), LocalDate.of(1903, 3, 1), LocalDate.of(1903, 7, 1));

    // The Gregorian calendar repeats after 400 years.
    private static final BigInteger MONTHS_PER_CYCLE = BigInteger.valueOf(4_800);
    private static final BigInteger DAYS_PER_CYCLE = BigInteger.valueOf(146_097);

    private final BigInteger months;
    private final BigDecimal seconds;

    private DurationValue(Node node, BigInteger months, BigDecimal seconds) {
        super(node);
        this.months = months;
        this.seconds = seconds;
    }

    static boolean isDurationDatatype(String datatype) {
        return datatype.equals(DURATION) || datatype.equals(DAY_TIME) || datatype.equals(YEAR_MONTH);
    }

    /** Returns null unless {@code literal} is a well-formed duration. */
    static @Nullable DurationValue parseLiteral(Node literal) {
        String datatype = literal.getLiteralDatatypeURI();
        if (!isDurationDatatype(datatype)) {
            return null;
        }
        Matcher fields = LEXICAL_FORM.matcher(literal.getLiteralLexicalForm().trim());
        if (!fields.matches()
                || (datatype.equals(DAY_TIME) && (fields.group(2) != null || fields.group(3) != null))
                || (datatype.equals(YEAR_MONTH) && (fields.group(4) != null || fields.group(5) != null))) {
            return null;
        }
        int sign = fields.group(1) == null ? 1 : -1;
        BigDecimal months = scaleField(fields.group(2), sign * 12).add(scaleField(fields.group(3), sign));
        BigDecimal seconds = scaleField(fields.group(4), sign * SECONDS_PER_DAY)
                .add(scaleField(fields.group(6), sign * 3_600))
                .add(scaleField(fields.group(7), sign * 60))
                .add(scaleField(fields.group(8), sign));
        return new DurationValue(literal, months.toBigInteger(), seconds);
    }

    /** Returns the duration in its canonical form, or raises an expression error if there is none or it is too long. */
    static DurationValue create(String datatype, BigInteger months, BigDecimal seconds) {
        if (months.signum() * seconds.signum() < 0) {
            throw new ExprEvalException("the months and the seconds of a duration have opposite signs");
        }
        BigDecimal[] fields = splitFields(months.abs(), seconds.abs());
        String date = formatField(fields[0], "Y") + formatField(fields[1], "M") + formatField(fields[2], "D");
        String time = formatField(fields[3], "H") + formatField(fields[4], "M") + formatField(fields[5], "S");
        String text =
                (months.signum() < 0 || seconds.signum() < 0 ? "-P" : "P") + date + (time.isEmpty() ? "" : "T" + time);
        ValueLimits.checkValueLength(text);
        String zero = datatype.equals(YEAR_MONTH) ? "P0M" : "PT0S";
        return new DurationValue(
                TermEncoding.createTypedLiteral(text.equals("P") ? zero : text, datatype), months, seconds);
    }

    static DurationValue ofSeconds(BigDecimal seconds) {
        return create(DAY_TIME, BigInteger.ZERO, seconds);
    }

    BigInteger getMonths() {
        return months;
    }

    BigDecimal getSeconds() {
        return seconds;
    }

    /** Returns the normalized years, months, days, hours, minutes and seconds, each with the duration's sign. */
    BigDecimal[] listFields() {
        return splitFields(months, seconds);
    }

    DurationValue castTo(String datatype) {
        return create(
                datatype,
                datatype.equals(DAY_TIME) ? BigInteger.ZERO : months,
                datatype.equals(YEAR_MONTH) ? BigDecimal.ZERO : seconds);
    }

    /** Applies XML Schema's partial order, and returns {@link Expr#CMP_INDETERMINATE} for values such as P1M and P30D. */
    int compareValue(DurationValue other) {
        if (months.equals(other.months)) {
            return seconds.compareTo(other.seconds);
        }
        int order = compareAt(REFERENCE_DATES.get(0), other);
        return order != 0 && REFERENCE_DATES.stream().allMatch(date -> compareAt(date, other) == order)
                ? order
                : Expr.CMP_INDETERMINATE;
    }

    /** Returns a number that ascends wherever {@link #compareValue} does. */
    BigDecimal computeMagnitude() {
        return countSecondsFrom(REFERENCE_DATES.get(0));
    }

    @Override
    public boolean isDuration() {
        return true;
    }

    @Override
    protected Node makeNode() {
        return getNode();
    }

    @Override
    public void visit(NodeValueVisitor visitor) {
        visitor.visit(new NodeValueNode(getNode()));
    }

    private int compareAt(LocalDate date, DurationValue other) {
        return countSecondsFrom(date).compareTo(other.countSecondsFrom(date));
    }

    private BigDecimal countSecondsFrom(LocalDate date) {
        BigInteger[] cycles = months.divideAndRemainder(MONTHS_PER_CYCLE);
        long remainingDays = date.plusMonths(cycles[1].longValue()).toEpochDay() - date.toEpochDay();
        BigInteger days = cycles[0].multiply(DAYS_PER_CYCLE).add(BigInteger.valueOf(remainingDays));
        return new BigDecimal(days.multiply(BigInteger.valueOf(SECONDS_PER_DAY))).add(seconds);
    }

    private static BigDecimal[] splitFields(BigInteger months, BigDecimal seconds) {
        BigInteger[] years = months.divideAndRemainder(BigInteger.valueOf(12));
        BigInteger wholeSeconds = seconds.toBigInteger();
        BigInteger[] days = wholeSeconds.divideAndRemainder(BigInteger.valueOf(SECONDS_PER_DAY));
        int secondOfDay = days[1].intValue();
        return new BigDecimal[] {
            new BigDecimal(years[0]),
            new BigDecimal(years[1]),
            new BigDecimal(days[0]),
            BigDecimal.valueOf(secondOfDay / 3_600),
            BigDecimal.valueOf(secondOfDay / 60 % 60),
            seconds.subtract(new BigDecimal(wholeSeconds)).add(BigDecimal.valueOf(secondOfDay % 60))
        };
    }

    private static BigDecimal scaleField(@Nullable String digits, int factor) {
        return digits == null ? BigDecimal.ZERO : new BigDecimal(digits).multiply(BigDecimal.valueOf(factor));
    }

    private static String formatField(BigDecimal value, String designator) {
        return value.signum() == 0 ? "" : value.stripTrailingZeros().toPlainString() + designator;
    }
}
