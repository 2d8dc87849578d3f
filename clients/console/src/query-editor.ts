import { createElement, getElement } from "./dom.js";

/** The query's text area with its line numbers. */
export class QueryEditor {
  readonly #textArea = getElement("query", HTMLTextAreaElement);
  readonly #gutter = getElement("line-numbers", HTMLElement);

  constructor() {
    this.#textArea.addEventListener("scroll", () => (this.#gutter.scrollTop = this.#textArea.scrollTop));
  }

  renderLineNumbers(errorLine?: number): void {
    const labels = this.#textArea.value.split("\n").map((_, index) => `${index + 1}\n`);
    const errorIndex = errorLine ? errorLine - 1 : labels.length;
    this.#gutter.replaceChildren(
      labels.slice(0, errorIndex).join(""),
      createElement("mark", "", labels[errorIndex] ?? ""),
      labels.slice(errorIndex + 1).join(""),
    );
  }

  /** Moves the caret to `line` and `column`, which count from 1, and scrolls to it. */
  markError(line: number, column: number): void {
    const lines = this.#textArea.value.split("\n");
    const index = lines.slice(0, line - 1).reduce((sum, text) => sum + text.length + 1, column - 1);
    this.renderLineNumbers(line);
    // A text area scrolls to its caret only when it gains focus.
    this.#textArea.blur();
    this.#textArea.setSelectionRange(index, index);
    this.#textArea.focus();
  }
}
