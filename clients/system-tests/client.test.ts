import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { LtqClient } from "@ltq/client";
import { startDemoCluster } from "./demo-cluster.js";
import { PREFIX, TestPod } from "./test-pod.js";

const POD_TOKEN = "pod-token";
const POD_CREDENTIAL = { type: "bearer", token: POD_TOKEN, expiresAt: "9999-12-31T23:59:59Z" } as const;

const cluster = await startDemoCluster();
const pod = new TestPod();
await pod.startServer(cluster, POD_TOKEN);
const servers = cluster.nodes.map((node) => node.url);
const client = new LtqClient({ servers, getToken: () => cluster.userToken, retryTimeoutMs: 120_000 });

/** Streams the names "b" and "d" from one document, then "a" and "c" from one that is blocked until its release. */
function streamNames(directory: string, previous?: string) {
  pod.putDocument(`/${directory}/list`, '<> :item <#b>, <#d>, <more#a>, <more#c> . <#b> :name "b" . <#d> :name "d" .');
  const releaseDocument = pod.putBlockedDocument(`/${directory}/more`, '<#a> :name "a" . <#c> :name "c" .');
  const stream = client.streamQuery({
    query: `${PREFIX}SELECT ?name { <${pod.url}/${directory}/list> :item ?item . ?item :name ?name } ORDER BY ?name`,
    podCredential: POD_CREDENTIAL,
    timeoutMs: 120_000,
    fetchTimeoutMs: 120_000,
    previous,
  });
  return { stream, releaseDocument };
}

test("the example prints two pages of a homepage", async () => {
  const example = fileURLToPath(new URL("../typescript/examples/homepage.ts", import.meta.url));
  const files = ["homepage.rq", "homepage.token"].map((name) => join(cluster.dataDirectory, name));
  const { stdout } = await promisify(execFile)(process.execPath, [
    "--import",
    "tsx",
    example,
    servers.join(),
    ...files,
  ]);
  assert.match(stdout, /has [1-9]\d* rows.*Page 1.*\/posts\/.*Page 2.*\/posts\/.*failed or were skipped/s);
});

test("a syntax error has its position", async () => {
  await assert.rejects(client.streamQuery({ query: "SELECT *\n{ ?s }" }).collectResult(), {
    code: "invalid_query",
    message: /line 2/i,
  });
});

test("a cancelled query ends as partial, and its manifest names the skipped document", async () => {
  const { stream, releaseDocument } = streamNames("cancel");
  for await (const event of stream) {
    if (event.type === "row" && event.offset === 1 && stream.id) await client.cancelQuery(stream.id);
  }
  releaseDocument();
  assert.ok(stream.id);
  const result = await client.resumeQuery(stream.id).collectResult();
  assert.deepEqual([result.status, result.reasons, result.rows], ["partial", { cancelled: 1 }, stream.rows]);
  const { documents } = await client.getManifest(stream.id, { outcomes: ["skipped"], urlPrefix: pod.url });
  assert.deepEqual(documents, [
    {
      url: `${pod.url}/cancel/more`,
      outcome: "skipped",
      reason: "cancelled",
      discoveredFrom: `${pod.url}/cancel/list`,
    },
  ]);
});

test("a stream and a watch survive SIGKILL of the executing node, with their podCredential", async () => {
  const watched = streamNames("watch");
  watched.releaseDocument();
  const result = await watched.stream.collectResult();
  const update = result.watch({ intervalMs: 200 }).next();
  // A query runs on the node of its `previous`, so the crash hits both.
  const { stream, releaseDocument } = streamNames("kill", result.id);
  let killedNodeId: string | undefined;
  for await (const event of stream) {
    if (event.type !== "row" || event.offset !== 1 || !stream.id) continue;
    killedNodeId = (await client.getStatus(stream.id)).node;
    const node = cluster.nodes.find(({ id }) => id === killedNodeId);
    assert.ok(node);
    process.kill(node.pid, "SIGKILL");
    releaseDocument();
  }
  assert.deepEqual(
    stream.rows.map((row) => row.name?.value),
    ["a", "b", "c", "d"],
  );
  assert.ok(stream.id);
  const status = await client.getStatus(stream.id);
  assert.equal(status.status, "complete");
  assert.notEqual(status.node, killedNodeId);
  assert.deepEqual((await client.getRows(stream.id, { start: 1, limit: 2 })).rows, stream.rows.slice(1, 3));

  pod.putDocument("/watch/more", '<#a> :name "a" . <#c> :name "e" .');
  const { addedRows, removedRows } = (await update).value;
  assert.deepEqual(
    [addedRows, removedRows].map((rows) => rows.map((row) => row.name?.value)),
    [["e"], ["c"]],
  );
});
