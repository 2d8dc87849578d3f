import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { test } from "node:test";
import { scheduler } from "node:timers/promises";
import { LtqClient, type PodCredential } from "@ltq/client";
import { formatLines, respondWith, respondWithProblem, startMockNode, type Responder } from "./mock-server.js";

const REQUEST = { query: "SELECT ?name {}" };
const ACCEPTED = { type: "accepted", id: "q1" };
const ROW = { type: "row", offset: 0, rank: 0, bindings: {} };
const END = { type: "end", status: "complete", rowCount: 1 };

const createCredential = (token: string): PodCredential => ({ type: "bearer", token });

const createJwt = (webid: string, exp: number) =>
  `header.${Buffer.from(JSON.stringify({ iss: "https://issuer.example", webid, exp })).toString("base64url")}.signature`;

/** Returns a responder that sends a row and then progress events, and a function that ends its response with `events`. */
function createRunningQuery() {
  let endResponse: ((events: object[]) => void) | undefined;
  const respond: Responder = (response) => {
    response.write(formatLines(ACCEPTED, ROW));
    const timer = setInterval(() => response.write(formatLines({ type: "progress" })), 50);
    response.on("close", () => clearInterval(timer));
    endResponse = (events) => {
      clearInterval(timer);
      response.end(formatLines(...events));
    };
  };
  return { respond, endWith: (...events: object[]) => endResponse?.(events) };
}

test(
  "passes a renewed credential on beside the stream, after failures to get and to send it",
  { timeout: 60_000 },
  async (context) => {
    const query = createRunningQuery();
    const node = await startMockNode(context, query.respond, respondWithProblem(503, "unavailable"), (response) => {
      response.write(formatLines(ACCEPTED));
      response.on("close", () => query.endWith(END));
    });
    const tokens = ["first", undefined];
    const getPodCredential = () => {
      const token = tokens.length > 0 ? tokens.shift() : "second";
      if (!token) throw new Error("the issuer is down");
      return createCredential(token);
    };
    const onRetry = () => assert.fail("expected no retry");

    const client = new LtqClient({ servers: [node.url], getPodCredential });
    const result = await client.streamQuery(REQUEST, { onRetry }).collectResult();

    assert.equal(result.rows.length, 1);
    const renewal = ["POST /v1/queries/q1/results?offset=1", { podCredential: createCredential("second") }];
    assert.deepEqual(
      node.requests.map(({ line, body }) => [line, body]),
      [["POST /v1/queries", { ...REQUEST, podCredential: createCredential("first") }], renewal, renewal],
    );
  },
);

test("keeps the buffered rows of an expired query through a renewal", async (context) => {
  const responder = respondWith(ACCEPTED, ROW, { ...ROW, offset: 1 }, { ...END, rowCount: 2 });
  const node = await startMockNode(context, responder, respondWithProblem(404, "query_not_found"));
  let tokenCount = 0;
  const client = new LtqClient({ servers: [node.url], getPodCredential: () => createCredential(`${tokenCount++}`) });
  const stream = client.streamQuery(REQUEST);

  for await (const event of stream) if (event.type === "row") await scheduler.wait(600);

  assert.equal(stream.rows.length, 2);
});

test("delivers events while getPodCredential stalls", { timeout: 60_000 }, async (context) => {
  const query = createRunningQuery();
  const node = await startMockNode(context, query.respond);
  const getPodCredential = () =>
    node.requests.length === 0 ? createCredential("first") : new Promise<never>(() => query.endWith(END));
  const client = new LtqClient({
    servers: [node.url],
    getPodCredential,
    silenceTimeoutMs: 60_000,
    retryTimeoutMs: Infinity,
  });

  assert.equal((await client.streamQuery(REQUEST).collectResult()).status, "complete");
});

for (const [name, first] of Object.entries({
  "a user's query": createCredential(createJwt("alice", 1)),
  "an anonymous query": undefined,
})) {
  test(`never gives another user's credential to ${name}`, { timeout: 60_000 }, async (context) => {
    const query = createRunningQuery();
    const node = await startMockNode(context, query.respond, respondWith(ACCEPTED, END));
    const getPodCredential = () => (node.requests.length === 0 ? first : createCredential(createJwt("bob", 2)));
    const client = new LtqClient({ servers: [node.url], getPodCredential, silenceTimeoutMs: 60_000 });

    let progressCount = 0;
    for await (const event of client.streamQuery(REQUEST)) {
      // The cut follows two intervals of the check for a renewal.
      if (event.type === "progress" && ++progressCount === 20) query.endWith();
    }

    assert.deepEqual(
      node.requests.slice(1).map(({ body }) => body),
      [first && { podCredential: first }],
    );
  });
}

test("resumes its own query with the latest token of that query's user", async (context) => {
  const node = await startMockNode(context, respondWith(ACCEPTED, ROW, END));
  const tokens = [createJwt("alice", 1), createJwt("alice", 2), createJwt("bob", 3)];
  const client = new LtqClient({
    servers: [node.url],
    getPodCredential: () => createCredential(tokens[node.requests.length] ?? ""),
  });

  await client.streamQuery(REQUEST).collectResult();
  await client.resumeQuery("q1").collectResult();
  await client.resumeQuery("q1").collectResult();

  assert.deepEqual(
    node.requests.slice(1).map(({ body }) => body),
    [2, 1].map((exp) => ({ podCredential: createCredential(createJwt("alice", exp)) })),
  );
});

for (const [description, firstToken, currentToken, expectsOwnerHeader] of [
  ["is renewed", createJwt("alice", 9e9), createJwt("alice", 9e9 + 1), true],
  ["has expired", createJwt("alice", 1), createJwt("alice", 9e9), true],
  ["is opaque and renewed", "first", "renewed", true],
  ["is unchanged", "first", "first", false],
  ["is another user's", createJwt("bob", 9e9), createJwt("alice", 9e9), false],
] as const) {
  test(`repeats a submission with the current token and the owner of its key if the first ${description}`, async (context) => {
    const ownerHeaders: unknown[] = [];
    const recordOwner: Responder = (response) => {
      ownerHeaders.push(response.req.headers["ltq-pod-credential"]);
      (response.req.method === "POST" ? respondWith(ACCEPTED, ROW, END) : respondWith({}))(response);
    };
    const node = await startMockNode(context, (response) => response.destroy(), recordOwner);
    const getPodCredential = () => createCredential(node.requests.length === 0 ? firstToken : currentToken);
    const client = new LtqClient({ servers: [node.url], getPodCredential });

    await client.streamQuery(REQUEST).collectResult();
    await client.getStatus("q1");

    assert.deepEqual(node.requests[1]?.body, { ...REQUEST, podCredential: createCredential(currentToken) });
    const owner = JSON.stringify(createCredential(expectsOwnerHeader ? firstToken : currentToken));
    assert.deepEqual(ownerHeaders, [expectsOwnerHeader ? owner : undefined, owner]);
  });
}

test("finds its own query on a cluster that ignores tokens", async (context) => {
  const podCredential = createCredential("pod-token");
  const requireOwner = (response: ServerResponse) =>
    response.req.headers["ltq-pod-credential"] === JSON.stringify(podCredential)
      ? respondWith({ id: "q1" })(response)
      : respondWithProblem(404, "query_not_found")(response);
  const node = await startMockNode(context, respondWith(ACCEPTED, ROW, END), requireOwner);
  const options = { servers: [node.url], getToken: () => "token" };
  const client = new LtqClient(options);
  await client.streamQuery({ ...REQUEST, podCredential }).collectResult();

  assert.equal((await client.getRows("q1")).id, "q1");
  assert.equal((await new LtqClient({ ...options, getPodCredential: () => podCredential }).getRows("q1")).id, "q1");
  const otherClient = new LtqClient({ ...options, getPodCredential: () => createCredential("other") });
  await assert.rejects(otherClient.getRows("q1"), { code: "query_not_found" });
});

test("tries the current credential once if that of a resume no longer finds the query", async (context) => {
  const requireCurrent = (response: ServerResponse) =>
    response.req.headers["ltq-pod-credential"] === JSON.stringify(createCredential("current"))
      ? respondWith({ id: "q1" })(response)
      : respondWithProblem(404, "query_not_found")(response);
  const node = await startMockNode(context, respondWith(ACCEPTED, ROW, END), requireCurrent);
  let getToken = () => "expired";
  const client = new LtqClient({ servers: [node.url], getPodCredential: () => createCredential(getToken()) });
  await client.resumeQuery("q1").collectResult();

  getToken = () => "current";
  assert.equal((await client.getStatus("q1")).id, "q1");
  getToken = () => `other-${node.requests.length}`;
  await assert.rejects(client.getStatus("q1"), { code: "query_not_found" });
  assert.equal(node.requests.length, 5);
});

test("sends the first credential through a custom fetch if a 503 asks for it", async (context) => {
  const requireFirst = (response: ServerResponse) =>
    response.req.headers["ltq-pod-credential"] === JSON.stringify(createCredential("token-0"))
      ? respondWith(ACCEPTED, ROW, END)(response)
      : response
          .writeHead(503, { "Content-Type": "application/problem+json" })
          .end(JSON.stringify({ code: "unavailable", detail: "send the first credential in Ltq-Pod-Credential" }));
  const node = await startMockNode(context, respondWith(ACCEPTED, ROW, END), requireFirst);
  const client = new LtqClient({
    servers: [node.url],
    getPodCredential: () => createCredential(`token-${node.requests.length}`),
    fetch: (url, init) => fetch(url, init),
    retryTimeoutMs: 0,
  });
  await client.streamQuery(REQUEST).collectResult();

  assert.equal((await client.resumeQuery("q1").collectResult()).status, "complete");
});

test("sends the credential of its own query in a header only if it has no other identity", async (context) => {
  const podCredential: PodCredential = { type: "client_credentials", issuer: "i", clientId: "é€", clientSecret: "s" };
  const signedFetch: typeof fetch = (url, init) => fetch(url, init);
  for (const [options, expected] of [
    [{}, podCredential],
    [{ getToken: () => "token" }, null],
    [{ fetch: signedFetch }, null],
  ] as const) {
    const echoHeader: Responder = (response) =>
      response.end(`{"query": ${String(response.req.headers["ltq-pod-credential"] ?? null)}}`);
    const node = await startMockNode(context, respondWith(ACCEPTED, ROW, END), echoHeader);
    const client = new LtqClient({ servers: [node.url], ...options });

    await client.streamQuery({ ...REQUEST, podCredential }).collectResult();

    assert.deepEqual((await client.getManifest("q1")).query, expected);
  }
});
