import assert from "node:assert/strict";
import { getEventListeners, once } from "node:events";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { LtqClient, type QueryStream } from "@ltq/client";
import {
  formatLines,
  respondAndStall,
  respondWith,
  respondWithProblem,
  startMockNode,
  type Responder,
} from "./mock-server.js";

const REQUEST = { query: "SELECT ?name {}" };
const ACCEPTED = { type: "accepted", id: "q1", form: "select", variables: ["name"], seeds: [], reachability: {} };

const createBindings = (name: string) => ({ name: { type: "literal", value: name } });
const createRow = (offset: number, rank: number, name: string) => ({
  type: "row",
  offset,
  rank,
  bindings: createBindings(name),
});
const createEnd = (rowCount: number) => ({ type: "end", status: "complete", rowCount });
const formatRows = (stream: QueryStream) => (stream.preview ?? stream.rows).map((row) => row.name?.value).join("");

/** Returns the type of each event with the rows to render after it. */
async function traceEvents(stream: QueryStream): Promise<string[]> {
  const trace = [];
  for await (const event of stream) trace.push(`${event.type} ${formatRows(stream)}`.trim());
  return trace;
}

test("keeps the rows sorted by rank and ignores unknown events", async (context) => {
  const rows = [createRow(0, 0, "c"), createRow(1, 0, "a"), createRow(2, 1, "b")];
  const node = await startMockNode(context, respondWith(ACCEPTED, { type: "future" }, ...rows, createEnd(3)));
  const trace = await traceEvents(new LtqClient({ servers: [node.url + "/"] }).streamQuery(REQUEST));
  assert.deepEqual(trace, ["accepted", "row c", "row ac", "row abc", "end abc"]);
  assert.deepEqual(node.requests, [{ line: "POST /v1/queries", authorization: undefined, body: REQUEST }]);
});

test("replaces each preview and discards the last at the end", async (context) => {
  const previews = ["x", "y"].map((name) => ({ type: "preview", rows: [createBindings(name)] }));
  const node = await startMockNode(context, respondWith(ACCEPTED, ...previews, createRow(0, 0, "a"), createEnd(1)));
  const trace = await traceEvents(new LtqClient({ servers: [node.url] }).streamQuery(REQUEST));
  assert.deepEqual(trace, ["accepted", "preview x", "preview y", "row y", "end a"]);
});

test("decodes a character that spans two chunks, and does not time out while the consumer is slow", async (context) => {
  const bytes = Buffer.from(formatLines(ACCEPTED, createRow(0, 0, "€"), createEnd(1)));
  const splitIndex = bytes.indexOf("€") + 1;
  let sendRemainder: (() => void) | undefined;
  const node = await startMockNode(context, (response) => {
    response.write(bytes.subarray(0, splitIndex));
    sendRemainder = () => response.end(bytes.subarray(splitIndex));
  });
  const stream = new LtqClient({ servers: [node.url], silenceTimeoutMs: 1000, retryTimeoutMs: 0 }).streamQuery(REQUEST);
  for await (const event of stream) {
    if (event.type === "accepted") await setTimeout(1200).then(sendRemainder);
  }
  assert.equal(formatRows(stream), "€");
});

const INCOMPLETE_STREAM = formatLines(ACCEPTED, createRow(0, 0, "b")) + '{"type":"row","off';
const INTERRUPTIONS: Record<string, Responder> = {
  "ends early": (response) => response.end(),
  "is reset": (response) => response.destroy(),
  "is silent": () => undefined,
};

for (const [name, interruptResponse] of Object.entries(INTERRUPTIONS)) {
  test(`resumes on another node when the stream ${name}`, async (context) => {
    let interruptStream: (() => void) | undefined;
    const first = await startMockNode(context, (response) => {
      response.write(INCOMPLETE_STREAM);
      interruptStream = () => interruptResponse(response);
    });
    const second = await startMockNode(context, respondWith(ACCEPTED, createRow(1, 0, "a"), createEnd(2)));
    const stream = new LtqClient({ servers: [first.url, second.url] }).streamQuery(REQUEST);
    const eventTypes = [];
    for await (const event of stream) {
      eventTypes.push(event.type);
      if (event.type === "row" && event.offset === 0) interruptStream?.();
    }
    assert.deepEqual(eventTypes, ["accepted", "row", "row", "end"]);
    assert.equal(formatRows(stream), "ab");
    assert.equal(second.requests[0]?.line, "GET /v1/queries/q1/results?offset=1");
  });
}

test("resumes through 503, a proxy's 502 and an expired token, and sends podCredential again", async (context) => {
  const node = await startMockNode(
    context,
    respondWith(ACCEPTED),
    respondWithProblem(503, "unavailable"),
    (response) => response.writeHead(502).end("<h1>Bad Gateway</h1>"),
    respondWithProblem(401, "invalid_token"),
    respondWith(ACCEPTED, createEnd(0)),
  );
  const podCredential = { type: "bearer", token: "pod-token" } as const;
  const client = new LtqClient({
    servers: [node.url],
    getToken: ({ refresh }) => Promise.resolve(refresh ? "new\n" : "old"),
  });
  const result = await client.streamQuery({ ...REQUEST, podCredential }).collectResult();
  assert.deepEqual([result.id, result.status], ["q1", "complete"]);
  const expectedRequests = ["old", "old", "old", "new"].map((token) => ({
    line: "POST /v1/queries/q1/results?offset=0",
    authorization: `Bearer ${token}`,
    body: { podCredential },
  }));
  assert.deepEqual(node.requests.slice(1), expectedRequests);
});

test("waits for Retry-After after busy", async (context) => {
  const node = await startMockNode(context, respondWithProblem(429, "busy", 1), respondWith(ACCEPTED, createEnd(0)));
  const retryCodes: string[] = [];
  const startMs = performance.now();
  await new LtqClient({ servers: [node.url] })
    .streamQuery(REQUEST, { onRetry: (cause) => retryCodes.push(cause.code) })
    .collectResult();
  assert.ok(performance.now() - startMs >= 990, "expected a delay of at least Retry-After");
  assert.deepEqual(retryCodes, ["busy"]);
});

const FINAL_FAILURES: Record<string, [Responder, expectedCode: string]> = {
  "an invalid query": [respondWithProblem(400, "invalid_query"), "invalid_query"],
  "a Retry-After beyond busyTimeoutMs": [respondWithProblem(429, "busy", 60), "busy"],
  "an error event": [respondWith(ACCEPTED, { type: "error", code: "cpu_limit_exceeded" }), "cpu_limit_exceeded"],
  "a gap in the offsets": [respondWith(ACCEPTED, createRow(1, 0, "a")), "invalid_response"],
  "a rank beyond the list": [respondWith(ACCEPTED, createRow(0, 1, "a")), "invalid_response"],
  "an end with missing rows": [respondWith(ACCEPTED, createEnd(1)), "invalid_response"],
  "an HTML page": [(response) => response.end("<html>\n"), "invalid_response"],
  "a redirect": [(response) => response.writeHead(307, { Location: "/moved" }).end(), "invalid_response"],
};

for (const [name, [responder, code]] of Object.entries(FINAL_FAILURES)) {
  test(`throws ${code} without a retry for ${name}`, async (context) => {
    const node = await startMockNode(context, responder);
    await assert.rejects(new LtqClient({ servers: [node.url] }).streamQuery(REQUEST).collectResult(), {
      name: "LtqError",
      code,
    });
    assert.equal(node.requests.length, 1);
  });
}

test("throws unavailable if no resume makes progress within retryTimeoutMs", async (context) => {
  const node = await startMockNode(context, respondWith(ACCEPTED));
  const stream = new LtqClient({ servers: [node.url], retryTimeoutMs: 200 }).resumeQuery("q1");
  await assert.rejects(stream.collectResult(), { code: "unavailable", message: /cut at offset 0/ });
  assert.ok(node.requests.length > 1, "expected a retry");
});

for (const [phase, responder] of Object.entries<Responder>({
  "before the response": () => undefined,
  "in the stream": respondAndStall(ACCEPTED),
  "during the backoff": respondWithProblem(429, "busy", 3600),
})) {
  test(`throws the signal's reason on an abort ${phase}`, async (context) => {
    const node = await startMockNode(context, responder);
    const client = new LtqClient({ servers: [node.url], busyTimeoutMs: Infinity });
    await assert.rejects(client.streamQuery(REQUEST, { signal: AbortSignal.timeout(200) }).collectResult(), {
      name: "TimeoutError",
    });
  });
}

test("releases the connection and the signal when the loop exits early", { timeout: 60_000 }, async (context) => {
  let closed: Promise<unknown> | undefined;
  const node = await startMockNode(context, (response) => {
    closed = once(response, "close");
    response.write(formatLines(ACCEPTED));
  });
  const { signal } = new AbortController();
  const stream = new LtqClient({ servers: [node.url] }).streamQuery(REQUEST, { signal });
  for await (const event of stream) if (event.type === "accepted") break;
  await closed;
  assert.deepEqual(getEventListeners(signal, "abort"), []);
  await assert.rejects(stream.collectResult(), /only once/);
});

test("repeats a submission with its idempotency key", async (context) => {
  const keys: unknown[] = [];
  const firstAttemptHeaders: unknown[] = [];
  const node = await startMockNode(context, (response) => {
    keys.push(response.req.headers["idempotency-key"]);
    firstAttemptHeaders.push(response.req.headers["ltq-first-attempt"]);
    if (keys.length === 1) response.destroy();
    else respondWith({ type: "accepted", id: "q1" }, { type: "end", rowCount: 0 })(response);
  });
  const client = new LtqClient({ servers: [node.url] });
  await client.streamQuery({ query: "ASK {}" }).collectResult();
  await client.streamQuery({ query: "ASK {}" }).collectResult();
  await client.streamQuery({ query: "ASK {}" }, { idempotencyKey: "feed-1" }).collectResult();
  assert.match(String(keys[0]), /^[0-9a-f]{32}$/);
  assert.equal(keys[1], keys[0]);
  assert.notEqual(keys[2], keys[0]);
  assert.equal(keys[3], "feed-1");
  assert.deepEqual(firstAttemptHeaders, ["true", undefined, "true", undefined]);
});
