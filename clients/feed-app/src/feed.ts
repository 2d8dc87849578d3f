import type { Bindings, LtqClient } from "@ltq/client";

const PAGE_SIZE = 20;

/** A container lists `dc:modified` for its members, so the `demand` rule fetches only the newest of them. */
const FEED_QUERY = `
PREFIX as: <https://www.w3.org/ns/activitystreams#>
PREFIX dc: <http://purl.org/dc/terms/>
PREFIX foaf: <http://xmlns.com/foaf/0.1/>
PREFIX ldp: <http://www.w3.org/ns/ldp#>
SELECT ?post ?name ?modified ?text {
  ?viewer foaf:knows ?author .
  ?author foaf:name ?name ; as:streams ?container .
  ?container ldp:contains ?post .
  ?post dc:modified ?modified ; as:content ?text .
}
ORDER BY DESC(?modified) LIMIT ${3 * PAGE_SIZE}`;

export interface FeedView {
  showPosts(rows: readonly Bindings[], hasMore: boolean): void;
  showStatus(text: string): void;
}

/** One run of the feed's query, and the pages of its result. */
export class Feed {
  readonly #client: LtqClient;
  readonly #view: FeedView;
  readonly #controller = new AbortController();
  #runningId: string | undefined;
  #result: { id: string; rowCount: number } | undefined;
  #rows: readonly Bindings[] = [];

  constructor(client: LtqClient, view: FeedView) {
    this.#client = client;
    this.#view = view;
  }

  /** Shows the first page as it takes shape. The client resumes by itself if a node fails. */
  async loadFirstPage(webId: string): Promise<void> {
    this.#view.showStatus("Loading…");
    const stream = this.#client.streamQuery(
      {
        query: FEED_QUERY,
        parameters: { viewer: { type: "uri", value: webId } },
        reachability: { rule: "demand" },
        previewRows: PAGE_SIZE,
        timeoutMs: 60_000,
        fetchTimeoutMs: 20_000,
        maxAgeSeconds: 0,
      },
      { signal: this.#controller.signal },
    );
    for await (const event of stream) {
      this.#runningId = event.type === "end" ? undefined : stream.id;
      if (event.type === "preview") this.#view.showPosts(event.rows, false);
      if (event.type === "end" && stream.id) {
        this.#result = { id: stream.id, rowCount: event.rowCount };
        this.#showRows(stream.rows.slice(0, PAGE_SIZE));
        this.#view.showStatus(event.status === "complete" ? "Up to date." : describeGaps(event.reasons));
      }
    }
  }

  /** Any node serves further pages from the query's log, without a request to a pod. */
  async loadNextPage(): Promise<void> {
    if (!this.#result) return;
    const shownRows = this.#rows;
    const options = { start: shownRows.length, limit: PAGE_SIZE, signal: this.#controller.signal };
    const page = await this.#client.getRows(this.#result.id, options);
    if (this.#rows === shownRows) this.#showRows([...shownRows, ...page.rows]);
  }

  /** Stops the pending calls, and the query if it still runs. */
  close(): void {
    this.#controller.abort();
    if (this.#runningId) this.#client.cancelQuery(this.#runningId).catch(console.warn);
  }

  #showRows(rows: readonly Bindings[]): void {
    this.#rows = rows;
    this.#view.showPosts(rows, rows.length < (this.#result?.rowCount ?? 0));
  }
}

function describeGaps(reasons: object): string {
  const failures = Object.keys(reasons).filter((reason) => reason !== "credential_withheld");
  return [
    ...("credential_withheld" in reasons ? ["Showing public posts only."] : []),
    ...(failures.length > 0 ? [`Some posts may be missing: ${failures.join(", ")}.`] : []),
  ].join(" ");
}
