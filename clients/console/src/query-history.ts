import { getElement } from "./dom.js";

/** The values of the form's named fields. The token's input has no name, so it is never stored. */
export type Draft = Partial<Record<string, string>>;

const HISTORY_KEY = "ltq.history";
const DRAFT_KEY = "ltq.draft";
const MAX_ENTRY_COUNT = 30;
const MAX_LABEL_LENGTH = 90;

/** Keeps the tab's draft in session storage, and the drafts that were run or replaced in local storage. */
export class QueryHistory {
  readonly #select = getElement("history", HTMLSelectElement);
  #entries: Draft[] = [];

  constructor(onSelect: (draft: Draft) => void) {
    this.#select.addEventListener("change", () => {
      const draft = this.#entries[this.#select.selectedIndex - 1];
      if (draft) onSelect(draft);
      else writeDrafts("localStorage", HISTORY_KEY, []);
      this.#loadEntries();
    });
    window.addEventListener("storage", () => this.#loadEntries());
    this.#loadEntries();
  }

  addEntry(draft: Draft): void {
    const others = this.#entries.filter((entry) => JSON.stringify(entry) !== JSON.stringify(draft));
    writeDrafts("localStorage", HISTORY_KEY, [draft, ...others].slice(0, MAX_ENTRY_COUNT));
    this.#loadEntries();
  }

  saveDraft(draft: Draft): void {
    writeDrafts("sessionStorage", DRAFT_KEY, [draft]);
  }

  loadDraft(): Draft | undefined {
    return readDrafts("sessionStorage", DRAFT_KEY)[0];
  }

  #loadEntries(): void {
    this.#entries = readDrafts("localStorage", HISTORY_KEY);
    const labels = ["History…", ...this.#entries.map(formatLabel), "Clear history"];
    this.#select.replaceChildren(...labels.map((label) => new Option(label)));
    this.#select.disabled = this.#entries.length === 0;
  }
}

function formatLabel({ query = "" }: Draft): string {
  return query
    .replace(/PREFIX\s+\S*:\s*<[^>]*>/gi, "")
    .replace(/\s+/g, " ")
    .trim()
    .slice(0, MAX_LABEL_LENGTH);
}

function readDrafts(storage: "localStorage" | "sessionStorage", key: string): Draft[] {
  try {
    return JSON.parse(window[storage].getItem(key) ?? "[]") as Draft[];
  } catch {
    // The browser blocks storage.
    return [];
  }
}

function writeDrafts(storage: "localStorage" | "sessionStorage", key: string, drafts: readonly Draft[]): void {
  try {
    window[storage].setItem(key, JSON.stringify(drafts));
  } catch {
    // The storage is full or blocked.
    if (drafts.length > 1) writeDrafts(storage, key, drafts.slice(0, -1));
  }
}
