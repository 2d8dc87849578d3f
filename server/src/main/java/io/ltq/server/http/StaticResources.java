package io.ltq.server.http;

import io.ltq.api.ErrorCode;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.MimeMapping;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves the web console and the OpenAPI file from the class path. Vert.x's own handler prefers files of the same name
 * in the process's working directory, which would publish them.
 */
public final class StaticResources {
    /** No segment is empty or starts with a dot, so a path cannot leave the directory. */
    private static final String FILE_PATH = "(?:/[\\w-]++){1,8}\\.[\\w.-]++";

    private final Map<String, Buffer> contents = new ConcurrentHashMap<>();

    public void addRoutes(Router router) {
        router.get("/openapi.json").handler(routing -> sendResource(routing, "/openapi.json"));
        router.get("/").handler(routing -> sendResource(routing, "/console/index.html"));
        router.getWithRegex(FILE_PATH).handler(routing -> sendResource(routing, "/console" + routing.normalizedPath()));
    }

    private void sendResource(RoutingContext routing, String name) {
        Buffer content = contents.computeIfAbsent(name, StaticResources::readResource);
        if (content == null) {
            routing.fail(ErrorCode.NOT_FOUND.getHttpStatus());
            return;
        }
        String mediaType =
                Objects.requireNonNullElse(MimeMapping.mimeTypeForFilename(name), "application/octet-stream");
        routing.response()
                .putHeader(
                        HttpHeaders.CONTENT_TYPE,
                        mediaType.startsWith("text/") ? mediaType + "; charset=utf-8" : mediaType)
                .end(content);
    }

    private static @Nullable Buffer readResource(String name) {
        try (InputStream input = StaticResources.class.getResourceAsStream(name)) {
            return input == null ? null : Buffer.buffer(input.readAllBytes());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
