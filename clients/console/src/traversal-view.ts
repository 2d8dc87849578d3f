import type { EndEvent, LtqError, QueryEvent } from "@ltq/client";
import { createBadge, createButton, createDefinitions, createElement, getElement } from "./dom.js";
import { formatSeconds } from "./format.js";
import { TraversalChart, type Sample } from "./traversal-chart.js";

/** Shows a query's state, statistics and chart and, at its end, the label with its reasons. */
export class TraversalView {
  readonly #label = getElement("label", HTMLElement);
  readonly #statistics = getElement("statistics", HTMLElement);
  readonly #explanation = getElement("explanation", HTMLElement);
  readonly #chart = new TraversalChart();
  readonly #onSelectReason: (reason: string) => void;
  #startMs = 0;
  #firstRowMs: number | undefined;
  #rowCount = 0;

  constructor(onSelectReason: (reason: string) => void) {
    this.#onSelectReason = onSelectReason;
    this.resetView("Idle");
  }

  resetView(state: string): void {
    this.#startMs = performance.now();
    this.#firstRowMs = undefined;
    this.#rowCount = 0;
    this.#chart.clearSamples();
    this.#explanation.replaceChildren();
    this.#renderStatistics({ elapsedMs: 0, counts: {} });
    this.#setLabel(createBadge("neutral", state));
  }

  showEvent(event: QueryEvent): void {
    const elapsedMs = performance.now() - this.#startMs;
    if (event.type === "row") {
      this.#firstRowMs ??= elapsedMs;
      this.#rowCount++;
    } else if (event.type === "progress") {
      this.#addSample({ elapsedMs, counts: { ...event.counts, pending: event.documentsPending } });
      this.#setLabel(createBadge("neutral", "Running"));
    } else if (event.type === "end") {
      this.#addSample({ elapsedMs, counts: event.counts });
      this.#explainEnd(event);
    }
  }

  showRetry(cause: LtqError): void {
    this.#setLabel(createBadge("warning", cause.code === "busy" ? "Busy, retrying" : "Reconnecting"));
  }

  showFailure(): void {
    this.#setLabel(createBadge("danger", "Failed"));
  }

  /** The label is a live region: a screen reader announces every replacement. */
  #setLabel(badge: HTMLElement): void {
    if (badge.textContent !== this.#label.textContent) this.#label.replaceChildren(badge);
  }

  #addSample(sample: Sample): void {
    this.#chart.addSample(sample);
    this.#renderStatistics(sample);
  }

  #renderStatistics({ elapsedMs, counts }: Sample): void {
    this.#statistics.replaceChildren(
      ...createDefinitions({
        Rows: this.#rowCount.toLocaleString(),
        "Documents read": (counts.read ?? 0).toLocaleString(),
        "First row": this.#firstRowMs === undefined ? "–" : formatSeconds(this.#firstRowMs),
        Elapsed: formatSeconds(elapsedMs),
      }),
    );
  }

  #explainEnd(end: EndEvent): void {
    const isComplete = end.status === "complete";
    this.#setLabel(isComplete ? createBadge("success", "Complete") : createBadge("warning", "Partial"));
    const summary = isComplete
      ? "No reachable document failed or was skipped."
      : "Partial, because documents failed or were skipped:";
    const reasonButtons = Object.entries(end.reasons).map(([reason, count]) =>
      createButton(`${reason} ${count.toLocaleString()}`, () => this.#onSelectReason(reason)),
    );
    const createNote = (title: string, value: string) =>
      createElement("p", "", title, createElement("code", "", value));
    this.#explanation.replaceChildren(
      createElement("p", "inline-list", summary, ...reasonButtons),
      ...end.unreadSeeds.map((seed) => createNote("Seed not read: ", seed)),
      ...end.unmatchedPatterns.map((pattern) => createNote("No triple matched: ", pattern)),
      ...(end.incompletePatterns ?? []).map(({ pattern, documentCount }) =>
        createNote(`Unread documents (${documentCount.toLocaleString()}) may hide matches of: `, pattern),
      ),
    );
  }
}
