package io.ltq.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ltq.api.Json;
import io.vertx.core.json.JsonObject;
import io.vertx.json.schema.Draft;
import io.vertx.json.schema.JsonSchema;
import io.vertx.json.schema.JsonSchemaOptions;
import io.vertx.json.schema.OutputFormat;
import io.vertx.json.schema.OutputUnit;
import io.vertx.json.schema.Validator;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Asserts that the OpenAPI file describes a response: its status, headers, media type and every field of its body. */
final class OpenApiContract {
    static final JsonNode DOCUMENT = readDocument();

    /** The validator is too slow for a hub's manifest. */
    private static final int MAX_VALIDATED_LENGTH = 100_000;

    private static final Map<String, Validator> VALIDATORS = new ConcurrentHashMap<>();

    private OpenApiContract() {}

    static void verifyReply(HttpRequest request, ApiClient.Reply reply) {
        String path = request.uri().getPath();
        Optional<JsonNode> operation = DOCUMENT.path("paths")
                .propertyStream()
                .filter(entry -> path.matches(entry.getKey().replace("{id}", "[^/]+")))
                .findFirst()
                .map(entry -> entry.getValue().get(request.method().toLowerCase(Locale.ROOT)));
        if (operation.isPresent()) {
            verifyResponse(operation.get().path("responses").path(String.valueOf(reply.status())), reply);
        } else if (path.startsWith("/v1/") && !request.method().equals("OPTIONS")) {
            assertThat(reply.status())
                    .as("status of the undocumented call %s", request)
                    .isIn(404, 405);
        }
    }

    static void verifyEvent(String line) {
        verifyJson("#/components/schemas/Event", line);
    }

    private static void verifyResponse(JsonNode declaration, ApiClient.Reply reply) {
        JsonNode response = declaration.has("$ref")
                ? DOCUMENT.at(declaration.path("$ref").asText().substring(1))
                : declaration;
        String mediaType = reply.getHeader("Content-Type").replaceFirst(";.*", "");
        assertThat(response.path("content").has(mediaType))
                .as("documented: %s", reply)
                .isTrue();
        response.path("headers")
                .propertyStream()
                .filter(header -> header.getValue().has("required"))
                .map(Map.Entry::getKey)
                .forEach(name -> assertThat(reply.getHeader(name)).as(name).isNotNull());
        String reference =
                response.path("content").path(mediaType).at("/schema/$ref").asText();
        if (reference.isEmpty() || reply.body().length() > MAX_VALIDATED_LENGTH) {
            return;
        }
        if (reference.endsWith("/Event")) {
            reply.body()
                    .lines()
                    .filter(line -> line.contains("{"))
                    .forEach(line -> verifyEvent(line.substring(line.indexOf('{'))));
        } else {
            verifyJson(reference, reply.body());
        }
    }

    private static void verifyJson(String reference, String json) {
        Validator validator = VALIDATORS.computeIfAbsent(reference, OpenApiContract::createValidator);
        OutputUnit result = validator.validate(new JsonObject(json));
        assertThat(result.getValid())
                .as("%s matches %s: %s", json, reference, result)
                .isTrue();
    }

    private static Validator createValidator(String reference) {
        JsonNode schemas = DOCUMENT.at("/components/schemas").deepCopy();
        forbidUndocumentedFields(schemas);
        String schema = "{\"$ref\":\"" + reference + "\",\"$defs\":" + schemas + "}";
        return Validator.create(
                JsonSchema.of(new JsonObject(schema.replace("#/components/schemas/", "#/$defs/"))),
                new JsonSchemaOptions()
                        .setDraft(Draft.DRAFT202012)
                        .setBaseUri("app://ltq")
                        .setOutputFormat(OutputFormat.Basic));
    }

    private static void forbidUndocumentedFields(JsonNode schema) {
        schema.forEach(OpenApiContract::forbidUndocumentedFields);
        if (schema.has("properties")) {
            ((ObjectNode) schema).put("additionalProperties", false);
        }
    }

    private static JsonNode readDocument() {
        try (InputStream input = OpenApiContract.class.getResourceAsStream("/openapi.json")) {
            return Json.MAPPER.readTree(input);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
