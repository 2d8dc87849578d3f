import type { ManifestEntry } from "@ltq/client";
import { createButton, createDefinitions, createElement, createIsolatedText, getElement } from "./dom.js";
import { formatCount } from "./format.js";
import { filterByUrl } from "./url-filter.js";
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
  readonly #list = new VirtualList(getElement("manifest-list", HTMLElement), createCells, (entry) => {
    this.#showEntry(entry);
    this.#details.scrollIntoView({ block: "nearest" });
  });
  readonly #clearButton = getElement("clear-filters", HTMLButtonElement);
  #selectedUrl: string | undefined;
  #entriesByUrl: Map<string, ManifestEntry> | undefined;

  constructor() {
    getElement("manifest-filters", HTMLElement).addEventListener("input", () => this.#applyFilters());
    this.#clearButton.addEventListener("click", () => {
      this.#outcomeFilter.value = this.#reasonFilter.value = "";
      this.#applyFilters();
      this.#urlFilter.focus();
    });
    this.resetView();
  }

  resetView(): void {
    this.#entriesByUrl = undefined;
    this.#urlFilter.value = "";
    this.#selectedUrl = undefined;
    this.setFilterOptions({}, {});
    this.#applyFilters();
  }

  /** Keeps the filters. */
  clearEntries(): void {
    this.#entriesByUrl = undefined;
    this.#renderMatches();
  }

  hasEntries(): boolean {
    return this.#entriesByUrl !== undefined;
  }

  setFilterOptions(outcomeCounts: Record<string, number>, reasonCounts: Record<string, number>): void {
    replaceOptions(this.#outcomeFilter, "All outcomes", outcomeCounts);
    replaceOptions(this.#reasonFilter, "All reasons", reasonCounts);
  }

  /** Keeps the filters, scroll position and selection. Sorting by URL gives each run of a query the same order. */
  setEntries(entries: readonly ManifestEntry[]): void {
    const sortedEntries = entries.toSorted((first, second) => (first.url < second.url ? -1 : 1));
    this.#entriesByUrl = new Map(sortedEntries.map((entry) => [entry.url, entry]));
    this.#renderMatches();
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
    this.#renderMatches();
    this.#list.scrollToIndex(0);
  }

  #renderMatches(): void {
    const entries = [...(this.#entriesByUrl?.values() ?? [])];
    const { description, entries: urlMatches } = filterByUrl(entries, this.#urlFilter.value);
    const outcome = this.#outcomeFilter.value;
    const reason = this.#reasonFilter.value;
    const matches = urlMatches.filter(
      (entry) =>
        (!outcome || entry.outcome === outcome || (outcome === "reused" && entry.reused)) &&
        (!reason || ("reason" in entry && entry.reason === reason)),
    );
    const hiddenCount = urlMatches.length - matches.length;
    const countText = `${matches.length.toLocaleString()} of ${formatCount(entries.length, "document")}`;
    this.#note.textContent = this.hasEntries() ? countText + description : "";
    this.#clearButton.hidden = hiddenCount === 0;
    this.#clearButton.textContent = `Show ${hiddenCount.toLocaleString()} more, hidden by the filter ${`${outcome} ${reason}`.trim()}`;
    const selectedIndex = matches.findIndex((entry) => entry.url === this.#selectedUrl);
    const selectedEntry = matches[selectedIndex];
    this.#list.setItems(matches, selectedIndex);
    if (selectedEntry) this.#showEntry(selectedEntry);
    else this.#details.replaceChildren();
  }

  #showEntry(entry: ManifestEntry): void {
    this.#selectedUrl = entry.url;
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

function replaceOptions(select: HTMLSelectElement, defaultLabel: string, counts: Record<string, number>): void {
  const options = Object.entries(counts)
    .filter(([, count]) => count > 0)
    .map(([name, count]) => new Option(`${name} (${count.toLocaleString()})`, name, false, name === select.value));
  select.replaceChildren(new Option(defaultLabel, ""), ...options);
}

function createCells(entry: ManifestEntry): HTMLElement[] {
  // In a narrow row the origin is truncated before the path.
  const origin = /^\w+:\/\/[^/]*/.exec(entry.url)?.[0] ?? "";
  return [
    createElement("span", `swatch ${entry.outcome}`, entry.outcome),
    createElement(
      "code",
      "",
      createElement("span", "muted", origin),
      createElement("span", "", createIsolatedText(entry.url.slice(origin.length))),
    ),
    createElement("span", "muted", [summarizeEntry(entry), entry.reused && "reused"].filter(Boolean).join(", ")),
  ];
}

function summarizeEntry(entry: ManifestEntry): string {
  if ("reason" in entry && entry.reason) return entry.reason;
  if ("httpStatus" in entry) return `HTTP ${entry.httpStatus}`;
  return "access" in entry ? entry.access : "";
}
