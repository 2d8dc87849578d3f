package io.ltq.engine.rdf.jsonld;

import static java.util.Objects.requireNonNull;

import io.ltq.engine.rdf.jsonld.JsonLdContexts.RemoteContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The remote contexts that need no request: the operator's, and that of Activity Streams. Immutable. */
public final class PreloadedContexts {
    static final String ACTIVITY_STREAMS_URL = "https://www.w3.org/ns/activitystreams";
    static final Pattern ACTIVITY_STREAMS_REFERENCE =
            Pattern.compile("https?://www\\.w3\\.org/ns/activitystreams(?:\\.jsonld)?#?");

    private static final RemoteContext ACTIVITY_STREAMS =
            new RemoteContext(ACTIVITY_STREAMS_URL, readResource("activitystreams.jsonld"));

    public static final PreloadedContexts DEFAULT = new PreloadedContexts(Map.of());

    private final Map<String, RemoteContext> contextsByUrl = new HashMap<>();

    /** An entry for {@value #ACTIVITY_STREAMS_URL} replaces the bundled context under all its spellings. */
    public PreloadedContexts(Map<String, byte[]> bodiesByUrl) {
        contextsByUrl.put(ACTIVITY_STREAMS_URL, ACTIVITY_STREAMS);
        bodiesByUrl.forEach((url, body) -> contextsByUrl.put(normalizeUrl(url), new RemoteContext(url, body)));
    }

    public @Nullable RemoteContext findContext(String url) {
        return contextsByUrl.get(normalizeUrl(url));
    }

    private static String normalizeUrl(String url) {
        return ACTIVITY_STREAMS_REFERENCE.matcher(url).matches() ? ACTIVITY_STREAMS_URL : url.split("#", 2)[0];
    }

    private static byte[] readResource(String name) {
        try (InputStream input = requireNonNull(PreloadedContexts.class.getResourceAsStream(name), name)) {
            return input.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the resource " + name, e);
        }
    }
}
