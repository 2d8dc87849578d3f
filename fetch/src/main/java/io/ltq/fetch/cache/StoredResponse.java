package io.ltq.fetch.cache;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.api.Access;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.engine.spi.Representation;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.OriginRules;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a {@link ResponseCache}: a URL and its {@link PodResponse}, in three objects instead of ten. The duration of a
 * garbage collection follows the number of live objects; see journal/garbage-collector.md. Confined to the cache's event loop.
 */
final class StoredResponse {
    private static final int OVERHEAD_BYTES = 500;
    private static final Fetched NO_DOCUMENT = new Fetched(new byte[0], "", new byte[0], Access.ANONYMOUS, 0, 0, 0);

    final CredentialScope scope;
    final long sentAtNanos;
    /** On the running clock. */
    final long staleAtNanos;

    boolean wasRead;

    /** The URL, the entity tag and the body's SHA-256, concatenated. */
    private final byte[] fields;

    private final int urlEnd;
    private final int entityTagEnd;
    private final int responseBytes;
    private final Representation representation;
    private final OriginRules rules;
    private final int status;
    private final CacheDirectives directives;
    private final long transferredAtNanos;
    /** The result, unless it is a document. */
    private final @Nullable FetchResult otherResult;

    // The components of the document.
    private final byte[] body;
    private final String contentType;
    private final Access access;
    private final long fetchedAtMillis;
    private final long ageOriginNanos;
    private final long sharedLifetimeNanos;

    // The document as the latest reader's query needs it.
    private @Nullable PredicateSet projection;
    private byte[] projectedBody = NO_DOCUMENT.body();

    StoredResponse(DocumentUrl url, PodResponse response, long nowNanos) {
        scope = response.scope();
        sentAtNanos = response.sentAtNanos();
        representation = url.representation();
        rules = response.rules();
        status = response.status();
        directives = response.directives();
        transferredAtNanos = response.transferredAtNanos();
        staleAtNanos = nowNanos
                + SECONDS.toNanos(Math.min(directives.lifetimeSeconds(), FetchConfig.CACHE_IDLE_TIMEOUT.toSeconds()));
        otherResult = response.result() instanceof Fetched ? null : response.result();

        Fetched document = response.result() instanceof Fetched fetched ? fetched : NO_DOCUMENT;
        body = document.body();
        contentType = document.contentType();
        access = document.access();
        fetchedAtMillis = document.fetchedAtMillis();
        ageOriginNanos = document.sentAtNanos();
        sharedLifetimeNanos = document.sharedLifetimeNanos();

        byte[] entityTag = Objects.toString(response.entityTag(), "").getBytes(ISO_8859_1);
        urlEnd = url.bytes().length;
        entityTagEnd = urlEnd + entityTag.length;
        fields = ByteBuffer.allocate(entityTagEnd + document.sha256().length)
                .put(url.bytes())
                .put(entityTag)
                .put(document.sha256())
                .array();
        responseBytes = OVERHEAD_BYTES + urlEnd + response.getFieldBytes() + body.length;
    }

    /** Returns whether this answered {@code url} under {@code requestScope}. */
    boolean matchesRequest(DocumentUrl url, CredentialScope requestScope) {
        return representation == url.representation()
                && scope.equals(requestScope)
                && Arrays.equals(fields, 0, urlEnd, url.bytes(), 0, url.bytes().length);
    }

    /** Returns whether {@code requestRules} would interpret this response in the same way. */
    boolean matchesRules(OriginRules requestRules) {
        return rules.uniform() == requestRules.uniform();
    }

    /** Returns whether this has the triples of {@code document}, a response for the same URL. */
    boolean hasContent(Fetched document) {
        byte[] sha256 = document.sha256();
        return otherResult == null
                && Arrays.equals(fields, entityTagEnd, fields.length, sha256, 0, sha256.length)
                && contentType.equals(document.contentType());
    }

    PodResponse toResponse() {
        return new PodResponse(
                otherResult == null ? createDocument() : otherResult,
                scope,
                rules,
                status,
                entityTagEnd == urlEnd
                        ? null
                        : new AsciiString(fields, urlEnd, entityTagEnd - urlEnd, /* copy= */ false),
                directives,
                sentAtNanos,
                transferredAtNanos);
    }

    byte @Nullable [] findBlock(PredicateSet predicates) {
        return predicates.equals(projection) ? projectedBody : null;
    }

    /** Requires that {@code source} has the same content. */
    void copyProjection(StoredResponse source) {
        projection = source.projection;
        projectedBody = source.projectedBody;
    }

    void setProjected(Fetched projected) {
        projection = projected.projection();
        projectedBody = projected.body();
    }

    int getByteCount() {
        return responseBytes + projectedBody.length;
    }

    /** Returns a value for a prefetcher. */
    int loadState() {
        return (int) (sentAtNanos + sharedLifetimeNanos) + status + (projection == null ? 0 : 1);
    }

    void prefetchContent(Prefetcher prefetcher) {
        prefetcher.consumeValue(
                fields[0] + fields[fields.length - 1] + projectedBody.length + directives.lifetimeSeconds());
    }

    private Fetched createDocument() {
        byte[] sha256 = Arrays.copyOfRange(fields, entityTagEnd, fields.length);
        return new Fetched(
                body, contentType, sha256, access, fetchedAtMillis, ageOriginNanos, sharedLifetimeNanos, null, false);
    }
}
