package io.ltq.engine.evaluation.expression;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.nodevalue.NodeValueNode;
import org.apache.jena.sparql.expr.nodevalue.NodeValueVisitor;
import org.apache.jena.vocabulary.XSD;
import org.jspecify.annotations.Nullable;

/** An XSD date, time or part of a date, with a year of at most nine digits and an exact fraction of a second. Immutable. */
final class TemporalValue extends NodeValue {
    /** The datatypes in their sort order. In a layout, Y, M and D stand for year, month and day, and t for the time. */
    enum Type {
        DATE_TIME("dateTime", "Y-M-DTt"),
        YEAR("gYear", "Y"),
        YEAR_MONTH("gYearMonth", "Y-M"),
        MONTH("gMonth", "--M"),
        MONTH_DAY("gMonthDay", "--M-D"),
        DAY("gDay", "---D"),
        DATE("date", "Y-M-D"),
        TIME("time", "t");

        private final String datatype;
        private final String layout;
        private final Pattern lexicalForm;

        Type(String name, String layout) {
            this.datatype = XSD.NS + name;
            this.layout = layout;
            this.lexicalForm = Pattern.compile(layout.replace("Y", "(?<Y>-?(?:[1-9]\\d{4,8}|\\d{4}))")
                            .replace("M", "(?<M>\\d\\d)")
                            .replace("D", "(?<D>\\d\\d)")
                            .replace("t", "(?<t>\\d\\d:\\d\\d:\\d\\d)(?<fraction>\\.\\d+)?")
                    + "(?<zone>Z|[+-](?:(?:0\\d|1[0-3]):[0-5]\\d|14:00))?");
        }

        boolean hasField(String letter) {
            return layout.contains(letter);
        }
    }

    private static final String DATE_TIME_STAMP = XSD.NS + "dateTimeStamp";
    private static final Map<String, Type> TYPES_BY_DATATYPE = indexTypes();
    private static final int MAX_ZONE_OFFSET_SECONDS = 14 * 3_600;

    /** Supplies the fields that a datatype lacks. It is a leap year and a month of 31 days, so that every day exists. */
    private static final LocalDate DEFAULT_DATE = LocalDate.of(1972, 1, 1);

    private final Type type;
    private final LocalDateTime localTime;
    private final BigDecimal fraction;
    private final String zone;

    private TemporalValue(Node node, Type type, LocalDateTime localTime, BigDecimal fraction, String zone) {
        super(node);
        this.type = type;
        this.localTime = localTime;
        this.fraction = fraction;
        this.zone = zone;
    }

    static boolean isTemporalDatatype(String datatype) {
        return TYPES_BY_DATATYPE.containsKey(datatype);
    }

    /** Returns null unless {@code literal} is well-formed and has one of the {@linkplain Type types}. */
    static @Nullable TemporalValue parseLiteral(Node literal) {
        Type type = TYPES_BY_DATATYPE.get(literal.getLiteralDatatypeURI());
        if (type == null) {
            return null;
        }
        Matcher fields =
                type.lexicalForm.matcher(literal.getLiteralLexicalForm().trim());
        if (!fields.matches()
                || (fields.group("zone") == null
                        && literal.getLiteralDatatypeURI().equals(DATE_TIME_STAMP))) {
            return null;
        }
        String time = type.hasField("t") ? fields.group("t") : "00:00:00";
        BigDecimal fraction = type.hasField("t") && fields.group("fraction") != null
                ? new BigDecimal(fields.group("fraction"))
                : BigDecimal.ZERO;
        try {
            LocalDate date = LocalDate.of(
                    type.hasField("Y") ? Integer.parseInt(fields.group("Y")) : DEFAULT_DATE.getYear(),
                    type.hasField("M") ? Integer.parseInt(fields.group("M")) : DEFAULT_DATE.getMonthValue(),
                    type.hasField("D") ? Integer.parseInt(fields.group("D")) : DEFAULT_DATE.getDayOfMonth());
            LocalDateTime localTime = time.equals("24:00:00") && fraction.signum() == 0
                    ? date.plusDays(type == Type.TIME ? 0 : 1).atStartOfDay()
                    : date.atTime(
                            Integer.parseInt(time, 0, 2, 10),
                            Integer.parseInt(time, 3, 5, 10),
                            Integer.parseInt(time, 6, 8, 10));
            return new TemporalValue(
                    literal, type, localTime, fraction, Objects.requireNonNullElse(fields.group("zone"), ""));
        } catch (DateTimeException e) {
            return null;
        }
    }

    Type getType() {
        return type;
    }

    /** Returns the time zone as it is written, or the empty string. */
    String getZone() {
        return zone;
    }

    /** Returns 0 if there is no time zone. */
    int getZoneOffsetSeconds() {
        return zone.length() <= 1 ? 0 : ZoneOffset.of(zone).getTotalSeconds();
    }

    /** Returns the year, month, day, hours, minutes and seconds, with null for each that the datatype lacks. */
    @Nullable
    BigDecimal[] listFields() {
        boolean hasTime = type.hasField("t");
        return new BigDecimal[] {
            type.hasField("Y") ? BigDecimal.valueOf(localTime.getYear()) : null,
            type.hasField("M") ? BigDecimal.valueOf(localTime.getMonthValue()) : null,
            type.hasField("D") ? BigDecimal.valueOf(localTime.getDayOfMonth()) : null,
            hasTime ? BigDecimal.valueOf(localTime.getHour()) : null,
            hasTime ? BigDecimal.valueOf(localTime.getMinute()) : null,
            hasTime ? BigDecimal.valueOf(localTime.getSecond()).add(fraction) : null
        };
    }

    /** Returns the first instant of this value, in UTC if it has no time zone. */
    BigDecimal computeEpochSeconds() {
        return BigDecimal.valueOf(localTime.toEpochSecond(ZoneOffset.UTC) - getZoneOffsetSeconds())
                .add(fraction);
    }

    /**
     * Compares with a value of the same type. SPARQL compares dateTimes in an implicit time zone, which is UTC here. The
     * other types have XML Schema's partial order, and may give {@link Expr#CMP_INDETERMINATE}.
     */
    int compareValue(TemporalValue other) {
        BigDecimal difference = computeEpochSeconds().subtract(other.computeEpochSeconds());
        boolean dependsOnZone = type != Type.DATE_TIME
                && zone.isEmpty() != other.zone.isEmpty()
                && difference.abs().compareTo(BigDecimal.valueOf(MAX_ZONE_OFFSET_SECONDS)) <= 0;
        return dependsOnZone ? Expr.CMP_INDETERMINATE : difference.signum();
    }

    /** Throws {@link DateTimeException} or {@link ArithmeticException} if the year overflows. */
    NodeValue addDuration(BigInteger months, BigDecimal seconds) {
        BigDecimal total = seconds.add(fraction);
        BigDecimal wholeSeconds = total.setScale(0, RoundingMode.FLOOR);
        LocalDateTime sum = localTime.plusMonths(months.longValueExact()).plusSeconds(wholeSeconds.longValueExact());
        return createLiteral(type.datatype, sum, total.subtract(wholeSeconds));
    }

    NodeValue castTo(String datatype) {
        Type target = Objects.requireNonNull(TYPES_BY_DATATYPE.get(datatype));
        if (target != type && type != Type.DATE_TIME && (type != Type.DATE || target == Type.TIME)) {
            throw new ExprEvalException("cannot cast <" + type.datatype + "> to <" + datatype + ">");
        }
        return datatype.equals(getDatatypeURI()) ? this : createLiteral(datatype, localTime, fraction);
    }

    String formatCanonically() {
        return createLiteral(type.datatype, localTime, fraction).asString().replaceFirst("[+-]00:00$", "Z");
    }

    /** Makes Jena's functions treat this as a value of a known datatype. */
    @Override
    public boolean isDateTime() {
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

    private NodeValue createLiteral(String datatype, LocalDateTime time, BigDecimal timeFraction) {
        String digits = timeFraction.stripTrailingZeros().toPlainString().substring(1);
        String text = Objects.requireNonNull(TYPES_BY_DATATYPE.get(datatype))
                        .layout
                        .replace("Y", (time.getYear() < 0 ? "-" : "") + padNumber(Math.abs(time.getYear()), 4))
                        .replace("M", padNumber(time.getMonthValue(), 2))
                        .replace("D", padNumber(time.getDayOfMonth(), 2))
                        .replace(
                                "t",
                                padNumber(time.getHour(), 2) + ":" + padNumber(time.getMinute(), 2) + ":"
                                        + padNumber(time.getSecond(), 2) + digits)
                + zone;
        return Literals.parseValue(text, datatype);
    }

    private static String padNumber(int number, int digitCount) {
        return StringUtils.leftPad(Integer.toString(number), digitCount, '0');
    }

    private static Map<String, Type> indexTypes() {
        Map<String, Type> types = new HashMap<>(Map.of(DATE_TIME_STAMP, Type.DATE_TIME));
        Stream.of(Type.values()).forEach(type -> types.put(type.datatype, type));
        return Map.copyOf(types);
    }
}
