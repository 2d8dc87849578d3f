import type { LtqClient, QueryRequest, QueryStream } from "@ltq/client";
import { getElement } from "./dom.js";
import { formatError } from "./format.js";
import { ManifestView } from "./manifest-view.js";
import { ResultsView } from "./results-view.js";
import { TraversalView } from "./traversal-view.js";

const PLAN_PLACEHOLDER = "The plan is loaded when a query ends.";

/** Runs one query at a time and passes its events to the views. A new query cancels the previous one. */
export class QueryRunner {
  readonly #client: LtqClient;
  readonly #cancelButton = getElement("cancel", HTMLButtonElement);
  readonly #errorMessage = getElement("query-error", HTMLElement);
  readonly #plan = getElement("plan", HTMLElement);
  readonly #results = new ResultsView();
  readonly #manifest = new ManifestView();
  readonly #traversal = new TraversalView((reason) => this.#manifest.showReason(reason));
  #controller = new AbortController();
  #runningStream: QueryStream | undefined;

  constructor(client: LtqClient) {
    this.#client = client;
    this.#plan.textContent = PLAN_PLACEHOLDER;
    this.#cancelButton.addEventListener("click", () => this.#cancelQuery());
  }

  async runQuery(request: QueryRequest): Promise<void> {
    this.#cancelQuery();
    this.#controller.abort();
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    const stream = this.#client.streamQuery(request, { signal, onRetry: (cause) => this.#traversal.showRetry(cause) });
    this.#resetViews(stream);
    try {
      await this.#showEvents(stream, signal);
      if (stream.id) await this.#loadDetails(stream.id, signal);
    } catch (error) {
      if (!signal.aborted) this.#showError(formatError(error));
    }
  }

  #resetViews(stream: QueryStream): void {
    this.#errorMessage.textContent = "";
    this.#plan.textContent = PLAN_PLACEHOLDER;
    this.#results.setStream(stream);
    this.#manifest.resetView();
    this.#traversal.resetView("Running");
  }

  async #showEvents(stream: QueryStream, signal: AbortSignal): Promise<void> {
    this.#setRunningStream(stream);
    try {
      for await (const event of stream) {
        this.#traversal.showEvent(event);
        this.#results.showEvent(event);
        if (event.type === "end") this.#manifest.setFilterOptions(event.counts, event.reasons);
      }
    } catch (error) {
      if (!signal.aborted) this.#traversal.showFailure();
      throw error;
    } finally {
      if (this.#runningStream === stream) this.#setRunningStream(undefined);
    }
  }

  async #loadDetails(id: string, signal: AbortSignal): Promise<void> {
    this.#manifest.setEntries((await this.#client.getManifest(id, { signal })).documents);
    const { node = "unknown", explanation = "" } = await this.#client.getStatus(id, { signal });
    this.#plan.textContent = `Query: ${id}\nNode: ${node}\n\n${explanation}`;
  }

  #showError(message: string): void {
    this.#errorMessage.textContent = message;
    this.#errorMessage.scrollIntoView({ block: "center" });
  }

  #setRunningStream(stream: QueryStream | undefined): void {
    this.#runningStream = stream;
    this.#cancelButton.disabled = !stream;
  }

  /** An accepted query ends as partial through its stream. Before that, only the submission can be aborted. */
  #cancelQuery(): void {
    if (this.#runningStream?.id) {
      this.#client.cancelQuery(this.#runningStream.id).catch((error: unknown) => {
        this.#showError(`The cancellation failed. ${formatError(error)}`);
      });
    } else if (this.#runningStream) {
      this.#controller.abort();
      this.#traversal.resetView("Cancelled");
    }
  }
}
