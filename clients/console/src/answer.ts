import type { AcceptedEvent, Bindings, RdfTerm } from "@ltq/client";

/** The rows that the console shows. While the query runs, they include provisional ones. */
export interface Answer extends Pick<AcceptedEvent, "form" | "variables"> {
  rows: readonly Bindings[];
  /** False until the query has ended as complete. */
  isComplete: boolean;
}

/** The rule of the server's SpreadsheetFormulas. It includes full-width characters, and excludes signed numbers. */
const FORMULA_START = /^(?![+-][\d.]+([eE][+-]?\d+)?$)\s*[-=+@\uFF0D\uFF1D\uFF0B\uFF20]/;

/** An unbound variable, even `?constructor`, has the term undefined. */
export function listTerms(row: Bindings, variables: readonly string[]): (RdfTerm | undefined)[] {
  return variables.map((name) => (Object.hasOwn(row, name) ? row[name] : undefined));
}

/** Returns SPARQL CSV, with an apostrophe before each value that a spreadsheet would evaluate. */
export function formatCsv({ form, variables, rows }: Answer): string {
  const records =
    form === "ask"
      ? [["_askResult"], [String(rows.length > 0)]]
      : [variables, ...rows.map((row) => listTerms(row, variables).map(formatCsvField))];
  return records.map((fields) => `${fields.join(",")}\r\n`).join("");
}

/** Returns SPARQL JSON with the exact terms. A partial answer is marked as by `/sparql`. */
export function formatJson({ form, variables, rows, isComplete }: Answer): string {
  const body =
    form === "ask"
      ? { head: {}, boolean: rows.length > 0 }
      : { head: { vars: variables }, results: { bindings: rows } };
  return `${JSON.stringify({ ltqStatus: isComplete ? undefined : "partial", ...body })}\n`;
}

function formatCsvField(term: RdfTerm | undefined): string {
  if (!term) return "";
  const value = term.type === "bnode" ? `_:${term.value}` : term.value;
  return `"${FORMULA_START.test(value) ? "'" : ""}${value.replaceAll('"', '""')}"`;
}
