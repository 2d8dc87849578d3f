import type { Bindings, ManifestEntry } from "./protocol.js";

/** The difference between two answers. A row that occurs twice counts twice. */
export interface RowChanges {
  addedRows: readonly Bindings[];
  /** Rows that are gone from the pods or from the answer, including formerly unconfirmed ones. */
  removedRows: readonly Bindings[];
  /** All vanished rows that may still exist, because a document behind them failed or was skipped. */
  unconfirmedRows: readonly Bindings[];
}

interface TrackedRow {
  row: Bindings;
  /** The documents of the row's IRIs and their ancestors. Undefined if the row's manifest had expired. */
  sourceUrls: readonly string[] | undefined;
}

/** Compares the successive answers of one query. Invariant: a vanished row is unconfirmed until it returns or is removed. */
export class RowTracker {
  #current: TrackedRow[];
  #unconfirmed: TrackedRow[] = [];

  constructor(rows: readonly Bindings[], documents: readonly ManifestEntry[] | undefined) {
    this.#current = trackRows(rows, documents);
  }

  /** False if `applyAnswer(rows)` can report no change, whatever the manifest. */
  needsManifest(rows: readonly Bindings[]): boolean {
    if (this.#unconfirmed.length > 0 || rows.length !== this.#current.length) return true;
    return subtractRows(trackRows(rows, undefined), this.#current).length > 0;
  }

  /** Returns undefined if no row was added, removed or newly unconfirmed. */
  applyAnswer(rows: readonly Bindings[], documents: readonly ManifestEntry[]): RowChanges | undefined {
    const next = trackRows(rows, documents);
    const added = subtractRows(next, this.#current);
    const vanished = subtractRows(this.#current, next);
    const missing = [...subtractRows(this.#unconfirmed, added), ...vanished];
    const unreadUrls = new Set(documents.filter(isUnread).map(({ url }) => url));
    const isUnconfirmed = ({ sourceUrls }: TrackedRow) =>
      sourceUrls?.some((url) => unreadUrls.has(url)) ?? unreadUrls.size > 0;
    const removed = missing.filter((tracked) => !isUnconfirmed(tracked));
    this.#current = next;
    this.#unconfirmed = missing.filter(isUnconfirmed);
    if (added.length + vanished.length + removed.length === 0) return undefined;
    const listRows = (tracked: TrackedRow[]) => tracked.map(({ row }) => row);
    return { addedRows: listRows(added), removedRows: listRows(removed), unconfirmedRows: listRows(this.#unconfirmed) };
  }
}

/** Whether `entry` makes an answer partial. */
function isUnread(entry: ManifestEntry): boolean {
  const isAnonymousCopy = entry.outcome === "read" && entry.reason === "anonymous_copy";
  return !entry.speculative && (entry.outcome === "failed" || entry.outcome === "skipped" || isAnonymousCopy);
}

function trackRows(rows: readonly Bindings[], documents: readonly ManifestEntry[] | undefined): TrackedRow[] {
  const entriesByUrl = documents && new Map(documents.map((entry) => [entry.url, entry]));
  return rows.map((row) => ({ row, sourceUrls: entriesByUrl && listSourceUrls(row, entriesByUrl) }));
}

function listSourceUrls(row: Bindings, entriesByUrl: ReadonlyMap<string, ManifestEntry>): string[] {
  const urls = new Set(Object.values(row).flatMap((term) => (term?.type === "uri" ? toDocumentUrl(term.value) : [])));
  // The iteration includes the URLs that it adds.
  for (const url of urls) {
    const entry = entriesByUrl.get(url);
    if (entry?.discoveredFrom) urls.add(entry.discoveredFrom);
    if (entry?.outcome === "redirected") urls.add(toDocumentUrl(entry.location));
  }
  return [...urls];
}

function toDocumentUrl(iri: string): string {
  return iri.replace(/#.*/s, "");
}

/** Returns the multiset difference, in the order of `minuend`. */
function subtractRows(minuend: readonly TrackedRow[], subtrahend: readonly TrackedRow[]): TrackedRow[] {
  const countsByKey = new Map<string, number>();
  for (const key of subtrahend.map(createRowKey)) countsByKey.set(key, (countsByKey.get(key) ?? 0) + 1);
  return minuend.filter((tracked) => {
    const key = createRowKey(tracked);
    const count = countsByKey.get(key) ?? 0;
    countsByKey.set(key, count - 1);
    return count <= 0;
  });
}

/** The order of a row's variables is unspecified. */
function createRowKey({ row }: TrackedRow): string {
  return JSON.stringify(Object.entries(row).sort(([first], [second]) => (first < second ? -1 : 1)));
}
