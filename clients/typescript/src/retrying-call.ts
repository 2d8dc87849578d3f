import { awaitCallback, waitForDelay } from "./abort.js";
import { joinChunks, parseProblem } from "./decoding.js";
import { LtqError } from "./error.js";
import { Exchange } from "./exchange.js";
import { MAX_TIMER_DELAY_MS, type CallOptions, type ClientConfig } from "./options.js";
import type { OwnerCredentials } from "./pod-credentials.js";
import type { PodCredential } from "./protocol.js";
import type { ServerSelector } from "./server-selector.js";

const BACKOFF_STEP_MS = 50;
const EARLY_BACKOFF_MS = 250;
const MAX_BACKOFF_MS = 2000;
const OUTAGE_PER_BACKOFF = 4;
const DEFAULT_RETRY_AFTER_MS = 1000;
const MAX_BUSY_BACKOFF_MS = 8000;
const OWNER_HEADER_NAME = "Ltq-Pod-Credential";

export interface ApiRequest {
  method: "GET" | "POST" | "DELETE";
  path: string;
  body?: object;
  idempotencyKey?: string;
  /** Whether no request can have had `idempotencyKey` before. */
  isKeyNew?: boolean;
  /** The value of Ltq-Pod-Credential for a repeated submission. */
  owner?: PodCredential;
  /** The query that the call concerns. */
  queryId?: string;
  isEventStream?: boolean;
  isResume?: boolean;
}

/** The attempts of one API call. It selects the server and token of each, and decides whether and when to retry. */
export class RetryingCall {
  readonly #config: ClientConfig;
  readonly #selector: ServerSelector;
  readonly #owners: OwnerCredentials;
  readonly #options: CallOptions;
  #server: string;
  #responseTimeoutMs: number;
  #firstFailureMs: number | undefined;
  #failureCount = 0;
  #tokenState: "current" | "rejected" | "refreshed" = "current";
  /** The value of Ltq-Pod-Credential, once the call is known to need it. */
  #owner: PodCredential | undefined;

  constructor(config: ClientConfig, selector: ServerSelector, owners: OwnerCredentials, options: CallOptions) {
    this.#owners = owners;
    this.#config = config;
    this.#selector = selector;
    this.#options = options;
    this.#server = selector.selectServer();
    this.#responseTimeoutMs = config.responseTimeoutMs;
  }

  /** Returns a call with the same configuration and its own attempts, which `signal` ends. */
  createSideCall(signal: AbortSignal): RetryingCall {
    return new RetryingCall(this.#config, this.#selector, this.#owners, { signal });
  }

  getPodCredential(): Promise<PodCredential | undefined> {
    return this.#awaitCallback("getPodCredential", this.#config.getPodCredential());
  }

  /**
   * Makes one attempt, and yields the body of a successful response in chunks. A token normally names a query's owner,
   * but a cluster without an issuer ignores tokens, so `query_not_found` is answered with the query's credential.
   */
  async *sendRequest(request: ApiRequest): AsyncGenerator<string, void> {
    let hasTriedCurrent = false;
    for (;;) {
      try {
        return yield* this.#sendHttpRequest(request);
      } catch (error) {
        if (!request.queryId || !(error instanceof LtqError)) throw error;
        const isNotFound = error.code === "query_not_found";
        const known = this.#owners.findCredential(request.queryId);
        // A node that cannot verify a renewed token asks for the header with `unavailable`.
        if (known && !this.#owner && (isNotFound || error.message.includes(OWNER_HEADER_NAME))) {
          this.#owner = known;
          continue;
        }
        // If this client has only resumed the query, `known` may have expired. A resume has its successor in the body.
        if (!isNotFound || hasTriedCurrent || (this.#owner && request.body)) throw error;
        hasTriedCurrent = true;
        const current = await this.getPodCredential();
        if (!current || JSON.stringify(current) === JSON.stringify(this.#owner)) throw error;
        this.#owner = current;
      }
    }
  }

  async *#sendHttpRequest(request: ApiRequest): AsyncGenerator<string, void> {
    const headers = await this.#createHeaders(request);
    const body = request.body && JSON.stringify(request.body);
    const exchange = new Exchange(this.#server + request.path, this.#options.signal);
    try {
      const init = { method: request.method, headers, body };
      const response = await exchange.sendRequest(init, this.#getResponseTimeoutMs(request), this.#config.fetch);
      const readTimeoutMs = request.isEventStream ? this.#config.silenceTimeoutMs : this.#responseTimeoutMs;
      const chunks = exchange.readBody(response, readTimeoutMs);
      if (!response.ok) throw parseProblem(response, await joinChunks(chunks));
      yield* chunks;
    } finally {
      exchange.close();
      if (exchange.timedOut) this.#responseTimeoutMs *= 2;
    }
  }

  /** A resume often follows the pause of a node that this client has not noticed, and is safe to repeat. */
  #getResponseTimeoutMs(request: ApiRequest): number {
    const isFirstResume = request.isResume === true && this.#failureCount <= 1;
    return Math.min(this.#responseTimeoutMs, isFirstResume ? this.#config.silenceTimeoutMs : Infinity);
  }

  /** Waits until the next attempt is due, or throws `error` if it is final. */
  async prepareRetry(error: unknown): Promise<void> {
    this.throwIfAborted();
    if (!(error instanceof LtqError)) throw error;
    if (error.code === "unavailable") this.#selector.recordFailure(this.#server);
    this.#failureCount++;
    this.#firstFailureMs ??= performance.now();
    const delayMs = this.#computeDelayMs(error, performance.now() - this.#firstFailureMs);
    if (delayMs === undefined) throw error;
    if (error.code === "invalid_token") this.#tokenState = "rejected";
    this.#options.onRetry?.(error, delayMs);
    await waitForDelay(delayMs, this.#options.signal);
    this.#server = this.#selector.selectServer();
  }

  /** Called when a stream makes progress, so that each of its outages has the full retry budget. */
  resetBackoff(): void {
    this.#firstFailureMs = undefined;
    this.#failureCount = 0;
    this.#tokenState = "current";
    this.#responseTimeoutMs = this.#config.responseTimeoutMs;
  }

  throwIfAborted(): void {
    this.#options.signal?.throwIfAborted();
  }

  /** Returns undefined if `error` is final. */
  #computeDelayMs(error: LtqError, outageMs: number): number | undefined {
    const jitterFactor = 1 + Math.random() / 2;
    switch (error.code) {
      case "unavailable": {
        // Retry-After counts whole seconds and concerns only the node that sent it.
        const earlyMs = Math.min(this.#failureCount * BACKOFF_STEP_MS, EARLY_BACKOFF_MS);
        // An outage that outlasts a takeover may be overload.
        const backoffMs = Math.max(earlyMs, Math.min(outageMs / OUTAGE_PER_BACKOFF, MAX_BACKOFF_MS));
        return outageMs < this.#config.retryTimeoutMs ? backoffMs * jitterFactor : undefined;
      }
      case "busy": {
        const backoffMs = Math.min(BACKOFF_STEP_MS * 2 ** this.#failureCount, MAX_BUSY_BACKOFF_MS);
        const delayMs = Math.max(error.retryAfterMs ?? DEFAULT_RETRY_AFTER_MS, backoffMs) * jitterFactor;
        return outageMs + delayMs <= this.#config.busyTimeoutMs ? delayMs : undefined;
      }
      case "invalid_token":
        return this.#tokenState === "current" ? 0 : undefined;
      default:
        return undefined;
    }
  }

  async #createHeaders(request: ApiRequest): Promise<Headers> {
    const headers = new Headers({ Accept: request.isEventStream ? "application/x-ndjson" : "application/json" });
    if (request.body) headers.set("Content-Type", "application/json");
    if (request.idempotencyKey !== undefined) headers.set("Idempotency-Key", request.idempotencyKey);
    if (request.isKeyNew) headers.set("Ltq-First-Attempt", "true");
    const refresh = this.#tokenState === "rejected";
    if (refresh) this.#tokenState = "refreshed";
    const token = (await this.#awaitCallback("getToken", this.#config.getToken({ refresh })))?.trim();
    if (request.queryId && !token && !this.#config.fetch) this.#owner ??= this.#owners.findCredential(request.queryId);
    const owner = request.owner ?? this.#owner;
    if (owner) headers.set(OWNER_HEADER_NAME, formatAsciiJson(owner));
    if (!token) return headers;
    // The error of Headers.set would contain the token.
    if (!/^[ -~]+$/.test(token)) {
      throw new LtqError("invalid_token", "the token must consist of printable ASCII characters");
    }
    headers.set("Authorization", `Bearer ${token}`);
    return headers;
  }

  #awaitCallback<T>(name: string, result: T | Promise<T>): Promise<T> {
    const { retryTimeoutMs, responseTimeoutMs } = this.#config;
    const timeoutMs = Math.min(Math.max(retryTimeoutMs, responseTimeoutMs), MAX_TIMER_DELAY_MS);
    return awaitCallback(name, result, timeoutMs, this.#options.signal);
  }
}

function formatAsciiJson(value: object): string {
  return JSON.stringify(value).replace(/[^ -~]/g, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`);
}
