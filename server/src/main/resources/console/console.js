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
function parseJsonBody(body) {
  try {
    return parseJsonObject(body);
  } catch (cause) {
    if (!/^\s*(\{|$)/.test(body)) throw cause;
    throw new LtqError("unavailable", `the response was cut after ${body.length} characters`, { cause });
  }
}
function parseProblem(response, body) {
  const hasProblemBody = response.headers.get("Content-Type")?.startsWith("application/problem+json");
  const problem = hasProblemBody ? parseJsonBody(body) : {};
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

// typescript/src/token-claims.ts
function readUserClaims(token) {
  try {
    const payload = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    const bytes = Uint8Array.from(atob(payload), (character) => character.charCodeAt(0));
    const { iss, webid, sub } = JSON.parse(new TextDecoder().decode(bytes));
    return { iss, webid, sub };
  } catch {
    return {};
  }
}
function findUserKey(token) {
  const { iss, webid, sub } = readUserClaims(token);
  const subject = webid ?? sub;
  return subject === void 0 ? void 0 : JSON.stringify([iss, subject]);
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
  #fixed;
  #owners;
  #sent;
  /** Without an issuer, this credential owns the idempotency key, and the query whichever attempt has started it. */
  #first;
  #isSubmitted = false;
  #isPolling = false;
  #nextPollMs = 0;
  constructor(fixed, owners) {
    this.#fixed = fixed;
    this.#owners = owners;
  }
  /** Returns the credential for an attempt to submit the query and, if that renews an earlier attempt's, the first one. */
  async selectForSubmission(source) {
    this.#isSubmitted = true;
    const podCredential = this.#recordSending(this.#fixed ?? await source.getPodCredential());
    if (!hasSameUser(this.#first, podCredential)) this.#first = podCredential;
    const isRenewed = JSON.stringify(this.#first) !== JSON.stringify(podCredential);
    return { podCredential, owner: isRenewed ? this.#first : void 0 };
  }
  /** Returns the credential for a resume of the query `id`. */
  async selectForResume(source, id) {
    const current = this.#fixed ?? await source.getPodCredential();
    const previous = this.#sent ?? this.#owners.findCredential(id);
    const isUserUnknown = !previous && !this.#isSubmitted;
    return this.#recordSending(this.#fixed ?? (isUserUnknown || hasSameUser(previous, current) ? current : previous));
  }
  recordAcceptance(id) {
    const owner = this.#first ?? this.#sent;
    if (owner) this.#owners.addCredential(id, owner);
  }
  get isPollDue() {
    return !this.#fixed && this.#sent !== void 0 && !this.#isPolling && performance.now() >= this.#nextPollMs;
  }
  /** Calls `sendRenewal` if the query's user has a newer credential. It never throws. */
  async pollRenewal(source, sendRenewal) {
    this.#isPolling = true;
    try {
      const current = await source.getPodCredential();
      if (current && hasSameUser(this.#sent, current) && JSON.stringify(current) !== JSON.stringify(this.#sent)) {
        await sendRenewal(current);
        this.#sent = current;
      }
    } catch {
    }
    this.#isPolling = false;
    this.#nextPollMs = performance.now() + POLL_INTERVAL_MS;
  }
  #recordSending(credential) {
    this.#nextPollMs = performance.now() + POLL_INTERVAL_MS;
    return this.#sent = credential;
  }
};
function hasSameUser(first, second) {
  return first !== void 0 && second !== void 0 && findUser(first) === findUser(second);
}
function findUser(credential) {
  switch (credential.type) {
    case "bearer":
    case "dpop":
      return findUserKey(credential.token);
    case "client_credentials":
      return JSON.stringify([credential.type, credential.issuer, credential.clientId]);
    case "withheld":
      return credential.type;
  }
}

// typescript/src/follow-up.ts
var NEXT_PAGE_REUSE_SECONDS = 60;
function createRefreshRequest(request, previous, options) {
  const { changed, reuseSeconds } = options;
  return { ...request, retainDocuments: true, previous, changed, reuseSeconds, prefetch: void 0 };
}
function createNextPageRequest(request, previous, parameters, { reuseSeconds = NEXT_PAGE_REUSE_SECONDS }) {
  const pageRequest = { ...request, parameters: { ...request.parameters, ...parameters } };
  return createRefreshRequest(pageRequest, previous, { reuseSeconds });
}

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

// typescript/src/abort.ts
function raceWithSignal(operation, signal) {
  return new Promise((resolve, reject) => {
    const rejectOperation = () => reject(signal.reason);
    if (signal.aborted) rejectOperation();
    signal.addEventListener("abort", rejectOperation);
    void Promise.resolve(operation).then(resolve, reject).finally(() => signal.removeEventListener("abort", rejectOperation));
  });
}
async function awaitCallback(name, result, timeoutMs, signal) {
  const controller = new AbortController();
  const forwardAbort = () => controller.abort(signal?.reason);
  const timer = setTimeout(
    () => controller.abort(new DOMException(`no result from ${name} for ${timeoutMs} ms`, "TimeoutError")),
    timeoutMs
  );
  if (signal?.aborted) forwardAbort();
  signal?.addEventListener("abort", forwardAbort);
  try {
    return await raceWithSignal(result, controller.signal);
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", forwardAbort);
  }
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

// typescript/src/row-tracker.ts
var RowTracker = class {
  #current;
  #unconfirmed = [];
  constructor(rows, documents) {
    this.#current = trackRows(rows, documents);
  }
  /** False if `applyAnswer(rows)` can report no change, whatever the manifest. */
  needsManifest(rows) {
    if (this.#unconfirmed.length > 0 || rows.length !== this.#current.length) return true;
    return subtractRows(trackRows(rows, void 0), this.#current).length > 0;
  }
  /** Returns undefined if no row was added, removed or newly unconfirmed. */
  applyAnswer(rows, documents) {
    const next = trackRows(rows, documents);
    const added = subtractRows(next, this.#current);
    const vanished = subtractRows(this.#current, next);
    const missing = [...subtractRows(this.#unconfirmed, added), ...vanished];
    const unreadUrls = new Set(documents.filter(isUnread).map(({ url }) => url));
    const isUnconfirmed = ({ sourceUrls }) => sourceUrls?.some((url) => unreadUrls.has(url)) ?? unreadUrls.size > 0;
    const removed = missing.filter((tracked) => !isUnconfirmed(tracked));
    this.#current = next;
    this.#unconfirmed = missing.filter(isUnconfirmed);
    if (added.length + vanished.length + removed.length === 0) return void 0;
    const listRows = (tracked) => tracked.map(({ row }) => row);
    return { addedRows: listRows(added), removedRows: listRows(removed), unconfirmedRows: listRows(this.#unconfirmed) };
  }
};
function isUnread(entry) {
  const isAnonymousCopy = entry.outcome === "read" && entry.reason === "anonymous_copy";
  return !entry.speculative && (entry.outcome === "failed" || entry.outcome === "skipped" || isAnonymousCopy);
}
function trackRows(rows, documents) {
  const entriesByUrl = documents && new Map(documents.map((entry) => [entry.url, entry]));
  return rows.map((row) => ({ row, sourceUrls: entriesByUrl && listSourceUrls(row, entriesByUrl) }));
}
function listSourceUrls(row, entriesByUrl) {
  const urls = new Set(Object.values(row).flatMap((term) => term?.type === "uri" ? toDocumentUrl(term.value) : []));
  for (const url of urls) {
    const entry = entriesByUrl.get(url);
    if (entry?.discoveredFrom) urls.add(entry.discoveredFrom);
    if (entry?.outcome === "redirected") urls.add(toDocumentUrl(entry.location));
  }
  return [...urls];
}
function toDocumentUrl(iri) {
  return iri.replace(/#.*/s, "");
}
function subtractRows(minuend, subtrahend) {
  const countsByKey = /* @__PURE__ */ new Map();
  for (const key of subtrahend.map(createRowKey)) countsByKey.set(key, (countsByKey.get(key) ?? 0) + 1);
  return minuend.filter((tracked) => {
    const key = createRowKey(tracked);
    const count = countsByKey.get(key) ?? 0;
    countsByKey.set(key, count - 1);
    return count <= 0;
  });
}
function createRowKey({ row }) {
  return JSON.stringify(Object.entries(row).sort(([first], [second]) => first < second ? -1 : 1));
}

// typescript/src/watch.ts
var DEFAULT_INTERVAL_MS = 3e4;
var MIN_BACKOFF_MS = 1e3;
var MAX_BACKOFF_MS = 6e4;
var JITTER_SHARE = 0.25;
var TEMPORARY_CODES = ["busy", "unavailable", "query_not_found", "required_document_unavailable"];
async function* watchResult(client, initial, options) {
  const { intervalMs = DEFAULT_INTERVAL_MS, reuseSeconds, signal, onRetry } = options;
  requireRange("intervalMs", intervalMs, 1, MAX_TIMER_DELAY_MS / 2);
  const addJitter = (delayMs2) => delayMs2 * (1 + Math.random() * JITTER_SHARE);
  const loadDocuments = async (id) => (await client.getManifest(id, { signal, onRetry })).documents;
  const initialDocuments = await loadDocuments(initial.id).catch((error) => {
    if (!isTemporary(error)) throw error;
    return void 0;
  });
  const tracker = new RowTracker(initial.rows, initialDocuments);
  let latest = initial;
  let backoffMs = intervalMs;
  let delayMs = addJitter(intervalMs);
  for (; ; ) {
    await waitForDelay(delayMs, signal);
    let changes;
    try {
      latest = await latest.refresh({ reuseSeconds, signal, onRetry }).collectResult();
      if (tracker.needsManifest(latest.rows)) {
        changes = tracker.applyAnswer(latest.rows, await loadDocuments(latest.id));
      }
      backoffMs = intervalMs;
      delayMs = addJitter(intervalMs);
    } catch (error) {
      if (!isTemporary(error)) throw error;
      const doubledMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
      backoffMs = Math.max(doubledMs, intervalMs, error.retryAfterMs ?? MIN_BACKOFF_MS);
      delayMs = addJitter(backoffMs);
      onRetry?.(error, delayMs);
    }
    if (changes) yield Object.assign(latest, changes);
  }
}
function isTemporary(error) {
  return error instanceof LtqError && TEMPORARY_CODES.includes(error.code);
}

// typescript/src/query-stream.ts
var QueryStream = class {
  #client;
  #request;
  #call;
  #credential;
  #rows = new RankedList();
  #source;
  #preview;
  #accepted;
  #isStarted = false;
  #isSettled = false;
  constructor(client, call, source, credential) {
    this.#client = client;
    this.#request = "request" in source ? source.request : void 0;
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
  /** The latest preview, until `end`. It has only the first `previewRows` rows, which may include final ones. */
  get preview() {
    return this.#preview;
  }
  /** Whether `settled` or `end` has arrived. */
  get isSettled() {
    return this.#isSettled;
  }
  async *[Symbol.asyncIterator]() {
    if (this.#isStarted) throw new TypeError("a QueryStream can be iterated only once");
    this.#isStarted = true;
    const renewalController = new AbortController();
    try {
      for (; ; ) {
        try {
          yield* this.#readConnection(renewalController.signal);
          return;
        } catch (error) {
          await this.#call.prepareRetry(error);
        }
      }
    } finally {
      renewalController.abort();
    }
  }
  /** Iterates the stream to its end, and passes each event to `onEvent`. */
  async collectResult(onEvent) {
    for await (const event of this) {
      onEvent?.(event);
      if (event.type === "end" && this.#accepted) return this.#createResult(this.#accepted, event);
    }
    throw new LtqError("invalid_response", "the stream had no accepted event");
  }
  /** Returns a new query that repeats this one, starting from its documents. This one must be accepted, and may still run. */
  refresh(options = {}) {
    return this.#client.streamQuery(createRefreshRequest(...this.#getSubmission(), options), options);
  }
  /** Like `refresh`, but `parameters` replace those of the same names, and documents are reused by default. */
  loadNextPage(parameters, options = {}) {
    return this.#client.streamQuery(createNextPageRequest(...this.#getSubmission(), parameters, options), options);
  }
  #getSubmission() {
    if (!this.#request) throw new TypeError("a resumed query has no request; call streamQuery with its id as previous");
    if (!this.id) throw new TypeError("the query has no id before its accepted event");
    return [this.#request, this.id];
  }
  #createResult(accepted, end) {
    const result = {
      ...accepted,
      ...end,
      rows: this.rows,
      refresh: (options) => this.refresh(options),
      loadNextPage: (parameters, options) => this.loadNextPage(parameters, options),
      watch: (options = {}) => watchResult(this.#client, result, options)
    };
    const hidden = { enumerable: false };
    return Object.defineProperties(result, { refresh: hidden, loadNextPage: hidden, watch: hidden });
  }
  /** Returns after `end`, and otherwise throws. */
  async *#readConnection(renewalSignal) {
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
      if (event.type === "end") return;
      if (this.id && this.#credential.isPollDue) void this.#renewCredential(this.id, renewalSignal);
    }
    throw new LtqError("unavailable", `the event stream was cut at offset ${this.#rows.length}`);
  }
  /** A renewal is a resume on a connection of its own, so neither its delay nor its failure affects the stream. */
  #renewCredential(queryId, signal) {
    const call = this.#call.createSideCall(signal);
    return this.#credential.pollRenewal(call, async (podCredential) => {
      const request = { ...this.#createResume(queryId, podCredential), isEventStream: true, isResume: true };
      for (; ; ) {
        try {
          for await (const line of splitLines(call.sendRequest(request))) {
            if (parseJsonObject(line).type === "accepted") return;
          }
          throw new LtqError("unavailable", "the renewal had no accepted event");
        } catch (error) {
          await call.prepareRetry(error);
        }
      }
    });
  }
  async #createRequest() {
    if ("id" in this.#source) {
      const { id } = this.#source;
      return this.#createResume(id, await this.#credential.selectForResume(this.#call, id));
    }
    const { request, idempotencyKey, isKeyNew } = this.#source;
    this.#source.isKeyNew = false;
    const { podCredential, owner } = await this.#credential.selectForSubmission(this.#call);
    return { method: "POST", path: QUERIES_PATH, body: { ...request, podCredential }, idempotencyKey, isKeyNew, owner };
  }
  #createResume(queryId, podCredential) {
    const path = formatQueryPath(queryId, "/results", { offset: this.#rows.length });
    return podCredential ? { method: "POST", path, queryId, body: { podCredential } } : { method: "GET", path, queryId };
  }
  /** Returns false for an event that the caller must not see: a repeated `accepted` or `settled`, or one of an unknown type. */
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
      case "settled":
        if (this.#isSettled) return false;
        return this.#isSettled = true;
      case "end":
        this.#isSettled = true;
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
  /** `fetchResponse` may obtain a token first, so only its network errors count as failures of the connection. */
  sendRequest(init, timeoutMs, fetchResponse = fetch) {
    const { signal } = this.#controller;
    const response = fetchResponse(this.#url, { ...init, redirect: "manual", signal });
    return this.#awaitNetwork(raceWithSignal(response, signal), timeoutMs, isNetworkError);
  }
  async *readBody(response, timeoutMs) {
    if (!response.body) return;
    const reader = response.body.getReader();
    const decoder = new TextDecoder();
    for (; ; ) {
      const { done, value } = await this.#awaitNetwork(reader.read(), timeoutMs, () => true);
      if (done) return;
      yield decoder.decode(value, { stream: true });
    }
  }
  close = () => {
    this.#signal?.removeEventListener("abort", this.close);
    this.#controller.abort();
  };
  async #awaitNetwork(operation, timeoutMs, isConnectionFailure) {
    const timer = setTimeout(() => {
      this.#timedOut = true;
      this.close();
    }, timeoutMs);
    try {
      return await operation;
    } catch (cause) {
      this.#signal?.throwIfAborted();
      if (!this.#timedOut && !isConnectionFailure(cause)) throw cause;
      const detail = this.#timedOut ? `no data from ${this.#url} for ${timeoutMs} ms` : `the connection to ${this.#url} failed`;
      throw new LtqError("unavailable", detail, { cause });
    } finally {
      clearTimeout(timer);
    }
  }
};
function isNetworkError(error) {
  return ["TypeError", "FetchError"].includes(error?.name ?? "");
}

// typescript/src/retrying-call.ts
var BACKOFF_STEP_MS = 50;
var EARLY_BACKOFF_MS = 250;
var MAX_BACKOFF_MS2 = 2e3;
var OUTAGE_PER_BACKOFF = 4;
var DEFAULT_RETRY_AFTER_MS = 1e3;
var MAX_BUSY_BACKOFF_MS = 8e3;
var OWNER_HEADER_NAME = "Ltq-Pod-Credential";
var RetryingCall = class _RetryingCall {
  #config;
  #selector;
  #owners;
  #options;
  #server;
  #responseTimeoutMs;
  #firstFailureMs;
  #failureCount = 0;
  #tokenState = "current";
  /** The value of Ltq-Pod-Credential, once the call is known to need it. */
  #owner;
  constructor(config, selector, owners, options) {
    this.#owners = owners;
    this.#config = config;
    this.#selector = selector;
    this.#options = options;
    this.#server = selector.selectServer();
    this.#responseTimeoutMs = config.responseTimeoutMs;
  }
  /** Returns a call with the same configuration and its own attempts, which `signal` ends. */
  createSideCall(signal) {
    return new _RetryingCall(this.#config, this.#selector, this.#owners, { signal });
  }
  getPodCredential() {
    return this.#awaitCallback("getPodCredential", this.#config.getPodCredential());
  }
  /**
   * Makes one attempt, and yields the body of a successful response in chunks. A token normally names a query's owner,
   * but a cluster without an issuer ignores tokens, so `query_not_found` is answered with the query's credential.
   */
  async *sendRequest(request) {
    let hasTriedCurrent = false;
    for (; ; ) {
      try {
        return yield* this.#sendHttpRequest(request);
      } catch (error) {
        if (!request.queryId || !(error instanceof LtqError)) throw error;
        const isNotFound = error.code === "query_not_found";
        const known = this.#owners.findCredential(request.queryId);
        if (known && !this.#owner && (isNotFound || error.message.includes(OWNER_HEADER_NAME))) {
          this.#owner = known;
          continue;
        }
        if (!isNotFound || hasTriedCurrent || this.#owner && request.body) throw error;
        hasTriedCurrent = true;
        const current = await this.getPodCredential();
        if (!current || JSON.stringify(current) === JSON.stringify(this.#owner)) throw error;
        this.#owner = current;
      }
    }
  }
  async *#sendHttpRequest(request) {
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
        const backoffMs = Math.max(earlyMs, Math.min(outageMs / OUTAGE_PER_BACKOFF, MAX_BACKOFF_MS2));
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
    if (request.isKeyNew) headers.set("Ltq-First-Attempt", "true");
    const refresh = this.#tokenState === "rejected";
    if (refresh) this.#tokenState = "refreshed";
    const token = (await this.#awaitCallback("getToken", this.#config.getToken({ refresh })))?.trim();
    if (request.queryId && !token && !this.#config.fetch) this.#owner ??= this.#owners.findCredential(request.queryId);
    const owner = request.owner ?? this.#owner;
    if (owner) headers.set(OWNER_HEADER_NAME, formatAsciiJson(owner));
    if (!token) return headers;
    if (!/^[ -~]+$/.test(token)) {
      throw new LtqError("invalid_token", "the token must consist of printable ASCII characters");
    }
    headers.set("Authorization", `Bearer ${token}`);
    return headers;
  }
  #awaitCallback(name, result) {
    const { retryTimeoutMs, responseTimeoutMs } = this.#config;
    const timeoutMs = Math.min(Math.max(retryTimeoutMs, responseTimeoutMs), MAX_TIMER_DELAY_MS);
    return awaitCallback(name, result, timeoutMs, this.#options.signal);
  }
};
function formatAsciiJson(value) {
  return JSON.stringify(value).replace(/[^ -~]/g, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`);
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
    const credential = new StreamCredential(request.podCredential, this.#owners);
    const source = { request, idempotencyKey, isKeyNew: idempotencyKey !== options.idempotencyKey };
    return new QueryStream(this, this.#createCall(options), source, credential);
  }
  /** Returns the events of an existing query from its first row on, for example after a page reload. */
  resumeQuery(id, options = {}) {
    const credential = new StreamCredential(options.podCredential, this.#owners);
    return new QueryStream(this, this.#createCall(options), { id }, credential);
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
        return parseJsonBody(await joinChunks(call.sendRequest(request)));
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
  const viewport = createElement("div", "table-viewport", createElement("table", "", head, body));
  return Object.assign(viewport, { tabIndex: 0 });
}
function patchChildren(parent, children) {
  const oldChildren = [...parent.childNodes];
  children.forEach((child, index) => {
    const oldChild = oldChildren[index];
    if (!oldChild) parent.appendChild(child);
    else if (oldChild.isEqualNode(child)) return;
    else if (oldChild.cloneNode().isEqualNode(child.cloneNode())) patchChildren(oldChild, [...child.childNodes]);
    else oldChild.replaceWith(child);
  });
  for (const oldChild of oldChildren.slice(children.length)) oldChild.remove();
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

// console/src/undo-stack.ts
function disableUndo(input) {
  input.addEventListener("input", () => clearUndoSteps(input));
  input.addEventListener("beforeinput", (event) => {
    if (event.inputType.startsWith("history")) event.preventDefault();
  });
}
function clearUndoStack() {
  document.querySelectorAll("input, textarea").forEach(clearUndoSteps);
}
function clearUndoSteps(field) {
  const hasFocus = field === document.activeElement;
  const { selectionStart, selectionEnd } = field;
  field.parentNode?.insertBefore(field, field.nextSibling);
  if (!hasFocus) return;
  field.focus();
  if (selectionStart !== null) field.setSelectionRange(selectionStart, selectionEnd);
}

// console/src/cluster-view.ts
var POLL_INTERVAL_MS2 = 2e3;
var MAX_STATUS_AGE_MS = 2 * POLL_INTERVAL_MS2;
var ClusterView = class {
  #note = getElement("cluster-note", HTMLElement);
  #container = getElement("cluster-status", HTMLElement);
  #tokenInput = getElement("operator-token", HTMLInputElement);
  #client;
  #controller;
  #pollTimer;
  #staleTimer;
  #latest;
  /** While the operator token is empty, `getUserToken` supplies the token. */
  constructor(server2, getUserToken) {
    this.#client = new LtqClient({
      servers: [server2],
      getToken: () => this.#tokenInput.value || getUserToken(),
      responseTimeoutMs: 5e3,
      retryTimeoutMs: 0
    });
    disableUndo(this.#tokenInput);
    this.#tokenInput.addEventListener("input", () => {
      if (!this.#tokenInput.value) this.discardToken();
    });
    getElement("operator-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      this.setPolling(true);
    });
  }
  /** Removes the operator token, and the status that was loaded with it. */
  discardToken() {
    this.#tokenInput.value = "";
    this.setPolling(this.#controller !== void 0);
  }
  setPolling(isEnabled) {
    this.#controller?.abort();
    this.#controller = void 0;
    clearTimeout(this.#pollTimer);
    this.#clearStatus("Loading the status…");
    if (!isEnabled) return;
    this.#controller = new AbortController();
    void this.#pollStatus(this.#controller.signal);
  }
  async #pollStatus(signal) {
    try {
      this.#showStatus(await this.#client.getClusterStatus({ signal }));
    } catch (error) {
      if (signal.aborted) return;
      if (error instanceof LtqError && ["forbidden", "invalid_token"].includes(error.code)) {
        const cause = this.#tokenInput.value ? formatError(error) : "";
        this.#clearStatus(`For operators only: paste an operator's token into “Operator token”. ${cause}`);
        return;
      }
      this.#markStale(formatError(error));
    }
    this.#pollTimer = window.setTimeout(() => void this.#pollStatus(signal), POLL_INTERVAL_MS2);
  }
  #showStatus(status) {
    patchChildren(this.#container, createCards(status, createNodeCells));
    this.#container.classList.remove("stale");
    this.#note.textContent = "";
    this.#latest = { status, time: /* @__PURE__ */ new Date() };
    clearTimeout(this.#staleTimer);
    this.#staleTimer = window.setTimeout(() => this.#markStale("The node does not respond."), MAX_STATUS_AGE_MS);
  }
  #markStale(cause) {
    this.#container.classList.add("stale");
    if (this.#latest) patchChildren(this.#container, createCards(this.#latest.status, createStaleNodeCells));
    const prefix = this.#latest ? `Stale: this status is from ${this.#latest.time.toLocaleTimeString()}. ` : "";
    this.#note.textContent = prefix + cause;
  }
  #clearStatus(note) {
    clearTimeout(this.#staleTimer);
    this.#latest = void 0;
    this.#container.replaceChildren();
    this.#container.classList.remove("stale");
    this.#note.textContent = note;
  }
};
function createCards(status, createCells2) {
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
      createTable(nodeHeadings, [
        ...status.nodes.map(createCells2),
        ...(status.downNodes ?? []).map(createDownNodeCells)
      ]),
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
function createStaleNodeCells({ id, url }) {
  return [id, url, createBadge("neutral", "unknown"), "–", "–", "–", "–"];
}
function createDownNodeCells({ id, url, since }) {
  return [id, url, createBadge("danger", `down since ${new Date(since).toLocaleTimeString()}`), "–", "–", "–", "–"];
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
  const { webid, sub } = readUserClaims(token);
  return [webid, sub].find((claim) => claim && /^https?:\/\/[^\s<>"{}|^`\\]+$/.test(claim));
}

// console/src/query-editor.ts
var QueryEditor = class {
  #textArea = getElement("query", HTMLTextAreaElement);
  #gutter = getElement("line-numbers", HTMLElement);
  constructor() {
    this.#textArea.addEventListener("scroll", () => this.#gutter.scrollTop = this.#textArea.scrollTop);
  }
  renderLineNumbers(errorLine) {
    const labels = this.#textArea.value.split("\n").map((_, index) => `${index + 1}
`);
    const errorIndex = errorLine ? errorLine - 1 : labels.length;
    this.#gutter.replaceChildren(
      labels.slice(0, errorIndex).join(""),
      createElement("mark", "", labels[errorIndex] ?? ""),
      labels.slice(errorIndex + 1).join("")
    );
  }
  /** Moves the caret to `line` and `column`, which count from 1, and scrolls to it. */
  markError(line, column) {
    const lines = this.#textArea.value.split("\n");
    const index = lines.slice(0, line - 1).reduce((sum, text) => sum + text.length + 1, column - 1);
    this.renderLineNumbers(line);
    this.#textArea.blur();
    this.#textArea.setSelectionRange(index, index);
    this.#textArea.focus();
  }
};

// console/src/user-session.ts
var UNIDENTIFIED_USER_KEY = "unidentified";
function identifyUser(token) {
  return token ? findUserKey(token) ?? UNIDENTIFIED_USER_KEY : void 0;
}
function isUserChange(token, nextToken) {
  const userKey = findUserKey(token);
  return token !== nextToken && (userKey === void 0 || userKey !== findUserKey(nextToken));
}
function describeUser(token) {
  const { webid, sub } = readUserClaims(token);
  const subject = webid ?? sub;
  if (subject !== void 0) return `User: ${subject}`;
  return token ? "The token names no user." : "No user: queries are anonymous.";
}
var UserSession = class {
  client;
  #token;
  constructor(server2, token) {
    this.#token = token;
    this.client = new LtqClient({ servers: [server2], getToken: () => this.#token });
  }
  /** Returns false, and keeps the previous token, if `token` may be another user's. */
  renewToken(token) {
    if (isUserChange(this.#token, token)) return false;
    this.#token = token;
    return true;
  }
};

// console/src/query-history.ts
var HISTORY_KEY = "ltq.history";
var DRAFT_KEY = "ltq.draft";
var MAX_ENTRY_COUNT = 30;
var MAX_LABEL_LENGTH = 90;
var QueryHistory = class {
  #select = getElement("history", HTMLSelectElement);
  #clearButton = getElement("clear-history", HTMLButtonElement);
  #userKey;
  /** The last `#userKey` that was not UNIDENTIFIED_USER_KEY. */
  #identifiedKey;
  #entries = [];
  constructor(onSelect) {
    this.#select.addEventListener("change", () => {
      const draft = this.#entries[this.#select.selectedIndex - 1];
      if (draft) onSelect(draft);
      this.#loadEntries();
    });
    this.#clearButton.addEventListener("click", () => this.#deleteEntries((entry) => entry.userKey === this.#userKey));
    window.addEventListener("storage", () => this.#loadEntries());
    this.#loadEntries();
  }
  get userKey() {
    return this.#userKey;
  }
  /** Deletes the replaced user's entries, but not those of other tabs' users. A mistyped token only hides them. */
  changeUser(userKey) {
    this.#userKey = userKey;
    const previousKey = this.#identifiedKey;
    if (userKey !== UNIDENTIFIED_USER_KEY) this.#identifiedKey = userKey;
    const isReplaced = previousKey !== void 0 && previousKey !== this.#identifiedKey;
    if (isReplaced) this.#deleteEntries((entry) => entry.userKey === previousKey);
    else this.#loadEntries();
  }
  deleteAnonymousEntries(query) {
    this.#deleteEntries((entry) => entry.userKey === void 0 && entry.query === query);
  }
  addEntry(draft, userKey) {
    if (userKey === UNIDENTIFIED_USER_KEY) return;
    const entry = { ...draft, userKey };
    const others = readDrafts("localStorage", HISTORY_KEY).filter(
      (other) => JSON.stringify(other) !== JSON.stringify(entry)
    );
    const evicted = others.filter((other) => other.userKey === userKey).slice(MAX_ENTRY_COUNT - 1);
    this.#storeEntries([entry, ...others.filter((other) => !evicted.includes(other))]);
  }
  saveDraft(draft) {
    writeDrafts("sessionStorage", DRAFT_KEY, [draft]);
  }
  loadDraft() {
    return readDrafts("sessionStorage", DRAFT_KEY)[0];
  }
  #deleteEntries(matchesEntry) {
    this.#storeEntries(readDrafts("localStorage", HISTORY_KEY).filter((entry) => !matchesEntry(entry)));
  }
  #storeEntries(entries) {
    writeDrafts("localStorage", HISTORY_KEY, entries);
    this.#loadEntries();
  }
  #loadEntries() {
    this.#entries = readDrafts("localStorage", HISTORY_KEY).filter((entry) => entry.userKey === this.#userKey);
    const labels = ["History…", ...this.#entries.map(formatLabel)];
    this.#select.replaceChildren(...labels.map((label) => new Option(label)));
    this.#select.disabled = this.#clearButton.hidden = this.#entries.length === 0;
  }
};
function formatLabel({ query = "" }) {
  return query.replace(/PREFIX\s+\S*:\s*<[^>]*>/gi, "").replace(/\s+/g, " ").trim().slice(0, MAX_LABEL_LENGTH);
}
function readDrafts(storage, key) {
  try {
    return JSON.parse(window[storage].getItem(key) ?? "[]");
  } catch {
    return [];
  }
}
function writeDrafts(storage, key, drafts) {
  try {
    window[storage].setItem(key, JSON.stringify(drafts));
  } catch {
    if (drafts.length > 1) writeDrafts(storage, key, drafts.slice(0, -1));
  }
}

// console/src/query-form.ts
var QueryForm = class {
  onTokenChange;
  #form = getElement("query-form", HTMLFormElement);
  #editor = new QueryEditor();
  #history = new QueryHistory((draft) => this.#replaceDraft(draft));
  #fields = [...this.#form.querySelectorAll("[name]")];
  #resetButton = getElement("reset-options", HTMLButtonElement);
  #tokenInput = getElement("token", HTMLInputElement);
  #exampleSelect = getElement("examples", HTMLSelectElement);
  /** The text of the last example or of the previous user, which the history does not keep unless it is run. */
  #transientQuery;
  /** The text that a user left in the editor before a reload or a change of user. It stays that user's until it is edited. */
  #inheritedDraft;
  #appliedToken = "";
  constructor(onSubmit) {
    this.#exampleSelect.append(...Object.keys(createExamples("")).map((title) => new Option(title)));
    this.#exampleSelect.addEventListener("change", () => this.#loadExample());
    disableUndo(this.#tokenInput);
    this.#tokenInput.addEventListener("input", () => {
      this.#loadExample(this.#readDraft().rule ?? "");
      this.#applyToken();
    });
    getElement("query", HTMLElement).addEventListener("input", () => this.#exampleSelect.value = "");
    for (const field of this.#fields) field.addEventListener("input", () => this.#handleChange());
    this.#resetButton.addEventListener("click", () => this.#writeDraft({ query: this.#readDraft().query }));
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#tokenInput.ariaInvalid = null;
      this.#history.addEntry(this.#readDraft(), this.#history.userKey ?? this.#findAuthorKey());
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
    const draft = this.#history.loadDraft();
    this.#inheritedDraft = draft;
    if (draft?.query) this.#writeDraft(draft);
    else this.#exampleSelect.selectedIndex = 1;
    this.#loadExample();
    this.#consumeFragment();
    this.#applyToken();
  }
  getToken() {
    return this.#tokenInput.value.trim().replace(/^Bearer\s+/i, "");
  }
  submitForm() {
    this.#form.requestSubmit();
  }
  /** Returns the message for the `error` of `request`, and moves the focus to its cause if that is in the form. */
  diagnoseError(error, request) {
    if (!(error instanceof LtqError)) return formatError(error);
    if (error.code === "invalid_token") {
      this.#history.deleteAnonymousEntries(request?.query);
      if (!this.getToken()) this.#transientQuery = request?.query;
      this.#tokenInput.ariaInvalid = "true";
      this.#tokenInput.focus();
      return this.getToken() ? `Replace the value of “Access token”. ${formatError(error)}` : "This cluster requires a token. Paste your JWT into “Access token”.";
    }
    const position = /^line (\d+), column (\d+):/.exec(error.message);
    if (position && request && request.query === this.#readDraft().query) {
      this.#editor.markError(Number(position[1]), Number(position[2]));
    }
    return formatError(error);
  }
  #readDraft() {
    return Object.fromEntries(this.#fields.filter(({ value }) => value.trim()).map(({ name, value }) => [name, value]));
  }
  #writeDraft(draft) {
    for (const field of this.#fields) field.value = draft[field.name] ?? "";
    this.#handleChange();
  }
  /** Moves the user's own query to the history first. */
  #replaceDraft(draft, exampleTitle = "") {
    const previousDraft = this.#readDraft();
    if (previousDraft.query && previousDraft.query !== this.#transientQuery) {
      this.#history.addEntry(previousDraft, this.#findAuthorKey());
    }
    this.#exampleSelect.value = exampleTitle;
    this.#writeDraft(draft);
  }
  /** Returns the key of the user to whom the editor's text belongs. */
  #findAuthorKey() {
    const inherited = this.#inheritedDraft;
    return (inherited?.query === this.#readDraft().query ? inherited?.userKey : void 0) ?? this.#history.userKey;
  }
  /** Options stay in effect while they are collapsed, so their summary names them. */
  #handleChange() {
    const { query, ...options } = this.#readDraft();
    const labels = Object.entries(options).map(
      ([name, value = ""]) => /^\w+$/.test(value) ? `${name} ${value}` : name
    );
    getElement("options-note", HTMLElement).textContent = labels.length > 0 ? `(${labels.join(", ")})` : "";
    this.#resetButton.hidden = labels.length === 0;
    this.#editor.renderLineNumbers();
    this.#history.saveDraft(this.#exampleSelect.value ? {} : { query, ...options, userKey: this.#findAuthorKey() });
  }
  #loadExample(rule = EXAMPLE_RULE) {
    const query = createExamples(this.getToken())[this.#exampleSelect.value];
    if (!query) return;
    this.#replaceDraft({ ...this.#readDraft(), query, rule }, this.#exampleSelect.value);
    this.#transientQuery = query;
  }
  /** Must follow the replacement of a draft, which otherwise enters the next user's history. */
  #applyToken() {
    const token = this.getToken();
    if (isUserChange(this.#appliedToken, token)) this.#changeUser(identifyUser(token));
    this.#appliedToken = token;
    this.#tokenInput.ariaInvalid = null;
    getElement("user-note", HTMLElement).textContent = describeUser(token);
    this.onTokenChange?.(token);
  }
  /** Another user gets only the query's text and rule. The options of an anonymous draft stay for its first token. */
  #changeUser(userKey) {
    const draft = this.#readDraft();
    const authorKey = this.#findAuthorKey();
    const hasOtherAuthor = authorKey !== void 0 && authorKey !== userKey;
    if (hasOtherAuthor) this.#transientQuery = draft.query;
    this.#inheritedDraft = { query: draft.query, userKey: authorKey };
    this.#history.changeUser(userKey);
    const sharedDraft = { query: draft.query, rule: draft.rule === "path" ? void 0 : draft.rule };
    this.#writeDraft(hasOtherAuthor || this.#appliedToken ? sharedDraft : draft);
  }
  /** A link only fills in the form: it never runs a query with the user's token. */
  #consumeFragment() {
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
  #createRequest() {
    const draft = this.#readDraft();
    const readText = (name) => draft[name]?.trim();
    const readNumber = (name) => readText(name) ? Number(readText(name)) : void 0;
    const readList = (name) => readText(name)?.split(/\s+/);
    const reachability = {
      rule: readText("rule"),
      path: readText("path"),
      within: readList("within")
    };
    return {
      query: draft.query ?? "",
      required: readText("required"),
      seeds: readList("seeds"),
      reachability: Object.values(reachability).some(Boolean) ? reachability : void 0,
      maxDocuments: readNumber("maxDocuments"),
      maxAgeSeconds: readNumber("maxAgeSeconds"),
      timeoutMs: readNumber("timeoutMs"),
      fetchTimeoutMs: readNumber("fetchTimeoutMs"),
      retainDocuments: readText("reuseSeconds") ? true : void 0,
      reuseSeconds: readNumber("reuseSeconds"),
      changed: readList("changed")
    };
  }
};

// console/src/error-notice.ts
function createErrorNotice(message, queryId, onRetry) {
  const text = createElement("div", "", createElement("p", "", message));
  if (queryId) text.append(createElement("p", "muted", "Query ", createElement("code", "", queryId)));
  return createElement("div", "error", text, createButton("Retry", onRetry));
}

// console/src/detail-loader.ts
var DetailLoader = class {
  #name;
  #status;
  #fetchDetail;
  #showDetail;
  #onFailure;
  #controller = new AbortController();
  /** `onFailure` is called after each failed attempt. */
  constructor(name, fetchDetail, showDetail, onFailure) {
    this.#onFailure = onFailure;
    this.#name = name;
    this.#status = getElement(`${name}-status`, HTMLElement);
    this.#fetchDetail = fetchDetail;
    this.#showDetail = showDetail;
  }
  showPlaceholder(text) {
    this.#controller.abort();
    this.#controller = new AbortController();
    this.#status.textContent = text;
  }
  async loadDetail(queryId) {
    this.showPlaceholder(`Loading the ${this.#name}…`);
    const { signal } = this.#controller;
    const onRetry = (cause) => {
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
};

// console/src/url-filter.ts
var WEB_ID = /^((https?:\/\/[^#]+?\/)(?:profile\/)?[^/#]*)#/;
function filterByUrl(allEntries, input) {
  const text = input.trim().replace(/^<(.*)>$/, "$1");
  const iri = decodeUrl(text);
  const [, profileIri, podIri] = WEB_ID.exec(iri) ?? [];
  const substring = iri.replace(/#.*/, "").toLowerCase();
  const entries = allEntries.filter(
    ({ url, discoveredFrom = "" }) => podIri ? decodeUrl(url).startsWith(podIri) || decodeUrl(discoveredFrom) === profileIri : decodeUrl(url).toLowerCase().includes(substring)
  );
  if (entries.length > 0 || !/^https?:\/\/.+\/./.test(iri)) {
    return { description: podIri ? `, in ${podIri} or linked from the profile` : "", entries };
  }
  return {
    description: ". The query did not reach this URL. Containers above it, if any, are listed.",
    entries: allEntries.filter(({ url }) => url.endsWith("/") && iri.startsWith(decodeUrl(url)))
  };
}
function decodeUrl(url) {
  try {
    return url.includes("%") ? decodeURI(url) : url;
  } catch {
    return url;
  }
}

// console/src/virtual-list.ts
var ROW_HEIGHT_PX = 36;
var VISIBLE_ROW_COUNT = 10;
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
    new ResizeObserver(() => this.scrollToIndex(this.#firstIndex)).observe(viewport);
    viewport.addEventListener("scroll", () => {
      if (viewport.clientHeight === 0) return;
      this.#firstIndex = Math.round(viewport.scrollTop / this.#getScrollPixelsPerRow());
      this.#renderRows();
    });
  }
  /** Keeps the scroll position. `selectedIndex` is -1 for no selection. */
  setItems(items, selectedIndex) {
    this.#items = items;
    this.#selectedIndex = selectedIndex;
    this.#viewport.hidden = items.length === 0;
    this.#content.style.height = `${this.#getContentHeight()}px`;
    this.scrollToIndex(this.#firstIndex);
  }
  scrollToIndex(firstIndex) {
    this.#firstIndex = Math.max(0, Math.min(firstIndex, this.#items.length - VISIBLE_ROW_COUNT));
    this.#viewport.scrollTop = this.#firstIndex * this.#getScrollPixelsPerRow();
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
    this.scrollToIndex(clampValue(this.#firstIndex, index - VISIBLE_ROW_COUNT + 1, index));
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
  #list = new VirtualList(getElement("manifest-list", HTMLElement), createCells, (entry) => {
    this.#showEntry(entry);
    this.#details.scrollIntoView({ block: "nearest" });
  });
  #clearButton = getElement("clear-filters", HTMLButtonElement);
  #selectedUrl;
  #entriesByUrl;
  constructor() {
    getElement("manifest-filters", HTMLElement).addEventListener("input", () => this.#applyFilters());
    this.#clearButton.addEventListener("click", () => {
      this.#outcomeFilter.value = this.#reasonFilter.value = "";
      this.#applyFilters();
      this.#urlFilter.focus();
    });
    this.resetView();
  }
  resetView() {
    this.#entriesByUrl = void 0;
    this.#urlFilter.value = "";
    this.#selectedUrl = void 0;
    this.setFilterOptions({}, {});
    this.#applyFilters();
  }
  /** Keeps the filters. */
  clearEntries() {
    this.#entriesByUrl = void 0;
    this.#renderMatches();
  }
  hasEntries() {
    return this.#entriesByUrl !== void 0;
  }
  setFilterOptions(outcomeCounts, reasonCounts) {
    replaceOptions(this.#outcomeFilter, "All outcomes", outcomeCounts);
    replaceOptions(this.#reasonFilter, "All reasons", reasonCounts);
  }
  /** Keeps the filters, scroll position and selection. Sorting by URL gives each run of a query the same order. */
  setEntries(entries) {
    const sortedEntries = entries.toSorted((first, second) => first.url < second.url ? -1 : 1);
    this.#entriesByUrl = new Map(sortedEntries.map((entry) => [entry.url, entry]));
    this.#renderMatches();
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
    this.#renderMatches();
    this.#list.scrollToIndex(0);
  }
  #renderMatches() {
    const entries = [...this.#entriesByUrl?.values() ?? []];
    const { description, entries: urlMatches } = filterByUrl(entries, this.#urlFilter.value);
    const outcome = this.#outcomeFilter.value;
    const reason = this.#reasonFilter.value;
    const matches = urlMatches.filter(
      (entry) => (!outcome || entry.outcome === outcome || outcome === "reused" && entry.reused) && (!reason || "reason" in entry && entry.reason === reason)
    );
    const hiddenCount = urlMatches.length - matches.length;
    const countText = `${matches.length.toLocaleString()} of ${formatCount(entries.length, "document")}`;
    this.#note.textContent = this.hasEntries() ? countText + description : "";
    this.#clearButton.hidden = hiddenCount === 0;
    this.#clearButton.textContent = `Show ${hiddenCount.toLocaleString()} more, hidden by the filter ${`${outcome} ${reason}`.trim()}`;
    const selectedIndex = matches.findIndex((entry) => entry.url === this.#selectedUrl);
    const selectedEntry = matches[selectedIndex];
    this.#list.setItems(matches, selectedIndex);
    if (selectedEntry) this.#showEntry(selectedEntry);
    else this.#details.replaceChildren();
  }
  #showEntry(entry) {
    this.#selectedUrl = entry.url;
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
function replaceOptions(select, defaultLabel, counts) {
  const options = Object.entries(counts).filter(([, count]) => count > 0).map(([name, count]) => new Option(`${name} (${count.toLocaleString()})`, name, false, name === select.value));
  select.replaceChildren(new Option(defaultLabel, ""), ...options);
}
function createCells(entry) {
  const origin = /^\w+:\/\/[^/]*/.exec(entry.url)?.[0] ?? "";
  return [
    createElement("span", `swatch ${entry.outcome}`, entry.outcome),
    createElement(
      "code",
      "",
      createElement("span", "muted", origin),
      createElement("span", "", createIsolatedText(entry.url.slice(origin.length)))
    ),
    createElement("span", "muted", [summarizeEntry(entry), entry.reused && "reused"].filter(Boolean).join(", "))
  ];
}
function summarizeEntry(entry) {
  if ("reason" in entry && entry.reason) return entry.reason;
  if ("httpStatus" in entry) return `HTTP ${entry.httpStatus}`;
  return "access" in entry ? entry.access : "";
}

// console/src/critical-path-view.ts
var PHASES = [
  { field: "engineMs", className: "in-engine", label: "In ltq" },
  { field: "permitMs", className: "in-queue", label: "Waiting for a permit" },
  { field: "podMs", className: "at-pod", label: "At the pod" }
];
function showCriticalPath(path) {
  const { lastRow = [], end = [] } = path ?? {};
  const chains = JSON.stringify(lastRow) === JSON.stringify(end) ? { "the last row and the end": end } : { "the last row": lastRow, "the end": end };
  const totalMs = Math.max(1, sumDurations(lastRow), sumDurations(end));
  const createHeadings = () => [
    "Document",
    ...PHASES.map(({ className, label }) => createElement("span", `swatch ${className}`, label)),
    "Timeline"
  ];
  const sections = Object.entries(chains).filter(([, steps]) => steps.length > 0).flatMap(([name, steps]) => [
    createElement("h3", "", `Critical path of ${name}`),
    createTable(createHeadings(), createRows(steps, totalMs))
  ]);
  patchChildren(getElement("critical-path", HTMLElement), sections);
}
function createRows(steps, totalMs) {
  const createBar = (className, durationMs) => {
    const bar = createElement("span", className);
    bar.style.width = `${100 * durationMs / totalMs}%`;
    return bar;
  };
  let startMs = 0;
  return steps.map((step) => {
    const bars = [createBar("", startMs), ...PHASES.map(({ className, field }) => createBar(className, step[field]))];
    startMs += sumDurations([step]);
    const durations = PHASES.map(({ field }) => `${step[field].toLocaleString()} ms`);
    return [createIsolatedText(step.url), ...durations, createElement("div", "timeline", ...bars)];
  });
}
function sumDurations(steps) {
  return steps.reduce((sum, { engineMs, permitMs, podMs }) => sum + engineMs + permitMs + podMs, 0);
}

// console/src/plan-view.ts
function showPlan(status) {
  showCriticalPath(status?.criticalPath);
  const text = status ? `Query: ${status.id}
Node: ${status.node ?? "unknown"}
${status.explanation ?? ""}` : "";
  const parts = text.split(/^(\w[\w ]*:)/m);
  patchChildren(
    getElement("plan", HTMLElement),
    parts.map((part, index) => index % 2 === 1 ? createElement("b", "", part) : new Text(part))
  );
}

// console/src/query-run.ts
var MAX_ROW_COUNT = 1e5;
var MAX_TASK_DURATION_MS = 30;
var QueryRun = class {
  /** Undefined if the run resumes an existing query. */
  request;
  #resumedId;
  #client;
  #stream;
  #controller = new AbortController();
  #listener;
  #isCancelling = false;
  #truncatedRows;
  /** `source` is a request to submit, or the id of a query to resume. */
  constructor(client, source, listener) {
    this.request = typeof source === "string" ? void 0 : source;
    this.#resumedId = typeof source === "string" ? source : void 0;
    this.#client = client;
    this.#listener = listener;
    const options = { signal: this.#controller.signal, onRetry: (cause) => this.#handleRetry(cause) };
    this.#stream = typeof source === "string" ? client.resumeQuery(source, options) : client.streamQuery(source, options);
  }
  /** The id of the query, also before a resume is accepted. */
  get resumableId() {
    return this.id ?? this.#resumedId;
  }
  get id() {
    return this.#stream.id;
  }
  /** The final rows, at most MAX_ROW_COUNT. */
  get rows() {
    return this.#truncatedRows ?? this.#stream.rows;
  }
  get preview() {
    return this.#stream.preview ?? [];
  }
  get isCancellable() {
    return this.#listener !== void 0 && !this.#isCancelling;
  }
  /** Submits the request. The listener is not called after the returned promise has resolved. */
  async readEvents() {
    let yieldAtMs = 0;
    try {
      for await (const event of this.#stream) {
        if (event.type === "accepted" && this.#isCancelling) void this.#sendCancellation();
        if (!this.#listener) return { type: "withdrawn" };
        if (event.type === "row" && event.offset === MAX_ROW_COUNT) {
          this.#truncatedRows = this.#stream.rows.toSpliced(event.rank, 1);
          return { type: "truncated", status: await this.cancelQuery() };
        }
        this.#reportState("Running");
        this.#listener.onEvent(event);
        if (event.type === "row" && performance.now() > yieldAtMs) {
          await yieldToBrowser();
          yieldAtMs = performance.now() + MAX_TASK_DURATION_MS;
        }
      }
      return { type: "ended" };
    } catch (error) {
      return this.#controller.signal.aborted ? { type: "withdrawn" } : { type: "failed", error };
    } finally {
      this.#listener = void 0;
    }
  }
  /** An accepted query ends as partial through its stream. */
  async cancelQuery() {
    if (!this.isCancellable) return void 0;
    this.#isCancelling = true;
    this.#reportState("Cancelling");
    return this.#sendCancellation();
  }
  /** Cancels the query without reporting its remaining events. */
  abandonQuery() {
    void this.cancelQuery();
    this.#listener = void 0;
  }
  async #sendCancellation() {
    try {
      return this.id ? await this.#client.cancelQuery(this.id) : void 0;
    } catch (error) {
      this.#isCancelling = false;
      this.#listener?.onCancellationFailure(error);
      return void 0;
    }
  }
  #handleRetry(cause) {
    if (this.#isCancelling && !this.id) this.#controller.abort();
    else this.#reportState(cause.code === "busy" ? "Busy, retrying" : "Reconnecting");
  }
  #reportState(state) {
    this.#listener?.onState(this.#isCancelling ? "Cancelling" : state);
  }
};
function yieldToBrowser() {
  return new Promise((resolve) => {
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = resolve;
    port2.postMessage(void 0);
  });
}

// console/src/answer.ts
var FORMULA_START = /^(?![+-][\d.]+([eE][+-]?\d+)?$)\s*[-=+@\uFF0D\uFF1D\uFF0B\uFF20]/;
function listTerms(row, variables) {
  return variables.map((name) => Object.hasOwn(row, name) ? row[name] : void 0);
}
function formatCsv({ form: form2, variables, rows }) {
  const records = form2 === "ask" ? [["_askResult"], [String(rows.length > 0)]] : [variables, ...rows.map((row) => listTerms(row, variables).map(formatCsvField))];
  return records.map((fields) => `${fields.join(",")}\r
`).join("");
}
function formatJson({ form: form2, variables, rows, isComplete }) {
  const body = form2 === "ask" ? { head: {}, boolean: rows.length > 0 } : { head: { vars: variables }, results: { bindings: rows } };
  return `${JSON.stringify({ ltqStatus: isComplete ? void 0 : "partial", ...body })}
`;
}
function formatCsvField(term) {
  if (!term) return "";
  const value = term.type === "bnode" ? `_:${term.value}` : term.value;
  return `"${FORMULA_START.test(value) ? "'" : ""}${value.replaceAll('"', '""')}"`;
}

// console/src/export-controls.ts
var FORMATS = {
  // Without a byte order mark, Excel does not read a CSV file as UTF-8.
  csv: { mediaType: "text/csv", filePrefix: "\uFEFF", formatAnswer: formatCsv },
  json: { mediaType: "application/sparql-results+json", filePrefix: "", formatAnswer: formatJson }
};
var ExportControls = class {
  #controls = getElement("export", HTMLElement);
  #formatSelect = getElement("export-format", HTMLSelectElement);
  #note = getElement("export-note", HTMLElement);
  #answer;
  #downloadUrl = "";
  constructor() {
    const copyButton = getElement("copy", HTMLButtonElement);
    copyButton.hidden = !window.isSecureContext;
    copyButton.addEventListener("click", () => void this.#copyAnswer());
    getElement("download", HTMLButtonElement).addEventListener("click", () => this.#downloadAnswer());
  }
  setAnswer(answer) {
    this.#answer = answer;
    this.#controls.hidden = !answer;
    if (answer) return;
    this.#note.textContent = "";
    URL.revokeObjectURL(this.#downloadUrl);
  }
  #getFormatName() {
    return this.#formatSelect.value;
  }
  async #copyAnswer() {
    if (!this.#answer) return;
    const rowCount = this.#answer.rows.length;
    try {
      await navigator.clipboard.writeText(FORMATS[this.#getFormatName()].formatAnswer(this.#answer));
      this.#note.textContent = `Copied ${formatCount(rowCount, "row")}`;
    } catch (error) {
      this.#note.textContent = `Not copied. ${formatError(error)}`;
    }
  }
  #downloadAnswer() {
    if (!this.#answer) return;
    const { mediaType, filePrefix, formatAnswer } = FORMATS[this.#getFormatName()];
    URL.revokeObjectURL(this.#downloadUrl);
    this.#downloadUrl = URL.createObjectURL(new Blob([filePrefix, formatAnswer(this.#answer)], { type: mediaType }));
    const fileName = `ltq-results${this.#answer.isComplete ? "" : "-partial"}.${this.#getFormatName()}`;
    Object.assign(createElement("a", ""), { href: this.#downloadUrl, download: fileName }).click();
  }
};

// console/src/feed.ts
var VISIBLE_COMMENT_COUNT = 2;
var DATE_FORMAT = new Intl.DateTimeFormat(void 0, { dateStyle: "medium", timeStyle: "short" });
function isFeedQuery(variables) {
  return ["post", "text", "authorName"].every((variable) => variables.includes(variable));
}
function groupPosts({ rows, provisionalRows }) {
  const postsByKey = /* @__PURE__ */ new Map();
  for (const [index, row] of rows.entries()) {
    const key = row.post?.value ?? index;
    const post = postsByKey.get(key) ?? {
      firstRow: row,
      hasFinalRow: false,
      authorNames: /* @__PURE__ */ new Set(),
      texts: /* @__PURE__ */ new Set(),
      likers: /* @__PURE__ */ new Set(),
      commentTextsById: /* @__PURE__ */ new Map()
    };
    postsByKey.set(key, post);
    post.hasFinalRow ||= !provisionalRows.has(row);
    if (row.authorName) post.authorNames.add(row.authorName.value);
    if (row.text) post.texts.add(row.text.value);
    if (row.liker) post.likers.add(row.liker.value);
    if (row.commentText) post.commentTextsById.set((row.comment ?? row.commentText).value, row.commentText.value);
  }
  return [...postsByKey.values()];
}
function createPostElement(post) {
  const { firstRow, hasFinalRow, authorNames, texts, likers, commentTextsById } = post;
  const counts = {
    like: Number(firstRow.likeCount?.value ?? likers.size),
    comment: Number(firstRow.commentCount?.value ?? commentTextsById.size)
  };
  const heading = createElement(
    "p",
    "inline-list",
    ...[...authorNames].map((name) => createElement("b", "", createIsolatedText(name))),
    createLink(firstRow.post?.value ?? "", firstRow.created ? formatDate(firstRow.created.value) : "Post"),
    ...Object.entries(counts).filter(([, count]) => count > 0).map(([noun, count]) => createElement("span", "muted", formatCount(count, noun)))
  );
  const paragraphs = [...texts].map((text) => createElement("p", "", createIsolatedText(text)));
  const comments = [...commentTextsById.values()].slice(0, VISIBLE_COMMENT_COUNT).map((comment) => createElement("blockquote", "", createIsolatedText(comment)));
  return createElement(
    "article",
    hasFinalRow ? "post" : "post provisional",
    createAvatar(firstRow.authorName?.value ?? ""),
    createElement("div", "stack", heading, ...paragraphs, ...comments)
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

// console/src/preview-merger.ts
var PreviewMerger = class {
  #variables;
  #finalRowsByKey = /* @__PURE__ */ new Map();
  constructor(variables) {
    this.#variables = variables;
  }
  addFinalRow(row) {
    const key = this.#createKey(row);
    const equalRows = this.#finalRowsByKey.get(key);
    if (equalRows) equalRows.push(row);
    else this.#finalRowsByKey.set(key, [row]);
  }
  /** Inserts each provisional row after the rows that precede it in `preview`, since only the server can sort. */
  mergeRows(finalRows, preview) {
    const rows = [...finalRows];
    const provisionalRows = /* @__PURE__ */ new Set();
    const occurrenceCounts = /* @__PURE__ */ new Map();
    let insertionIndex = 0;
    for (const row of preview) {
      const key = this.#createKey(row);
      const occurrenceCount = occurrenceCounts.get(key) ?? 0;
      occurrenceCounts.set(key, occurrenceCount + 1);
      const finalRow = this.#finalRowsByKey.get(key)?.[occurrenceCount];
      if (finalRow) {
        insertionIndex = Math.max(insertionIndex, rows.indexOf(finalRow) + 1);
      } else {
        rows.splice(insertionIndex++, 0, row);
        provisionalRows.add(row);
      }
    }
    return { rows, provisionalRows };
  }
  #createKey(row) {
    return JSON.stringify(this.#variables.map((name) => row[name]));
  }
};

// console/src/results-view.ts
var PAGE_SIZE = 50;
var RENDER_INTERVAL_MS = 100;
var NO_MATCH_TEXTS = {
  running: "No match yet.",
  complete: "The answer is false.",
  partial: "No match in the documents read. The unread ones may have one."
};
var ResultsView = class {
  #container = getElement("results", HTMLElement);
  #note = getElement("results-note", HTMLElement);
  #tableOption = getElement("table-option", HTMLElement);
  #tableCheckbox = getElement("show-table", HTMLInputElement);
  #moreButton = getElement("show-more", HTMLButtonElement);
  #exportControls = new ExportControls();
  #query;
  #state = "running";
  #visibleCount = PAGE_SIZE;
  #renderTimer;
  constructor() {
    this.#tableCheckbox.addEventListener("change", () => this.#renderResults());
    this.#moreButton.addEventListener("click", () => {
      this.#visibleCount += PAGE_SIZE;
      this.#renderResults();
    });
  }
  resetView(note) {
    this.#query = void 0;
    this.#state = "running";
    this.#visibleCount = PAGE_SIZE;
    this.#container.replaceChildren();
    this.#note.textContent = note;
    this.#tableOption.hidden = true;
    this.#moreButton.hidden = true;
    this.#exportControls.setAnswer(void 0);
  }
  showEvent(event, run) {
    if (event.type === "accepted") {
      this.#query = { run, accepted: event, merger: new PreviewMerger(event.variables) };
    }
    if (event.type === "row") this.#query?.merger.addFinalRow(event.bindings);
    if (event.type === "end") {
      this.#state = event.status;
      this.#renderResults();
    } else if (event.type !== "progress") {
      this.#renderTimer ??= window.setTimeout(() => this.#renderResults(), RENDER_INTERVAL_MS);
    }
  }
  /** Keeps the final rows of a stream that stopped without an `end` event. */
  showInterruption() {
    this.#state = "partial";
    this.#renderResults();
  }
  #renderResults() {
    clearTimeout(this.#renderTimer);
    this.#renderTimer = void 0;
    if (!this.#query) return;
    const { run, accepted, merger } = this.#query;
    const isComplete = this.#state === "complete";
    if (accepted.form === "ask") {
      const hasMatch = run.rows.length > 0;
      this.#exportControls.setAnswer(hasMatch || isComplete ? { ...accepted, rows: run.rows, isComplete } : void 0);
      this.#note.textContent = hasMatch ? "The answer is true." : NO_MATCH_TEXTS[this.#state];
      return;
    }
    const merged = merger.mergeRows(run.rows, this.#state === "running" ? run.preview : []);
    this.#exportControls.setAnswer({ ...accepted, rows: merged.rows, isComplete });
    const isFeed = isFeedQuery(accepted.variables);
    const postCount = isFeed && !this.#tableCheckbox.checked ? this.#renderFeed(merged) : void 0;
    if (postCount === void 0) this.#renderTable(accepted.variables, merged);
    this.#tableOption.hidden = !isFeed;
    this.#moreButton.hidden = (postCount ?? merged.rows.length) <= this.#visibleCount;
    this.#note.textContent = (postCount === void 0 ? "" : `${formatCount(postCount, "post")} in `) + formatCount(merged.rows.length, "row") + (merged.provisionalRows.size > 0 ? `, ${merged.provisionalRows.size} provisional` : "");
  }
  /** Returns the number of posts. */
  #renderFeed(merged) {
    const posts = groupPosts(merged);
    patchChildren(this.#container, posts.slice(0, this.#visibleCount).map(createPostElement));
    return posts.length;
  }
  #renderTable(variables, { rows, provisionalRows }) {
    const visibleRows = rows.slice(0, this.#visibleCount);
    const table = createTable(
      variables.map((name) => `?${name}`),
      visibleRows.map((row) => listTerms(row, variables).map(createTermCell))
    );
    const rowElements = table.querySelectorAll("tbody tr");
    visibleRows.forEach((row, index) => rowElements[index]?.classList.toggle("provisional", provisionalRows.has(row)));
    patchChildren(this.#container, [table]);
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
  #settledMs;
  #reusedCount;
  #rowCount = 0;
  #isAsk = false;
  #latestSample = { elapsedMs: 0, counts: {} };
  constructor(onSelectReason) {
    this.#onSelectReason = onSelectReason;
    this.showIdle();
  }
  showIdle() {
    this.resetView();
    this.#setLabel(createBadge("neutral", "Idle"));
  }
  resetView() {
    this.#startMs = performance.now();
    this.#firstRowMs = this.#settledMs = this.#reusedCount = void 0;
    this.#rowCount = 0;
    this.#chart.clearSamples();
    this.#explanation.replaceChildren();
    this.#renderStatistics({ elapsedMs: 0, counts: {} });
  }
  showEvent(event) {
    const elapsedMs = performance.now() - this.#startMs;
    if (event.type === "accepted") {
      this.#isAsk = event.form === "ask";
    } else if (event.type === "row") {
      this.#firstRowMs ??= elapsedMs;
      this.#rowCount++;
    } else if (event.type === "progress") {
      this.#addSample({ elapsedMs, counts: { ...event.counts, pending: event.documentsPending } });
    } else if (event.type === "settled") {
      this.#settledMs = elapsedMs;
      if (this.#label.textContent === "Running") this.showState("Running");
      this.#renderStatistics({ ...this.#latestSample, elapsedMs });
    } else if (event.type === "end") {
      this.#reusedCount = event.counts.reused;
      this.#addSample({ elapsedMs, counts: event.counts });
      this.#explainEnd(event);
    }
  }
  showState(state) {
    const text = state === "Running" && this.#settledMs !== void 0 ? "Settled, waiting for stragglers" : state;
    this.#setLabel(createBadge(state === "Running" || state === "Cancelling" ? "neutral" : "warning", text));
  }
  /** Labels a stream that stopped without an `end` event. */
  showInterruption(outcome) {
    const sample = { ...this.#latestSample, elapsedMs: performance.now() - this.#startMs };
    this.#renderStatistics(sample);
    if (outcome.type === "truncated") {
      if (outcome.status) {
        this.#addSample({ ...sample, counts: { ...sample.counts, read: outcome.status.documentsRead } });
      }
      this.#setLabel(createBadge("warning", "Truncated"));
      this.#explanation.textContent = `The console cancels a query after ${formatCount(MAX_ROW_COUNT, "row")}. Add a LIMIT, or run it with “ltq query”.`;
    } else {
      this.#setLabel(outcome.type === "failed" ? createBadge("danger", "Failed") : createBadge("neutral", "Cancelled"));
    }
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
    this.#latestSample = { elapsedMs, counts };
    this.#statistics.replaceChildren(
      ...createDefinitions({
        Rows: this.#rowCount.toLocaleString(),
        "Documents read": (counts.read ?? 0).toLocaleString(),
        ...this.#reusedCount === void 0 ? {} : { Reused: this.#reusedCount.toLocaleString() },
        "First row": this.#firstRowMs === void 0 ? "–" : formatSeconds(this.#firstRowMs),
        Settled: this.#settledMs === void 0 ? "–" : formatSeconds(this.#settledMs),
        Elapsed: formatSeconds(elapsedMs)
      })
    );
  }
  /** Returns the label and its summary. Documents that a satisfied LIMIT or ASK did not need are no loss. */
  #describeEnd({ status, counts, reasons }) {
    if (status === "complete") {
      const summary = (counts.failed ?? 0) + (counts.skipped ?? 0) > 0 ? "Only speculative documents failed or were skipped. The answer does not need them." : "No reachable document failed or was skipped.";
      return [createBadge("success", "Complete"), summary];
    }
    if (!isLimitOnlyReason(reasons)) return [createBadge("warning", "Partial"), "Documents failed or were skipped:"];
    const label = createBadge("success", this.#isAsk ? "Match found" : "Limit reached");
    return [label, "The answer did not need the remaining documents:"];
  }
  #explainEnd(end) {
    const [label, summary] = this.#describeEnd(end);
    this.#setLabel(label);
    const reasonButtons = Object.entries(end.reasons).map(
      ([reason, count]) => createButton(`${reason} ${count.toLocaleString()}`, () => this.#onSelectReason(reason))
    );
    const createNote = (title2, value) => createElement("p", "", title2, createElement("code", "", value));
    this.#explanation.replaceChildren(
      createElement("p", "inline-list", summary, ...reasonButtons),
      ...end.unreadSeeds.map((seed) => createNote("Seed not read: ", seed)),
      ...end.unmatchedPatterns.map((pattern) => createNote("No triple matched: ", pattern)),
      ...(end.hints ?? []).map((hint) => createElement("p", "", hint))
    );
    if (!end.incompletePatterns?.length || isLimitOnlyReason(end.reasons)) return;
    const notes = end.incompletePatterns.map(
      ({ pattern, documentCount }) => createNote(`${formatCount(documentCount, "document")}: `, pattern)
    );
    const title = `Unread documents may hide matches of ${formatCount(notes.length, "pattern")}`;
    this.#explanation.append(createElement("details", "", createElement("summary", "muted", title), ...notes));
  }
};
function isLimitOnlyReason(reasons) {
  return Object.keys(reasons).join() === "limit_reached";
}

// console/src/query-runner.ts
var RESUMABLE_CODES = ["unavailable", "invalid_token"];
var RESUME_ADVICE = "Retry resumes the query. So does “Resume” with its id, in the console of any node.";
var QueryRunner = class {
  #form;
  #cancelButton = getElement("cancel", HTMLButtonElement);
  #errorContainer = getElement("query-error", HTMLElement);
  #idInput = getElement("query-id", HTMLInputElement);
  #results = new ResultsView();
  #manifest = new ManifestView();
  #traversal = new TraversalView((reason) => this.#manifest.showReason(reason));
  #manifestLoader = new DetailLoader(
    "manifest",
    (id, options) => this.#client.getManifest(id, options),
    (manifest) => this.#manifest.setEntries(manifest.documents),
    () => this.#manifest.clearEntries()
  );
  #planLoader = new DetailLoader("plan", (id, options) => this.#client.getStatus(id, options), showPlan);
  #client;
  #source;
  #run;
  /** The current user's last accepted query. */
  #previousId;
  constructor(client, form2) {
    this.#client = client;
    this.#form = form2;
    this.#cancelButton.addEventListener("click", () => this.#cancelQuery());
    getElement("resume-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      void this.runQuery(this.#idInput.value.trim());
    });
  }
  /** Cancels the previous user's query, with that user's client, and removes all that the page shows of it. */
  changeUser(client) {
    this.#client = client;
    const run = this.#run;
    this.#run = this.#previousId = void 0;
    run?.abandonQuery();
    this.#errorContainer.replaceChildren();
    this.#idInput.value = "";
    this.#cancelButton.disabled = true;
    this.#results.resetView("Run a query to see its rows as they are found.");
    this.#traversal.showIdle();
    this.#manifest.resetView();
    this.#manifestLoader.showPlaceholder("Run a query to see the documents that it reaches.");
    showPlan(void 0);
    this.#planLoader.showPlaceholder("Run a query to see its plan.");
  }
  /** `source` is a request to submit, or the id of a query to resume. */
  async runQuery(source) {
    const isResume = typeof source === "string";
    if (this.#run?.isCancellable && JSON.stringify(this.#source) === JSON.stringify(source)) return;
    this.#source = source;
    this.#run?.abandonQuery();
    this.#resetViews(!isResume && this.#run?.request?.query === source.query);
    const run = new QueryRun(this.#client, isResume ? source : this.#addPrevious(source), {
      onEvent: (event) => {
        this.#traversal.showEvent(event);
        this.#results.showEvent(event, run);
        if (event.type === "accepted") {
          this.#previousId = event.id;
          void this.#planLoader.loadDetail(event.id);
        }
        if (event.type === "end") this.#manifest.setFilterOptions(event.counts, event.reasons);
      },
      onState: (state) => this.#showState(state),
      onCancellationFailure: (error) => this.#showError(`The cancellation failed. ${formatError(error)}`, () => this.#cancelQuery())
    });
    this.#run = run;
    const outcome = await run.readEvents();
    if (this.#run === run) this.#showOutcome(run, outcome);
  }
  /** `reuseSeconds` refers to the last run, and is invalid without one. */
  #addPrevious(request) {
    if (request.reuseSeconds === void 0) return request;
    return this.#previousId ? { ...request, previous: this.#previousId } : { ...request, reuseSeconds: void 0 };
  }
  #cancelQuery() {
    this.#errorContainer.replaceChildren();
    void this.#run?.cancelQuery();
  }
  #resetViews(isRerun) {
    this.#errorContainer.replaceChildren();
    this.#results.resetView("No rows received.");
    this.#traversal.resetView();
    this.#showState("Running");
    if (!isRerun) this.#manifest.resetView();
    this.#manifestLoader.showPlaceholder(
      this.#manifest.hasEntries() ? "This is the manifest of the previous run, until the query ends." : "The manifest appears when the query ends."
    );
    showPlan(void 0);
    this.#planLoader.showPlaceholder("The plan appears when the query is accepted.");
  }
  #showState(state) {
    this.#traversal.showState(state);
    this.#cancelButton.disabled = state === "Cancelling";
  }
  #showOutcome({ id, resumableId, request }, outcome) {
    this.#cancelButton.disabled = true;
    if (outcome.type !== "ended") {
      this.#results.showInterruption();
      this.#traversal.showInterruption(outcome);
    }
    if (outcome.type === "failed") {
      const message = this.#form.diagnoseError(outcome.error, request);
      const isInterrupted = outcome.error instanceof LtqError && RESUMABLE_CODES.includes(outcome.error.code);
      if (resumableId && (isInterrupted || !request)) {
        this.#idInput.value = resumableId;
        this.#showError(
          isInterrupted ? `${message}. ${RESUME_ADVICE}` : message,
          () => void this.runQuery(resumableId)
        );
      } else {
        this.#showError(message, () => this.#form.submitForm());
      }
    }
    if (id) void this.#planLoader.loadDetail(id);
    else this.#planLoader.showPlaceholder("The query was not accepted, so it has no plan.");
    if (id && outcome.type !== "failed") {
      void this.#manifestLoader.loadDetail(id);
    } else {
      this.#manifest.resetView();
      this.#manifestLoader.showPlaceholder(`The query ${id ? "failed" : "was not accepted"}, so it has no manifest.`);
    }
  }
  #showError(message, onRetry) {
    this.#errorContainer.replaceChildren(createErrorNotice(message, this.#run?.resumableId, onRetry));
    this.#errorContainer.scrollIntoView({ block: "nearest" });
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
var form = new QueryForm((request) => void runner.runQuery(request));
var session = new UserSession(server, form.getToken());
var runner = new QueryRunner(session.client, form);
var clusterView = new ClusterView(server, () => form.getToken());
form.onTokenChange = (token) => {
  if (session.renewToken(token)) return;
  session = new UserSession(server, token);
  runner.changeUser(session.client);
  clusterView.discardToken();
  clearUndoStack();
};
initializeTabs("page-tabs", (tabId) => clusterView.setPolling(tabId === "cluster-tab"));
initializeTabs("answer-tabs");
