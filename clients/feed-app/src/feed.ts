import type { Bindings, LtqClient, QueryResult, QueryStream, RefreshOptions } from "@ltq/client";
import { createCursor, FEED_QUERY, listOlderPosts, mergePosts, PAGE_SIZE } from "./posts.js";

/** After the user's own post, other pods may be shown as they were this long ago. The watch catches up. */
const OWN_POST_REUSE_SECONDS = 300;

export interface FeedView {
  showPosts(rows: readonly Bindings[], hasMore: boolean): void;
  showStatus(text: string): void;
}

/**
 * A user's feed. Each query starts from the documents of an earlier one, and the client resumes it if a node fails.
 * Invariant: one operation at a time replaces the first page; a new one aborts the previous, and so does `close`.
 */
export class Feed {
  readonly #client: LtqClient;
  readonly #view: FeedView;
  readonly #closeController = new AbortController();
  #firstPageController = new AbortController();
  #firstPage: QueryResult | undefined;
  #lastPage: QueryResult | undefined;
  #rows: readonly Bindings[] = [];
  #hasMore = false;
  #isLoadingNextPage = false;

  constructor(client: LtqClient, view: FeedView) {
    this.#client = client;
    this.#view = view;
  }

  get isLoaded(): boolean {
    return this.#firstPage !== undefined;
  }

  /** Shows the first page as it takes shape. `prefetch` is the result of `listReadUrls` on the last visit. */
  async loadFirstPage(webId: string, prefetch: string[] = []): Promise<void> {
    const stream = this.#client.streamQuery(
      {
        query: FEED_QUERY,
        parameters: { viewer: { type: "uri", value: webId }, ...createCursor() },
        reachability: { rule: "demand" },
        previewRows: PAGE_SIZE,
        timeoutMs: 60_000,
        fetchTimeoutMs: 20_000,
        retainDocuments: true,
        prefetch,
      },
      { signal: this.#replaceOperation() },
    );
    this.#showFirstPage(await this.#collectPage(stream));
  }

  async listReadUrls(): Promise<string[]> {
    if (!this.#firstPage) return [];
    const { documents } = await this.#client.getManifest(this.#firstPage.id, { outcomes: ["read"] });
    return documents.map(({ url }) => url);
  }

  /** Requests only the page's own posts: profiles and containers are reused. */
  async loadNextPage(): Promise<void> {
    const lastRow = this.#rows.at(-1);
    if (!this.#lastPage || !this.#hasMore || this.#isLoadingNextPage) return;
    this.#isLoadingNextPage = true;
    try {
      const stream = this.#lastPage.loadNextPage(createCursor(lastRow), { signal: this.#closeController.signal });
      const page = await this.#collectPage(stream);
      // A refresh may have dropped the row that this page continues.
      if (this.#rows.at(-1)?.post?.value === lastRow?.post?.value) {
        this.#rows = mergePosts(this.#rows, page.rows);
        this.#hasMore = page.rows.length === PAGE_SIZE;
      }
      this.#showPage(page);
    } finally {
      this.#isLoadingNextPage = false;
    }
  }

  /** Asks every pod again. */
  async refreshFirstPage(options: RefreshOptions = {}): Promise<void> {
    if (!this.#firstPage) return;
    const stream = this.#firstPage.refresh({ ...options, signal: this.#replaceOperation() });
    this.#showFirstPage(await this.#collectPage(stream));
  }

  /** Requests only the `changed` URLs of `publishPost`, in one round. */
  showOwnPost(changed: string[]): Promise<void> {
    return this.refreshFirstPage({ changed, reuseSeconds: OWN_POST_REUSE_SECONDS });
  }

  /** Keeps the first page fresh until the next operation on it. Without `intervalMs`, it only ends the previous watch. */
  async watchFirstPage(intervalMs: number | undefined): Promise<void> {
    const signal = this.#replaceOperation();
    if (!this.#firstPage || !intervalMs) return;
    for await (const update of this.#firstPage.watch({ intervalMs, signal })) {
      // The posts of a pod that has failed stay in view.
      this.#showFirstPage(update, update.unconfirmedRows);
    }
  }

  close(): void {
    this.#closeController.abort();
  }

  #replaceOperation(): AbortSignal {
    this.#firstPageController.abort();
    this.#firstPageController = new AbortController();
    return AbortSignal.any([this.#firstPageController.signal, this.#closeController.signal]);
  }

  /** Shows the previews of `stream`, and cancels its query if the stream does not end. */
  async #collectPage(stream: QueryStream): Promise<QueryResult> {
    this.#view.showStatus("Loading…");
    try {
      return await stream.collectResult((event) => {
        if (event.type === "preview") this.#view.showPosts(mergePosts(this.#rows, event.rows), this.#hasMore);
        if (event.type === "settled") this.#view.showStatus("Loaded, except for slow pods…");
      });
    } catch (error) {
      if (stream.id) this.#client.cancelQuery(stream.id).catch(console.warn);
      throw error;
    }
  }

  #showFirstPage(page: QueryResult, keptRows: readonly Bindings[] = []): void {
    const olderRows = listOlderPosts(this.#rows, page.rows);
    if (olderRows.length === 0) this.#hasMore = page.rows.length === PAGE_SIZE;
    this.#rows = mergePosts(olderRows, keptRows, page.rows);
    this.#firstPage = page;
    this.#showPage(page);
  }

  #showPage(page: QueryResult): void {
    this.#lastPage = page;
    this.#view.showPosts(this.#rows, this.#hasMore);
    this.#view.showStatus(page.status === "complete" ? "Up to date." : describeGaps(page.reasons));
  }
}

function describeGaps(reasons: object): string {
  const failures = Object.keys(reasons).filter((reason) => reason !== "credential_withheld");
  return [
    ...("credential_withheld" in reasons ? ["Showing public posts only."] : []),
    ...(failures.length > 0 ? [`Some posts may be missing: ${failures.join(", ")}.`] : []),
  ].join(" ");
}
