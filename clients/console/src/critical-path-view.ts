import type { CriticalPath, CriticalStep } from "@ltq/client";
import { createElement, createIsolatedText, createTable, getElement, patchChildren, type Content } from "./dom.js";

/** In the order in which a step spends its time. */
const PHASES = [
  { field: "engineMs", className: "in-engine", label: "In ltq" },
  { field: "permitMs", className: "in-queue", label: "Waiting for a permit" },
  { field: "podMs", className: "at-pod", label: "At the pod" },
] as const;

/** Draws the chains of documents behind a query's last row and its end, on one time scale. */
export function showCriticalPath(path: CriticalPath | undefined): void {
  const { lastRow = [], end = [] } = path ?? {};
  const chains: Record<string, CriticalStep[]> =
    JSON.stringify(lastRow) === JSON.stringify(end)
      ? { "the last row and the end": end }
      : { "the last row": lastRow, "the end": end };
  const totalMs = Math.max(1, sumDurations(lastRow), sumDurations(end));
  // An element can be in only one table.
  const createHeadings = () => [
    "Document",
    ...PHASES.map(({ className, label }) => createElement("span", `swatch ${className}`, label)),
    "Timeline",
  ];
  const sections = Object.entries(chains)
    .filter(([, steps]) => steps.length > 0)
    .flatMap(([name, steps]) => [
      createElement("h3", "", `Critical path of ${name}`),
      createTable(createHeadings(), createRows(steps, totalMs)),
    ]);
  patchChildren(getElement("critical-path", HTMLElement), sections);
}

function createRows(steps: readonly CriticalStep[], totalMs: number): Content[][] {
  const createBar = (className: string, durationMs: number) => {
    const bar = createElement("span", className);
    bar.style.width = `${(100 * durationMs) / totalMs}%`;
    return bar;
  };
  let startMs = 0;
  return steps.map((step) => {
    const bars = [createBar("", startMs), ...PHASES.map(({ className, field }) => createBar(className, step[field]))];
    startMs += sumDurations([step]);
    const durations = PHASES.map(({ field }) => `${step[field].toLocaleString()}\u00a0ms`);
    return [createIsolatedText(step.url), ...durations, createElement("div", "timeline", ...bars)];
  });
}

function sumDurations(steps: readonly CriticalStep[]): number {
  return steps.reduce((sum, { engineMs, permitMs, podMs }) => sum + engineMs + permitMs + podMs, 0);
}
