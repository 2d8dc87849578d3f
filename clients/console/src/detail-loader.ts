import type { CallOptions } from "@ltq/client";
import { getElement } from "./dom.js";
import { createErrorNotice } from "./error-notice.js";
import { formatError } from "./format.js";

type FetchDetail<T> = (queryId: string, options: CallOptions) => Promise<T>;

/** Loads a query's manifest or plan, and shows the call's progress or failure. Each method aborts the previous call. */
export class DetailLoader<T> {
  readonly #name: string;
  readonly #status: HTMLElement;
  readonly #fetchDetail: FetchDetail<T>;
  readonly #showDetail: (detail: T) => void;
  readonly #onFailure: (() => void) | undefined;
  #controller = new AbortController();

  /** `onFailure` is called after each failed attempt. */
  constructor(
    name: "manifest" | "plan",
    fetchDetail: FetchDetail<T>,
    showDetail: (detail: T) => void,
    onFailure?: () => void,
  ) {
    this.#onFailure = onFailure;
    this.#name = name;
    this.#status = getElement(`${name}-status`, HTMLElement);
    this.#fetchDetail = fetchDetail;
    this.#showDetail = showDetail;
  }

  showPlaceholder(text: string): void {
    this.#controller.abort();
    this.#controller = new AbortController();
    this.#status.textContent = text;
  }

  async loadDetail(queryId: string): Promise<void> {
    this.showPlaceholder(`Loading the ${this.#name}…`);
    const { signal } = this.#controller;
    const onRetry = (cause: unknown) => {
      this.#onFailure?.();
      this.#status.textContent = `Retrying the ${this.#name} of query ${queryId}. ${formatError(cause)}`;
    };
    try {
      const detail = await this.#fetchDetail(queryId, { signal, onRetry });
      signal.throwIfAborted();
      this.#showDetail(detail);
      this.#status.replaceChildren();
    } catch (error) {
      if (signal.aborted) return;
      this.#onFailure?.();
      const message = `The ${this.#name} was not loaded. ${formatError(error)}`;
      this.#status.replaceChildren(createErrorNotice(message, queryId, () => void this.loadDetail(queryId)));
    }
  }
}
