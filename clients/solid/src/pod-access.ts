import { createDpopHeaders, type DpopCredential } from "./credential.js";

const RENEWAL_SHARE = 0.5;
const RETRY_INTERVAL_MS = 2000;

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

  /** Returns a valid credential. It waits for the issuer, and can fail, only if the last one has expired. */
  readonly getCredential = async (): Promise<DpopCredential> => {
    const { requestedAtMs, expiresAtMs } = this.#grant;
    const nowMs = Date.now();
    if (nowMs >= expiresAtMs) {
      await this.#startRenewal();
    } else if (nowMs >= Math.max(this.#retryAtMs, requestedAtMs + (expiresAtMs - requestedAtMs) * RENEWAL_SHARE)) {
      this.#startRenewal().catch(() => (this.#retryAtMs = Date.now() + RETRY_INTERVAL_MS));
    }
    return this.#grant.credential;
  };

  /** A `fetch` that signs in with the current credential, for the option of that name of `LtqClient`. */
  readonly fetch = async (input: RequestInfo | URL, init?: RequestInit): Promise<Response> => {
    const request = new Request(input, init);
    const headers = await createDpopHeaders(await this.getCredential(), request.method, request.url);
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
