package io.ltq.engine.rdf.jsonld;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.rdf.BaseIri;
import io.ltq.engine.rdf.ByteSearch;
import io.ltq.engine.rdf.ParseAbortedException;
import io.ltq.engine.rdf.RdfSyntax;
import io.ltq.engine.rdf.TripleCollector;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Parses JSON-LD bodies into a {@link TripleCollector}, and reuses its buffers between them. Confined to one thread. */
public final class JsonLdParser {
    private static final List<byte[]> JSON_LD_MARKERS = List.of("@context\"".getBytes(UTF_8), "@id\"".getBytes(UTF_8));
    private static final Pattern REMOTE_CONTEXT_START = Pattern.compile("\\{\\s*+\"@context\"\\s*+:[\\s\\[]*+\"");
    private static final int MAX_START_BYTES = 48;

    private final TripleCollector collector;
    private final JsonTape tape;
    private final TermStack terms;

    public JsonLdParser(TripleCollector collector) {
        this.collector = collector;
        tape = new JsonTape(collector);
        terms = new TermStack(tape, collector);
    }

    /**
     * Passes on the triples of all graphs. Returns false if {@code syntax} is that of any JSON and the body is not RDF.
     *
     * @param contextUrls the contexts that the response's Link field names
     */
    public boolean parseBody(byte[] body, RdfSyntax syntax, List<String> contextUrls, JsonLdContexts contexts) {
        if (contextUrls.size() > 1) {
            throw ParseAbortedException.ofSyntaxError("the Link header names more than one JSON-LD context");
        }
        if (syntax == RdfSyntax.JSON && contextUrls.isEmpty() && !containsMarker(body)) {
            return false;
        }
        tape.scanBody(body);
        if (!tape.isContainer(JsonTape.ROOT)) {
            throw tape.createError(JsonTape.ROOT, "expected an object or an array");
        }
        BaseIri base = new BaseIri(collector.getEncodedUrl());
        terms.startDocument(base);
        ContextProcessor processor = new ContextProcessor(contexts, collector, tape, base);
        ActiveContext context = ActiveContext.INITIAL;
        if (!contextUrls.isEmpty()) {
            context = processor.applyImplied(context, contextUrls.get(0), JsonTape.ROOT);
        } else if (syntax == RdfSyntax.ACTIVITY_STREAMS
                && tape.isObject(JsonTape.ROOT)
                && !namesActivityStreamsContext()) {
            context = processor.applyImplied(context, PreloadedContexts.ACTIVITY_STREAMS_URL, JsonTape.ROOT);
        }
        new Expander(tape, terms, processor)
                .expandElement(context, TermDefinition.UNDEFINED, JsonTape.ROOT, ItemSink.FREE_FLOATING);
        return true;
    }

    /** Returns whether {@code body} begins by naming a remote context, as nearly all documents that use one do. */
    public static boolean startsWithRemoteContext(byte[] body) {
        return body.length > 0
                && body[0] == '{'
                && REMOTE_CONTEXT_START
                        .matcher(new String(body, 0, Math.min(body.length, MAX_START_BYTES), ISO_8859_1))
                        .lookingAt();
    }

    private boolean namesActivityStreamsContext() {
        int context = tape.findContext(JsonTape.ROOT);
        if (context == JsonTape.NO_TOKEN) {
            return false;
        }
        for (int item = tape.getFirstItem(context); item < tape.skipToken(context); item = tape.skipToken(item)) {
            if (tape.isString(item)
                    && PreloadedContexts.ACTIVITY_STREAMS_REFERENCE
                            .matcher(new String(tape.copyText(item), UTF_8))
                            .matches()) {
                return true;
            }
        }
        return false;
    }

    private static boolean containsMarker(byte[] body) {
        for (int start = 1; start < body.length; start++) {
            start = ByteSearch.findEither(body, start, body.length, '@', '@');
            for (byte[] marker : JSON_LD_MARKERS) {
                int end = Math.min(body.length, start + marker.length);
                if (body[start - 1] == '"' && Arrays.equals(body, start, end, marker, 0, marker.length)) {
                    return true;
                }
            }
        }
        return false;
    }
}
