package io.ltq.engine.performance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import io.ltq.engine.rdf.DocumentParser;
import io.ltq.engine.rdf.ParseBudget;
import io.ltq.engine.rdf.PredicateFilter;
import io.ltq.engine.rdf.SourceDocument;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayInputStream;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.ToLongFunction;
import org.apache.jena.irix.IRIxResolver;
import org.apache.jena.rfc3986.IRI3986;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.RIOT;
import org.apache.jena.riot.lang.LangTurtle;
import org.apache.jena.riot.lang.StreamRDFCounting;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.apache.jena.riot.system.FactoryRDFStd;
import org.apache.jena.riot.system.ParserProfileStd;
import org.apache.jena.riot.system.PrefixMapFactory;
import org.apache.jena.riot.system.StreamRDFLib;
import org.apache.jena.riot.tokens.TokenizerText;
import org.jspecify.annotations.Nullable;

/** Compares the engine's Turtle parser with Jena's on one homepage's documents and on the hub's profile. */
public final class ParserBenchmark {
    private static final int WARMUP_ROUNDS = 8;
    private static final int MEASURED_ROUNDS = 3;
    private static final ParseBudget UNLIMITED = new ParseBudget(Long.MAX_VALUE, Long.MAX_VALUE, () -> 0, () -> false);
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** {@code parseFunction} returns the number of triples. */
    private record Variant(String name, ToLongFunction<List<SourceDocument>> parseFunction) {}

    private static final List<Variant> VARIANTS = List.of(
            new Variant("engine", ParserBenchmark::parseWithEngine),
            new Variant("default Jena", ParserBenchmark::parseWithDefaultJena),
            new Variant("tuned Jena", ParserBenchmark::parseWithTunedJena));

    private ParserBenchmark() {}

    public static void main(String[] arguments) {
        compareVariants(WorldDocuments.renderHomepage());
        compareVariants(WorldDocuments.renderHub());
    }

    private static void compareVariants(List<SourceDocument> documents) {
        long byteCount =
                documents.stream().mapToLong(document -> document.body().length).sum();
        System.out.printf("%d documents, %d bytes%n", documents.size(), byteCount);
        for (int round = -WARMUP_ROUNDS; round < MEASURED_ROUNDS; round++) {
            for (Variant variant : VARIANTS) {
                long startBytes = THREADS.getCurrentThreadAllocatedBytes();
                long startNanos = THREADS.getCurrentThreadCpuTime();
                long tripleCount = variant.parseFunction().applyAsLong(documents);
                long nanos = THREADS.getCurrentThreadCpuTime() - startNanos;
                long bytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
                if (round >= 0) {
                    System.out.printf(
                            "%s: %d triples; per document: %d ns, %d bytes allocated%n",
                            variant.name(), tripleCount, nanos / documents.size(), bytes / documents.size());
                }
            }
        }
    }

    private static long parseWithEngine(List<SourceDocument> documents) {
        DocumentParser parser = new DocumentParser(new TermDictionary(), PredicateFilter.ALL);
        IntArrayList triples = new IntArrayList();
        JsonLdContexts contexts = JsonLdContexts.createWithoutRemoteContexts();
        long tripleCount = 0;
        for (SourceDocument document : documents) {
            triples.clear();
            parser.scanDocument(document, contexts, UNLIMITED, triples);
            parser.resolveTerms(triples);
            tripleCount += triples.size() / 3;
        }
        return tripleCount;
    }

    private static long parseWithDefaultJena(List<SourceDocument> documents) {
        StreamRDFCounting sink = StreamRDFLib.count();
        for (SourceDocument document : documents) {
            RDFParser.source(new ByteArrayInputStream(document.body()))
                    .lang(Lang.TURTLE)
                    .base(document.url())
                    .parse(sink);
        }
        return sink.countTriples();
    }

    private static long parseWithTunedJena(List<SourceDocument> documents) {
        StreamRDFCounting sink = StreamRDFLib.count();
        TunedProfile profile = new TunedProfile();
        for (SourceDocument document : documents) {
            profile.getPrefixMap().clear();
            profile.getFactorRDF().reset();
            profile.setBaseIRI(document.url());
            String text = new String(document.body(), UTF_8);
            new LangTurtle(TokenizerText.create().fromString(text).build(), profile, sink).parse();
        }
        return sink.countTriples();
    }

    /** A reusable profile without checking, which parses an IRI only if it must be resolved. */
    private static final class TunedProfile extends ParserProfileStd {
        private String base = "";
        private @Nullable IRI3986 parsedBase;

        TunedProfile() {
            super(
                    new FactoryRDFStd(),
                    ErrorHandlerFactory.errorHandlerNoLogging,
                    IRIxResolver.create().noBase().build(),
                    PrefixMapFactory.create(),
                    RIOT.getContext(),
                    false,
                    false);
        }

        @Override
        public void setBaseIRI(String newBase) {
            base = newBase;
            parsedBase = null;
        }

        @Override
        public String resolveIRI(String reference, long line, long column) {
            if (reference.isEmpty() || reference.startsWith("#")) {
                return base + reference;
            }
            if ((reference.startsWith("https://") || reference.startsWith("http://")) && !reference.contains("/.")) {
                return reference;
            }
            if (parsedBase == null) {
                parsedBase = IRI3986.createSyntax(base);
            }
            return parsedBase.resolve(IRI3986.createSyntax(reference)).str();
        }
    }
}
