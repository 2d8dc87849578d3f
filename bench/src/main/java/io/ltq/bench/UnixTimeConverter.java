package io.ltq.bench;

import java.math.BigDecimal;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts seconds since the epoch, as {@code date +%s.%N} prints them, to epoch milliseconds. */
final class UnixTimeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String value) {
        try {
            return new BigDecimal(value).movePointRight(3).longValue();
        } catch (NumberFormatException exception) {
            throw new TypeConversionException("expected seconds since the Unix epoch, got '" + value + "'");
        }
    }
}
