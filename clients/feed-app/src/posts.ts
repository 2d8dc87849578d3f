// The feed's query, and the list of posts that its pages form.
import type { Bindings, RdfTerm } from "@ltq/client";

export const PAGE_SIZE = 20;

/**
 * A container lists `dc:modified` for its members, so the `demand` rule fetches only the posts of one page.
 * A page starts after a row and not at an OFFSET, so new posts do not shift it.
 */
export const FEED_QUERY = `
PREFIX as: <https://www.w3.org/ns/activitystreams#>
PREFIX dc: <http://purl.org/dc/terms/>
PREFIX foaf: <http://xmlns.com/foaf/0.1/>
PREFIX ldp: <http://www.w3.org/ns/ldp#>
SELECT ?post ?name ?modified ?text {
  ?viewer foaf:knows? ?author .
  ?author foaf:name ?name ; as:streams ?container .
  ?container ldp:contains ?post .
  ?post dc:modified ?modified ; as:content ?text .
  FILTER (?modified < ?until || (?modified = ?until && STR(?post) > ?lastPost))
}
ORDER BY DESC(?modified) ?post LIMIT ${PAGE_SIZE}`;

const MAX_TIME: RdfTerm = {
  type: "literal",
  value: "9999-01-01T00:00:00Z",
  datatype: "http://www.w3.org/2001/XMLSchema#dateTime",
};

/** Returns the parameters of the page after `lastRow`, or of the first page. */
export function createCursor(lastRow?: Bindings): Record<string, RdfTerm> {
  return { until: lastRow?.modified ?? MAX_TIME, lastPost: { type: "literal", value: lastRow?.post?.value ?? "" } };
}

/** Returns each post once, in the query's order. A later row of a post replaces an earlier one. */
export function mergePosts(...pages: (readonly Bindings[])[]): Bindings[] {
  return [...new Map(pages.flat().map((row) => [row.post?.value, row])).values()].sort(comparePosts);
}

/** Returns the `shownRows` that continue a new `firstPage`. There are none if unloaded posts may lie between the two. */
export function listOlderPosts(shownRows: readonly Bindings[], firstPage: readonly Bindings[]): Bindings[] {
  const lastRow = firstPage[PAGE_SIZE - 1];
  const olderRows = lastRow ? shownRows.filter((row) => comparePosts(lastRow, row) < 0) : [];
  return olderRows.length < shownRows.length ? olderRows : [];
}

function comparePosts(first: Bindings, second: Bindings): number {
  const [firstIri, secondIri] = [first.post?.value ?? "", second.post?.value ?? ""];
  const differenceMs = Date.parse(second.modified?.value ?? "") - Date.parse(first.modified?.value ?? "");
  return differenceMs || Number(firstIri > secondIri) - Number(firstIri < secondIri);
}
