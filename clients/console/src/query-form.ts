import { LtqError, type QueryRequest, type Rule } from "@ltq/client";
import { getElement } from "./dom.js";
import { createExamples, EXAMPLE_RULE } from "./examples.js";
import { formatError } from "./format.js";
import { QueryEditor } from "./query-editor.js";
import { QueryHistory, type Draft, type Entry } from "./query-history.js";
import { disableUndo } from "./undo-stack.js";
import { describeUser, identifyUser, isUserChange } from "./user-session.js";

/** The editor with its examples, history, options and token. The token is never stored. */
export class QueryForm {
  onTokenChange: ((token: string) => void) | undefined;
  readonly #form = getElement("query-form", HTMLFormElement);
  readonly #editor = new QueryEditor();
  readonly #history = new QueryHistory((draft) => this.#replaceDraft(draft));
  readonly #fields = [...this.#form.querySelectorAll<HTMLInputElement>("[name]")];
  readonly #resetButton = getElement("reset-options", HTMLButtonElement);
  readonly #tokenInput = getElement("token", HTMLInputElement);
  readonly #exampleSelect = getElement("examples", HTMLSelectElement);
  /** The text of the last example or of the previous user, which the history does not keep unless it is run. */
  #transientQuery: string | undefined;
  /** The text that a user left in the editor before a reload or a change of user. It stays that user's until it is edited. */
  #inheritedDraft: Entry | undefined;
  #appliedToken = "";

  constructor(onSubmit: (request: QueryRequest) => void) {
    this.#exampleSelect.append(...Object.keys(createExamples("")).map((title) => new Option(title)));
    this.#exampleSelect.addEventListener("change", () => this.#loadExample());
    disableUndo(this.#tokenInput);
    this.#tokenInput.addEventListener("input", () => {
      this.#loadExample(this.#readDraft().rule ?? "");
      this.#applyToken();
    });
    getElement("query", HTMLElement).addEventListener("input", () => (this.#exampleSelect.value = ""));
    for (const field of this.#fields) field.addEventListener("input", () => this.#handleChange());
    this.#resetButton.addEventListener("click", () => this.#writeDraft({ query: this.#readDraft().query }));
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#tokenInput.ariaInvalid = null;
      // A reload discards the token, and a run without one must not list the user's draft for every visitor.
      this.#history.addEntry(this.#readDraft(), this.#history.userKey ?? this.#findAuthorKey());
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

    const draft = this.#history.loadDraft();
    this.#inheritedDraft = draft;
    if (draft?.query) this.#writeDraft(draft);
    else this.#exampleSelect.selectedIndex = 1;
    this.#loadExample();
    this.#consumeFragment();
    this.#applyToken();
  }

  getToken(): string {
    return this.#tokenInput.value.trim().replace(/^Bearer\s+/i, "");
  }

  submitForm(): void {
    this.#form.requestSubmit();
  }

  /** Returns the message for the `error` of `request`, and moves the focus to its cause if that is in the form. */
  diagnoseError(error: unknown, request: QueryRequest | undefined): string {
    if (!(error instanceof LtqError)) return formatError(error);
    if (error.code === "invalid_token") {
      // The author is a user who has not entered a token yet, and every visitor sees the anonymous history.
      this.#history.deleteAnonymousEntries(request?.query);
      if (!this.getToken()) this.#transientQuery = request?.query;
      this.#tokenInput.ariaInvalid = "true";
      this.#tokenInput.focus();
      return this.getToken()
        ? `Replace the value of “Access token”. ${formatError(error)}`
        : "This cluster requires a token. Paste your JWT into “Access token”.";
    }
    const position = /^line (\d+), column (\d+):/.exec(error.message);
    if (position && request && request.query === this.#readDraft().query) {
      this.#editor.markError(Number(position[1]), Number(position[2]));
    }
    return formatError(error);
  }

  #readDraft(): Draft {
    return Object.fromEntries(this.#fields.filter(({ value }) => value.trim()).map(({ name, value }) => [name, value]));
  }

  #writeDraft(draft: Draft): void {
    for (const field of this.#fields) field.value = draft[field.name] ?? "";
    this.#handleChange();
  }

  /** Moves the user's own query to the history first. */
  #replaceDraft(draft: Draft, exampleTitle = ""): void {
    const previousDraft = this.#readDraft();
    if (previousDraft.query && previousDraft.query !== this.#transientQuery) {
      this.#history.addEntry(previousDraft, this.#findAuthorKey());
    }
    this.#exampleSelect.value = exampleTitle;
    this.#writeDraft(draft);
  }

  /** Returns the key of the user to whom the editor's text belongs. */
  #findAuthorKey(): string | undefined {
    const inherited = this.#inheritedDraft;
    return (inherited?.query === this.#readDraft().query ? inherited?.userKey : undefined) ?? this.#history.userKey;
  }

  /** Options stay in effect while they are collapsed, so their summary names them. */
  #handleChange(): void {
    const { query, ...options } = this.#readDraft();
    const labels = Object.entries(options).map(([name, value = ""]) =>
      /^\w+$/.test(value) ? `${name} ${value}` : name,
    );
    getElement("options-note", HTMLElement).textContent = labels.length > 0 ? `(${labels.join(", ")})` : "";
    this.#resetButton.hidden = labels.length === 0;
    this.#editor.renderLineNumbers();
    this.#history.saveDraft(this.#exampleSelect.value ? {} : { query, ...options, userKey: this.#findAuthorKey() });
  }

  #loadExample(rule = EXAMPLE_RULE): void {
    const query = createExamples(this.getToken())[this.#exampleSelect.value];
    if (!query) return;
    this.#replaceDraft({ ...this.#readDraft(), query, rule }, this.#exampleSelect.value);
    this.#transientQuery = query;
  }

  /** Must follow the replacement of a draft, which otherwise enters the next user's history. */
  #applyToken(): void {
    const token = this.getToken();
    if (isUserChange(this.#appliedToken, token)) this.#changeUser(identifyUser(token));
    this.#appliedToken = token;
    this.#tokenInput.ariaInvalid = null;
    getElement("user-note", HTMLElement).textContent = describeUser(token);
    this.onTokenChange?.(token);
  }

  /** Another user gets only the query's text and rule. The options of an anonymous draft stay for its first token. */
  #changeUser(userKey: string | undefined): void {
    const draft = this.#readDraft();
    const authorKey = this.#findAuthorKey();
    const hasOtherAuthor = authorKey !== undefined && authorKey !== userKey;
    if (hasOtherAuthor) this.#transientQuery = draft.query;
    this.#inheritedDraft = { query: draft.query, userKey: authorKey };
    this.#history.changeUser(userKey);
    const sharedDraft = { query: draft.query, rule: draft.rule === "path" ? undefined : draft.rule };
    this.#writeDraft(hasOtherAuthor || this.#appliedToken ? sharedDraft : draft);
  }

  /** A link only fills in the form: it never runs a query with the user's token. */
  #consumeFragment(): void {
    if (!location.hash) return;
    const parameters = new URLSearchParams(location.hash.slice(1));
    history.replaceState(null, "", location.pathname + location.search);
    this.#tokenInput.value = parameters.get("token") ?? this.#tokenInput.value;
    const query = parameters.get("query");
    if (query) this.#replaceDraft({ query, rule: parameters.get("rule") ?? "" });
    else this.#loadExample();
    this.#applyToken();
    getElement("run", HTMLButtonElement).focus();
  }

  #createRequest(): QueryRequest {
    const draft = this.#readDraft();
    const readText = (name: string) => draft[name]?.trim();
    const readNumber = (name: string) => (readText(name) ? Number(readText(name)) : undefined);
    const readList = (name: string) => readText(name)?.split(/\s+/);
    const reachability = {
      rule: readText("rule") as Rule | undefined,
      path: readText("path"),
      within: readList("within"),
    };
    return {
      query: draft.query ?? "",
      required: readText("required"),
      seeds: readList("seeds"),
      reachability: Object.values(reachability).some(Boolean) ? reachability : undefined,
      maxDocuments: readNumber("maxDocuments"),
      maxAgeSeconds: readNumber("maxAgeSeconds"),
      timeoutMs: readNumber("timeoutMs"),
      fetchTimeoutMs: readNumber("fetchTimeoutMs"),
      retainDocuments: readText("reuseSeconds") ? true : undefined,
      reuseSeconds: readNumber("reuseSeconds"),
      changed: readList("changed"),
    };
  }
}
