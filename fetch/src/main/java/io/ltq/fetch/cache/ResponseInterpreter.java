package io.ltq.fetch.cache;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.api.Access;
import io.ltq.api.Reason;
import io.ltq.engine.rdf.BaseIri;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.rdf.RdfSyntax;
import io.ltq.engine.rdf.ResponseLinks;
import io.ltq.engine.rdf.TermBuffer;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.Representation;
import io.ltq.engine.spi.UrlPaths;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.http.Body;
import io.ltq.fetch.http.ResponseHead;
import io.ltq.fetch.http.ResponseHead.Field;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.LinkField;
import io.ltq.fetch.pod.OriginRules;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Maps HTTP responses to the outcomes of the manifest. Confined to one event loop. */
public final class ResponseInterpreter {
    private static final int MAX_MEMO_SIZE = 512;

    /** Content types are kept in manifests and logs, which a pod must not be able to inflate. */
    private static final int MAX_CONTENT_TYPE_LENGTH = 256;
    /** A proxy may join repeated Content-Type fields, of which the last counts. A quoted comma separates nothing. */
    private static final Pattern EARLIER_CONTENT_TYPES =
            Pattern.compile("^(?:(?:[^\",]|\"[^\"]*+\")*+,\\s*+(?=\\w++/))*+");

    private static final Pattern NON_IRI_CHARACTER = Pattern.compile("[\\x00-\\x20<>\"{}|^`\\\\]");
    private static final Pattern NON_URI_CHARACTER = Pattern.compile(NON_IRI_CHARACTER + "|\\P{ASCII}");

    /** When a request was sent, on the monotonic and on the wall clock, and with which credential. */
    public record SentRequest(
            DocumentUrl url, OriginRules rules, CredentialScope scope, long sentAtNanos, long sentAtMillis) {}

    /** The components of a {@link FetchResult.Fetched} that come from the body. */
    public record Content(
            byte[] bytes, byte[] sha256, @Nullable PredicateSet projection) {
        public static Content of(Body body) {
            return new Content(body.toByteArray(), body.sha256(), null);
        }
    }

    private record Metadata(
            int status,
            String contentType,
            @Nullable CharSequence entityTag,
            CacheDirectives.Fields fields,
            long transferredAtNanos) {}

    private final Map<CacheDirectives.Fields, CacheDirectives> directivesMemo = new HashMap<>();
    /** Usually the HTTP parser's shared instance, so that comparisons end at the references. */
    private @Nullable String lastRdfContentType;

    /** Returns whether the body is data. The RDF body of an error status is not. */
    public boolean hasRdfBody(DocumentUrl url, ResponseHead head) {
        if (head.getStatus() != 200 && head.getStatus() != 203) {
            return false;
        }
        String contentType = getContentType(head);
        if (url.representation() == Representation.JSON_LD_CONTEXT) {
            if (findContextAlternate(url, head) != null) {
                return false;
            }
        } else if (!url.representation().isIssuerResponse() && !contentType.equals(lastRdfContentType)) {
            if (RdfSyntax.findByContentType(contentType) == null) {
                return false;
            }
            lastRdfContentType = contentType;
        }
        return true;
    }

    /** Interprets a response for which {@link #hasRdfBody} holds. {@code contentType} is from {@link #getLinkedContentType}. */
    public PodResponse interpretDocument(SentRequest request, ResponseHead head, String contentType, Content content) {
        return createDocument(
                request,
                content,
                new Metadata(
                        head.getStatus(),
                        contentType,
                        Validators.findEntityTag(request.url(), head),
                        CacheDirectives.Fields.of(head, request.sentAtMillis()),
                        request.sentAtNanos()));
    }

    /** Interprets any other response. {@code revalidated} is the stored response whose entity tag the request had. */
    public PodResponse interpretHead(SentRequest request, ResponseHead head, @Nullable PodResponse revalidated) {
        int status = head.getStatus();
        CacheDirectives.Fields fields = CacheDirectives.Fields.of(head, request.sentAtMillis());
        if (status == 304 && revalidated != null && revalidated.result() instanceof FetchResult.Fetched stored) {
            CharSequence entityTag = head.getField(Field.ETAG);
            Metadata metadata = new Metadata(
                    revalidated.status(),
                    addLinks(stored.contentType(), request.url(), head),
                    entityTag == null ? revalidated.entityTag() : entityTag,
                    revalidated.directives().fields().mergeWith(fields),
                    revalidated.transferredAtNanos());
            return createDocument(request, new Content(stored.body(), stored.sha256(), null), metadata);
        }
        FetchResult result = switch (status) {
            case 200, 203, 204 -> {
                String alternate = findContextAlternate(request.url(), head);
                yield alternate == null
                        ? new FetchResult.NotRdf(getContentType(head))
                        : new FetchResult.Redirected(alternate);
            }
            case 301, 302, 303, 307, 308 -> resolveRedirect(request.url(), head);
            case 401 ->
                request.scope().isAnonymous()
                        ? new FetchResult.Denied(status)
                        : describeStatus(Reason.CREDENTIAL_REJECTED, status);
            case 403 -> new FetchResult.Denied(status);
            case 404, 410 -> new FetchResult.Absent(status);
            default -> describeStatus(Reason.HTTP_ERROR, status);
        };
        return new PodResponse(
                result,
                request.scope(),
                request.rules(),
                status,
                null,
                getDirectives(fields),
                request.sentAtNanos(),
                request.sentAtNanos());
    }

    /** Returns the failure for a final {@code status}. The server's own reason phrase is not quoted. */
    public static FetchResult describeStatus(Reason reason, int status) {
        return new FetchResult.Missed(reason, status, "The server answered " + HttpResponseStatus.valueOf(status));
    }

    /** Resolves a header field's URI reference and drops its fragment; null unless the result is an http(s) IRI. */
    public static @Nullable String resolveReference(DocumentUrl base, String fieldValue) {
        byte[] reference =
                escapeReference(fieldValue.split("#", 2)[0], fieldValue).getBytes(ISO_8859_1);
        TermBuffer resolved = new TermBuffer();
        new BaseIri(base.bytes()).resolveReference(reference, 0, reference.length, true, resolved);
        byte[] target = resolved.removeFrom(0);
        return DocumentUrl.parse(target) == null ? null : new String(target, UTF_8);
    }

    /** Escapes what {@code reference}, a part of {@code fieldValue}, cannot contain as an IRI. */
    private static String escapeReference(String reference, String fieldValue) {
        int allowedCount = 0;
        while (allowedCount < reference.length() && UrlPaths.isAllowed(reference.charAt(allowedCount))) {
            allowedCount++;
        }
        if (allowedCount == reference.length()) {
            return reference;
        }
        // Field values are decoded as ISO-8859-1, but servers that send non-ASCII references encode them as UTF-8.
        // Other bytes are escaped, as browsers do.
        boolean isUtf8 = ByteBufUtil.isText(Unpooled.wrappedBuffer(fieldValue.getBytes(ISO_8859_1)), UTF_8);
        return (isUtf8 ? NON_IRI_CHARACTER : NON_URI_CHARACTER)
                .matcher(reference)
                .replaceAll(match -> "%%%02X".formatted((int) match.group().charAt(0)));
    }

    private PodResponse createDocument(SentRequest request, Content content, Metadata metadata) {
        CacheDirectives directives = request.url().representation() == Representation.JSON_LD_CONTEXT
                ? getDirectives(metadata.fields()).assumeUniform()
                : getDirectives(metadata.fields());
        boolean shared = PodResponse.canStandIn(request.scope(), request.rules(), metadata.status(), directives)
                && directives.lifetimeSeconds() > 0;
        long ageOriginNanos =
                PodResponse.getAgeOriginNanos(directives, request.sentAtNanos(), metadata.transferredAtNanos());
        FetchResult result = new FetchResult.Fetched(
                content.bytes(),
                metadata.contentType(),
                content.sha256(),
                request.scope().isAnonymous() ? Access.ANONYMOUS : Access.CREDENTIALED,
                request.sentAtMillis(),
                ageOriginNanos,
                shared ? request.sentAtNanos() - ageOriginNanos + SECONDS.toNanos(directives.lifetimeSeconds()) : 0,
                content.projection(),
                false);
        return new PodResponse(
                result,
                request.scope(),
                request.rules(),
                metadata.status(),
                metadata.entityTag(),
                directives,
                request.sentAtNanos(),
                metadata.transferredAtNanos());
    }

    private CacheDirectives getDirectives(CacheDirectives.Fields fields) {
        if (directivesMemo.size() >= MAX_MEMO_SIZE) {
            directivesMemo.clear();
        }
        return directivesMemo.computeIfAbsent(fields, CacheDirectives::parse);
    }

    private static FetchResult resolveRedirect(DocumentUrl url, ResponseHead head) {
        String location = head.getField(Field.LOCATION);
        if (location != null && location.contains(ResponseHead.LOCATION_SEPARATOR)) {
            return new FetchResult.Missed(
                    Reason.HTTP_ERROR, head.getStatus(), "The redirect has several Location fields");
        }
        String target = location == null ? null : resolveReference(url, location);
        return target == null
                ? new FetchResult.Missed(
                        Reason.HTTP_ERROR, head.getStatus(), "The redirect has no Location with an http or https URL")
                : new FetchResult.Redirected(target);
    }

    /** Returns the JSON-LD document that stands for a context which is not JSON (JSON-LD 1.1, section 6.2), or null. */
    private @Nullable String findContextAlternate(DocumentUrl url, ResponseHead head) {
        String links = url.representation() == Representation.JSON_LD_CONTEXT ? head.getField(Field.LINK) : null;
        if (links == null || RdfSyntax.isJson(getContentType(head))) {
            return null;
        }
        return LinkField.findAlternate(links, RdfSyntax.JSON_LD.getMediaType())
                .map(reference -> resolveReference(url, reference))
                .orElse(null);
    }

    /** Returns the content type with the {@link ResponseLinks} of {@code head}. */
    public String getLinkedContentType(DocumentUrl url, ResponseHead head) {
        return addLinks(getContentType(head), url, head);
    }

    private static String addLinks(String contentType, DocumentUrl url, ResponseHead head) {
        String links = head.getField(Field.LINK);
        return links == null ? contentType : addNextPage(addContextLinks(contentType, url, links), url, links);
    }

    private static String addNextPage(String contentType, DocumentUrl url, String links) {
        Optional<String> reference = LinkField.findNextPage(links);
        String target = reference.isEmpty() ? null : resolveReference(url, reference.get());
        return target == null
                ? contentType
                : ResponseLinks.replaceTargets(contentType, ResponseLinks.NEXT, List.of(target));
    }

    /** Returns {@code contentType} with the contexts in {@code links}. Only JSON other than JSON-LD has any. */
    private static String addContextLinks(String contentType, DocumentUrl url, String links) {
        if (!links.contains(ResponseLinks.CONTEXT)
                || !RdfSyntax.isJson(contentType)
                || RdfSyntax.findByContentType(contentType) == RdfSyntax.JSON_LD) {
            return contentType;
        }
        // A second context fails the document, as does an unresolved reference.
        List<String> contextUrls = LinkField.listTargets(links, ResponseLinks.CONTEXT).stream()
                .distinct()
                .limit(2)
                .map(reference -> requireNonNullElse(resolveReference(url, reference), reference))
                .toList();
        return contextUrls.isEmpty()
                ? contentType
                : ResponseLinks.replaceTargets(contentType, ResponseLinks.CONTEXT, contextUrls);
    }

    /** Returns the same instance for a run of equal values, so that stored responses share it. */
    private String getContentType(ResponseHead head) {
        String value = requireNonNullElse(head.getField(Field.CONTENT_TYPE), "application/octet-stream");
        if (lastRdfContentType != null && value.equals(lastRdfContentType)) {
            return lastRdfContentType;
        }
        String types = value.substring(0, Math.min(value.length(), MAX_CONTENT_TYPE_LENGTH));
        return types.contains(",") ? EARLIER_CONTENT_TYPES.matcher(types).replaceFirst("") : types;
    }
}
