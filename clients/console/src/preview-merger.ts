import type { Bindings } from "@ltq/client";

export interface MergedRows {
  rows: readonly Bindings[];
  /** The elements of `rows` that only the preview has. A later document may retract them. */
  provisionalRows: ReadonlySet<Bindings>;
}

/**
 * Combines a query's final rows with its preview. Under OPTIONAL neither contains the other: the final rows lack those
 * that wait for the end, and the preview has only the first rows.
 */
export class PreviewMerger {
  readonly #variables: readonly string[];
  readonly #finalRowsByKey = new Map<string, Bindings[]>();

  constructor(variables: readonly string[]) {
    this.#variables = variables;
  }

  addFinalRow(row: Bindings): void {
    const key = this.#createKey(row);
    const equalRows = this.#finalRowsByKey.get(key);
    if (equalRows) equalRows.push(row);
    else this.#finalRowsByKey.set(key, [row]);
  }

  /** Inserts each provisional row after the rows that precede it in `preview`, since only the server can sort. */
  mergeRows(finalRows: readonly Bindings[], preview: readonly Bindings[]): MergedRows {
    const rows = [...finalRows];
    const provisionalRows = new Set<Bindings>();
    const occurrenceCounts = new Map<string, number>();
    let insertionIndex = 0;
    for (const row of preview) {
      const key = this.#createKey(row);
      const occurrenceCount = occurrenceCounts.get(key) ?? 0;
      occurrenceCounts.set(key, occurrenceCount + 1);
      const finalRow = this.#finalRowsByKey.get(key)?.[occurrenceCount];
      if (finalRow) {
        insertionIndex = Math.max(insertionIndex, rows.indexOf(finalRow) + 1);
      } else {
        rows.splice(insertionIndex++, 0, row);
        provisionalRows.add(row);
      }
    }
    return { rows, provisionalRows };
  }

  #createKey(row: Bindings): string {
    return JSON.stringify(this.#variables.map((name) => row[name]));
  }
}
