import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { LtqClient, LtqError } from "@ltq/client";
import { respondWith, respondWithProblem, startMockNode } from "./mock-server.js";

test("encodes the ids and parameters of each call", async (context) => {
  const node = await startMockNode(context, respondWith({ id: "q1" }));
  const client = new LtqClient({ servers: [`${node.url}/ltq`] });
  assert.deepEqual(await client.getStatus("a/b"), { id: "q1" });
  await client.cancelQuery("q1");
  await client.getRows("q1", { start: 0, limit: 5 });
  await client.getManifest("q1");
  await client.getManifest("q1", { outcomes: ["failed", "skipped"], urlPrefix: "https://a.example/?b&c" });
  await client.getClusterStatus();
  assert.deepEqual(
    node.requests.map((request) => request.line),
    [
      "GET /ltq/v1/queries/a%2Fb",
      "DELETE /ltq/v1/queries/q1",
      "GET /ltq/v1/queries/q1/rows?start=0&limit=5",
      "GET /ltq/v1/queries/q1/manifest",
      "GET /ltq/v1/queries/q1/manifest?outcome=failed%2Cskipped&urlPrefix=https%3A%2F%2Fa.example%2F%3Fb%26c",
      "GET /ltq/v1/cluster",
    ],
  );
});

test("alternates between nodes and avoids one that failed", async (context) => {
  context.mock.method(performance, "now", () => 1);
  const nodes = [
    await startMockNode(context, (response) => response.write('{"id":', () => response.destroy())),
    await startMockNode(context, respondWith({})),
    await startMockNode(context, respondWith({})),
  ];
  const client = new LtqClient({ servers: nodes.map((node) => node.url) });
  for (let index = 0; index < 6; index++) await client.getStatus("q1");
  assert.deepEqual(
    nodes.map((node) => node.requests.length),
    [1, 3, 3],
  );
});

test("doubles the response timeout until a slow node responds", async (context) => {
  const node = await startMockNode(context, (response) => setTimeout(() => response.end('{"id":"q1"}'), 300));
  const client = new LtqClient({ servers: [node.url], responseTimeoutMs: 100 });
  assert.equal((await client.getStatus("q1")).id, "q1");
});

for (const [outageMs, expectedMinDelayMs] of [
  [0, 100],
  [4000, 1000],
  [20_000, 2000],
] as const) {
  test(`backs off for at least ${expectedMinDelayMs} ms after an outage of ${outageMs} ms`, async (context) => {
    const delaysMs: number[] = [];
    context.mock.method(performance, "now", () => delaysMs.length * outageMs);
    const node = await startMockNode(context, (response) => response.destroy());
    const controller = new AbortController();
    const onRetry = (_cause: LtqError, delayMs: number) => {
      if (delaysMs.push(delayMs) === 2) controller.abort();
    };
    const status = new LtqClient({ servers: [node.url] }).getStatus("q1", { signal: controller.signal, onRetry });
    await assert.rejects(status, { name: "AbortError" });
    const jitterFactor = (delaysMs[1] ?? 0) / expectedMinDelayMs;
    assert.ok(jitterFactor >= 1 && jitterFactor < 1.5, `delays in ms: ${delaysMs.join(", ")}`);
  });
}

test("refreshes a rejected token only once", async (context) => {
  const node = await startMockNode(context, respondWithProblem(401, "invalid_token"));
  const client = new LtqClient({ servers: [node.url], getToken: ({ refresh }) => (refresh ? "new" : "old") });
  await assert.rejects(client.getStatus("q1"), { code: "invalid_token", message: "detail of invalid_token" });
  assert.deepEqual(
    node.requests.map((request) => request.authorization),
    ["Bearer old", "Bearer new"],
  );
});

test("keeps a malformed token out of the error", async (context) => {
  const node = await startMockNode(context, respondWith({}));
  await assert.rejects(
    new LtqClient({ servers: [node.url], getToken: () => "secret\nvalue" }).getStatus("q1"),
    (error) => error instanceof LtqError && error.code === "invalid_token" && !inspect(error).includes("secret"),
  );
});

test("names an invalid option", () => {
  assert.throws(() => new LtqClient({ servers: [] }), /at least one URL/);
  assert.throws(() => new LtqClient({ servers: ["ltq.example:8080"] }), /got "ltq.example:8080"/);
  assert.throws(
    () => new LtqClient({ servers: ["https://ltq.example"], silenceTimeoutMs: Infinity }),
    /silenceTimeoutMs/,
  );
});

test("retries a JSON body that a proxy ends early, but not a body of another format", async (context) => {
  const node = await startMockNode(
    context,
    (response) => response.end('{"rows":[{'),
    (response) => response.end(),
    (response) => response.writeHead(503, { "Content-Type": "application/problem+json" }).end('{"co'),
    respondWith({ id: "q1" }),
    (response) => response.end("<html>"),
  );
  const client = new LtqClient({ servers: [node.url] });
  assert.equal((await client.getRows("q1")).id, "q1");
  await assert.rejects(client.getRows("q1"), { code: "invalid_response" });
});

test("throws the error of a session's fetch at once, and retries its network failure", async () => {
  const errors = [new TypeError("fetch failed"), new Error("the grant was revoked")];
  let callCount = 0;
  const failRequest = () => Promise.reject(errors[callCount++] ?? new Error("expected no further call"));
  const client = new LtqClient({ servers: ["http://127.0.0.1"], fetch: failRequest, retryTimeoutMs: 1000 });
  await assert.rejects(client.getRows("q1"), (error) => error === errors[1]);
});

for (const name of ["fetch", "getToken", "getPodCredential"]) {
  const createStream = (options: { timeoutMs: number; signal?: AbortSignal; onCall?: () => void }) =>
    new LtqClient({
      servers: ["http://127.0.0.1"],
      responseTimeoutMs: options.timeoutMs,
      retryTimeoutMs: 0,
      [name]: () => new Promise(() => setImmediate(() => options.onCall?.())),
    }).streamQuery({ query: "ASK {}" }, { signal: options.signal });

  test(`ends a call whose ${name} stalls by its signal`, async () => {
    const controller = new AbortController();
    const stream = createStream({ timeoutMs: 600_000, signal: controller.signal, onCall: () => controller.abort() });
    await assert.rejects(stream.collectResult(), { name: "AbortError" });
  });

  test(`ends a call whose ${name} stalls by a timeout`, async () => {
    await assert.rejects(createStream({ timeoutMs: 50 }).collectResult(), /for 50 ms/);
  });
}
