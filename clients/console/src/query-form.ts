import type { QueryRequest, Rule } from "@ltq/client";
import { getElement } from "./dom.js";
import { createExamples, EXAMPLE_RULE } from "./examples.js";

/** The editor with its examples, options and token. The token exists only as the value of its input. */
export class QueryForm {
  readonly #form = getElement("query-form", HTMLFormElement);
  readonly #editor = getElement("query", HTMLTextAreaElement);
  readonly #tokenInput = getElement("token", HTMLInputElement);
  readonly #ruleSelect = getElement("rule", HTMLSelectElement);
  readonly #exampleSelect = getElement("examples", HTMLSelectElement);

  constructor(onSubmit: (request: QueryRequest) => void) {
    this.#exampleSelect.append(...Object.keys(createExamples("")).map((title) => new Option(title)));
    this.#exampleSelect.addEventListener("change", () => this.#loadExample());
    this.#ruleSelect.addEventListener("change", () => this.#setRule(this.#ruleSelect.value));
    this.#tokenInput.addEventListener("input", () => this.#loadExample());
    this.#editor.addEventListener("input", () => (this.#exampleSelect.value = ""));
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      onSubmit(this.#createRequest());
    });
    this.#form.addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || !(event.ctrlKey || event.metaKey)) return;
      event.preventDefault();
      this.#form.requestSubmit();
    });
    // The browser cannot report an invalid field inside a closed details element.
    const options = getElement("options", HTMLDetailsElement);
    options.addEventListener("invalid", () => (options.open = true), { capture: true });
    window.addEventListener("hashchange", () => this.#consumeFragment());

    this.#exampleSelect.selectedIndex = 1;
    this.#loadExample();
    this.#consumeFragment();
  }

  getToken(): string {
    return this.#tokenInput.value.trim().replace(/^Bearer\s+/i, "");
  }

  /** The rule stays in effect while the options are collapsed, so their summary names it. */
  #setRule(rule: string): void {
    this.#ruleSelect.value = rule;
    this.#ruleSelect.selectedIndex = Math.max(0, this.#ruleSelect.selectedIndex);
    getElement("rule-note", HTMLElement).textContent = this.#ruleSelect.value && `(rule ${this.#ruleSelect.value})`;
  }

  #loadExample(): void {
    const query = createExamples(this.getToken())[this.#exampleSelect.value];
    if (!query) return;
    this.#editor.value = query;
    this.#setRule(EXAMPLE_RULE);
  }

  /** A link only fills in the form: it never runs a query with the user's token. */
  #consumeFragment(): void {
    if (!location.hash) return;
    const parameters = new URLSearchParams(location.hash.slice(1));
    history.replaceState(null, "", location.pathname + location.search);
    this.#tokenInput.value = parameters.get("token") ?? this.#tokenInput.value;
    const query = parameters.get("query");
    if (query) {
      this.#editor.value = query;
      this.#setRule(parameters.get("rule") ?? "");
      this.#exampleSelect.value = "";
    }
    this.#loadExample();
    getElement("run", HTMLButtonElement).focus();
  }

  #createRequest(): QueryRequest {
    const fields = new FormData(this.#form);
    const readText = (name: string) => (fields.get(name) as string).trim() || undefined;
    const readNumber = (name: string) => (readText(name) ? Number(readText(name)) : undefined);
    const readList = (name: string) => readText(name)?.split(/\s+/);
    const reachability = {
      rule: readText("rule") as Rule | undefined,
      path: readText("path"),
      within: readList("within"),
    };
    return {
      query: this.#editor.value,
      seeds: readList("seeds"),
      reachability: Object.values(reachability).some(Boolean) ? reachability : undefined,
      maxDocuments: readNumber("maxDocuments"),
      maxAgeSeconds: readNumber("maxAgeSeconds"),
      timeoutMs: readNumber("timeoutMs"),
      fetchTimeoutMs: readNumber("fetchTimeoutMs"),
    };
  }
}
