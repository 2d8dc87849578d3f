import { joinChunks, parseJsonBody } from "./decoding.js";
import {
  resolveOptions,
  type CallOptions,
  type ClientConfig,
  type ClientOptions,
  type ResumeOptions,
  type SubmitOptions,
} from "./options.js";
import { formatQueryPath } from "./paths.js";
import { OwnerCredentials, StreamCredential } from "./pod-credentials.js";
import type { ClusterStatus, Manifest, Outcome, QueryRequest, QueryStatus, RowPage } from "./protocol.js";
import { QueryStream } from "./query-stream.js";
import { RetryingCall, type ApiRequest } from "./retrying-call.js";
import { ServerSelector } from "./server-selector.js";

/** A client of an ltq cluster. Every call retries on other nodes, and throws an LtqError when it fails for good. */
export class LtqClient {
  readonly #config: ClientConfig;
  readonly #selector: ServerSelector;
  readonly #owners = new OwnerCredentials();

  constructor(options: ClientOptions) {
    this.#config = resolveOptions(options);
    this.#selector = new ServerSelector(this.#config.servers);
  }

  /** Returns the events of a new query, which is submitted when the iteration starts. */
  streamQuery(request: QueryRequest, options: SubmitOptions = {}): QueryStream {
    const idempotencyKey = options.idempotencyKey ?? createRandomKey();
    const credential = new StreamCredential(request.podCredential, this.#owners);
    const source = { request, idempotencyKey, isKeyNew: idempotencyKey !== options.idempotencyKey };
    return new QueryStream(this, this.#createCall(options), source, credential);
  }

  /** Returns the events of an existing query from its first row on, for example after a page reload. */
  resumeQuery(id: string, options: ResumeOptions = {}): QueryStream {
    const credential = new StreamCredential(options.podCredential, this.#owners);
    return new QueryStream(this, this.#createCall(options), { id }, credential);
  }

  getStatus(id: string, options: CallOptions = {}): Promise<QueryStatus> {
    return this.#requestJson({ method: "GET", queryId: id, path: formatQueryPath(id) }, options);
  }

  /** Ends a running query as partial. Its open streams receive `end`. */
  cancelQuery(id: string, options: CallOptions = {}): Promise<QueryStatus> {
    return this.#requestJson({ method: "DELETE", queryId: id, path: formatQueryPath(id) }, options);
  }

  /** Returns the manifest of an ended query, with the entries that match both `outcomes` and `urlPrefix`. */
  getManifest(
    id: string,
    options: CallOptions & { outcomes?: readonly Outcome[]; urlPrefix?: string } = {},
  ): Promise<Manifest> {
    const filter = { outcome: options.outcomes?.join(","), urlPrefix: options.urlPrefix };
    return this.#requestJson({ method: "GET", queryId: id, path: formatQueryPath(id, "/manifest", filter) }, options);
  }

  /** Returns `limit` rows (default 20) of an ended query from index `start` of the final order. */
  getRows(id: string, options: CallOptions & { start?: number; limit?: number } = {}): Promise<RowPage> {
    const range = { start: options.start, limit: options.limit };
    return this.#requestJson({ method: "GET", queryId: id, path: formatQueryPath(id, "/rows", range) }, options);
  }

  /** Requires an operator's token. */
  getClusterStatus(options: CallOptions = {}): Promise<ClusterStatus> {
    return this.#requestJson({ method: "GET", path: "/v1/cluster" }, options);
  }

  #createCall(options: CallOptions): RetryingCall {
    return new RetryingCall(this.#config, this.#selector, this.#owners, options);
  }

  async #requestJson<T>(request: ApiRequest, options: CallOptions): Promise<T> {
    const call = this.#createCall(options);
    for (;;) {
      try {
        return parseJsonBody(await joinChunks(call.sendRequest(request))) as T;
      } catch (error) {
        await call.prepareRetry(error);
      }
    }
  }
}

/** Returns 128 random bits. `crypto.randomUUID` has fewer, and is missing from pages served over plain HTTP. */
function createRandomKey(): string {
  return Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("");
}
