import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { LtqClient, type Bindings, type ManifestEntry, type RdfTerm } from "../src/index.js";
import { RowTracker } from "../src/row-tracker.js";
import { respondAndStall, respondWith, respondWithProblem, startMockNode, type Responder } from "./mock-server.js";

const POD = "https://pod.example/";
const toLiteral = (value: string): RdfTerm => ({ type: "literal", value });
const toRow = (path: string): Bindings => ({ post: { type: "uri", value: `${POD}${path}#it` } });
const [A, B] = [toRow("a"), toRow("b")];

/** The manifest of a profile, its container and the posts "a" and "b", with the fields of `overrides` by path. */
function createDocuments(overrides: Record<string, object | undefined> = {}): ManifestEntry[] {
  const parents = { profile: undefined, "posts/": "profile", a: "posts/", b: "posts/" };
  return Object.entries(parents)
    .filter(([path]) => !(path in overrides) || overrides[path])
    .map(([path, parent]) => ({
      url: POD + path,
      discoveredFrom: parent && POD + parent,
      outcome: "read",
      ...overrides[path],
    })) as ManifestEntry[];
}

function respondWithRows(id: string, ...rows: Bindings[]): Responder {
  return respondWith(
    { type: "accepted", id },
    ...rows.map((bindings, offset) => ({ type: "row", offset, rank: offset, bindings })),
    { type: "end", status: "complete", rowCount: rows.length },
  );
}

async function startClient(context: TestContext, ...responders: Responder[]) {
  const node = await startMockNode(context, ...responders);
  const listBodies = () => node.requests.flatMap(({ body }) => body ?? []) as Record<string, unknown>[];
  return { node, listBodies, client: new LtqClient({ servers: [node.url], busyTimeoutMs: 0, retryTimeoutMs: 0 }) };
}

test("a refresh and a next page name their predecessor, and inherit nothing that concerned only it", async (context) => {
  const { client, listBodies } = await startClient(
    context,
    ...["q1", "q2", "q3", "q4"].map((id) => respondWithRows(id)),
  );
  const parameters = { me: toLiteral("alice"), until: toLiteral("9") };
  const base = { query: "Q", parameters, retainDocuments: true };

  const first = await client.streamQuery({ query: "Q", parameters, prefetch: [POD] }).collectResult();
  const second = await first.refresh({ changed: [POD], reuseSeconds: 5 }).collectResult();
  const third = await second.loadNextPage({ until: toLiteral("8") }).collectResult();
  await third.refresh().collectResult();

  const nextParameters = { ...parameters, until: toLiteral("8") };
  assert.deepEqual(listBodies().slice(1), [
    { ...base, previous: "q1", changed: [POD], reuseSeconds: 5 },
    { ...base, previous: "q2", parameters: nextParameters, reuseSeconds: 60 },
    { ...base, previous: "q3", parameters: nextParameters },
  ]);
  assert.deepEqual(structuredClone(first), { type: "end", id: "q1", status: "complete", rowCount: 0, rows: [] });
});

test("a settled stream loads its next page before it ends, and reports settled once", async (context) => {
  const settled = { type: "settled", documentsPending: 1 };
  const { client, listBodies } = await startClient(
    context,
    respondAndStall({ type: "accepted", id: "q1" }, settled, settled, { type: "progress" }),
    respondWithRows("q2"),
  );
  const stream = client.streamQuery({ query: "Q" });
  assert.throws(() => stream.refresh(), /before its accepted event/);
  assert.throws(() => client.resumeQuery("q1").refresh(), /resumed query/);
  const states = [];
  for await (const { type } of stream) {
    states.push([type, stream.isSettled]);
    if (type === "progress") break;
  }
  await stream.loadNextPage({}).collectResult();
  assert.deepEqual(states, [
    ["accepted", false],
    ["settled", true],
    ["progress", true],
  ]);
  assert.equal(listBodies()[1]?.previous, "q1");
});

test("a watch yields only changes, and backs off while the cluster is busy", async (context) => {
  const manifest = respondWith({ documents: createDocuments() });
  const { client, listBodies } = await startClient(
    context,
    ...[respondWithRows("q1", A), manifest, respondWithRows("q2", A)],
    ...[respondWithProblem(429, "busy"), respondWithProblem(503, "unavailable")],
    ...[respondWithRows("q3", B), manifest, respondWithProblem(400, "invalid_request")],
  );
  const delays: number[] = [];
  const result = await client.streamQuery({ query: "Q" }).collectResult();
  const watch = result.watch({ intervalMs: 4, onRetry: (_, delayMs) => delays.push(delayMs) });

  const { id, rows, addedRows, removedRows, unconfirmedRows } = (await watch.next()).value;

  assert.deepEqual([id, rows, addedRows, removedRows, unconfirmedRows], ["q3", [B], [B], [A], []]);
  assert.deepEqual(
    listBodies().map(({ previous }) => previous),
    [undefined, "q1", "q2", "q2", "q2"],
  );
  assert.deepEqual(
    delays.map((delayMs) => Math.floor(Math.log2(delayMs))),
    [3, 4],
  );
  await assert.rejects(watch.next(), { code: "invalid_request" });
});

test("a watch of an expired result waits, and ends with its signal", async (context) => {
  const controller = new AbortController();
  const { client, node } = await startClient(context, respondWithRows("q1"), (response) => {
    respondWithProblem(404, "query_not_found")(response);
    setTimeout(() => controller.abort(), 50);
  });
  const result = await client.streamQuery({ query: "Q" }).collectResult();
  await assert.rejects(result.watch({ signal: controller.signal }).next(), { name: "AbortError" });
  assert.equal(node.requests.length, 2);
  await assert.rejects(result.watch({ intervalMs: 0 }).next(), /intervalMs must be in/);
});

const FAILED = { outcome: "failed", reason: "timeout" };
const vanishedRowCases: [string, Record<string, object | undefined>, "removedRows" | "unconfirmedRows"][] = [
  ["its document is absent", { b: { outcome: "absent" } }, "removedRows"],
  ["its container is denied", { "posts/": { outcome: "denied" }, b: undefined }, "removedRows"],
  ["an unrelated document failed", { a: FAILED, b: undefined }, "removedRows"],
  ["its document was only speculative", { b: { outcome: "skipped", speculative: true } }, "removedRows"],
  ["its document failed", { b: FAILED }, "unconfirmedRows"],
  ["its document is an anonymous copy", { b: { reason: "anonymous_copy" } }, "unconfirmedRows"],
  [
    "an ancestor was skipped",
    { profile: { outcome: "skipped" }, "posts/": undefined, b: undefined },
    "unconfirmedRows",
  ],
];

for (const [name, overrides, expectedField] of vanishedRowCases) {
  test(`a vanished row is in ${expectedField} if ${name}`, () => {
    const changes = new RowTracker([A, B], createDocuments()).applyAnswer([A], createDocuments(overrides));
    assert.deepEqual(changes, { addedRows: [], removedRows: [], unconfirmedRows: [], [expectedField]: [B] });
  });
}

test("an unconfirmed row stays so until it returns or is removed", () => {
  const tracker = new RowTracker([A, B], createDocuments());
  const outage = createDocuments({ "posts/": FAILED, a: undefined, b: undefined });
  assert.deepEqual(tracker.applyAnswer([], outage)?.unconfirmedRows, [A, B]);
  assert.ok(tracker.needsManifest([]));
  assert.equal(tracker.applyAnswer([], outage), undefined);
  const changes = tracker.applyAnswer([A], createDocuments({ b: undefined }));
  assert.deepEqual(changes, { addedRows: [A], removedRows: [B], unconfirmedRows: [] });
});

test("a row's documents include redirect targets, and any document if its manifest expired", () => {
  const url = `${POD}café`;
  const documents = [
    ...createDocuments({ b: { outcome: "redirected", location: url } }),
    { url, ...FAILED },
  ] as ManifestEntry[];
  const rows = [B, toRow("café")];
  assert.deepEqual(new RowTracker(rows, documents).applyAnswer([], documents)?.unconfirmedRows, rows);
  assert.deepEqual(new RowTracker([A], undefined).applyAnswer([], documents)?.unconfirmedRows, [A]);
});

test("rows are compared as a multiset, whatever the order of their variables", () => {
  const [x, y] = [toLiteral("x"), toLiteral("y")];
  const tracker = new RowTracker([A, A, { x, y }], []);
  assert.equal(tracker.needsManifest([{ y, x }, A, A]), false);
  assert.deepEqual(tracker.applyAnswer([A, { x, y }, { x, y }], []), {
    addedRows: [{ x, y }],
    removedRows: [A],
    unconfirmedRows: [],
  });
});
