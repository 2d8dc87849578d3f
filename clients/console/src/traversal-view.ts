import type { EndEvent, QueryEvent } from "@ltq/client";
import { createBadge, createButton, createDefinitions, createElement, getElement } from "./dom.js";
import { formatCount, formatSeconds } from "./format.js";
import { MAX_ROW_COUNT, type RunOutcome, type RunState } from "./query-run.js";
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
  #settledMs: number | undefined;
  #reusedCount: number | undefined;
  #rowCount = 0;
  #isAsk = false;
  #latestSample: Sample = { elapsedMs: 0, counts: {} };

  constructor(onSelectReason: (reason: string) => void) {
    this.#onSelectReason = onSelectReason;
    this.showIdle();
  }

  showIdle(): void {
    this.resetView();
    this.#setLabel(createBadge("neutral", "Idle"));
  }

  resetView(): void {
    this.#startMs = performance.now();
    this.#firstRowMs = this.#settledMs = this.#reusedCount = undefined;
    this.#rowCount = 0;
    this.#chart.clearSamples();
    this.#explanation.replaceChildren();
    this.#renderStatistics({ elapsedMs: 0, counts: {} });
  }

  showEvent(event: QueryEvent): void {
    const elapsedMs = performance.now() - this.#startMs;
    if (event.type === "accepted") {
      this.#isAsk = event.form === "ask";
    } else if (event.type === "row") {
      this.#firstRowMs ??= elapsedMs;
      this.#rowCount++;
    } else if (event.type === "progress") {
      this.#addSample({ elapsedMs, counts: { ...event.counts, pending: event.documentsPending } });
    } else if (event.type === "settled") {
      this.#settledMs = elapsedMs;
      if (this.#label.textContent === "Running") this.showState("Running");
      this.#renderStatistics({ ...this.#latestSample, elapsedMs });
    } else if (event.type === "end") {
      this.#reusedCount = event.counts.reused;
      this.#addSample({ elapsedMs, counts: event.counts });
      this.#explainEnd(event);
    }
  }

  showState(state: RunState): void {
    const text = state === "Running" && this.#settledMs !== undefined ? "Settled, waiting for stragglers" : state;
    this.#setLabel(createBadge(state === "Running" || state === "Cancelling" ? "neutral" : "warning", text));
  }

  /** Labels a stream that stopped without an `end` event. */
  showInterruption(outcome: RunOutcome): void {
    const sample = { ...this.#latestSample, elapsedMs: performance.now() - this.#startMs };
    this.#renderStatistics(sample);
    if (outcome.type === "truncated") {
      // The rows may have preceded every progress event.
      if (outcome.status) {
        this.#addSample({ ...sample, counts: { ...sample.counts, read: outcome.status.documentsRead } });
      }
      this.#setLabel(createBadge("warning", "Truncated"));
      this.#explanation.textContent = `The console cancels a query after ${formatCount(MAX_ROW_COUNT, "row")}. Add a LIMIT, or run it with “ltq query”.`;
    } else {
      this.#setLabel(outcome.type === "failed" ? createBadge("danger", "Failed") : createBadge("neutral", "Cancelled"));
    }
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
    this.#latestSample = { elapsedMs, counts };
    this.#statistics.replaceChildren(
      ...createDefinitions({
        Rows: this.#rowCount.toLocaleString(),
        "Documents read": (counts.read ?? 0).toLocaleString(),
        ...(this.#reusedCount === undefined ? {} : { Reused: this.#reusedCount.toLocaleString() }),
        "First row": this.#firstRowMs === undefined ? "–" : formatSeconds(this.#firstRowMs),
        Settled: this.#settledMs === undefined ? "–" : formatSeconds(this.#settledMs),
        Elapsed: formatSeconds(elapsedMs),
      }),
    );
  }

  /** Returns the label and its summary. Documents that a satisfied LIMIT or ASK did not need are no loss. */
  #describeEnd({ status, counts, reasons }: EndEvent): [HTMLElement, string] {
    if (status === "complete") {
      const summary =
        (counts.failed ?? 0) + (counts.skipped ?? 0) > 0
          ? "Only speculative documents failed or were skipped. The answer does not need them."
          : "No reachable document failed or was skipped.";
      return [createBadge("success", "Complete"), summary];
    }
    if (!isLimitOnlyReason(reasons)) return [createBadge("warning", "Partial"), "Documents failed or were skipped:"];
    const label = createBadge("success", this.#isAsk ? "Match found" : "Limit reached");
    return [label, "The answer did not need the remaining documents:"];
  }

  #explainEnd(end: EndEvent): void {
    const [label, summary] = this.#describeEnd(end);
    this.#setLabel(label);
    const reasonButtons = Object.entries(end.reasons).map(([reason, count]) =>
      createButton(`${reason} ${count.toLocaleString()}`, () => this.#onSelectReason(reason)),
    );
    const createNote = (title: string, value: string) =>
      createElement("p", "", title, createElement("code", "", value));
    this.#explanation.replaceChildren(
      createElement("p", "inline-list", summary, ...reasonButtons),
      ...end.unreadSeeds.map((seed) => createNote("Seed not read: ", seed)),
      ...end.unmatchedPatterns.map((pattern) => createNote("No triple matched: ", pattern)),
      ...(end.hints ?? []).map((hint) => createElement("p", "", hint)),
    );
    if (!end.incompletePatterns?.length || isLimitOnlyReason(end.reasons)) return;
    const notes = end.incompletePatterns.map(({ pattern, documentCount }) =>
      createNote(`${formatCount(documentCount, "document")}: `, pattern),
    );
    const title = `Unread documents may hide matches of ${formatCount(notes.length, "pattern")}`;
    this.#explanation.append(createElement("details", "", createElement("summary", "muted", title), ...notes));
  }
}

function isLimitOnlyReason(reasons: EndEvent["reasons"]): boolean {
  return Object.keys(reasons).join() === "limit_reached";
}
