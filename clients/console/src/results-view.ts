import type { AcceptedEvent, QueryEvent, RdfTerm } from "@ltq/client";
import { listTerms } from "./answer.js";
import { createIsolatedText, createLink, createTable, getElement, patchChildren, type Content } from "./dom.js";
import { ExportControls } from "./export-controls.js";
import { createPostElement, groupPosts, isFeedQuery } from "./feed.js";
import { formatCount } from "./format.js";
import { PreviewMerger, type MergedRows } from "./preview-merger.js";
import type { QueryRun } from "./query-run.js";

const PAGE_SIZE = 50;
const RENDER_INTERVAL_MS = 100;

/** An ASK without a row is false only if every reachable document was read. */
const NO_MATCH_TEXTS = {
  running: "No match yet.",
  complete: "The answer is false.",
  partial: "No match in the documents read. The unread ones may have one.",
};

/** Shows the first pages of a stream's final and provisional rows as a feed or a table. */
export class ResultsView {
  readonly #container = getElement("results", HTMLElement);
  readonly #note = getElement("results-note", HTMLElement);
  readonly #tableOption = getElement("table-option", HTMLElement);
  readonly #tableCheckbox = getElement("show-table", HTMLInputElement);
  readonly #moreButton = getElement("show-more", HTMLButtonElement);
  readonly #exportControls = new ExportControls();
  #query: { run: QueryRun; accepted: AcceptedEvent; merger: PreviewMerger } | undefined;
  #state: keyof typeof NO_MATCH_TEXTS = "running";
  #visibleCount = PAGE_SIZE;
  #renderTimer: number | undefined;

  constructor() {
    this.#tableCheckbox.addEventListener("change", () => this.#renderResults());
    this.#moreButton.addEventListener("click", () => {
      this.#visibleCount += PAGE_SIZE;
      this.#renderResults();
    });
  }

  resetView(note: string): void {
    this.#query = undefined;
    this.#state = "running";
    this.#visibleCount = PAGE_SIZE;
    this.#container.replaceChildren();
    this.#note.textContent = note;
    this.#tableOption.hidden = true;
    this.#moreButton.hidden = true;
    this.#exportControls.setAnswer(undefined);
  }

  showEvent(event: QueryEvent, run: QueryRun): void {
    if (event.type === "accepted") {
      this.#query = { run, accepted: event, merger: new PreviewMerger(event.variables) };
    }
    if (event.type === "row") this.#query?.merger.addFinalRow(event.bindings);
    if (event.type === "end") {
      this.#state = event.status;
      this.#renderResults();
    } else if (event.type !== "progress") {
      this.#renderTimer ??= window.setTimeout(() => this.#renderResults(), RENDER_INTERVAL_MS);
    }
  }

  /** Keeps the final rows of a stream that stopped without an `end` event. */
  showInterruption(): void {
    this.#state = "partial";
    this.#renderResults();
  }

  #renderResults(): void {
    clearTimeout(this.#renderTimer);
    this.#renderTimer = undefined;
    if (!this.#query) return;
    const { run, accepted, merger } = this.#query;
    const isComplete = this.#state === "complete";
    if (accepted.form === "ask") {
      const hasMatch = run.rows.length > 0;
      // No export format has a value for an unknown answer.
      this.#exportControls.setAnswer(hasMatch || isComplete ? { ...accepted, rows: run.rows, isComplete } : undefined);
      this.#note.textContent = hasMatch ? "The answer is true." : NO_MATCH_TEXTS[this.#state];
      return;
    }
    const merged = merger.mergeRows(run.rows, this.#state === "running" ? run.preview : []);
    this.#exportControls.setAnswer({ ...accepted, rows: merged.rows, isComplete });
    const isFeed = isFeedQuery(accepted.variables);
    const postCount = isFeed && !this.#tableCheckbox.checked ? this.#renderFeed(merged) : undefined;
    if (postCount === undefined) this.#renderTable(accepted.variables, merged);
    this.#tableOption.hidden = !isFeed;
    this.#moreButton.hidden = (postCount ?? merged.rows.length) <= this.#visibleCount;
    this.#note.textContent =
      (postCount === undefined ? "" : `${formatCount(postCount, "post")} in `) +
      formatCount(merged.rows.length, "row") +
      (merged.provisionalRows.size > 0 ? `, ${merged.provisionalRows.size} provisional` : "");
  }

  /** Returns the number of posts. */
  #renderFeed(merged: MergedRows): number {
    const posts = groupPosts(merged);
    patchChildren(this.#container, posts.slice(0, this.#visibleCount).map(createPostElement));
    return posts.length;
  }

  #renderTable(variables: readonly string[], { rows, provisionalRows }: MergedRows): void {
    const visibleRows = rows.slice(0, this.#visibleCount);
    const table = createTable(
      variables.map((name) => `?${name}`),
      visibleRows.map((row) => listTerms(row, variables).map(createTermCell)),
    );
    const rowElements = table.querySelectorAll("tbody tr");
    visibleRows.forEach((row, index) => rowElements[index]?.classList.toggle("provisional", provisionalRows.has(row)));
    patchChildren(this.#container, [table]);
  }
}

function createTermCell(term: RdfTerm | undefined): Content {
  switch (term?.type) {
    case undefined:
      return "";
    case "uri":
      return createLink(term.value);
    case "bnode":
      return `_:${term.value}`;
    case "literal":
      return Object.assign(createIsolatedText(term.value), { title: term["xml:lang"] ?? term.datatype ?? "" });
  }
}
