import type { Bindings, LtqClient, LtqError, QueryEvent, QueryRequest, QueryStatus, QueryStream } from "@ltq/client";

/** Bounds the page's memory. A homepage has a few hundred rows. */
export const MAX_ROW_COUNT = 100_000;
/** Buffered events are handled in microtasks, which would otherwise block input and rendering. */
const MAX_TASK_DURATION_MS = 30;

export type RunState = "Running" | "Reconnecting" | "Busy, retrying" | "Cancelling";

export type RunOutcome =
  | { type: "ended" | "withdrawn" }
  | { type: "truncated"; status: QueryStatus | undefined }
  | { type: "failed"; error: unknown };

export interface RunListener {
  onEvent(event: QueryEvent): void;
  onState(state: RunState): void;
  onCancellationFailure(error: unknown): void;
}

/** One execution of a request. Invariant: a cancellation that precedes `accepted` is sent once the id is known. */
export class QueryRun {
  /** Undefined if the run resumes an existing query. */
  readonly request: QueryRequest | undefined;
  readonly #resumedId: string | undefined;
  readonly #client: LtqClient;
  readonly #stream: QueryStream;
  readonly #controller = new AbortController();
  #listener: RunListener | undefined;
  #isCancelling = false;
  #truncatedRows: readonly Bindings[] | undefined;

  /** `source` is a request to submit, or the id of a query to resume. */
  constructor(client: LtqClient, source: QueryRequest | string, listener: RunListener) {
    this.request = typeof source === "string" ? undefined : source;
    this.#resumedId = typeof source === "string" ? source : undefined;
    this.#client = client;
    this.#listener = listener;
    const options = { signal: this.#controller.signal, onRetry: (cause: LtqError) => this.#handleRetry(cause) };
    this.#stream =
      typeof source === "string" ? client.resumeQuery(source, options) : client.streamQuery(source, options);
  }

  /** The id of the query, also before a resume is accepted. */
  get resumableId(): string | undefined {
    return this.id ?? this.#resumedId;
  }

  get id(): string | undefined {
    return this.#stream.id;
  }

  /** The final rows, at most MAX_ROW_COUNT. */
  get rows(): readonly Bindings[] {
    return this.#truncatedRows ?? this.#stream.rows;
  }

  get preview(): readonly Bindings[] {
    return this.#stream.preview ?? [];
  }

  get isCancellable(): boolean {
    return this.#listener !== undefined && !this.#isCancelling;
  }

  /** Submits the request. The listener is not called after the returned promise has resolved. */
  async readEvents(): Promise<RunOutcome> {
    let yieldAtMs = 0;
    try {
      for await (const event of this.#stream) {
        if (event.type === "accepted" && this.#isCancelling) void this.#sendCancellation();
        if (!this.#listener) return { type: "withdrawn" };
        // Only a further row shows that the answer has more than MAX_ROW_COUNT.
        if (event.type === "row" && event.offset === MAX_ROW_COUNT) {
          this.#truncatedRows = this.#stream.rows.toSpliced(event.rank, 1);
          return { type: "truncated", status: await this.cancelQuery() };
        }
        this.#reportState("Running");
        this.#listener.onEvent(event);
        if (event.type === "row" && performance.now() > yieldAtMs) {
          await yieldToBrowser();
          yieldAtMs = performance.now() + MAX_TASK_DURATION_MS;
        }
      }
      return { type: "ended" };
    } catch (error) {
      return this.#controller.signal.aborted ? { type: "withdrawn" } : { type: "failed", error };
    } finally {
      this.#listener = undefined;
    }
  }

  /** An accepted query ends as partial through its stream. */
  async cancelQuery(): Promise<QueryStatus | undefined> {
    if (!this.isCancellable) return undefined;
    this.#isCancelling = true;
    this.#reportState("Cancelling");
    return this.#sendCancellation();
  }

  /** Cancels the query without reporting its remaining events. */
  abandonQuery(): void {
    void this.cancelQuery();
    this.#listener = undefined;
  }

  async #sendCancellation(): Promise<QueryStatus | undefined> {
    try {
      return this.id ? await this.#client.cancelQuery(this.id) : undefined;
    } catch (error) {
      this.#isCancelling = false;
      this.#listener?.onCancellationFailure(error);
      return undefined;
    }
  }

  #handleRetry(cause: LtqError): void {
    if (this.#isCancelling && !this.id) this.#controller.abort();
    else this.#reportState(cause.code === "busy" ? "Busy, retrying" : "Reconnecting");
  }

  #reportState(state: RunState): void {
    this.#listener?.onState(this.#isCancelling ? "Cancelling" : state);
  }
}

/** Unlike a timer, a message is not delayed in a background tab. */
function yieldToBrowser(): Promise<unknown> {
  return new Promise((resolve) => {
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = resolve;
    port2.postMessage(undefined);
  });
}
