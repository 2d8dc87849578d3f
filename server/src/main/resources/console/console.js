// Generated from clients/console/src by 'npm run build:console'. Do not edit.

// typescript/src/error.ts
var LtqError = class extends Error {
  name = "LtqError";
  code;
  /** The response's Retry-After. */
  retryAfterMs;
  constructor(code, detail, options = {}) {
    super(detail, options);
    this.code = code;
    this.retryAfterMs = options.retryAfterMs;
  }
};

// typescript/src/decoding.ts
var CODES_BY_HTTP_STATUS = {
  401: "invalid_token",
  413: "request_too_large",
  429: "busy",
  502: "unavailable",
  503: "unavailable",
  504: "unavailable"
};
function parseJsonObject(text) {
  try {
    const value = JSON.parse(text);
    if (typeof value === "object" && value !== null) return value;
  } catch {
  }
  throw new LtqError("invalid_response", `expected a JSON object, got ${JSON.stringify(text.slice(0, 80))}`);
}
function parseProblem(response, body) {
  const hasProblemBody = response.headers.get("Content-Type")?.startsWith("application/problem+json");
  const problem = hasProblemBody ? parseJsonObject(body) : {};
  const retryAfter = response.headers.get("Retry-After") ?? "";
  return new LtqError(
    problem.code ?? CODES_BY_HTTP_STATUS[response.status] ?? "invalid_response",
    problem.detail ?? `${response.url} responded with HTTP ${response.status}`,
    { retryAfterMs: /^\d{1,5}$/.test(retryAfter) ? Number(retryAfter) * 1e3 : void 0 }
  );
}
async function* splitLines(chunks) {
  let incompleteLine = "";
  for await (const chunk of chunks) {
    let startIndex = 0;
    for (let endIndex; (endIndex = chunk.indexOf("\n", startIndex)) >= 0; startIndex = endIndex + 1) {
      const line = incompleteLine + chunk.slice(startIndex, endIndex);
      incompleteLine = "";
      if (line.trim() !== "") yield line;
    }
    incompleteLine += chunk.slice(startIndex);
  }
}
async function joinChunks(chunks) {
  let text = "";
  for await (const chunk of chunks) text += chunk;
  return text;
}

// typescript/src/options.ts
var MAX_TIMER_DELAY_MS = 2 ** 31 - 1;
function resolveOptions(options) {
  return {
    servers: options.servers.map(normalizeServerUrl),
    getToken: options.getToken ?? (() => void 0),
    fetch: options.fetch,
    getPodCredential: options.getPodCredential ?? (() => void 0),
    responseTimeoutMs: requireRange("responseTimeoutMs", options.responseTimeoutMs ?? 5e3, 1, MAX_TIMER_DELAY_MS),
    silenceTimeoutMs: requireRange("silenceTimeoutMs", options.silenceTimeoutMs ?? 1500, 1, MAX_TIMER_DELAY_MS),
    retryTimeoutMs: requireRange("retryTimeoutMs", options.retryTimeoutMs ?? 6e4, 0, Infinity),
    busyTimeoutMs: requireRange("busyTimeoutMs", options.busyTimeoutMs ?? 1e4, 0, Infinity)
  };
}
function normalizeServerUrl(server2) {
  if (!/^https?:\/\/[^?#]+$/i.test(server2.trim())) {
    throw new TypeError(`servers must be http(s) URLs without a query or fragment, got "${server2}"`);
  }
  return new URL(server2).href.replace(/\/$/, "");
}
function requireRange(name, value, minimum, maximum) {
  if (!(value >= minimum && value <= maximum)) {
    throw new RangeError(`${name} must be in [${minimum}, ${maximum}], got ${value}`);
  }
  return value;
}

// typescript/src/paths.ts
var QUERIES_PATH = "/v1/queries";
function formatQueryPath(id, suffix = "", parameters = {}) {
  const search = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters)) {
    if (value !== void 0) search.set(name, String(value));
  }
  const queryString = search.toString();
  return `${QUERIES_PATH}/${encodeURIComponent(id)}${suffix}${queryString && "?"}${queryString}`;
}

// typescript/src/pod-credentials.ts
var MAX_OWNER_COUNT = 1e4;
var POLL_INTERVAL_MS = 500;
var OwnerCredentials = class {
  #credentialsById = /* @__PURE__ */ new Map();
  addCredential(id, credential) {
    if (!this.#credentialsById.has(id)) this.#credentialsById.set(id, credential);
    for (const oldestId of this.#credentialsById.keys()) {
      if (this.#credentialsById.size <= MAX_OWNER_COUNT) return;
      this.#credentialsById.delete(oldestId);
    }
  }
  findCredential(id) {
    return this.#credentialsById.get(id);
  }
};
var StreamCredential = class {
  #getCredential;
  #owners;
  #sent;
  #nextPollMs = 0;
  constructor(fixed, config, owners) {
    this.#getCredential = fixed ? () => fixed : config.getPodCredential;
    this.#owners = owners;
  }
  /** Returns the credential for the next connection. */
  async selectCredential() {
    this.#nextPollMs = performance.now() + POLL_INTERVAL_MS;
    return this.#sent = await this.#getCredential();
  }
  recordAcceptance(id) {
    if (this.#sent) this.#owners.addCredential(id, this.#sent);
  }
  /** Returns whether the query has a credential and a newer one exists. */
  async isOutdated() {
    if (!this.#sent || performance.now() < this.#nextPollMs) return false;
    this.#nextPollMs = performance.now() + POLL_INTERVAL_MS;
    try {
      const current = await this.#getCredential();
      return current !== void 0 && JSON.stringify(current) !== JSON.stringify(this.#sent);
    } catch {
      return false;
    }
  }
};

// typescript/src/ranked-list.ts
var MAX_BLOCK_LENGTH = 512;
var RankedList = class {
  #blocks = [[]];
  #array;
  #length = 0;
  get length() {
    return this.#length;
  }
  /** Inserts `element` at index `rank`, which must be in [0, length]. */
  insertElement(rank, element) {
    this.#length++;
    this.#array?.splice(rank, 0, element);
    let index = rank;
    for (const block of this.#blocks) {
      if (index <= block.length) {
        block.splice(index, 0, element);
        if (block.length > MAX_BLOCK_LENGTH) {
          this.#blocks.splice(this.#blocks.indexOf(block) + 1, 0, block.splice(MAX_BLOCK_LENGTH / 2));
        }
        return;
      }
      index -= block.length;
    }
  }
  /** Returns the same array on every call. Later insertions update it in place. */
  getArray() {
    this.#array ??= this.#blocks.splice(0).flat();
    return this.#array;
  }
};

// typescript/src/query-stream.ts
var QueryStream = class {
  #call;
  #credential;
  #rows = new RankedList();
  #source;
  #preview;
  #accepted;
  #isStarted = false;
  constructor(call, source, credential) {
    this.#credential = credential;
    this.#call = call;
    this.#source = source;
  }
  /** The query's id, from the `accepted` event on. */
  get id() {
    return this.#accepted?.id;
  }
  /** The final rows so far, in ORDER BY order. The array is updated in place. */
  get rows() {
    return this.#rows.getArray();
  }
  /** The latest preview, until `end`. Render `preview ?? rows`. */
  get preview() {
    return this.#preview;
  }
  async *[Symbol.asyncIterator]() {
    if (this.#isStarted) throw new TypeError("a QueryStream can be iterated only once");
    this.#isStarted = true;
    for (; ; ) {
      try {
        if (yield* this.#readConnection()) return;
      } catch (error) {
        await this.#call.prepareRetry(error);
      }
    }
  }
  /** Iterates the stream to its end. */
  async collectResult() {
    for await (const event of this) {
      if (event.type === "end" && this.#accepted) return { ...this.#accepted, ...event, rows: this.rows };
    }
    throw new LtqError("invalid_response", "the stream had no accepted event");
  }
  /** Returns true after `end`, and false in order to resume with a renewed credential. */
  async *#readConnection() {
    const isResume = "id" in this.#source;
    const request = await this.#createRequest();
    const lines = splitLines(this.#call.sendRequest({ ...request, isEventStream: true, isResume }));
    for await (const line of lines) {
      const event = parseJsonObject(line);
      if (event.type === "error") throw new LtqError(event.code, event.detail);
      if (event.type !== "accepted") this.#call.resetBackoff();
      if (event.type === "end") await lines.next().catch(() => void 0);
      this.#call.throwIfAborted();
      if (this.#applyEvent(event)) yield event;
      if (event.type === "end") return true;
      if (await this.#credential.isOutdated()) return false;
    }
    throw new LtqError("unavailable", `the event stream was cut at offset ${this.#rows.length}`);
  }
  async #createRequest() {
    const podCredential = await this.#credential.selectCredential();
    if ("request" in this.#source) {
      const { request, idempotencyKey } = this.#source;
      return { method: "POST", path: QUERIES_PATH, body: { ...request, podCredential }, idempotencyKey };
    }
    const queryId = this.#source.id;
    const path = formatQueryPath(queryId, "/results", { offset: this.#rows.length });
    return podCredential ? { method: "POST", path, queryId, body: { podCredential } } : { method: "GET", path, queryId };
  }
  /** Returns false for an event that the caller must not see: a repeated `accepted`, or one of an unknown type. */
  #applyEvent(event) {
    switch (event.type) {
      case "accepted":
        if (this.#accepted) return false;
        this.#accepted = event;
        this.#source = { id: event.id };
        this.#credential.recordAcceptance(event.id);
        return true;
      case "row":
        this.#insertRow(event);
        return true;
      case "preview":
        this.#preview = event.rows;
        return true;
      case "progress":
        return true;
      case "end":
        this.#requireRowCount("rowCount", event.rowCount);
        this.#preview = void 0;
        return true;
      default:
        return false;
    }
  }
  #insertRow({ offset, rank, bindings }) {
    this.#requireRowCount("offset", offset);
    if (!(rank >= 0 && rank <= offset)) {
      throw new LtqError("invalid_response", `expected rank in [0, ${offset}], got ${rank}`);
    }
    this.#rows.insertElement(rank, bindings);
  }
  #requireRowCount(field, value) {
    if (value !== this.#rows.length) {
      throw new LtqError("invalid_response", `expected ${field} ${this.#rows.length}, got ${value}`);
    }
  }
};

// typescript/src/exchange.ts
var Exchange = class {
  #url;
  #signal;
  #controller = new AbortController();
  #timedOut = false;
  constructor(url, signal) {
    signal?.throwIfAborted();
    signal?.addEventListener("abort", this.close);
    this.#url = url;
    this.#signal = signal;
  }
  get timedOut() {
    return this.#timedOut;
  }
  sendRequest(init, timeoutMs, fetchResponse = fetch) {
    return this.#awaitNetwork(
      fetchResponse(this.#url, { ...init, redirect: "manual", signal: this.#controller.signal }),
      timeoutMs
    );
  }
  async *readBody(response, timeoutMs) {
    if (!response.body) return;
    const reader = response.body.getReader();
    const decoder = new TextDecoder();
    for (; ; ) {
      const { done, value } = await this.#awaitNetwork(reader.read(), timeoutMs);
      if (done) return;
      yield decoder.decode(value, { stream: true });
    }
  }
  close = () => {
    this.#signal?.removeEventListener("abort", this.close);
    this.#controller.abort();
  };
  async #awaitNetwork(operation, timeoutMs) {
    const timer = setTimeout(() => {
      this.#timedOut = true;
      this.close();
    }, timeoutMs);
    try {
      return await operation;
    } catch (cause) {
      this.#signal?.throwIfAborted();
      const detail = this.#timedOut ? `no data from ${this.#url} for ${timeoutMs} ms` : `the connection to ${this.#url} failed`;
      throw new LtqError("unavailable", detail, { cause });
    } finally {
      clearTimeout(timer);
    }
  }
};

// typescript/src/retrying-call.ts
var BACKOFF_STEP_MS = 50;
var EARLY_BACKOFF_MS = 250;
var MAX_BACKOFF_MS = 2e3;
var OUTAGE_PER_BACKOFF = 4;
var DEFAULT_RETRY_AFTER_MS = 1e3;
var MAX_BUSY_BACKOFF_MS = 8e3;
var RetryingCall = class {
  #config;
  #selector;
  #owners;
  #options;
  #server;
  #responseTimeoutMs;
  #firstFailureMs;
  #failureCount = 0;
  #tokenState = "current";
  constructor(config, selector, owners, options) {
    this.#owners = owners;
    this.#config = config;
    this.#selector = selector;
    this.#options = options;
    this.#server = selector.selectServer();
    this.#responseTimeoutMs = config.responseTimeoutMs;
  }
  /** Makes one attempt, and yields the body of a successful response in chunks. */
  async *sendRequest(request) {
    const headers = await this.#createHeaders(request);
    const body = request.body && JSON.stringify(request.body);
    const exchange = new Exchange(this.#server + request.path, this.#options.signal);
    try {
      const init = { method: request.method, headers, body };
      const response = await exchange.sendRequest(init, this.#getResponseTimeoutMs(request), this.#config.fetch);
      const readTimeoutMs = request.isEventStream ? this.#config.silenceTimeoutMs : this.#responseTimeoutMs;
      const chunks = exchange.readBody(response, readTimeoutMs);
      if (!response.ok) throw parseProblem(response, await joinChunks(chunks));
      yield* chunks;
    } finally {
      exchange.close();
      if (exchange.timedOut) this.#responseTimeoutMs *= 2;
    }
  }
  /** A resume often follows the pause of a node that this client has not noticed, and is safe to repeat. */
  #getResponseTimeoutMs(request) {
    const isFirstResume = request.isResume === true && this.#failureCount <= 1;
    return Math.min(this.#responseTimeoutMs, isFirstResume ? this.#config.silenceTimeoutMs : Infinity);
  }
  /** Waits until the next attempt is due, or throws `error` if it is final. */
  async prepareRetry(error) {
    this.throwIfAborted();
    if (!(error instanceof LtqError)) throw error;
    if (error.code === "unavailable") this.#selector.recordFailure(this.#server);
    this.#failureCount++;
    this.#firstFailureMs ??= performance.now();
    const delayMs = this.#computeDelayMs(error, performance.now() - this.#firstFailureMs);
    if (delayMs === void 0) throw error;
    if (error.code === "invalid_token") this.#tokenState = "rejected";
    this.#options.onRetry?.(error, delayMs);
    await waitForDelay(delayMs, this.#options.signal);
    this.#server = this.#selector.selectServer();
  }
  /** Called when a stream makes progress, so that each of its outages has the full retry budget. */
  resetBackoff() {
    this.#firstFailureMs = void 0;
    this.#failureCount = 0;
    this.#tokenState = "current";
    this.#responseTimeoutMs = this.#config.responseTimeoutMs;
  }
  throwIfAborted() {
    this.#options.signal?.throwIfAborted();
  }
  /** Returns undefined if `error` is final. */
  #computeDelayMs(error, outageMs) {
    const jitterFactor = 1 + Math.random() / 2;
    switch (error.code) {
      case "unavailable": {
        const earlyMs = Math.min(this.#failureCount * BACKOFF_STEP_MS, EARLY_BACKOFF_MS);
        const backoffMs = Math.max(earlyMs, Math.min(outageMs / OUTAGE_PER_BACKOFF, MAX_BACKOFF_MS));
        return outageMs < this.#config.retryTimeoutMs ? backoffMs * jitterFactor : void 0;
      }
      case "busy": {
        const backoffMs = Math.min(BACKOFF_STEP_MS * 2 ** this.#failureCount, MAX_BUSY_BACKOFF_MS);
        const delayMs = Math.max(error.retryAfterMs ?? DEFAULT_RETRY_AFTER_MS, backoffMs) * jitterFactor;
        return outageMs + delayMs <= this.#config.busyTimeoutMs ? delayMs : void 0;
      }
      case "invalid_token":
        return this.#tokenState === "current" ? 0 : void 0;
      default:
        return void 0;
    }
  }
  async #createHeaders(request) {
    const headers = new Headers({ Accept: request.isEventStream ? "application/x-ndjson" : "application/json" });
    if (request.body) headers.set("Content-Type", "application/json");
    if (request.idempotencyKey !== void 0) headers.set("Idempotency-Key", request.idempotencyKey);
    const refresh = this.#tokenState === "rejected";
    if (refresh) this.#tokenState = "refreshed";
    const token = (await this.#config.getToken({ refresh }))?.trim();
    const owner = request.queryId && !token && !this.#config.fetch && this.#owners.findCredential(request.queryId);
    if (owner) headers.set("Ltq-Pod-Credential", formatAsciiJson(owner));
    if (!token) return headers;
    if (!/^[ -~]+$/.test(token)) {
      throw new LtqError("invalid_token", "the token must consist of printable ASCII characters");
    }
    headers.set("Authorization", `Bearer ${token}`);
    return headers;
  }
};
function formatAsciiJson(value) {
  return JSON.stringify(value).replace(/[^ -~]/g, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`);
}
async function waitForDelay(delayMs, signal) {
  signal?.throwIfAborted();
  await new Promise((resolve) => {
    const endWait = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", endWait);
      resolve();
    };
    const timer = setTimeout(endWait, delayMs);
    signal?.addEventListener("abort", endWait);
  });
  signal?.throwIfAborted();
}

// typescript/src/server-selector.ts
var FAILURE_PENALTY_MS = 1e4;
var ServerSelector = class {
  /** The end of each server's penalty. The iteration order is least recently selected first. */
  #penaltyEndMs;
  constructor(servers) {
    if (servers.length === 0) throw new RangeError("servers must have at least one URL");
    this.#penaltyEndMs = new Map(servers.map((server2) => [server2, 0]));
  }
  selectServer() {
    const nowMs = performance.now();
    const [server2, penaltyEndMs] = [...this.#penaltyEndMs].reduce(
      (best, candidate) => Math.max(candidate[1], nowMs) < best[1] ? candidate : best
    );
    this.#penaltyEndMs.delete(server2);
    this.#penaltyEndMs.set(server2, penaltyEndMs);
    return server2;
  }
  recordFailure(server2) {
    this.#penaltyEndMs.set(server2, performance.now() + FAILURE_PENALTY_MS);
  }
};

// typescript/src/client.ts
var LtqClient = class {
  #config;
  #selector;
  #owners = new OwnerCredentials();
  constructor(options) {
    this.#config = resolveOptions(options);
    this.#selector = new ServerSelector(this.#config.servers);
  }
  /** Returns the events of a new query, which is submitted when the iteration starts. */
  streamQuery(request, options = {}) {
    const idempotencyKey = options.idempotencyKey ?? createRandomKey();
    const credential = new StreamCredential(request.podCredential, this.#config, this.#owners);
    return new QueryStream(this.#createCall(options), { request, idempotencyKey }, credential);
  }
  /** Returns the events of an existing query from its first row on, for example after a page reload. */
  resumeQuery(id, options = {}) {
    const credential = new StreamCredential(options.podCredential, this.#config, this.#owners);
    return new QueryStream(this.#createCall(options), { id }, credential);
  }
  getStatus(id, options = {}) {
    return this.#requestJson({ method: "GET", queryId: id, path: formatQueryPath(id) }, options);
  }
  /** Ends a running query as partial. Its open streams receive `end`. */
  cancelQuery(id, options = {}) {
    return this.#requestJson({ method: "DELETE", queryId: id, path: formatQueryPath(id) }, options);
  }
  /** Returns the manifest of an ended query, with the entries that match both `outcomes` and `urlPrefix`. */
  getManifest(id, options = {}) {
    const filter = { outcome: options.outcomes?.join(","), urlPrefix: options.urlPrefix };
    return this.#requestJson({ method: "GET", queryId: id, path: formatQueryPath(id, "/manifest", filter) }, options);
  }
  /** Returns `limit` rows (default 20) of an ended query from index `start` of the final order. */
  getRows(id, options = {}) {
    const range = { start: options.start, limit: options.limit };
    return this.#requestJson({ method: "GET", queryId: id, path: formatQueryPath(id, "/rows", range) }, options);
  }
  /** Requires an operator's token. */
  getClusterStatus(options = {}) {
    return this.#requestJson({ method: "GET", path: "/v1/cluster" }, options);
  }
  #createCall(options) {
    return new RetryingCall(this.#config, this.#selector, this.#owners, options);
  }
  async #requestJson(request, options) {
    const call = this.#createCall(options);
    for (; ; ) {
      try {
        return parseJsonObject(await joinChunks(call.sendRequest(request)));
      } catch (error) {
        await call.prepareRetry(error);
      }
    }
  }
};
function createRandomKey() {
  return Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

// console/src/dom.ts
function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new TypeError(`expected #${id} to be a ${type.name}`);
  return element;
}
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}
function createIsolatedText(text) {
  return createElement("bdi", "", text);
}
function createLink(iri, label = iri) {
  const text = createIsolatedText(label);
  if (!/^https?:\/\//i.test(iri)) return text;
  return Object.assign(createElement("a", "", text), { href: iri, target: "_blank", rel: "noopener noreferrer" });
}
function createButton(label, onClick) {
  const button = createElement("button", "", label);
  button.addEventListener("click", onClick);
  return button;
}
function createBadge(severity, label) {
  return createElement("span", `badge ${severity}`, label);
}
function createDefinitions(values) {
  return Object.entries(values).map(
    ([name, value]) => createElement("div", "", createElement("dt", "", name), createElement("dd", "", String(value)))
  );
}
function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  const head = createElement("thead", "", createRow("th", headings));
  const body = createElement("tbody", "", ...rows.map((cells) => createRow("td", cells)));
  return createElement("div", "table-viewport", createElement("table", "", head, body));
}

// console/src/format.ts
function formatCount(count, singularNoun) {
  return `${count.toLocaleString()} ${singularNoun}${count === 1 ? "" : "s"}`;
}
function formatSeconds(milliseconds) {
  return `${(milliseconds / 1e3).toLocaleString(void 0, { maximumFractionDigits: 2 })} s`;
}
function formatError(error) {
  return error instanceof LtqError ? `${error.code}: ${error.message}` : String(error);
}

// console/src/cluster-view.ts
var POLL_INTERVAL_MS2 = 2e3;
var ClusterView = class {
  #note = getElement("cluster-note", HTMLElement);
  #container = getElement("cluster-status", HTMLElement);
  #client;
  #controller;
  #pollTimer;
  /** While the operator token is empty, `getUserToken` supplies the token. */
  constructor(server2, getUserToken) {
    const tokenInput = getElement("operator-token", HTMLInputElement);
    this.#client = new LtqClient({
      servers: [server2],
      getToken: () => tokenInput.value || getUserToken(),
      responseTimeoutMs: 15e3,
      retryTimeoutMs: 0
    });
    getElement("operator-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      this.setPolling(true);
    });
  }
  setPolling(isEnabled) {
    this.#controller?.abort();
    clearTimeout(this.#pollTimer);
    this.#container.replaceChildren();
    if (!isEnabled) return;
    this.#controller = new AbortController();
    void this.#pollStatus(this.#controller.signal);
  }
  async #pollStatus(signal) {
    try {
      this.#container.replaceChildren(...createCards(await this.#client.getClusterStatus({ signal })));
      this.#note.textContent = "";
    } catch (error) {
      if (signal.aborted) return;
      this.#container.replaceChildren();
      const isRefused = error instanceof LtqError && ["forbidden", "invalid_token"].includes(error.code);
      this.#note.textContent = isRefused ? `For operators only: ${error.message}` : formatError(error);
      if (isRefused) return;
    }
    this.#pollTimer = window.setTimeout(() => void this.#pollStatus(signal), POLL_INTERVAL_MS2);
  }
};
function createCards(status) {
  const createCard = (title, ...body) => createElement("section", "card stack", createElement("h2", "", title), ...body);
  const nodeHeadings = ["Node", "URL", "State", "Queries", "CPU", "Admission pressure", "Safe to stop"];
  const replication = `${formatCount(status.ledgerCount, "ledger")}, ${status.underReplicatedLedgerCount} under-replicated`;
  const podRows = status.hottestPods.map((load) => [
    createIsolatedText(load.pod),
    load.demandPerSecond.toLocaleString(),
    load.queueLength.toLocaleString()
  ]);
  return [
    createCard(
      "Nodes",
      createTable(nodeHeadings, status.nodes.map(createNodeCells)),
      createElement("p", "muted", replication)
    ),
    createCard(
      "Hottest pods",
      podRows.length > 0 ? createTable(["Pod", "Demand per second", "Queue length"], podRows) : createElement("p", "muted", "No pod's demand reaches its rate limit.")
    )
  ];
}
function createNodeCells({ id, url, safeToStop, load }) {
  const loadCells = load ? [
    load.ready ? createBadge("success", "ready") : createBadge("warning", "not ready"),
    load.runningQueryCount.toLocaleString(),
    createMeter("CPU", load.utilization),
    createMeter("Admission pressure", load.pressure)
  ] : [createBadge("danger", "no response"), "–", "–", "–"];
  return [id, url, ...loadCells, safeToStop ? createBadge("success", "yes") : createBadge("danger", "no")];
}
function createMeter(label, fraction) {
  const meter = Object.assign(createElement("meter", ""), {
    value: fraction,
    low: 0.7,
    high: 0.9,
    optimum: 0,
    ariaLabel: label
  });
  return createElement("span", "", meter, ` ${Math.round(fraction * 100)}%`);
}

// console/src/examples.ts
var PLACEHOLDER_WEB_ID = "https://alice.example/profile#me";
var EXAMPLE_RULE = "demand";
var PREFIXES = `PREFIX sn: <https://social.example/ns#>
PREFIX dc: <http://purl.org/dc/terms/>
PREFIX foaf: <http://xmlns.com/foaf/0.1/>
`;
function createExamples(token) {
  const viewer = `<${findWebId(token) ?? PLACEHOLDER_WEB_ID}>`;
  const homepagePattern = `WHERE {
  ${viewer}
    sn:city ?city ; sn:followList ?list .
  ?list sn:follows ?author .
  ?author foaf:name ?authorName ; sn:post ?post .
  ?post sn:mentions ?city ;
    dc:created ?created ; sn:text ?text .
  OPTIONAL {
    { ?post sn:like ?like . ?like sn:likedBy ?liker }
    UNION
    { ?post sn:comment ?comment .
      ?comment sn:text ?commentText }
  }
}`;
  return {
    "Homepage, newest first": `${PREFIXES}
SELECT ?post ?created ?authorName ?text
  ?liker ?comment ?commentText
${homepagePattern}
ORDER BY DESC(?created)`,
    "Top 20 with counts": `${PREFIXES}
SELECT ?post ?created ?authorName ?text
  (COUNT(?liker) AS ?likeCount)
  (COUNT(?commentText) AS ?commentCount)
${homepagePattern}
GROUP BY ?post ?created ?authorName ?text
ORDER BY DESC(?created)
LIMIT 20`,
    "Followed users": `${PREFIXES}
SELECT ?name ?user WHERE {
  ${viewer}
    sn:followList ?list .
  ?list sn:follows ?user .
  ?user foaf:name ?name .
}
ORDER BY ?name`,
    "Profile triples": `SELECT ?predicate ?object WHERE {
  ${viewer}
    ?predicate ?object .
}
ORDER BY ?predicate`
  };
}
function findWebId(token) {
  try {
    const payload = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    const bytes = Uint8Array.from(atob(payload), (character) => character.charCodeAt(0));
    const claims = JSON.parse(new TextDecoder().decode(bytes));
    return [claims.webid, claims.sub].find((claim) => claim && /^https?:\/\/[^\s<>"{}|^`\\]+$/.test(claim));
  } catch {
    return void 0;
  }
}

// console/src/query-form.ts
var QueryForm = class {
  #form = getElement("query-form", HTMLFormElement);
  #editor = getElement("query", HTMLTextAreaElement);
  #tokenInput = getElement("token", HTMLInputElement);
  #ruleSelect = getElement("rule", HTMLSelectElement);
  #exampleSelect = getElement("examples", HTMLSelectElement);
  constructor(onSubmit) {
    this.#exampleSelect.append(...Object.keys(createExamples("")).map((title) => new Option(title)));
    this.#exampleSelect.addEventListener("change", () => this.#loadExample());
    this.#ruleSelect.addEventListener("change", () => this.#setRule(this.#ruleSelect.value));
    this.#tokenInput.addEventListener("input", () => this.#loadExample());
    this.#editor.addEventListener("input", () => this.#exampleSelect.value = "");
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      onSubmit(this.#createRequest());
    });
    this.#form.addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || !(event.ctrlKey || event.metaKey)) return;
      event.preventDefault();
      this.#form.requestSubmit();
    });
    const options = getElement("options", HTMLDetailsElement);
    options.addEventListener("invalid", () => options.open = true, { capture: true });
    window.addEventListener("hashchange", () => this.#consumeFragment());
    this.#exampleSelect.selectedIndex = 1;
    this.#loadExample();
    this.#consumeFragment();
  }
  getToken() {
    return this.#tokenInput.value.trim().replace(/^Bearer\s+/i, "");
  }
  /** The rule stays in effect while the options are collapsed, so their summary names it. */
  #setRule(rule) {
    this.#ruleSelect.value = rule;
    this.#ruleSelect.selectedIndex = Math.max(0, this.#ruleSelect.selectedIndex);
    getElement("rule-note", HTMLElement).textContent = this.#ruleSelect.value && `(rule ${this.#ruleSelect.value})`;
  }
  #loadExample() {
    const query = createExamples(this.getToken())[this.#exampleSelect.value];
    if (!query) return;
    this.#editor.value = query;
    this.#setRule(EXAMPLE_RULE);
  }
  /** A link only fills in the form: it never runs a query with the user's token. */
  #consumeFragment() {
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
  #createRequest() {
    const fields = new FormData(this.#form);
    const readText = (name) => fields.get(name).trim() || void 0;
    const readNumber = (name) => readText(name) ? Number(readText(name)) : void 0;
    const readList = (name) => readText(name)?.split(/\s+/);
    const reachability = {
      rule: readText("rule"),
      path: readText("path"),
      within: readList("within")
    };
    return {
      query: this.#editor.value,
      seeds: readList("seeds"),
      reachability: Object.values(reachability).some(Boolean) ? reachability : void 0,
      maxDocuments: readNumber("maxDocuments"),
      maxAgeSeconds: readNumber("maxAgeSeconds"),
      timeoutMs: readNumber("timeoutMs"),
      fetchTimeoutMs: readNumber("fetchTimeoutMs")
    };
  }
};

// console/src/virtual-list.ts
var ROW_HEIGHT_PX = 28;
var VISIBLE_ROW_COUNT = 12;
var MAX_CONTENT_HEIGHT_PX = 8e6;
var VirtualList = class {
  #viewport;
  #rowContainer = createElement("div", "visible-rows");
  #content = createElement("div", "", this.#rowContainer);
  #createCells;
  #onSelect;
  #items = [];
  #firstIndex = 0;
  #selectedIndex = -1;
  constructor(viewport, createCells2, onSelect) {
    this.#viewport = viewport;
    this.#createCells = createCells2;
    this.#onSelect = onSelect;
    viewport.append(this.#content);
    viewport.style.maxHeight = `${VISIBLE_ROW_COUNT * ROW_HEIGHT_PX}px`;
    viewport.addEventListener("keydown", (event) => this.#handleKey(event));
    viewport.addEventListener("scroll", () => {
      this.#firstIndex = Math.round(viewport.scrollTop / this.#getScrollPixelsPerRow());
      this.#renderRows();
    });
  }
  setItems(items) {
    this.#items = items;
    this.#firstIndex = 0;
    this.#selectedIndex = -1;
    this.#viewport.hidden = items.length === 0;
    this.#content.style.height = `${this.#getContentHeight()}px`;
    this.#viewport.scrollTop = 0;
    this.#renderRows();
  }
  #getContentHeight() {
    return Math.min(this.#items.length * ROW_HEIGHT_PX, MAX_CONTENT_HEIGHT_PX);
  }
  #getScrollPixelsPerRow() {
    const maxFirstIndex = this.#items.length - VISIBLE_ROW_COUNT;
    return maxFirstIndex > 0 ? (this.#getContentHeight() - VISIBLE_ROW_COUNT * ROW_HEIGHT_PX) / maxFirstIndex : ROW_HEIGHT_PX;
  }
  #handleKey(event) {
    const stepsByKey = {
      ArrowUp: -1,
      ArrowDown: 1,
      PageUp: -VISIBLE_ROW_COUNT,
      PageDown: VISIBLE_ROW_COUNT,
      Home: -Infinity,
      End: Infinity
    };
    const step = stepsByKey[event.key];
    if (step === void 0) return;
    event.preventDefault();
    this.#selectIndex(clampValue(this.#selectedIndex + step, 0, this.#items.length - 1));
  }
  #selectIndex(index) {
    this.#selectedIndex = index;
    this.#firstIndex = clampValue(this.#firstIndex, index - VISIBLE_ROW_COUNT + 1, index);
    this.#viewport.scrollTop = this.#firstIndex * this.#getScrollPixelsPerRow();
    this.#renderRows();
    const item = this.#items[index];
    if (item !== void 0) this.#onSelect(item);
  }
  #renderRows() {
    const visibleItems = this.#items.slice(this.#firstIndex, this.#firstIndex + VISIBLE_ROW_COUNT);
    const rows = visibleItems.map((item, offset) => this.#createRow(item, this.#firstIndex + offset));
    this.#rowContainer.replaceChildren(...rows);
    this.#viewport.setAttribute("aria-activedescendant", rows[this.#selectedIndex - this.#firstIndex]?.id ?? "");
  }
  #createRow(item, index) {
    const row = Object.assign(createElement("div", "", ...this.#createCells(item)), {
      id: `${this.#viewport.id}-${index}`,
      role: "option",
      ariaSelected: String(index === this.#selectedIndex),
      ariaPosInSet: String(index + 1),
      ariaSetSize: String(this.#items.length)
    });
    row.style.height = `${ROW_HEIGHT_PX}px`;
    row.addEventListener("click", () => this.#selectIndex(index));
    return row;
  }
};
function clampValue(value, minimum, maximum) {
  return Math.min(Math.max(value, minimum), maximum);
}

// console/src/manifest-view.ts
var MAX_CHAIN_LENGTH = 50;
var ManifestView = class {
  #urlFilter = getElement("url-filter", HTMLInputElement);
  #outcomeFilter = getElement("outcome-filter", HTMLSelectElement);
  #reasonFilter = getElement("reason-filter", HTMLSelectElement);
  #note = getElement("manifest-note", HTMLElement);
  #details = getElement("entry-details", HTMLElement);
  #list = new VirtualList(
    getElement("manifest-list", HTMLElement),
    createCells,
    (entry) => this.#showEntry(entry)
  );
  #entriesByUrl;
  constructor() {
    getElement("manifest-filters", HTMLElement).addEventListener("input", () => this.#applyFilters());
    this.resetView();
  }
  resetView() {
    this.#entriesByUrl = void 0;
    this.#urlFilter.value = "";
    this.#note.textContent = "The manifest is loaded when a query ends.";
    this.#list.setItems([]);
    this.#details.replaceChildren();
    this.setFilterOptions({}, {});
  }
  setFilterOptions(outcomeCounts, reasonCounts) {
    this.#outcomeFilter.replaceChildren(new Option("All outcomes", ""), ...createOptions(outcomeCounts));
    this.#reasonFilter.replaceChildren(new Option("All reasons", ""), ...createOptions(reasonCounts));
  }
  setEntries(entries) {
    this.#entriesByUrl = new Map(entries.map((entry) => [entry.url, entry]));
    this.#applyFilters();
  }
  /** Opens the manifest with only the entries that have `reason`. */
  showReason(reason) {
    getElement("manifest-tab", HTMLElement).click();
    this.#urlFilter.value = "";
    this.#outcomeFilter.value = "";
    this.#reasonFilter.value = reason;
    this.#reasonFilter.focus();
    this.#applyFilters();
  }
  #applyFilters() {
    if (!this.#entriesByUrl) return;
    const urlText = this.#urlFilter.value.trim().replace(/#.*/, "").toLowerCase();
    const outcome = this.#outcomeFilter.value;
    const reason = this.#reasonFilter.value;
    const matches = [...this.#entriesByUrl.values()].filter(
      (entry) => (!outcome || entry.outcome === outcome) && (!reason || "reason" in entry && entry.reason === reason) && entry.url.toLowerCase().includes(urlText)
    );
    this.#note.textContent = `${matches.length.toLocaleString()} of ${formatCount(this.#entriesByUrl.size, "document")}`;
    this.#list.setItems(matches);
    this.#details.replaceChildren();
  }
  #showEntry(entry) {
    const chain = this.#traceDiscovery(entry);
    const steps = chain.map(
      (step) => createElement(
        "li",
        "",
        createButton(step.url, () => this.#showAncestor(step))
      )
    );
    const chainTitle = chain[0]?.discoveredFrom ? `Discovery chain, last ${chain.length} steps` : "Discovery chain from the seed";
    const createSection = (title, body) => createElement("div", "", createElement("h3", "", title), body);
    this.#details.replaceChildren(
      createSection("Entry", createElement("dl", "", ...createDefinitions(entry))),
      createSection(chainTitle, createElement("ol", "", ...steps))
    );
  }
  #showAncestor(entry) {
    this.#showEntry(entry);
    this.#details.querySelector("li:last-child button")?.focus();
  }
  /** Returns the ancestors of `entry` by `discoveredFrom`, followed by `entry`. */
  #traceDiscovery(entry) {
    const chain = [];
    let step = entry;
    while (step && chain.length < MAX_CHAIN_LENGTH) {
      chain.push(step);
      step = this.#entriesByUrl?.get(step.discoveredFrom ?? "");
    }
    return chain.reverse();
  }
};
function createOptions(counts) {
  return Object.entries(counts).filter(([, count]) => count > 0).map(([name, count]) => new Option(`${name} (${count.toLocaleString()})`, name));
}
function createCells(entry) {
  return [
    createElement("span", `swatch ${entry.outcome}`, entry.outcome),
    createElement("code", "", entry.url),
    createElement("span", "muted", summarizeEntry(entry))
  ];
}
function summarizeEntry(entry) {
  if ("reason" in entry && entry.reason) return entry.reason;
  if ("httpStatus" in entry) return `HTTP ${entry.httpStatus}`;
  return "access" in entry ? entry.access : "";
}

// console/src/feed.ts
var VISIBLE_COMMENT_COUNT = 2;
var DATE_FORMAT = new Intl.DateTimeFormat(void 0, { dateStyle: "medium", timeStyle: "short" });
function isFeedQuery(variables) {
  return ["post", "text", "authorName"].every((variable) => variables.includes(variable));
}
function groupPosts(rows) {
  const postsByIri = /* @__PURE__ */ new Map();
  for (const row of rows) {
    const post = postsByIri.get(row.post?.value) ?? {
      firstRow: row,
      likers: /* @__PURE__ */ new Set(),
      commentTextsById: /* @__PURE__ */ new Map()
    };
    postsByIri.set(row.post?.value, post);
    if (row.liker) post.likers.add(row.liker.value);
    if (row.commentText) post.commentTextsById.set((row.comment ?? row.commentText).value, row.commentText.value);
  }
  return [...postsByIri.values()];
}
function createPostElement({ firstRow, likers, commentTextsById }) {
  const authorName = firstRow.authorName?.value ?? "";
  const counts = {
    like: Number(firstRow.likeCount?.value ?? likers.size),
    comment: Number(firstRow.commentCount?.value ?? commentTextsById.size)
  };
  const heading = createElement(
    "p",
    "inline-list",
    createElement("b", "", createIsolatedText(authorName)),
    createLink(firstRow.post?.value ?? "", firstRow.created ? formatDate(firstRow.created.value) : "Post"),
    ...Object.entries(counts).filter(([, count]) => count > 0).map(([noun, count]) => createElement("span", "muted", formatCount(count, noun)))
  );
  const text = createElement("p", "", createIsolatedText(firstRow.text?.value ?? ""));
  const comments = [...commentTextsById.values()].slice(0, VISIBLE_COMMENT_COUNT).map((comment) => createElement("blockquote", "", createIsolatedText(comment)));
  return createElement(
    "article",
    "post",
    createAvatar(authorName),
    createElement("div", "stack", heading, text, ...comments)
  );
}
function createAvatar(name) {
  const characters = Array.from(name.slice(0, 32));
  const hue = characters.reduce((hash, character) => (hash + character.charCodeAt(0)) * 137 % 359, 0);
  const avatar = createElement("span", "avatar", characters[0] ?? "");
  avatar.ariaHidden = "true";
  avatar.style.setProperty("--hue", String(hue));
  return avatar;
}
function formatDate(lexicalForm) {
  const epochMs = /^\d{4}-\d\d-\d\dT/.test(lexicalForm) ? Date.parse(lexicalForm) : NaN;
  return Number.isNaN(epochMs) ? lexicalForm : DATE_FORMAT.format(epochMs);
}

// console/src/results-view.ts
var PAGE_SIZE = 50;
var RENDER_INTERVAL_MS = 100;
var ResultsView = class {
  #container = getElement("results", HTMLElement);
  #note = getElement("results-note", HTMLElement);
  #tableOption = getElement("table-option", HTMLElement);
  #tableCheckbox = getElement("show-table", HTMLInputElement);
  #moreButton = getElement("show-more", HTMLButtonElement);
  #stream;
  #accepted;
  #hasEnded = false;
  #visibleCount = PAGE_SIZE;
  #renderTimer;
  constructor() {
    this.#tableCheckbox.addEventListener("change", () => this.#renderResults());
    this.#moreButton.addEventListener("click", () => {
      this.#visibleCount += PAGE_SIZE;
      this.#renderResults();
    });
  }
  setStream(stream) {
    this.#stream = stream;
    this.#accepted = void 0;
    this.#hasEnded = false;
    this.#visibleCount = PAGE_SIZE;
    this.#container.replaceChildren();
    this.#note.textContent = "No rows received.";
    this.#tableOption.hidden = true;
    this.#moreButton.hidden = true;
  }
  showEvent(event) {
    if (event.type === "accepted") this.#accepted = event;
    if (event.type === "end") {
      this.#hasEnded = true;
      this.#renderResults();
    } else if (event.type !== "progress") {
      this.#renderTimer ??= window.setTimeout(() => this.#renderResults(), RENDER_INTERVAL_MS);
    }
  }
  #renderResults() {
    clearTimeout(this.#renderTimer);
    this.#renderTimer = void 0;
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
  #renderRows(variables, rows) {
    const isFeed = isFeedQuery(variables);
    const posts = isFeed && !this.#tableCheckbox.checked ? groupPosts(rows) : void 0;
    this.#tableOption.hidden = !isFeed;
    this.#moreButton.hidden = (posts ?? rows).length <= this.#visibleCount;
    if (posts) {
      this.#container.replaceChildren(...posts.slice(0, this.#visibleCount).map(createPostElement));
      return formatCount(posts.length, "post");
    }
    const createCells2 = (row) => variables.map((name) => createTermCell(Object.hasOwn(row, name) ? row[name] : void 0));
    const headings = variables.map((name) => `?${name}`);
    this.#container.replaceChildren(createTable(headings, rows.slice(0, this.#visibleCount).map(createCells2)));
    return formatCount(rows.length, "row");
  }
};
function createTermCell(term) {
  switch (term?.type) {
    case void 0:
      return "";
    case "uri":
      return createLink(term.value);
    case "bnode":
      return `_:${term.value}`;
    case "literal":
      return Object.assign(createIsolatedText(term.value), { title: term["xml:lang"] ?? term.datatype ?? "" });
  }
}

// console/src/traversal-chart.ts
var SERIES = ["read", "redirected", "denied", "absent", "not_rdf", "failed", "skipped", "pending"];
var MARGIN_PX = { top: 8, right: 16, bottom: 20, left: 52 };
var MAX_SAMPLE_COUNT = 1e3;
var INITIAL_SAMPLE = { elapsedMs: 0, counts: {} };
var TraversalChart = class {
  #svg = getElement("chart", SVGSVGElement);
  #legend = getElement("legend", HTMLElement);
  #samples = [INITIAL_SAMPLE];
  constructor() {
    new ResizeObserver(() => this.#renderChart()).observe(this.#svg);
  }
  clearSamples() {
    this.#samples = [];
    this.addSample(INITIAL_SAMPLE);
  }
  addSample(sample) {
    if (this.#samples.length >= MAX_SAMPLE_COUNT) this.#samples = this.#samples.filter((_, index) => index % 2 === 0);
    this.#samples.push(sample);
    this.#renderChart();
    this.#legend.replaceChildren(
      ...SERIES.filter((name) => name === "read" || sample.counts[name]).map(
        (name) => createElement(
          "li",
          `swatch ${name}`,
          `${name} `,
          createElement("b", "", (sample.counts[name] ?? 0).toLocaleString())
        )
      )
    );
  }
  #renderChart() {
    const { width, height } = this.#svg.getBoundingClientRect();
    const maxMs = Math.max(1e3, ...this.#samples.map((sample) => sample.elapsedMs));
    const maxCount = Math.max(5, ...this.#samples.map((sample) => sumSeries(sample, SERIES.length)));
    const scaleX = (elapsedMs) => MARGIN_PX.left + elapsedMs / maxMs * (width - MARGIN_PX.left - MARGIN_PX.right);
    const scaleY = (count) => MARGIN_PX.top + (1 - count / maxCount) * (height - MARGIN_PX.top - MARGIN_PX.bottom);
    const listPoints = (seriesCount) => this.#samples.map((sample) => `${scaleX(sample.elapsedMs)},${scaleY(sumSeries(sample, seriesCount))}`);
    const countAxis = listTicks(maxCount, 5).flatMap((count) => [
      createSvgElement("line", { x1: scaleX(0), x2: scaleX(maxMs), y1: scaleY(count), y2: scaleY(count) }),
      createSvgElement(
        "text",
        { x: scaleX(0) - 6, y: scaleY(count) + 4, "text-anchor": "end" },
        count.toLocaleString()
      )
    ]);
    const timeAxis = listTicks(maxMs, 8).map(
      (elapsedMs) => createSvgElement(
        "text",
        { x: scaleX(elapsedMs), y: height - 4, "text-anchor": "middle" },
        formatSeconds(elapsedMs)
      )
    );
    const areas = SERIES.map(
      (name, index) => createSvgElement("polygon", {
        class: name,
        points: [...listPoints(index + 1), ...listPoints(index).reverse()].join(" ")
      })
    );
    this.#svg.replaceChildren(...countAxis, ...timeAxis, ...areas);
  }
};
function sumSeries(sample, seriesCount) {
  return SERIES.slice(0, seriesCount).reduce((sum, name) => sum + (sample.counts[name] ?? 0), 0);
}
function listTicks(maximum, maxIntervalCount) {
  const minStep = maximum / maxIntervalCount;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minStep) ?? 10);
  return Array.from({ length: Math.floor(maximum / step) + 1 }, (_, index) => index * step);
}
function createSvgElement(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.textContent = text;
  return element;
}

// console/src/traversal-view.ts
var TraversalView = class {
  #label = getElement("label", HTMLElement);
  #statistics = getElement("statistics", HTMLElement);
  #explanation = getElement("explanation", HTMLElement);
  #chart = new TraversalChart();
  #onSelectReason;
  #startMs = 0;
  #firstRowMs;
  #rowCount = 0;
  constructor(onSelectReason) {
    this.#onSelectReason = onSelectReason;
    this.resetView("Idle");
  }
  resetView(state) {
    this.#startMs = performance.now();
    this.#firstRowMs = void 0;
    this.#rowCount = 0;
    this.#chart.clearSamples();
    this.#explanation.replaceChildren();
    this.#renderStatistics({ elapsedMs: 0, counts: {} });
    this.#setLabel(createBadge("neutral", state));
  }
  showEvent(event) {
    const elapsedMs = performance.now() - this.#startMs;
    if (event.type === "row") {
      this.#firstRowMs ??= elapsedMs;
      this.#rowCount++;
    } else if (event.type === "progress") {
      this.#addSample({ elapsedMs, counts: { ...event.counts, pending: event.documentsPending } });
      this.#setLabel(createBadge("neutral", "Running"));
    } else if (event.type === "end") {
      this.#addSample({ elapsedMs, counts: event.counts });
      this.#explainEnd(event);
    }
  }
  showRetry(cause) {
    this.#setLabel(createBadge("warning", cause.code === "busy" ? "Busy, retrying" : "Reconnecting"));
  }
  showFailure() {
    this.#setLabel(createBadge("danger", "Failed"));
  }
  /** The label is a live region: a screen reader announces every replacement. */
  #setLabel(badge) {
    if (badge.textContent !== this.#label.textContent) this.#label.replaceChildren(badge);
  }
  #addSample(sample) {
    this.#chart.addSample(sample);
    this.#renderStatistics(sample);
  }
  #renderStatistics({ elapsedMs, counts }) {
    this.#statistics.replaceChildren(
      ...createDefinitions({
        Rows: this.#rowCount.toLocaleString(),
        "Documents read": (counts.read ?? 0).toLocaleString(),
        "First row": this.#firstRowMs === void 0 ? "–" : formatSeconds(this.#firstRowMs),
        Elapsed: formatSeconds(elapsedMs)
      })
    );
  }
  #explainEnd(end) {
    const isComplete = end.status === "complete";
    this.#setLabel(isComplete ? createBadge("success", "Complete") : createBadge("warning", "Partial"));
    const summary = isComplete ? "No reachable document failed or was skipped." : "Partial, because documents failed or were skipped:";
    const reasonButtons = Object.entries(end.reasons).map(
      ([reason, count]) => createButton(`${reason} ${count.toLocaleString()}`, () => this.#onSelectReason(reason))
    );
    const createNote = (title, value) => createElement("p", "", title, createElement("code", "", value));
    this.#explanation.replaceChildren(
      createElement("p", "inline-list", summary, ...reasonButtons),
      ...end.unreadSeeds.map((seed) => createNote("Seed not read: ", seed)),
      ...end.unmatchedPatterns.map((pattern) => createNote("No triple matched: ", pattern)),
      ...(end.incompletePatterns ?? []).map(
        ({ pattern, documentCount }) => createNote(`Unread documents (${documentCount.toLocaleString()}) may hide matches of: `, pattern)
      )
    );
  }
};

// console/src/query-runner.ts
var PLAN_PLACEHOLDER = "The plan is loaded when a query ends.";
var QueryRunner = class {
  #client;
  #cancelButton = getElement("cancel", HTMLButtonElement);
  #errorMessage = getElement("query-error", HTMLElement);
  #plan = getElement("plan", HTMLElement);
  #results = new ResultsView();
  #manifest = new ManifestView();
  #traversal = new TraversalView((reason) => this.#manifest.showReason(reason));
  #controller = new AbortController();
  #runningStream;
  constructor(client) {
    this.#client = client;
    this.#plan.textContent = PLAN_PLACEHOLDER;
    this.#cancelButton.addEventListener("click", () => this.#cancelQuery());
  }
  async runQuery(request) {
    this.#cancelQuery();
    this.#controller.abort();
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    const stream = this.#client.streamQuery(request, { signal, onRetry: (cause) => this.#traversal.showRetry(cause) });
    this.#resetViews(stream);
    try {
      await this.#showEvents(stream, signal);
      if (stream.id) await this.#loadDetails(stream.id, signal);
    } catch (error) {
      if (!signal.aborted) this.#showError(formatError(error));
    }
  }
  #resetViews(stream) {
    this.#errorMessage.textContent = "";
    this.#plan.textContent = PLAN_PLACEHOLDER;
    this.#results.setStream(stream);
    this.#manifest.resetView();
    this.#traversal.resetView("Running");
  }
  async #showEvents(stream, signal) {
    this.#setRunningStream(stream);
    try {
      for await (const event of stream) {
        this.#traversal.showEvent(event);
        this.#results.showEvent(event);
        if (event.type === "end") this.#manifest.setFilterOptions(event.counts, event.reasons);
      }
    } catch (error) {
      if (!signal.aborted) this.#traversal.showFailure();
      throw error;
    } finally {
      if (this.#runningStream === stream) this.#setRunningStream(void 0);
    }
  }
  async #loadDetails(id, signal) {
    this.#manifest.setEntries((await this.#client.getManifest(id, { signal })).documents);
    const { node = "unknown", explanation = "" } = await this.#client.getStatus(id, { signal });
    this.#plan.textContent = `Query: ${id}
Node: ${node}

${explanation}`;
  }
  #showError(message) {
    this.#errorMessage.textContent = message;
    this.#errorMessage.scrollIntoView({ block: "center" });
  }
  #setRunningStream(stream) {
    this.#runningStream = stream;
    this.#cancelButton.disabled = !stream;
  }
  /** An accepted query ends as partial through its stream. Before that, only the submission can be aborted. */
  #cancelQuery() {
    if (this.#runningStream?.id) {
      this.#client.cancelQuery(this.#runningStream.id).catch((error) => {
        this.#showError(`The cancellation failed. ${formatError(error)}`);
      });
    } else if (this.#runningStream) {
      this.#controller.abort();
      this.#traversal.resetView("Cancelled");
    }
  }
};

// console/src/tabs.ts
function initializeTabs(id, onSelect) {
  const tabs = [...getElement(id, HTMLElement).querySelectorAll("button")];
  const selectTab = (selectedTab) => {
    for (const tab of tabs) {
      tab.ariaSelected = String(tab === selectedTab);
      tab.tabIndex = tab === selectedTab ? 0 : -1;
      getElement(tab.getAttribute("aria-controls") ?? "", HTMLElement).hidden = tab !== selectedTab;
    }
    onSelect?.(selectedTab.id);
  };
  tabs.forEach((tab, index) => {
    const targetsByKey = {
      ArrowLeft: tabs.at(index - 1),
      ArrowRight: tabs[(index + 1) % tabs.length],
      Home: tabs[0],
      End: tabs.at(-1)
    };
    tab.addEventListener("click", () => selectTab(tab));
    tab.addEventListener("keydown", (event) => {
      const target = targetsByKey[event.key];
      if (!target) return;
      event.preventDefault();
      selectTab(target);
      target.focus();
    });
    if (index === 0) selectTab(tab);
  });
}

// console/src/main.ts
var server = new URL(".", location.href).href;
var getToken = () => form.getToken();
var runner = new QueryRunner(new LtqClient({ servers: [server], getToken }));
var form = new QueryForm((request) => void runner.runQuery(request));
var clusterView = new ClusterView(server, getToken);
initializeTabs("page-tabs", (tabId) => clusterView.setPolling(tabId === "cluster-tab"));
initializeTabs("answer-tabs");
