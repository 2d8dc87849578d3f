import { createDpopHeaders, type DpopCredential } from "./credential.js";

const RENEWAL_SHARE = 0.5;
const RETRY_INTERVAL_MS = 2000;
/** A token must outlast its way to the pods. The margin is a share of its lifetime, within these bounds. */
const EXPIRY_MARGIN = { share: 0.25, minMs: 2000, maxMs: 10_000 };

/** The user has not granted access, or it has ended. Only another `requestPodAccess` can help. */
export class PodAccessError extends Error {
  override readonly name = "PodAccessError";
}

/** A credential and its lifetime, on the clock of `Date.now`, which runs on while the device sleeps. */
export interface Grant {
  credential: DpopCredential;
  requestedAtMs: number;
  expiresAtMs: number;
}

/**
 * A user's grant to ltq. It renews on use, one request at a time, and has no timer; drop it to end it.
 * Invariant: the refresh token stays inside `renewGrant`, so ltq gets only tokens that expire by themselves.
 */
export class PodAccess {
  readonly #renewGrant: () => Promise<Grant>;
  #grant: Grant;
  #renewal: Promise<void> | undefined;
  #retryAtMs = 0;

  constructor(grant: Grant, renewGrant: () => Promise<Grant>) {
    this.#grant = grant;
    this.#renewGrant = renewGrant;
  }

  /**
   * Returns a valid credential. It waits for the issuer only if the last one is about to expire, and can fail only if
   * that has expired.
   */
  readonly getCredential = async (): Promise<DpopCredential> => {
    const { requestedAtMs, expiresAtMs } = this.#grant;
    const lifetimeMs = expiresAtMs - requestedAtMs;
    const marginMs = Math.min(Math.max(lifetimeMs * EXPIRY_MARGIN.share, EXPIRY_MARGIN.minMs), EXPIRY_MARGIN.maxMs);
    const nowMs = Date.now();
    const isExpiring = nowMs >= expiresAtMs - marginMs;
    const isRenewalDue = isExpiring || nowMs >= requestedAtMs + lifetimeMs * RENEWAL_SHARE;
    if (nowMs >= expiresAtMs || (isRenewalDue && nowMs >= this.#retryAtMs)) {
      const renewal = this.#startRenewal().catch((error: unknown) => {
        this.#retryAtMs = Date.now() + RETRY_INTERVAL_MS;
        if (isExpiring && Date.now() >= expiresAtMs) throw error;
      });
      if (isExpiring) await renewal;
    }
    return this.#grant.credential;
  };

  /** A `fetch` that signs in with the current credential, for the option of that name of `LtqClient`. */
  readonly fetch = async (input: RequestInfo | URL, init?: RequestInit): Promise<Response> => {
    const request = new Request(input, init);
    const credential = await this.getCredential().catch((cause: unknown) => {
      // A TypeError of fetch would mean that the server of `request` is unreachable.
      throw cause instanceof TypeError ? new Error("the token has expired, and its renewal failed", { cause }) : cause;
    });
    const headers = await createDpopHeaders(credential, request.method, request.url);
    for (const [name, value] of Object.entries(headers)) request.headers.set(name, value);
    // Node stops following the signal of `init` once the request has been garbage-collected.
    return fetch(request, { signal: init?.signal });
  };

  #startRenewal(): Promise<void> {
    return (this.#renewal ??= this.#renewGrant()
      .then((grant) => {
        this.#grant = grant;
      })
      .finally(() => (this.#renewal = undefined)));
  }
}
