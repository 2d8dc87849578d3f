package io.ltq.server.http;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.WireNamed;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parameters of a query string or a form. Each accessor throws {@code invalid_request} for a malformed value. */
public final class Parameters {
    private final Map<String, List<String>> values;

    private Parameters(Map<String, List<String>> values) {
        this.values = values;
    }

    /** Parses {@code application/x-www-form-urlencoded} text, each of whose characters is one byte of {@code charset}. */
    static Parameters parseForm(String encoded, Charset charset) {
        try {
            Map<String, List<String>> values = new HashMap<>();
            // The decoder silently drops the parameters beyond its limit; the request's size is limit enough.
            new QueryStringDecoder(encoded, StandardCharsets.ISO_8859_1, false, Integer.MAX_VALUE, true)
                    .parameters()
                    .forEach((name, texts) -> values.put(
                            name,
                            texts.stream()
                                    .map(text -> decodeValue(name, text, charset))
                                    .toList()));
            return new Parameters(values);
        } catch (IllegalArgumentException exception) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST, "the parameters contain a malformed percent-encoding", exception);
        }
    }

    private static String decodeValue(String name, String bytes, Charset charset) {
        try {
            return charset.newDecoder()
                    .decode(StandardCharsets.ISO_8859_1.encode(bytes))
                    .toString();
        } catch (CharacterCodingException exception) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST, "parameter " + name + " is not valid " + charset, exception);
        }
    }

    /** Returns these parameters, followed by those of {@code other}. */
    public Parameters append(Parameters other) {
        Map<String, List<String>> merged = new HashMap<>(values);
        other.values.forEach((name, texts) -> merged.merge(
                name,
                texts,
                (first, second) ->
                        Stream.concat(first.stream(), second.stream()).toList()));
        return new Parameters(merged);
    }

    /** Returns the values of a repeatable parameter, or null if it is absent. */
    public @Nullable List<String> findValues(String name) {
        return values.get(name);
    }

    public @Nullable String findValue(String name) {
        List<String> found = values.get(name);
        if (found != null && found.size() > 1) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST,
                    "parameter " + name + " must occur once, got " + found.size() + " values");
        }
        return found == null ? null : found.get(0);
    }

    public int getNonNegativeInt(String name, int defaultValue) {
        String value = findValue(name);
        return value == null ? defaultValue : parseNonNegativeInt(name, value);
    }

    public static int parseNonNegativeInt(String name, String value) {
        if (!value.matches("[0-9]{1,10}") || Long.parseLong(value) > Integer.MAX_VALUE) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST,
                    name + " must be an integer in [0, " + Integer.MAX_VALUE + "], got '" + value + "'");
        }
        return Integer.parseInt(value);
    }

    public static <E extends WireNamed> E parseConstant(String name, String value, E[] constants) {
        return Arrays.stream(constants)
                .filter(constant -> constant.name().equalsIgnoreCase(value))
                .findFirst()
                .orElseThrow(() -> new LtqException(
                        ErrorCode.INVALID_REQUEST,
                        name + " must be one of "
                                + Arrays.stream(constants)
                                        .map(WireNamed::getWireName)
                                        .toList() + ", got '" + value + "'"));
    }
}
