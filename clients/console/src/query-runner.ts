import { LtqError, type LtqClient, type QueryRequest } from "@ltq/client";
import { DetailLoader } from "./detail-loader.js";
import { getElement } from "./dom.js";
import { createErrorNotice } from "./error-notice.js";
import { formatError } from "./format.js";
import { ManifestView } from "./manifest-view.js";
import { showPlan } from "./plan-view.js";
import type { QueryForm } from "./query-form.js";
import { QueryRun, type RunOutcome, type RunState } from "./query-run.js";
import { ResultsView } from "./results-view.js";
import { TraversalView } from "./traversal-view.js";

/** These end a stream, but not its query. */
const RESUMABLE_CODES = ["unavailable", "invalid_token"];
const RESUME_ADVICE = "Retry resumes the query. So does “Resume” with its id, in the console of any node.";

/** Runs one query at a time and passes its events to the views. A different request cancels the running one. */
export class QueryRunner {
  readonly #form: QueryForm;
  readonly #cancelButton = getElement("cancel", HTMLButtonElement);
  readonly #errorContainer = getElement("query-error", HTMLElement);
  readonly #idInput = getElement("query-id", HTMLInputElement);
  readonly #results = new ResultsView();
  readonly #manifest = new ManifestView();
  readonly #traversal = new TraversalView((reason) => this.#manifest.showReason(reason));
  readonly #manifestLoader = new DetailLoader(
    "manifest",
    (id, options) => this.#client.getManifest(id, options),
    (manifest) => this.#manifest.setEntries(manifest.documents),
    () => this.#manifest.clearEntries(),
  );
  readonly #planLoader = new DetailLoader("plan", (id, options) => this.#client.getStatus(id, options), showPlan);
  #client: LtqClient;
  #source: QueryRequest | string | undefined;
  #run: QueryRun | undefined;
  /** The current user's last accepted query. */
  #previousId: string | undefined;

  constructor(client: LtqClient, form: QueryForm) {
    this.#client = client;
    this.#form = form;
    this.#cancelButton.addEventListener("click", () => this.#cancelQuery());
    getElement("resume-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      void this.runQuery(this.#idInput.value.trim());
    });
  }

  /** Cancels the previous user's query, with that user's client, and removes all that the page shows of it. */
  changeUser(client: LtqClient): void {
    this.#client = client;
    const run = this.#run;
    this.#run = this.#previousId = undefined;
    run?.abandonQuery();
    this.#errorContainer.replaceChildren();
    this.#idInput.value = "";
    this.#cancelButton.disabled = true;
    this.#results.resetView("Run a query to see its rows as they are found.");
    this.#traversal.showIdle();
    this.#manifest.resetView();
    this.#manifestLoader.showPlaceholder("Run a query to see the documents that it reaches.");
    showPlan(undefined);
    this.#planLoader.showPlaceholder("Run a query to see its plan.");
  }

  /** `source` is a request to submit, or the id of a query to resume. */
  async runQuery(source: QueryRequest | string): Promise<void> {
    const isResume = typeof source === "string";
    if (this.#run?.isCancellable && JSON.stringify(this.#source) === JSON.stringify(source)) return;
    this.#source = source;
    this.#run?.abandonQuery();
    this.#resetViews(!isResume && this.#run?.request?.query === source.query);
    const run: QueryRun = new QueryRun(this.#client, isResume ? source : this.#addPrevious(source), {
      onEvent: (event) => {
        this.#traversal.showEvent(event);
        this.#results.showEvent(event, run);
        if (event.type === "accepted") {
          this.#previousId = event.id;
          void this.#planLoader.loadDetail(event.id);
        }
        if (event.type === "end") this.#manifest.setFilterOptions(event.counts, event.reasons);
      },
      onState: (state) => this.#showState(state),
      onCancellationFailure: (error) =>
        this.#showError(`The cancellation failed. ${formatError(error)}`, () => this.#cancelQuery()),
    });
    this.#run = run;
    const outcome = await run.readEvents();
    if (this.#run === run) this.#showOutcome(run, outcome);
  }

  /** `reuseSeconds` refers to the last run, and is invalid without one. */
  #addPrevious(request: QueryRequest): QueryRequest {
    if (request.reuseSeconds === undefined) return request;
    return this.#previousId ? { ...request, previous: this.#previousId } : { ...request, reuseSeconds: undefined };
  }

  #cancelQuery(): void {
    this.#errorContainer.replaceChildren();
    void this.#run?.cancelQuery();
  }

  #resetViews(isRerun: boolean): void {
    this.#errorContainer.replaceChildren();
    this.#results.resetView("No rows received.");
    this.#traversal.resetView();
    this.#showState("Running");
    if (!isRerun) this.#manifest.resetView();
    this.#manifestLoader.showPlaceholder(
      this.#manifest.hasEntries()
        ? "This is the manifest of the previous run, until the query ends."
        : "The manifest appears when the query ends.",
    );
    showPlan(undefined);
    this.#planLoader.showPlaceholder("The plan appears when the query is accepted.");
  }

  #showState(state: RunState): void {
    this.#traversal.showState(state);
    this.#cancelButton.disabled = state === "Cancelling";
  }

  #showOutcome({ id, resumableId, request }: QueryRun, outcome: RunOutcome): void {
    this.#cancelButton.disabled = true;
    if (outcome.type !== "ended") {
      this.#results.showInterruption();
      this.#traversal.showInterruption(outcome);
    }
    if (outcome.type === "failed") {
      const message = this.#form.diagnoseError(outcome.error, request);
      const isInterrupted = outcome.error instanceof LtqError && RESUMABLE_CODES.includes(outcome.error.code);
      if (resumableId && (isInterrupted || !request)) {
        this.#idInput.value = resumableId;
        this.#showError(
          isInterrupted ? `${message}. ${RESUME_ADVICE}` : message,
          () => void this.runQuery(resumableId),
        );
      } else {
        this.#showError(message, () => this.#form.submitForm());
      }
    }
    if (id) void this.#planLoader.loadDetail(id);
    else this.#planLoader.showPlaceholder("The query was not accepted, so it has no plan.");
    if (id && outcome.type !== "failed") {
      void this.#manifestLoader.loadDetail(id);
    } else {
      this.#manifest.resetView();
      this.#manifestLoader.showPlaceholder(`The query ${id ? "failed" : "was not accepted"}, so it has no manifest.`);
    }
  }

  #showError(message: string, onRetry: () => void): void {
    this.#errorContainer.replaceChildren(createErrorNotice(message, this.#run?.resumableId, onRetry));
    this.#errorContainer.scrollIntoView({ block: "nearest" });
  }
}
