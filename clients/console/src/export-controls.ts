import { formatCsv, formatJson, type Answer } from "./answer.js";
import { createElement, getElement } from "./dom.js";
import { formatCount, formatError } from "./format.js";

const FORMATS = {
  // Without a byte order mark, Excel does not read a CSV file as UTF-8.
  csv: { mediaType: "text/csv", filePrefix: "\uFEFF", formatAnswer: formatCsv },
  json: { mediaType: "application/sparql-results+json", filePrefix: "", formatAnswer: formatJson },
};

/** Copies or downloads all rows, whichever of them are visible. */
export class ExportControls {
  readonly #controls = getElement("export", HTMLElement);
  readonly #formatSelect = getElement("export-format", HTMLSelectElement);
  readonly #note = getElement("export-note", HTMLElement);
  #answer: Answer | undefined;
  #downloadUrl = "";

  constructor() {
    const copyButton = getElement("copy", HTMLButtonElement);
    // A page served over plain HTTP has no clipboard.
    copyButton.hidden = !window.isSecureContext;
    copyButton.addEventListener("click", () => void this.#copyAnswer());
    getElement("download", HTMLButtonElement).addEventListener("click", () => this.#downloadAnswer());
  }

  setAnswer(answer: Answer | undefined): void {
    this.#answer = answer;
    this.#controls.hidden = !answer;
    if (answer) return;
    this.#note.textContent = "";
    URL.revokeObjectURL(this.#downloadUrl);
  }

  #getFormatName(): keyof typeof FORMATS {
    return this.#formatSelect.value as keyof typeof FORMATS;
  }

  async #copyAnswer(): Promise<void> {
    if (!this.#answer) return;
    const rowCount = this.#answer.rows.length;
    try {
      await navigator.clipboard.writeText(FORMATS[this.#getFormatName()].formatAnswer(this.#answer));
      this.#note.textContent = `Copied ${formatCount(rowCount, "row")}`;
    } catch (error) {
      this.#note.textContent = `Not copied. ${formatError(error)}`;
    }
  }

  #downloadAnswer(): void {
    if (!this.#answer) return;
    const { mediaType, filePrefix, formatAnswer } = FORMATS[this.#getFormatName()];
    URL.revokeObjectURL(this.#downloadUrl);
    this.#downloadUrl = URL.createObjectURL(new Blob([filePrefix, formatAnswer(this.#answer)], { type: mediaType }));
    const fileName = `ltq-results${this.#answer.isComplete ? "" : "-partial"}.${this.#getFormatName()}`;
    Object.assign(createElement("a", ""), { href: this.#downloadUrl, download: fileName }).click();
  }
}
