import type { LtqClient } from "./client.js";
import { parseJsonObject, splitLines, type Problem } from "./decoding.js";
import { LtqError } from "./error.js";
import { createNextPageRequest, createRefreshRequest, type NextPageOptions, type RefreshOptions } from "./follow-up.js";
import { formatQueryPath, QUERIES_PATH } from "./paths.js";
import type { StreamCredential } from "./pod-credentials.js";
import type {
  AcceptedEvent,
  Bindings,
  EndEvent,
  PodCredential,
  QueryEvent,
  QueryRequest,
  RdfTerm,
  RowEvent,
} from "./protocol.js";
import { RankedList } from "./ranked-list.js";
import type { ApiRequest, RetryingCall } from "./retrying-call.js";
import { watchResult, type WatchOptions, type WatchUpdate } from "./watch.js";

/** The methods are not enumerable, so a result can be cloned and serialized. */
export interface QueryResult
  extends Omit<AcceptedEvent, "type">, Omit<EndEvent, "type">, Pick<QueryStream, "refresh" | "loadNextPage"> {
  /** All rows in final order. */
  rows: readonly Bindings[];
  /**
   * Refreshes the query at intervals, and yields each result whose rows differ from the previous one's. It backs off
   * while the cluster is busy or unavailable, and ends only with the loop, `signal` or a lasting error.
   */
  watch(options?: WatchOptions): AsyncGenerator<WatchUpdate, never>;
}

/** A query to submit, or an existing one. */
type StreamSource = { request: QueryRequest; idempotencyKey: string; isKeyNew: boolean } | { id: string };

type WireEvent = QueryEvent | ({ type: "error" } & Problem);

/**
 * The events of one query, over as many connections as it takes. It can be iterated once.
 * Invariant: `accepted` comes first and once, each row comes once, and the iteration yields `end` or throws.
 */
export class QueryStream implements AsyncIterable<QueryEvent> {
  readonly #client: LtqClient;
  readonly #request: QueryRequest | undefined;
  readonly #call: RetryingCall;
  readonly #credential: StreamCredential;
  readonly #rows = new RankedList<Bindings>();
  #source: StreamSource;
  #preview: readonly Bindings[] | undefined;
  #accepted: AcceptedEvent | undefined;
  #isStarted = false;
  #isSettled = false;

  constructor(client: LtqClient, call: RetryingCall, source: StreamSource, credential: StreamCredential) {
    this.#client = client;
    this.#request = "request" in source ? source.request : undefined;
    this.#credential = credential;
    this.#call = call;
    this.#source = source;
  }

  /** The query's id, from the `accepted` event on. */
  get id(): string | undefined {
    return this.#accepted?.id;
  }

  /** The final rows so far, in ORDER BY order. The array is updated in place. */
  get rows(): readonly Bindings[] {
    return this.#rows.getArray();
  }

  /** The latest preview, until `end`. It has only the first `previewRows` rows, which may include final ones. */
  get preview(): readonly Bindings[] | undefined {
    return this.#preview;
  }

  /** Whether `settled` or `end` has arrived. */
  get isSettled(): boolean {
    return this.#isSettled;
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<QueryEvent, void> {
    if (this.#isStarted) throw new TypeError("a QueryStream can be iterated only once");
    this.#isStarted = true;
    const renewalController = new AbortController();
    try {
      for (;;) {
        try {
          yield* this.#readConnection(renewalController.signal);
          return;
        } catch (error) {
          await this.#call.prepareRetry(error);
        }
      }
    } finally {
      renewalController.abort();
    }
  }

  /** Iterates the stream to its end, and passes each event to `onEvent`. */
  async collectResult(onEvent?: (event: QueryEvent) => void): Promise<QueryResult> {
    for await (const event of this) {
      onEvent?.(event);
      if (event.type === "end" && this.#accepted) return this.#createResult(this.#accepted, event);
    }
    throw new LtqError("invalid_response", "the stream had no accepted event");
  }

  /** Returns a new query that repeats this one, starting from its documents. This one must be accepted, and may still run. */
  refresh(options: RefreshOptions = {}): QueryStream {
    return this.#client.streamQuery(createRefreshRequest(...this.#getSubmission(), options), options);
  }

  /** Like `refresh`, but `parameters` replace those of the same names, and documents are reused by default. */
  loadNextPage(parameters: Record<string, RdfTerm>, options: NextPageOptions = {}): QueryStream {
    return this.#client.streamQuery(createNextPageRequest(...this.#getSubmission(), parameters, options), options);
  }

  #getSubmission(): [request: QueryRequest, id: string] {
    if (!this.#request) throw new TypeError("a resumed query has no request; call streamQuery with its id as previous");
    if (!this.id) throw new TypeError("the query has no id before its accepted event");
    return [this.#request, this.id];
  }

  #createResult(accepted: AcceptedEvent, end: EndEvent): QueryResult {
    const result: QueryResult = {
      ...accepted,
      ...end,
      rows: this.rows,
      refresh: (options) => this.refresh(options),
      loadNextPage: (parameters, options) => this.loadNextPage(parameters, options),
      watch: (options = {}) => watchResult(this.#client, result, options),
    };
    const hidden = { enumerable: false };
    return Object.defineProperties(result, { refresh: hidden, loadNextPage: hidden, watch: hidden });
  }

  /** Returns after `end`, and otherwise throws. */
  async *#readConnection(renewalSignal: AbortSignal): AsyncGenerator<QueryEvent, void> {
    const isResume = "id" in this.#source;
    const request = await this.#createRequest();
    const lines = splitLines(this.#call.sendRequest({ ...request, isEventStream: true, isResume }));
    for await (const line of lines) {
      const event = parseJsonObject(line) as WireEvent;
      if (event.type === "error") throw new LtqError(event.code, event.detail);
      if (event.type !== "accepted") this.#call.resetBackoff();
      // Reading the end of the body keeps the connection reusable. The result is valid even if that fails.
      if (event.type === "end") await lines.next().catch(() => undefined);
      this.#call.throwIfAborted();
      if (this.#applyEvent(event)) yield event;
      if (event.type === "end") return;
      if (this.id && this.#credential.isPollDue) void this.#renewCredential(this.id, renewalSignal);
    }
    throw new LtqError("unavailable", `the event stream was cut at offset ${this.#rows.length}`);
  }

  /** A renewal is a resume on a connection of its own, so neither its delay nor its failure affects the stream. */
  #renewCredential(queryId: string, signal: AbortSignal): Promise<void> {
    const call = this.#call.createSideCall(signal);
    return this.#credential.pollRenewal(call, async (podCredential) => {
      const request = { ...this.#createResume(queryId, podCredential), isEventStream: true, isResume: true };
      for (;;) {
        try {
          for await (const line of splitLines(call.sendRequest(request))) {
            if ((parseJsonObject(line) as WireEvent).type === "accepted") return;
          }
          throw new LtqError("unavailable", "the renewal had no accepted event");
        } catch (error) {
          await call.prepareRetry(error);
        }
      }
    });
  }

  async #createRequest(): Promise<ApiRequest> {
    if ("id" in this.#source) {
      const { id } = this.#source;
      return this.#createResume(id, await this.#credential.selectForResume(this.#call, id));
    }
    const { request, idempotencyKey, isKeyNew } = this.#source;
    this.#source.isKeyNew = false;
    const { podCredential, owner } = await this.#credential.selectForSubmission(this.#call);
    return { method: "POST", path: QUERIES_PATH, body: { ...request, podCredential }, idempotencyKey, isKeyNew, owner };
  }

  #createResume(queryId: string, podCredential: PodCredential | undefined): ApiRequest {
    const path = formatQueryPath(queryId, "/results", { offset: this.#rows.length });
    return podCredential
      ? { method: "POST", path, queryId, body: { podCredential } }
      : { method: "GET", path, queryId };
  }

  /** Returns false for an event that the caller must not see: a repeated `accepted` or `settled`, or one of an unknown type. */
  #applyEvent(event: QueryEvent): boolean {
    switch (event.type) {
      case "accepted":
        if (this.#accepted) return false;
        this.#accepted = event;
        this.#source = { id: event.id };
        this.#credential.recordAcceptance(event.id);
        return true;
      case "row":
        this.#insertRow(event);
        return true;
      case "preview":
        this.#preview = event.rows;
        return true;
      case "progress":
        return true;
      case "settled":
        if (this.#isSettled) return false;
        return (this.#isSettled = true);
      case "end":
        this.#isSettled = true;
        this.#requireRowCount("rowCount", event.rowCount);
        this.#preview = undefined;
        return true;
      default:
        return false;
    }
  }

  #insertRow({ offset, rank, bindings }: RowEvent): void {
    this.#requireRowCount("offset", offset);
    if (!(rank >= 0 && rank <= offset)) {
      throw new LtqError("invalid_response", `expected rank in [0, ${offset}], got ${rank}`);
    }
    this.#rows.insertElement(rank, bindings);
  }

  #requireRowCount(field: string, value: number): void {
    if (value !== this.#rows.length) {
      throw new LtqError("invalid_response", `expected ${field} ${this.#rows.length}, got ${value}`);
    }
  }
}
