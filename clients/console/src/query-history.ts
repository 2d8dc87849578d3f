import { getElement } from "./dom.js";
import { UNIDENTIFIED_USER_KEY } from "./user-session.js";

/** The values of the form's named fields. The token's input has no name, so it is never stored. */
export type Draft = Partial<Record<string, string>>;

/** A stored draft. `userKey` is absent if the form had no user's token. */
export type Entry = Draft & { userKey?: string };

const HISTORY_KEY = "ltq.history";
const DRAFT_KEY = "ltq.draft";
/** Per user. */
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
  /** The last `#userKey` that was not UNIDENTIFIED_USER_KEY. */
  #identifiedKey: string | undefined;
  #entries: Entry[] = [];

  constructor(onSelect: (draft: Draft) => void) {
    this.#select.addEventListener("change", () => {
      const draft = this.#entries[this.#select.selectedIndex - 1];
      if (draft) onSelect(draft);
      this.#loadEntries();
    });
    this.#clearButton.addEventListener("click", () => this.#deleteEntries((entry) => entry.userKey === this.#userKey));
    window.addEventListener("storage", () => this.#loadEntries());
    this.#loadEntries();
  }

  get userKey(): string | undefined {
    return this.#userKey;
  }

  /** Deletes the replaced user's entries, but not those of other tabs' users. A mistyped token only hides them. */
  changeUser(userKey: string | undefined): void {
    this.#userKey = userKey;
    const previousKey = this.#identifiedKey;
    if (userKey !== UNIDENTIFIED_USER_KEY) this.#identifiedKey = userKey;
    const isReplaced = previousKey !== undefined && previousKey !== this.#identifiedKey;
    if (isReplaced) this.#deleteEntries((entry) => entry.userKey === previousKey);
    else this.#loadEntries();
  }

  deleteAnonymousEntries(query: string | undefined): void {
    this.#deleteEntries((entry) => entry.userKey === undefined && entry.query === query);
  }

  addEntry(draft: Draft, userKey: string | undefined): void {
    if (userKey === UNIDENTIFIED_USER_KEY) return;
    const entry: Entry = { ...draft, userKey };
    const others = readDrafts("localStorage", HISTORY_KEY).filter(
      (other) => JSON.stringify(other) !== JSON.stringify(entry),
    );
    const evicted = others.filter((other) => other.userKey === userKey).slice(MAX_ENTRY_COUNT - 1);
    this.#storeEntries([entry, ...others.filter((other) => !evicted.includes(other))]);
  }

  saveDraft(draft: Entry): void {
    writeDrafts("sessionStorage", DRAFT_KEY, [draft]);
  }

  loadDraft(): Entry | undefined {
    return readDrafts("sessionStorage", DRAFT_KEY)[0];
  }

  #deleteEntries(matchesEntry: (entry: Entry) => boolean): void {
    this.#storeEntries(readDrafts("localStorage", HISTORY_KEY).filter((entry) => !matchesEntry(entry)));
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
