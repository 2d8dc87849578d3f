import type { OutcomeCounts } from "@ltq/client";
import { createElement, getElement } from "./dom.js";
import { formatSeconds } from "./format.js";

/** In stacking order, from the bottom. */
const SERIES = ["read", "redirected", "denied", "absent", "not_rdf", "failed", "skipped", "pending"] as const;
const MARGIN_PX = { top: 8, right: 16, bottom: 20, left: 52 };
const MAX_SAMPLE_COUNT = 1000;

export interface Sample {
  elapsedMs: number;
  counts: OutcomeCounts & { pending?: number };
}

const INITIAL_SAMPLE: Sample = { elapsedMs: 0, counts: {} };

/** A stacked area chart of the documents by outcome over time. Its legend has the latest counts. */
export class TraversalChart {
  readonly #svg = getElement("chart", SVGSVGElement);
  readonly #legend = getElement("legend", HTMLElement);
  #samples = [INITIAL_SAMPLE];

  constructor() {
    new ResizeObserver(() => this.#renderChart()).observe(this.#svg);
  }

  clearSamples(): void {
    this.#samples = [];
    this.addSample(INITIAL_SAMPLE);
  }

  addSample(sample: Sample): void {
    if (this.#samples.length >= MAX_SAMPLE_COUNT) this.#samples = this.#samples.filter((_, index) => index % 2 === 0);
    this.#samples.push(sample);
    this.#renderChart();
    this.#legend.replaceChildren(
      ...SERIES.filter((name) => name === "read" || sample.counts[name]).map((name) =>
        createElement(
          "li",
          `swatch ${name}`,
          `${name} `,
          createElement("b", "", (sample.counts[name] ?? 0).toLocaleString()),
        ),
      ),
    );
  }

  #renderChart(): void {
    const { width, height } = this.#svg.getBoundingClientRect();
    const maxMs = Math.max(1000, ...this.#samples.map((sample) => sample.elapsedMs));
    const maxCount = Math.max(5, ...this.#samples.map((sample) => sumSeries(sample, SERIES.length)));
    const scaleX = (elapsedMs: number) =>
      MARGIN_PX.left + (elapsedMs / maxMs) * (width - MARGIN_PX.left - MARGIN_PX.right);
    const scaleY = (count: number) =>
      MARGIN_PX.top + (1 - count / maxCount) * (height - MARGIN_PX.top - MARGIN_PX.bottom);
    const listPoints = (seriesCount: number) =>
      this.#samples.map((sample) => `${scaleX(sample.elapsedMs)},${scaleY(sumSeries(sample, seriesCount))}`);

    const countAxis = listTicks(maxCount, 5).flatMap((count) => [
      createSvgElement("line", { x1: scaleX(0), x2: scaleX(maxMs), y1: scaleY(count), y2: scaleY(count) }),
      createSvgElement(
        "text",
        { x: scaleX(0) - 6, y: scaleY(count) + 4, "text-anchor": "end" },
        count.toLocaleString(),
      ),
    ]);
    const timeAxis = listTicks(maxMs, 8).map((elapsedMs) =>
      createSvgElement(
        "text",
        { x: scaleX(elapsedMs), y: height - 4, "text-anchor": "middle" },
        formatSeconds(elapsedMs),
      ),
    );
    const areas = SERIES.map((name, index) =>
      createSvgElement("polygon", {
        class: name,
        points: [...listPoints(index + 1), ...listPoints(index).reverse()].join(" "),
      }),
    );
    this.#svg.replaceChildren(...countAxis, ...timeAxis, ...areas);
  }
}

function sumSeries(sample: Sample, seriesCount: number): number {
  return SERIES.slice(0, seriesCount).reduce((sum, name) => sum + (sample.counts[name] ?? 0), 0);
}

/** Returns the multiples of a step up to `maximum`. The step is 1, 2 or 5 times a power of ten. */
function listTicks(maximum: number, maxIntervalCount: number): number[] {
  const minStep = maximum / maxIntervalCount;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minStep) ?? 10);
  return Array.from({ length: Math.floor(maximum / step) + 1 }, (_, index) => index * step);
}

function createSvgElement(tag: string, attributes: Record<string, string | number>, text = ""): SVGElement {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.textContent = text;
  return element;
}
