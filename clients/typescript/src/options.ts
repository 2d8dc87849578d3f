import type { LtqError } from "./error.js";
import type { PodCredential } from "./protocol.js";

export interface ClientOptions {
  /** The base URLs of nodes, or of a load balancer. */
  servers: readonly string[];
  /** Returns the user's JWT before every request. `refresh` is true if a node has just rejected the previous one. */
  getToken?: (context: { refresh: boolean }) => string | undefined | Promise<string | undefined>;
  /** A `fetch` that signs requests, such as a Solid session's. It takes the place of `getToken`. */
  fetch?: typeof fetch;
  /**
   * Returns the `podCredential` of queries that have none of their own. It is also called twice a second during a query,
   * which gets a renewed one of the same user at once.
   */
  getPodCredential?: () => PodCredential | undefined | Promise<PodCredential | undefined>;
  /** The wait for a response; it doubles each time it expires. Default 5,000: a node holds a resume for up to 3 s. */
  responseTimeoutMs?: number;
  /** An event stream without data for this long is resumed. Default 1,500. */
  silenceTimeoutMs?: number;
  /**
   * How long a call retries while no node can serve it. Default 60,000. It also waits this long, and at least
   * `responseTimeoutMs`, for `getToken` or `getPodCredential`, and then throws a TimeoutError.
   */
  retryTimeoutMs?: number;
  /** How long a new query retries after `busy`; 0 throws at once. Default 10,000. */
  busyTimeoutMs?: number;
}

export interface CallOptions {
  /** Ends the call, which throws `signal.reason`. The query itself continues; see `LtqClient.cancelQuery`. */
  signal?: AbortSignal;
  /** Called before each retry, with its cause and its delay. */
  onRetry?: (cause: LtqError, delayMs: number) => void;
}

export interface SubmitOptions extends CallOptions {
  /** The same user, key and request get the same query, as after a page reload. By default each stream has a random key. */
  idempotencyKey?: string;
}

export interface ResumeOptions extends CallOptions {
  /** Required for the takeover of a query that was started with one. */
  podCredential?: PodCredential;
}

export type ClientConfig = Required<Omit<ClientOptions, "fetch">> & Pick<ClientOptions, "fetch">;

/** setTimeout treats a greater delay as zero. */
export const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;

/** Validates `options` and applies the defaults. */
export function resolveOptions(options: ClientOptions): ClientConfig {
  return {
    servers: options.servers.map(normalizeServerUrl),
    getToken: options.getToken ?? (() => undefined),
    fetch: options.fetch,
    getPodCredential: options.getPodCredential ?? (() => undefined),
    responseTimeoutMs: requireRange("responseTimeoutMs", options.responseTimeoutMs ?? 5000, 1, MAX_TIMER_DELAY_MS),
    silenceTimeoutMs: requireRange("silenceTimeoutMs", options.silenceTimeoutMs ?? 1500, 1, MAX_TIMER_DELAY_MS),
    retryTimeoutMs: requireRange("retryTimeoutMs", options.retryTimeoutMs ?? 60_000, 0, Infinity),
    busyTimeoutMs: requireRange("busyTimeoutMs", options.busyTimeoutMs ?? 10_000, 0, Infinity),
  };
}

function normalizeServerUrl(server: string): string {
  if (!/^https?:\/\/[^?#]+$/i.test(server.trim())) {
    throw new TypeError(`servers must be http(s) URLs without a query or fragment, got "${server}"`);
  }
  return new URL(server).href.replace(/\/$/, "");
}

export function requireRange(name: string, value: number, minimum: number, maximum: number): number {
  if (!(value >= minimum && value <= maximum)) {
    throw new RangeError(`${name} must be in [${minimum}, ${maximum}], got ${value}`);
  }
  return value;
}
