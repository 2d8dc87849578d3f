import type { ManifestEntry } from "@ltq/client";
import { createButton, createDefinitions, createElement, getElement } from "./dom.js";
import { formatCount } from "./format.js";
import { VirtualList } from "./virtual-list.js";

/** Generated pages can form a chain as long as the manifest. */
const MAX_CHAIN_LENGTH = 50;

/** Shows a manifest with filters, and the fields and discovery chain of the selected entry. */
export class ManifestView {
  readonly #urlFilter = getElement("url-filter", HTMLInputElement);
  readonly #outcomeFilter = getElement("outcome-filter", HTMLSelectElement);
  readonly #reasonFilter = getElement("reason-filter", HTMLSelectElement);
  readonly #note = getElement("manifest-note", HTMLElement);
  readonly #details = getElement("entry-details", HTMLElement);
  readonly #list = new VirtualList(getElement("manifest-list", HTMLElement), createCells, (entry) =>
    this.#showEntry(entry),
  );
  #entriesByUrl: Map<string, ManifestEntry> | undefined;

  constructor() {
    getElement("manifest-filters", HTMLElement).addEventListener("input", () => this.#applyFilters());
    this.resetView();
  }

  resetView(): void {
    this.#entriesByUrl = undefined;
    this.#urlFilter.value = "";
    this.#note.textContent = "The manifest is loaded when a query ends.";
    this.#list.setItems([]);
    this.#details.replaceChildren();
    this.setFilterOptions({}, {});
  }

  setFilterOptions(outcomeCounts: Record<string, number>, reasonCounts: Record<string, number>): void {
    this.#outcomeFilter.replaceChildren(new Option("All outcomes", ""), ...createOptions(outcomeCounts));
    this.#reasonFilter.replaceChildren(new Option("All reasons", ""), ...createOptions(reasonCounts));
  }

  setEntries(entries: readonly ManifestEntry[]): void {
    this.#entriesByUrl = new Map(entries.map((entry) => [entry.url, entry]));
    this.#applyFilters();
  }

  /** Opens the manifest with only the entries that have `reason`. */
  showReason(reason: string): void {
    getElement("manifest-tab", HTMLElement).click();
    this.#urlFilter.value = "";
    this.#outcomeFilter.value = "";
    this.#reasonFilter.value = reason;
    this.#reasonFilter.focus();
    this.#applyFilters();
  }

  #applyFilters(): void {
    if (!this.#entriesByUrl) return;
    // Manifest URLs have no fragment, so a pasted WebID finds its document.
    const urlText = this.#urlFilter.value.trim().replace(/#.*/, "").toLowerCase();
    const outcome = this.#outcomeFilter.value;
    const reason = this.#reasonFilter.value;
    const matches = [...this.#entriesByUrl.values()].filter(
      (entry) =>
        (!outcome || entry.outcome === outcome) &&
        (!reason || ("reason" in entry && entry.reason === reason)) &&
        entry.url.toLowerCase().includes(urlText),
    );
    this.#note.textContent = `${matches.length.toLocaleString()} of ${formatCount(this.#entriesByUrl.size, "document")}`;
    this.#list.setItems(matches);
    this.#details.replaceChildren();
  }

  #showEntry(entry: ManifestEntry): void {
    const chain = this.#traceDiscovery(entry);
    const steps = chain.map((step) =>
      createElement(
        "li",
        "",
        createButton(step.url, () => this.#showAncestor(step)),
      ),
    );
    const chainTitle = chain[0]?.discoveredFrom
      ? `Discovery chain, last ${chain.length} steps`
      : "Discovery chain from the seed";
    const createSection = (title: string, body: HTMLElement) =>
      createElement("div", "", createElement("h3", "", title), body);
    this.#details.replaceChildren(
      createSection("Entry", createElement("dl", "", ...createDefinitions(entry))),
      createSection(chainTitle, createElement("ol", "", ...steps)),
    );
  }

  #showAncestor(entry: ManifestEntry): void {
    this.#showEntry(entry);
    this.#details.querySelector<HTMLElement>("li:last-child button")?.focus();
  }

  /** Returns the ancestors of `entry` by `discoveredFrom`, followed by `entry`. */
  #traceDiscovery(entry: ManifestEntry): ManifestEntry[] {
    const chain = [];
    let step: ManifestEntry | undefined = entry;
    while (step && chain.length < MAX_CHAIN_LENGTH) {
      chain.push(step);
      step = this.#entriesByUrl?.get(step.discoveredFrom ?? "");
    }
    return chain.reverse();
  }
}

function createOptions(counts: Record<string, number>): HTMLOptionElement[] {
  return Object.entries(counts)
    .filter(([, count]) => count > 0)
    .map(([name, count]) => new Option(`${name} (${count.toLocaleString()})`, name));
}

function createCells(entry: ManifestEntry): HTMLElement[] {
  return [
    createElement("span", `swatch ${entry.outcome}`, entry.outcome),
    createElement("code", "", entry.url),
    createElement("span", "muted", summarizeEntry(entry)),
  ];
}

function summarizeEntry(entry: ManifestEntry): string {
  if ("reason" in entry && entry.reason) return entry.reason;
  if ("httpStatus" in entry) return `HTTP ${entry.httpStatus}`;
  return "access" in entry ? entry.access : "";
}
