package io.ltq.bench.oracle;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.function.UnaryOperator;
import javax.xml.datatype.DatatypeConstants;
import javax.xml.datatype.Duration;
import javax.xml.datatype.XMLGregorianCalendar;
import org.apache.jena.datatypes.RDFDatatype;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.nodevalue.XSDFuncOp;

/** XPath's arithmetic and casts of dates, times and durations, with results in canonical form. */
final class XPathTimes {
    private static final BigDecimal SECONDS_PER_DAY = BigDecimal.valueOf(86_400);

    /** The value of a duration. */
    private record Span(BigDecimal months, BigDecimal seconds) {
        static Span parseDuration(NodeValue value) {
            Duration duration = value.getDuration();
            BigDecimal months = scaleField(duration, DatatypeConstants.YEARS, 12)
                    .add(scaleField(duration, DatatypeConstants.MONTHS, 1));
            BigDecimal seconds = scaleField(duration, DatatypeConstants.DAYS, 86_400)
                    .add(scaleField(duration, DatatypeConstants.HOURS, 3_600))
                    .add(scaleField(duration, DatatypeConstants.MINUTES, 60))
                    .add(scaleField(duration, DatatypeConstants.SECONDS, 1));
            return new Span(months, seconds);
        }

        Span mapAmounts(UnaryOperator<BigDecimal> mapper) {
            return new Span(
                    mapper.apply(months).add(new BigDecimal("0.5")).setScale(0, RoundingMode.FLOOR),
                    mapper.apply(seconds));
        }

        NodeValue toValue(RDFDatatype datatype) {
            if (months.signum() * seconds.signum() < 0) {
                throw new ExprEvalException("no duration has " + months + " months and " + seconds + " seconds");
            }
            BigDecimal[] years = months.abs().divideAndRemainder(BigDecimal.valueOf(12));
            BigDecimal[] days = seconds.abs().divideAndRemainder(SECONDS_PER_DAY);
            BigDecimal[] hours = days[1].divideAndRemainder(BigDecimal.valueOf(3_600));
            BigDecimal[] minutes = hours[1].divideAndRemainder(BigDecimal.valueOf(60));
            String text = String.format(
                            Locale.ROOT,
                            "%sP%sY%sM%sDT%sH%sM%sS",
                            months.add(seconds).signum() < 0 ? "-" : "",
                            formatDecimal(years[0]),
                            formatDecimal(years[1]),
                            formatDecimal(days[0]),
                            formatDecimal(hours[0]),
                            formatDecimal(minutes[0]),
                            formatDecimal(minutes[1]))
                    .replaceAll("(?<=[A-Z])0[YMDHS]", "")
                    .replaceFirst("T$", "");
            String zero = datatype.equals(XSDDatatype.XSDyearMonthDuration) ? "P0M" : "PT0S";
            return NodeValue.makeNode(text.equals("P") ? zero : text, datatype);
        }

        private static BigDecimal scaleField(Duration duration, DatatypeConstants.Field field, long factor) {
            Number amount = duration.getField(field);
            return amount == null
                    ? BigDecimal.ZERO
                    : new BigDecimal(amount.toString()).multiply(BigDecimal.valueOf(factor * duration.getSign()));
        }
    }

    private XPathTimes() {}

    static boolean isTemporal(NodeValue value) {
        return value.hasDateTime() || value.isDuration();
    }

    /** Applies one of the operators {@code + - * /} to a {@code left} that {@link #isTemporal}. */
    static NodeValue applyOperator(String operator, NodeValue left, NodeValue right) {
        if (operator.equals("-") && left.hasDateTime() && right.hasDateTime() && left.isTime() == right.isTime()) {
            return new Span(BigDecimal.ZERO, computeEpochSeconds(left).subtract(computeEpochSeconds(right)))
                    .toValue(XSDDatatype.XSDdayTimeDuration);
        }
        return switch (operator) {
            case "+" -> addSpan(left, Span.parseDuration(right), getDatatype(right));
            case "-" -> addSpan(left, Span.parseDuration(right).mapAmounts(BigDecimal::negate), getDatatype(right));
            case "*" ->
                Span.parseDuration(left)
                        .mapAmounts(amount -> amount.multiply(XPathCasts.toDecimal(right)))
                        .toValue(getDatatype(left));
            default -> divideDuration(left, right);
        };
    }

    /** Casts a {@code value} that {@link #isTemporal} to a datatype of the same family. */
    static NodeValue castValue(NodeValue value, RDFDatatype target) {
        if (value.isDuration()) {
            Span span = Span.parseDuration(value);
            return new Span(
                            target.equals(XSDDatatype.XSDdayTimeDuration) ? BigDecimal.ZERO : span.months(),
                            target.equals(XSDDatatype.XSDyearMonthDuration) ? BigDecimal.ZERO : span.seconds())
                    .toValue(target);
        }
        if (!target.equals(getDatatype(value))
                && !value.isDateTime()
                && (!value.isDate() || target.equals(XSDDatatype.XSDtime))) {
            throw new ExprEvalException("cannot cast " + value + " to " + target.getURI());
        }
        return formatTime(computeLocalSeconds(value), getZone(value), target);
    }

    /** Returns {@code value} in the canonical form of its datatype, which for example has no hour 24. */
    static NodeValue normalizeValue(NodeValue value) {
        return isTemporal(value) ? castValue(value, getDatatype(value)) : value;
    }

    /** Returns the result of XML Schema's partial order of durations as -1, 0 or 1. */
    static int compareDurations(NodeValue left, NodeValue right) {
        int order = left.getDuration().compare(right.getDuration());
        if (order == DatatypeConstants.INDETERMINATE) {
            throw new ExprEvalException(left + " and " + right + " have no order");
        }
        return order;
    }

    static String formatDecimal(BigDecimal number) {
        return number.stripTrailingZeros().toPlainString();
    }

    private static NodeValue addSpan(NodeValue left, Span span, RDFDatatype spanType) {
        RDFDatatype datatype = getDatatype(left);
        if (left.isDuration()) {
            Span first = Span.parseDuration(left);
            return new Span(first.months().add(span.months()), first.seconds().add(span.seconds()))
                    .toValue(datatype.equals(spanType) ? datatype : XSDDatatype.XSDduration);
        }
        BigDecimal start = computeLocalSeconds(left);
        LocalDateTime time = toLocalTime(start);
        long monthSeconds = time.plusMonths(span.months().longValueExact()).toEpochSecond(ZoneOffset.UTC)
                - time.toEpochSecond(ZoneOffset.UTC);
        return formatTime(
                start.add(BigDecimal.valueOf(monthSeconds)).add(span.seconds()),
                getZone(left),
                left.isDateTime() ? XSDDatatype.XSDdateTime : datatype);
    }

    private static NodeValue divideDuration(NodeValue left, NodeValue right) {
        Span dividend = Span.parseDuration(left);
        if (!right.isDuration()) {
            return dividend.mapAmounts(amount -> divideDecimals(amount, XPathCasts.toDecimal(right)))
                    .toValue(getDatatype(left));
        }
        Span divisor = Span.parseDuration(right);
        if (dividend.months().signum() == 0 && divisor.months().signum() == 0) {
            return NodeValue.makeDecimal(divideDecimals(dividend.seconds(), divisor.seconds()));
        }
        if (dividend.seconds().signum() == 0 && divisor.seconds().signum() == 0) {
            return NodeValue.makeDecimal(divideDecimals(dividend.months(), divisor.months()));
        }
        throw new ExprEvalException(left + " and " + right + " have no ratio");
    }

    private static BigDecimal divideDecimals(BigDecimal dividend, BigDecimal divisor) {
        return XSDFuncOp.numDivide(NodeValue.makeDecimal(dividend), NodeValue.makeDecimal(divisor))
                .getDecimal();
    }

    private static BigDecimal computeEpochSeconds(NodeValue value) {
        return computeLocalSeconds(value)
                .subtract(BigDecimal.valueOf(60L * readField(value.getDateTime().getTimezone(), 0)));
    }

    /** Returns the epoch seconds of {@code value} as if it were in UTC. A missing year is a leap year. */
    private static BigDecimal computeLocalSeconds(NodeValue value) {
        XMLGregorianCalendar time = value.getDateTime();
        long seconds = LocalDateTime.of(
                        readField(time.getYear(), 1972),
                        readField(time.getMonth(), 1),
                        readField(time.getDay(), 1),
                        0,
                        0)
                .plusHours(readField(time.getHour(), 0) % (value.isTime() ? 24 : 25))
                .plusMinutes(readField(time.getMinute(), 0))
                .plusSeconds(readField(time.getSecond(), 0))
                .toEpochSecond(ZoneOffset.UTC);
        return BigDecimal.valueOf(seconds)
                .add(time.getFractionalSecond() == null ? BigDecimal.ZERO : time.getFractionalSecond());
    }

    private static int readField(int value, int defaultValue) {
        return value == DatatypeConstants.FIELD_UNDEFINED ? defaultValue : value;
    }

    private static LocalDateTime toLocalTime(BigDecimal seconds) {
        BigInteger wholeSeconds = seconds.setScale(0, RoundingMode.FLOOR).toBigInteger();
        return LocalDateTime.ofEpochSecond(wholeSeconds.longValueExact(), 0, ZoneOffset.UTC);
    }

    private static NodeValue formatTime(BigDecimal localSeconds, String zone, RDFDatatype datatype) {
        LocalDateTime time = toLocalTime(localSeconds);
        String year = (time.getYear() < 0 ? "-" : "") + String.format(Locale.ROOT, "%04d", Math.abs(time.getYear()));
        String fraction = formatDecimal(localSeconds.subtract(localSeconds.setScale(0, RoundingMode.FLOOR)))
                .substring(1);
        String format = switch (datatype.getURI().substring(XSDDatatype.XSD.length() + 1)) {
            case "dateTime", "dateTimeStamp" -> "%1$s-%2$tm-%2$tdT%2$tT%3$s";
            case "date" -> "%1$s-%2$tm-%2$td";
            case "time" -> "%2$tT%3$s";
            case "gYear" -> "%1$s";
            case "gYearMonth" -> "%1$s-%2$tm";
            case "gMonth" -> "--%2$tm";
            case "gMonthDay" -> "--%2$tm-%2$td";
            case "gDay" -> "---%2$td";
            default -> throw new ExprEvalException("cannot cast a date or a time to " + datatype.getURI());
        };
        return XPathCasts.parseLiteral(String.format(Locale.ROOT, format, year, time, fraction) + zone, datatype);
    }

    private static String getZone(NodeValue value) {
        return value.asString().strip().replaceFirst("^.*?(Z|[+-]\\d\\d:\\d\\d)?$", "$1");
    }

    private static RDFDatatype getDatatype(NodeValue value) {
        return value.asNode().getLiteralDatatype();
    }
}
