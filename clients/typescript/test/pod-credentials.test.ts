import assert from "node:assert/strict";
import { test } from "node:test";
import { LtqClient, type PodCredential } from "@ltq/client";
import { formatLines, respondWith, startMockNode, type Responder } from "./mock-server.js";

const REQUEST = { query: "SELECT ?name {}" };
const ACCEPTED = { type: "accepted", id: "q1" };
const ROW = { type: "row", offset: 0, rank: 0, bindings: {} };
const END = { type: "end", status: "complete", rowCount: 1 };

const createCredential = (token: string): PodCredential => ({ type: "bearer", token });

const respondWithProgress: Responder = (response) => {
  response.write(formatLines(ACCEPTED, ROW));
  const timer = setInterval(() => response.write(formatLines({ type: "progress" })), 50);
  response.on("close", () => clearInterval(timer));
};

test("resumes a running query with a renewed credential, after a failure to get one", async (context) => {
  const node = await startMockNode(context, respondWithProgress, respondWith(ACCEPTED, END));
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
  assert.deepEqual(
    node.requests.map(({ line, body }) => [line, body]),
    [
      ["POST /v1/queries", { ...REQUEST, podCredential: createCredential("first") }],
      ["POST /v1/queries/q1/results?offset=1", { podCredential: createCredential("second") }],
    ],
  );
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
