import { getElement } from "./dom.js";

/** The values of the form's named fields. The token's input has no name, so it is never stored. */
export type Draft = Partial<Record<string, string>>;

/** A stored draft. `userKey` is absent if the form had no user's token. */
export type Entry = Draft & { userKey?: string };

const HISTORY_KEY = "ltq.history";
const DRAFT_KEY = "ltq.draft";
const MAX_ENTRY_COUNT = 30;
const MAX_LABEL_LENGTH = 90;

/**
 * Keeps the tab's draft in session storage, and the drafts that were run or replaced in local storage.
 * Invariant: the list has only the current user's entries, also after a reload, which discards the token.
 */
export class QueryHistory {
  readonly #select = getElement("history", HTMLSelectElement);
  readonly #clearButton = getElement("clear-history", HTMLButtonElement);
  #userKey: string | undefined;
  #entries: Entry[] = [];

  constructor(onSelect: (draft: Draft) => void) {
    this.#select.addEventListener("change", () => {
      const draft = this.#entries[this.#select.selectedIndex - 1];
      if (draft) onSelect(draft);
      this.#loadEntries();
    });
    this.#clearButton.addEventListener("click", () => this.#storeEntries([]));
    window.addEventListener("storage", () => this.#loadEntries());
    this.#loadEntries();
  }

  get userKey(): string | undefined {
    return this.#userKey;
  }

  /** Deletes the entries of all other users. */
  changeUser(userKey: string | undefined): void {
    this.#userKey = userKey;
    this.#loadEntries();
    this.#storeEntries(this.#entries);
  }

  addEntry(draft: Draft, userKey: string | undefined): void {
    const entry: Entry = { ...draft, userKey };
    const others = readDrafts("localStorage", HISTORY_KEY).filter(
      (other) => JSON.stringify(other) !== JSON.stringify(entry),
    );
    this.#storeEntries([entry, ...others].slice(0, MAX_ENTRY_COUNT));
  }

  saveDraft(draft: Entry): void {
    writeDrafts("sessionStorage", DRAFT_KEY, [draft]);
  }

  loadDraft(): Entry | undefined {
    return readDrafts("sessionStorage", DRAFT_KEY)[0];
  }

  #storeEntries(entries: readonly Entry[]): void {
    writeDrafts("localStorage", HISTORY_KEY, entries);
    this.#loadEntries();
  }

  #loadEntries(): void {
    this.#entries = readDrafts("localStorage", HISTORY_KEY).filter((entry) => entry.userKey === this.#userKey);
    const labels = ["History…", ...this.#entries.map(formatLabel)];
    this.#select.replaceChildren(...labels.map((label) => new Option(label)));
    this.#select.disabled = this.#clearButton.hidden = this.#entries.length === 0;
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
