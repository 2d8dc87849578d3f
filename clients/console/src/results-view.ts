import type { AcceptedEvent, Bindings, QueryEvent, QueryStream, RdfTerm } from "@ltq/client";
import { createIsolatedText, createLink, createTable, getElement, type Content } from "./dom.js";
import { createPostElement, groupPosts, isFeedQuery } from "./feed.js";
import { formatCount } from "./format.js";

const PAGE_SIZE = 50;
const RENDER_INTERVAL_MS = 100;

/** Shows the first pages of a stream's sorted rows, or its preview, as a feed or a table. */
export class ResultsView {
  readonly #container = getElement("results", HTMLElement);
  readonly #note = getElement("results-note", HTMLElement);
  readonly #tableOption = getElement("table-option", HTMLElement);
  readonly #tableCheckbox = getElement("show-table", HTMLInputElement);
  readonly #moreButton = getElement("show-more", HTMLButtonElement);
  #stream: QueryStream | undefined;
  #accepted: AcceptedEvent | undefined;
  #hasEnded = false;
  #visibleCount = PAGE_SIZE;
  #renderTimer: number | undefined;

  constructor() {
    this.#tableCheckbox.addEventListener("change", () => this.#renderResults());
    this.#moreButton.addEventListener("click", () => {
      this.#visibleCount += PAGE_SIZE;
      this.#renderResults();
    });
  }

  setStream(stream: QueryStream): void {
    this.#stream = stream;
    this.#accepted = undefined;
    this.#hasEnded = false;
    this.#visibleCount = PAGE_SIZE;
    this.#container.replaceChildren();
    this.#note.textContent = "No rows received.";
    this.#tableOption.hidden = true;
    this.#moreButton.hidden = true;
  }

  showEvent(event: QueryEvent): void {
    if (event.type === "accepted") this.#accepted = event;
    if (event.type === "end") {
      this.#hasEnded = true;
      this.#renderResults();
    } else if (event.type !== "progress") {
      this.#renderTimer ??= window.setTimeout(() => this.#renderResults(), RENDER_INTERVAL_MS);
    }
  }

  #renderResults(): void {
    clearTimeout(this.#renderTimer);
    this.#renderTimer = undefined;
    if (!this.#stream || !this.#accepted) return;
    const { preview, rows } = this.#stream;
    if (this.#accepted.form === "ask") {
      this.#note.textContent = this.#hasEnded ? `The answer is ${rows.length > 0}.` : "No answer yet.";
      return;
    }
    const countText = this.#renderRows(this.#accepted.variables, preview ?? rows);
    this.#note.textContent = preview ? `Preview: ${countText} from the documents read so far` : countText;
  }

  /** Returns the number of posts or rows as text. */
  #renderRows(variables: readonly string[], rows: readonly Bindings[]): string {
    const isFeed = isFeedQuery(variables);
    const posts = isFeed && !this.#tableCheckbox.checked ? groupPosts(rows) : undefined;
    this.#tableOption.hidden = !isFeed;
    this.#moreButton.hidden = (posts ?? rows).length <= this.#visibleCount;
    if (posts) {
      this.#container.replaceChildren(...posts.slice(0, this.#visibleCount).map(createPostElement));
      return formatCount(posts.length, "post");
    }
    const createCells = (row: Bindings) =>
      variables.map((name) => createTermCell(Object.hasOwn(row, name) ? row[name] : undefined));
    const headings = variables.map((name) => `?${name}`);
    this.#container.replaceChildren(createTable(headings, rows.slice(0, this.#visibleCount).map(createCells)));
    return formatCount(rows.length, "row");
  }
}

function createTermCell(term: RdfTerm | undefined): Content {
  switch (term?.type) {
    case undefined:
      return "";
    case "uri":
      return createLink(term.value);
    case "bnode":
      return `_:${term.value}`;
    case "literal":
      return Object.assign(createIsolatedText(term.value), { title: term["xml:lang"] ?? term.datatype ?? "" });
  }
}
