/** The server's error codes, and the client's own `invalid_response` for a response that violates the protocol. */
export type ErrorCode =
  | "invalid_request"
  | "invalid_query"
  | "unsupported_query"
  | "invalid_token"
  | "forbidden"
  | "not_found"
  | "query_not_found"
  | "method_not_allowed"
  | "not_acceptable"
  | "not_finished"
  | "version_conflict"
  | "request_too_large"
  | "unsupported_media_type"
  | "memory_limit_exceeded"
  | "cpu_limit_exceeded"
  | "cancelled"
  | "required_document_unavailable"
  | "idempotency_key_reused"
  | "busy"
  | "internal_error"
  | "unavailable"
  | "invalid_response";

/** A refused call or a failed query. The message names the cause. */
export class LtqError extends Error {
  override readonly name = "LtqError";
  readonly code: ErrorCode;
  /** The response's Retry-After. */
  readonly retryAfterMs: number | undefined;

  constructor(code: ErrorCode, detail: string, options: { cause?: unknown; retryAfterMs?: number } = {}) {
    super(detail, options);
    this.code = code;
    this.retryAfterMs = options.retryAfterMs;
  }
}
