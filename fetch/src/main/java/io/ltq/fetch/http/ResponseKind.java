package io.ltq.fetch.http;

import io.ltq.engine.rdf.RdfSyntax;
import io.netty.handler.codec.http.HttpResponseStatus;

/** What a response says about whether its server has the requested host. */
enum ResponseKind {
    /** An RDF document, or a 304. */
    DOCUMENT,
    /** A 401 or 403. */
    DENIAL,
    /** No response, or one that may depend on the server's load. */
    FAILURE,
    OTHER;

    static ResponseKind of(ResponseHead head) {
        int status = head.getStatus();
        if (status == HttpResponseStatus.OK.code()) {
            return isRdf(head) ? DOCUMENT : OTHER;
        }
        if (status == HttpResponseStatus.NOT_MODIFIED.code()) {
            return DOCUMENT;
        }
        if (status == HttpResponseStatus.UNAUTHORIZED.code() || status == HttpResponseStatus.FORBIDDEN.code()) {
            return DENIAL;
        }
        return status == HttpResponseStatus.REQUEST_TIMEOUT.code()
                        || status == HttpResponseStatus.TOO_MANY_REQUESTS.code()
                        || status >= HttpResponseStatus.INTERNAL_SERVER_ERROR.code()
                ? FAILURE
                : OTHER;
    }

    /** Returns whether any response can differ from this one, which a {@link ControlRequest} got, as {@link #verifiesHost} requires. */
    boolean allowsVerification() {
        return this == DENIAL || this == OTHER;
    }

    /** Returns whether this response to an anonymous request shows that the server has its host. */
    boolean verifiesHost(ResponseKind control) {
        return (this == DOCUMENT || this == DENIAL) && this != control && control.allowsVerification();
    }

    /** Any server may answer with plain JSON. */
    private static boolean isRdf(ResponseHead head) {
        String contentType = head.getField(ResponseHead.Field.CONTENT_TYPE);
        if (contentType == null || contentType.startsWith(RdfSyntax.TURTLE.getMediaType())) {
            return contentType != null;
        }
        RdfSyntax syntax = RdfSyntax.findByContentType(contentType);
        return syntax != null && syntax != RdfSyntax.JSON;
    }
}
