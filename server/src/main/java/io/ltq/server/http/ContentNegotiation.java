package io.ltq.server.http;

import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.jena.atlas.web.AcceptList;
import org.apache.jena.atlas.web.MediaRange;
import org.jspecify.annotations.Nullable;

/** Selects a response's media type by the Accept header (RFC 9110, section 12.5.1). */
public final class ContentNegotiation {
    private ContentNegotiation() {}

    /** Returns the first of {@code offeredTypes} with the highest quality, or null if none is acceptable. */
    public static @Nullable String selectMediaType(HttpServerRequest request, List<String> offeredTypes) {
        String accept = String.join(",", request.headers().getAll(HttpHeaders.ACCEPT));
        Map<String, Double> qualities = new HashMap<>();
        for (MediaRange range : new AcceptList(accept.isBlank() ? "*/*" : accept.toLowerCase(Locale.ROOT)).entries()) {
            qualities.merge(range.getContentTypeStr(), range.get_q(), Math::max);
        }
        String selectedType = null;
        double highestQuality = 0;
        for (String type : offeredTypes) {
            String wildcard = type.substring(0, type.indexOf('/')) + "/*";
            double quality =
                    qualities.getOrDefault(type, qualities.getOrDefault(wildcard, qualities.getOrDefault("*/*", 0.0)));
            if (quality > highestQuality) {
                highestQuality = quality;
                selectedType = type;
            }
        }
        return selectedType;
    }
}
