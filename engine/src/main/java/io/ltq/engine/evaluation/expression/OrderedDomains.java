package io.ltq.engine.evaluation.expression;

import java.util.List;
import java.util.stream.Stream;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.vocabulary.XSD;

/**
 * Partitions the common literals into domains: totally ordered sets in which {@code a >= b} and {@code b > x} imply
 * {@code a > x} for any term {@code x}. That does not hold across datatypes, since numbers are rounded for comparison,
 * nor across time zones, since a value without one is not comparable with all others.
 */
public final class OrderedDomains {
    public static final int NO_DOMAIN = 0;

    private static final List<String> DATATYPES = Stream.of(
                    "integer", "long", "int", "decimal", "double", "float", "string", "date", "dateTime")
            .map(name -> XSD.NS + name)
            .toList();
    private static final int MAX_ZONE_OFFSET_MINUTES = 14 * 60;

    private OrderedDomains() {}

    /** Returns the positive number of the domain of {@code value}, or {@link #NO_DOMAIN}. */
    public static int findDomain(NodeValue value) {
        boolean isOrdered = value instanceof TemporalValue
                || value.isString()
                || (value.isNumber() && !Double.isNaN(value.getDouble()));
        int datatypeIndex = isOrdered ? DATATYPES.indexOf(value.getDatatypeURI()) : -1;
        if (datatypeIndex < 0) {
            return NO_DOMAIN;
        }
        int zoneIndex = value instanceof TemporalValue time && !time.getZone().isEmpty()
                ? 1 + MAX_ZONE_OFFSET_MINUTES + time.getZoneOffsetSeconds() / 60
                : 0;
        return 1 + datatypeIndex + zoneIndex * DATATYPES.size();
    }
}
