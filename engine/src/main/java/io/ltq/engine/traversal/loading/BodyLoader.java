package io.ltq.engine.traversal.loading;

import io.ltq.api.Access;
import io.ltq.api.QueryDelay;
import io.ltq.engine.rdf.IndexedDocument;
import io.ltq.engine.rdf.ParseResult;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.rdf.SourceDocument;
import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import io.ltq.engine.rdf.jsonld.JsonLdParser;
import io.ltq.engine.spi.DelayAccount;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import io.ltq.engine.traversal.loading.DocumentIndexCache.SharedIndex;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Takes a body that no owner has parsed to its outcome. A small one is tried on the query's thread; a large one, or one
 * that exceeds that thread's budget, is indexed in the {@link ParserPool}. Either is repeated when a JSON-LD context that
 * it lacked has arrived.
 *
 * <p>Invariant: each body arrives held in the {@link BodyBudget}, and is released once it is parsed or has failed. Confined to the query's thread.
 */
final class BodyLoader {
    private static final int MAX_CONTEXTS_PER_DOCUMENT = 16;

    /** {@code contextCount} is the number of remote contexts for which it has waited. */
    private record Body(int documentIndex, SourceDocument source, DocumentOutcome.Read outcome, int contextCount) {}

    private final FetchContext fetchContext;
    private final BatchParser parser;
    private final ContextLoader contexts;
    private final Requester requester;
    private final LoadListener listener;
    private final Executor queryThread;
    private final ParserPool pool;
    private final ParserPool.Client poolClient;
    private final IndexedDocumentReader indexReader;
    private long totalBodyBytes;
    private long maxBodyBytes;

    BodyLoader(
            LoaderResources resources,
            TripleProjection projection,
            Requester requester,
            BatchParser parser,
            LoadListener listener) {
        this.parser = parser;
        this.requester = requester;
        this.listener = listener;
        fetchContext = requester.getFetchContext();
        contexts = requester.getContextLoader();
        queryThread = requester.getCompletions();
        pool = resources.parserPool();
        poolClient = pool.openClient();
        indexReader = new IndexedDocumentReader(
                projection, resources, fetchContext.user(), queryThread, listener, poolClient::releaseIndex);
    }

    /** The listener receives the outcome now, when the parser's batch is finished, or from a later task. */
    void loadBody(int documentIndex, SourceDocument source, DocumentOutcome.Read outcome) {
        totalBodyBytes += source.body().length;
        maxBodyBytes = Math.max(maxBodyBytes, source.body().length);
        parseBody(new Body(documentIndex, source, outcome, 0));
    }

    long getBodyBytesExceptLargest() {
        return totalBodyBytes - maxBodyBytes;
    }

    boolean hasTriplesToCopy() {
        return indexReader.hasWork();
    }

    /** Copies some triples of an index and returns the number of steps done. Requires {@link #hasTriplesToCopy}. */
    int copyTriples() {
        return indexReader.copyTriples();
    }

    void recordDelays(DelayAccount account) {
        account.recordTotal(indexReader, QueryDelay.Cause.MEMORY, indexReader.getPermitWaitNanos());
    }

    long getPoolWaitNanos() {
        return poolClient.getWaitNanos();
    }

    long takeParserCpuNanos() {
        return poolClient.takeCpuNanos();
    }

    long getRetainedBytes() {
        return poolClient.getRetainedBytes();
    }

    /** Stops the running parses too. */
    void stopLoading() {
        indexReader.discardCopies();
        poolClient.close();
    }

    void resizePermit(long expectedBytes) {
        indexReader.resizePermit(expectedBytes);
    }

    void releasePermit() {
        indexReader.releasePermit();
    }

    private void parseBody(Body body) {
        ParseResult result = body.source().body().length >= IndexedDocument.MIN_BODY_BYTES
                ? ParseResult.OVER_BUDGET
                : parser.addDocument(body.documentIndex(), body.source(), contexts.getContexts(), body.outcome());
        if (result instanceof ParseResult.Parsed) {
            requester.releaseBody(body.documentIndex());
        } else if (!(result instanceof ParseResult.OverBudget)) {
            handleFailure(body, result);
        } else {
            CompletableFuture<SharedIndex> index = poolClient.submitJob(createJob(body));
            // An exception is the engine's, not the pod's: join() rethrows it on the query's thread and fails the
            // query.
            index.whenComplete((unused, exception) -> queryThread.execute(() -> acceptIndex(body, index.join())));
        }
    }

    /** Unless a body is known to need remote contexts, it is tried without any, so that its index holds for every query. */
    private ParserPool.Job createJob(Body body) {
        PredicateSet predicates = fetchContext.predicates();
        if (body.contextCount() > 0
                || JsonLdParser.startsWithRemoteContext(body.source().body())) {
            return new ParserPool.Job(body.source(), contexts.getContexts(), predicates, null);
        }
        DocumentIndexCache.IndexKey key = new DocumentIndexCache.IndexKey(
                body.source().url(),
                body.source().contentType(),
                HexFormat.of().formatHex(body.outcome().copySha256()),
                predicates,
                body.outcome().access() == Access.CREDENTIALED ? fetchContext.user() : null);
        return new ParserPool.Job(body.source(), JsonLdContexts.createWithoutRemoteContexts(), predicates, key);
    }

    private void acceptIndex(Body body, SharedIndex index) {
        ParseResult result = index.getDocument().getParseResult();
        if (result instanceof ParseResult.Parsed) {
            requester.releaseBody(body.documentIndex());
            indexReader.readDocument(body.documentIndex(), body.outcome(), index);
        } else {
            poolClient.releaseIndex(index);
            handleFailure(body, result instanceof ParseResult.OverBudget ? pool.describeMemoryLimit() : result);
        }
    }

    private void handleFailure(Body body, ParseResult result) {
        if (!(result instanceof ParseResult.NeedsContext needed)) {
            requester.releaseBody(body.documentIndex());
            listener.onDocumentLoaded(body.documentIndex(), Outcomes.ofUnparsed(result), IntArrays.EMPTY_ARRAY);
        } else if (body.contextCount() == MAX_CONTEXTS_PER_DOCUMENT) {
            String cause = "the document has reached its limit of " + MAX_CONTEXTS_PER_DOCUMENT + " contexts";
            acceptContext(body, needed, Optional.of(cause));
        } else {
            contexts.loadContext(needed.url())
                    .thenAccept(cause -> queryThread.execute(() -> acceptContext(body, needed, cause)));
        }
    }

    private void acceptContext(Body body, ParseResult.NeedsContext needed, Optional<String> failure) {
        if (failure.isEmpty()) {
            parseBody(new Body(body.documentIndex(), body.source(), body.outcome(), body.contextCount() + 1));
        } else {
            String detail =
                    needed.position() + ": cannot load the JSON-LD context " + needed.url() + ": " + failure.get();
            handleFailure(body, new ParseResult.Malformed(detail));
        }
    }
}
