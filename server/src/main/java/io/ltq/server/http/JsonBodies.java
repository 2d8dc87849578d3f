package io.ltq.server.http;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.type.LogicalType;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.vertx.core.buffer.Buffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * Encodes response bodies, and decodes request bodies strictly: an ignored misspelling such as {@code whithin} would
 * silently change a query. Errors name the field and never quote its value, which may be a credential.
 */
public final class JsonBodies {
    private static final ObjectMapper STRICT_MAPPER = createStrictMapper();

    private JsonBodies() {}

    public static Buffer encodeLine(Object value) {
        return Buffer.buffer(Json.encodeValue(value)).appendString("\n");
    }

    /** Decodes a JSON object as {@code type}, or throws {@code invalid_request}. */
    public static <T> T decodeObject(String json, Class<T> type) {
        JsonNode tree = parseTree(json);
        if (!tree.isObject()) {
            throw new LtqException(ErrorCode.INVALID_REQUEST, "the request body must be a JSON object");
        }
        try {
            return STRICT_MAPPER.treeToValue(tree, type);
        } catch (JsonProcessingException exception) {
            throw exception.getCause() instanceof LtqException invalidValue
                    ? invalidValue
                    : new LtqException(ErrorCode.INVALID_REQUEST, describeMismatch(exception));
        }
    }

    private static JsonNode parseTree(String json) {
        try {
            return STRICT_MAPPER.readTree(json);
        } catch (JsonProcessingException exception) {
            JsonLocation location = exception.getLocation();
            String defect = exception.getOriginalMessage().startsWith("Duplicate field")
                    ? "repeats a field"
                    : "is not valid JSON";
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST,
                    location == null
                            ? "the request body exceeds the JSON limits on nesting depth or token length"
                            : "the request body " + defect + " at line " + location.getLineNr() + ", column "
                                    + location.getColumnNr());
        }
    }

    private static String describeMismatch(JsonProcessingException exception) {
        String field = exception instanceof JsonMappingException mapping ? formatPath(mapping) : "a field";
        if (exception instanceof UnrecognizedPropertyException unknown) {
            return "unknown field " + field + "; expected one of "
                    + unknown.getKnownPropertyIds().stream()
                            .map(String::valueOf)
                            .sorted()
                            .toList();
        }
        if (exception instanceof InvalidTypeIdException) {
            return field + ".type must be one of [bearer, dpop, client_credentials]";
        }
        if (exception instanceof InvalidNullException) {
            return field + " must not be null";
        }
        if (exception.getCause() instanceof InputCoercionException) {
            return field + " must be a 32-bit integer";
        }
        if (exception instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null) {
            return field + " must be " + describeType(mismatch.getTargetType());
        }
        return field + " has an invalid value";
    }

    private static String formatPath(JsonMappingException exception) {
        String path = exception.getPath().stream()
                .map(step -> step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName())
                .collect(Collectors.joining());
        return path.isEmpty() ? "the request body" : path.substring(1);
    }

    private static String describeType(Class<?> type) {
        if (type.isEnum()) {
            return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
        }
        if (type == String.class) {
            return "a string";
        }
        if (type == boolean.class || type == Boolean.class) {
            return "true or false";
        }
        if (type.isPrimitive() || Number.class.isAssignableFrom(type)) {
            return "an integer";
        }
        return Collection.class.isAssignableFrom(type) ? "an array" : "an object";
    }

    private static ObjectMapper createStrictMapper() {
        ObjectMapper mapper = Json.MAPPER
                .copy()
                .enable(
                        DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                        DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
                        DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
                .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT);
        mapper.configOverride(List.class).setSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL));
        for (CoercionInputShape shape :
                List.of(CoercionInputShape.Integer, CoercionInputShape.Float, CoercionInputShape.Boolean)) {
            mapper.coercionConfigFor(LogicalType.Textual).setCoercion(shape, CoercionAction.Fail);
        }
        mapper.coercionConfigFor(LogicalType.Boolean)
                .setCoercion(CoercionInputShape.String, CoercionAction.Fail)
                .setCoercion(CoercionInputShape.Integer, CoercionAction.Fail);
        mapper.coercionConfigFor(LogicalType.Integer).setCoercion(CoercionInputShape.String, CoercionAction.Fail);
        return mapper;
    }
}
