import { createButton, createElement } from "./dom.js";

/** Returns a notice with the cause of a failure, the id of its query if there is one, and a button that retries. */
export function createErrorNotice(message: string, queryId: string | undefined, onRetry: () => void): HTMLElement {
  const text = createElement("div", "", createElement("p", "", message));
  if (queryId) text.append(createElement("p", "muted", "Query ", createElement("code", "", queryId)));
  return createElement("div", "error", text, createButton("Retry", onRetry));
}
