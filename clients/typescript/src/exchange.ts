import { raceWithSignal } from "./abort.js";
import { LtqError } from "./error.js";

/**
 * One HTTP request and its response. Network failures and timeouts become `unavailable`.
 * A timeout runs only during a wait for the network, so a slow consumer of the body never causes one.
 */
export class Exchange {
  readonly #url: string;
  readonly #signal: AbortSignal | undefined;
  readonly #controller = new AbortController();
  #timedOut = false;

  constructor(url: string, signal: AbortSignal | undefined) {
    signal?.throwIfAborted();
    signal?.addEventListener("abort", this.close);
    this.#url = url;
    this.#signal = signal;
  }

  get timedOut(): boolean {
    return this.#timedOut;
  }

  /** `fetchResponse` may obtain a token first, so only its network errors count as failures of the connection. */
  sendRequest(init: RequestInit, timeoutMs: number, fetchResponse = fetch): Promise<Response> {
    const { signal } = this.#controller;
    // Following a redirect would send the body, with its podCredential, to another origin.
    const response = fetchResponse(this.#url, { ...init, redirect: "manual", signal });
    return this.#awaitNetwork(raceWithSignal(response, signal), timeoutMs, isNetworkError);
  }

  async *readBody(response: Response, timeoutMs: number): AsyncGenerator<string, void> {
    if (!response.body) return;
    const reader = response.body.getReader();
    const decoder = new TextDecoder();
    for (;;) {
      const { done, value } = await this.#awaitNetwork(reader.read(), timeoutMs, () => true);
      if (done) return;
      yield decoder.decode(value, { stream: true });
    }
  }

  readonly close = (): void => {
    this.#signal?.removeEventListener("abort", this.close);
    this.#controller.abort();
  };

  async #awaitNetwork<T>(
    operation: Promise<T>,
    timeoutMs: number,
    isConnectionFailure: (error: unknown) => boolean,
  ): Promise<T> {
    const timer = setTimeout(() => {
      this.#timedOut = true;
      this.close();
    }, timeoutMs);
    try {
      return await operation;
    } catch (cause) {
      this.#signal?.throwIfAborted();
      if (!this.#timedOut && !isConnectionFailure(cause)) throw cause;
      const detail = this.#timedOut
        ? `no data from ${this.#url} for ${timeoutMs} ms`
        : `the connection to ${this.#url} failed`;
      throw new LtqError("unavailable", detail, { cause });
    } finally {
      clearTimeout(timer);
    }
  }
}

/** The Fetch standard reports a network error as a TypeError, and node-fetch as a FetchError. */
function isNetworkError(error: unknown): boolean {
  return ["TypeError", "FetchError"].includes((error as Partial<Error> | undefined)?.name ?? "");
}
