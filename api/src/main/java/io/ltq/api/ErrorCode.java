package io.ltq.api;

/** The {@code code} of a problem response or an error event, with the HTTP status of the former. */
public enum ErrorCode implements WireNamed {
    INVALID_REQUEST(400),
    INVALID_QUERY(400),
    UNSUPPORTED_QUERY(400),
    INVALID_TOKEN(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    QUERY_NOT_FOUND(404),
    METHOD_NOT_ALLOWED(405),
    NOT_ACCEPTABLE(406),
    NOT_FINISHED(409),
    VERSION_CONFLICT(409),
    REQUEST_TOO_LARGE(413),
    UNSUPPORTED_MEDIA_TYPE(415),
    MEMORY_LIMIT_EXCEEDED(422),
    CPU_LIMIT_EXCEEDED(422),
    CANCELLED(422),
    REQUIRED_DOCUMENT_UNAVAILABLE(422),
    IDEMPOTENCY_KEY_REUSED(422),
    BUSY(429),
    INTERNAL_ERROR(500),
    UNAVAILABLE(503);

    private final int httpStatus;

    ErrorCode(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    public int getHttpStatus() {
        return httpStatus;
    }
}
