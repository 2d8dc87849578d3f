package io.ltq.engine.rdf.jsonld;

import com.apicatalog.jsonld.JsonLdError;
import com.apicatalog.jsonld.context.ActiveContext;
import com.apicatalog.jsonld.context.TermDefinition;
import com.apicatalog.jsonld.json.JsonProvider;
import com.apicatalog.jsonld.lang.Keywords;
import com.apicatalog.jsonld.processor.ProcessingRuntime;
import jakarta.json.JsonObjectBuilder;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of processing a remote context as a document's first one. Documents share it, because a large vocabulary
 * takes many times as long to process as a document does. Immutable.
 */
record ProcessedContext(
        Map<String, TermDefinition> terms,
        @Nullable String vocabulary,
        @Nullable String language) {
    /** The scheme of a base IRI that stands for any document's, and shows where a context depends on it. */
    private static final String PLACEHOLDER_SCHEME = "ltq-document:";

    private static final URI PLACEHOLDER_BASE = URI.create(PLACEHOLDER_SCHEME + "//base/document");
    private static final int BYTES_PER_TERM = 300;

    /** Processes the context at {@code url}. Returns nothing if its effect depends on the document that uses it. */
    static Optional<ProcessedContext> processContext(String url, ProcessingRuntime runtime) throws JsonLdError {
        ActiveContext active = new ActiveContext(PLACEHOLDER_BASE, PLACEHOLDER_BASE, runtime)
                .newContext()
                .create(JsonProvider.instance().createValue(url), URI.create(url));
        ProcessedContext context = new ProcessedContext(
                active.getTermsMapping(), active.getVocabularyMapping(), active.getDefaultLanguage());
        boolean isReusable = active.getPreviousContext() == null
                && PLACEHOLDER_BASE.equals(active.getBaseUri())
                && context.streamIris().noneMatch(iri -> iri.startsWith(PLACEHOLDER_SCHEME));
        return isReusable ? Optional.of(context) : Optional.empty();
    }

    ActiveContext createActiveContext(URI base, ProcessingRuntime runtime) throws JsonLdError {
        JsonObjectBuilder defaults = JsonProvider.instance().createObjectBuilder();
        if (vocabulary != null) {
            defaults.add(Keywords.VOCAB, vocabulary);
        }
        if (language != null) {
            defaults.add(Keywords.LANGUAGE, language);
        }
        ActiveContext active =
                new ActiveContext(base, base, runtime).newContext().create(defaults.build(), base);
        active.getTermsMapping().putAll(terms);
        return active;
    }

    long getRetainedBytes() {
        return (long) BYTES_PER_TERM * terms.size()
                + streamIris().mapToLong(String::length).sum();
    }

    private Stream<String> streamIris() {
        return Stream.concat(
                Stream.ofNullable(vocabulary),
                terms.values().stream()
                        .flatMap(term -> Stream.of(term.getUriMapping(), term.getTypeMapping()))
                        .filter(Objects::nonNull));
    }
}
