import assert from "node:assert/strict";
import { test } from "node:test";
import { LtqClient, type RowPage } from "@ltq/client";
import type { Page } from "playwright-core";
import { assertAccessible, launchBrowser, openPage } from "./browser.js";
import { startDemoCluster } from "./demo-cluster.js";
import { PREFIX, TestPod } from "./test-pod.js";

const browser = await launchBrowser();
const cluster = await startDemoCluster();
const pod = new TestPod();
await pod.startServer(cluster);

/** Returns the URL of a new document with `linkCount` links to absent documents. */
function putHub(path: string, linkCount: number): string {
  pod.putDocument(path, Array.from({ length: linkCount }, (_, index) => `<> :item <items/${index}.ttl> .`).join("\n"));
  return pod.url + path;
}

async function submitQuery(page: Page, query: string, options: Record<string, string> = {}): Promise<void> {
  await page.getByLabel("SPARQL query").fill(PREFIX + query);
  if (!(await page.getByLabel("Seeds").isVisible())) await page.getByText("Options").click();
  for (const [label, value] of Object.entries({ "Query timeout": "120000", "Fetch timeout": "120000", ...options })) {
    await page.getByLabel(label).fill(value);
  }
  await page.getByLabel("SPARQL query").press("Control+Enter");
}

async function waitForLabel(page: Page, expectedLabel: string | RegExp): Promise<void> {
  await page.locator("#label").getByText(expectedLabel).waitFor();
}

test("renders the demo's homepage in the server's order, and stores no token", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  assert.equal(new URL(page.url()).hash, "");
  const expectedQuery = new URLSearchParams(new URL(cluster.consoleUrl).hash).get("query");
  assert.equal(await page.getByLabel("SPARQL query").inputValue(), expectedQuery);
  assert.equal(await page.locator("#options summary").innerText(), "Options (rule demand)");
  await page.getByLabel("Example", { exact: true }).selectOption("Homepage, newest first");
  const manifestRequest = page.waitForRequest("**/manifest");
  await page.keyboard.press("Enter");
  await waitForLabel(page, /Complete|Partial/);

  const rowsUrl = new URL("rows?limit=10000", (await manifestRequest).url());
  const response = await fetch(rowsUrl, { headers: { Authorization: `Bearer ${cluster.userToken}` } });
  const expectedPosts = [...new Set(((await response.json()) as RowPage).rows.map((row) => row.post?.value))];
  const posts = await page.locator("article a").evaluateAll((links) => links.map((link) => link.getAttribute("href")));
  assert.notEqual(posts.length, 0);
  assert.deepEqual(posts, expectedPosts.slice(0, 50));
  assert.ok(
    ((await page.locator("#chart .read").boundingBox())?.height ?? 0) > 10,
    "expected an area for read documents",
  );
  await assertAccessible(page, "homepage");

  await page.getByLabel("Show as table").check();
  await assertAccessible(page, "table");
  await page.getByRole("tab", { name: "Results" }).press("End");
  await page.getByText(/Node: node-\d/).waitFor();
  await assertAccessible(page, "plan");

  assert.deepEqual(await page.context().storageState({ indexedDB: true }), { cookies: [], origins: [] });
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  await page.reload();
  assert.equal(await page.getByLabel("Access token").inputValue(), "");
});

test("every example has rows for the token's user, and fits a narrow screen", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  await page.setViewportSize({ width: 390, height: 1400 });
  const [, ...titles] = await page.locator("#examples option").allTextContents();
  assert.notEqual(titles.length, 0);
  for (const title of titles) {
    await page.getByLabel("Example", { exact: true }).selectOption(title);
    await page.getByRole("button", { name: "Run query" }).click();
    await waitForLabel(page, /Complete|Partial/);
    assert.match(await page.locator("#results-note").innerText(), /^[1-9]/, title);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390, title);
  }
  await assertAccessible(page, "narrow");
});

test("inserts rows in sorted order while the query runs", async (context) => {
  pod.putDocument("/live", '<> :item <#a>, <#c>, <late#b> . <#a> :name "a" . <#c> :name "c" .');
  const releaseDocument = pod.putBlockedDocument("/late", '<#b> :name "b" .');
  const page = await openPage(context, browser, cluster.consoleUrl);
  await submitQuery(page, `SELECT ?name { <${pod.url}/live> :item ?item . ?item :name ?name } ORDER BY DESC(?name)`);
  await page.getByText("2 rows").waitFor();
  assert.deepEqual(await page.getByRole("cell").allTextContents(), ["c", "a"]);
  releaseDocument();
  await waitForLabel(page, "Complete");
  assert.deepEqual(await page.getByRole("cell").allTextContents(), ["c", "b", "a"]);
});

test("shows a preview, and explains a cancelled query through its manifest", async (context) => {
  pod.putDocument("/preview", '<> :item <#a>, <blocked#b> . <#a> :name "a" .');
  context.after(pod.putBlockedDocument("/blocked", ""));
  const page = await openPage(context, browser, cluster.consoleUrl);
  await submitQuery(page, `SELECT (COUNT(*) AS ?count) { <${pod.url}/preview> :item ?item . ?item :name ?name }`);
  await page.getByRole("cell", { name: "1" }).waitFor();
  await page.getByText("Preview: 1 row").waitFor();
  await page.getByRole("button", { name: "Cancel" }).click();
  await waitForLabel(page, "Partial");
  await page.getByRole("button", { name: "cancelled 1" }).click();
  await page.getByText("1 of 2 documents").waitFor();
  await page.getByRole("listbox").getByRole("option").click();
  assert.deepEqual(await page.locator("#entry-details li").allTextContents(), [
    `${pod.url}/preview`,
    `${pod.url}/blocked`,
  ]);
});

test("keeps markup in literals as text, and links only to http(s) IRIs", async (context) => {
  const markup = `<img src=x onerror=alert(1)><script>alert(2)</script></td>&amp;\u202e${"x".repeat(2000)}`;
  const iris = ["javascript:alert(3)", "JavaScript:alert(4)", "data:text/html,alert(5)", `${pod.url}/markup#post`];
  pod.putDocument("/markup", iris.map((iri) => `<${iri}> :text "${markup}" .`).join("\n"));
  const page = await openPage(context, browser, cluster.consoleUrl);
  const query = "SELECT * { ?post :text ?text, ?authorName, ?created, ?commentText }";
  await submitQuery(page, query, { Seeds: `${pod.url}/markup` });
  await waitForLabel(page, "Complete");
  const results = page.locator("#results");
  for (const showsTable of [false, true]) {
    await page.getByLabel("Show as table").setChecked(showsTable);
    assert.equal(await results.getByText(markup, { exact: true }).count(), 4 * iris.length);
    assert.equal(await results.locator("img, script").count(), 0);
    assert.equal(await results.locator("a").getAttribute("href"), iris.at(-1));
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 1280);
  }
});

test("scrolls and filters a manifest of 200,000 entries", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  await submitQuery(page, `SELECT * { <${putHub("/hub", 200_000)}> :item ?item . ?item :name ?name }`, {
    "Maximum documents": "5",
  });
  await waitForLabel(page, "Partial");
  await page.getByText("No triple matched").waitFor();
  await page.getByRole("tab", { name: "Results" }).press("ArrowRight");
  await page.getByText("200,001 of 200,001 documents").waitFor();

  const list = page.getByRole("listbox");
  await list.evaluate((element) => (element.scrollTop = element.scrollHeight / 2));
  await list.locator('[aria-posinset="100005"]').click();
  await list.press("End");
  assert.equal(await list.getByRole("option", { selected: true }).getAttribute("aria-posinset"), "200001");
  assert.equal(await list.getByRole("option").count(), 12);
  await page.locator("#entry-details").scrollIntoViewIfNeeded();
  await assertAccessible(page, "manifest");

  await page.getByLabel("Filter by outcome").selectOption("absent");
  await page.getByText("4 of 200,001 documents").waitFor();
  await page.getByLabel("Filter by outcome").selectOption("");
  await page.getByLabel("Filter by URL").fill("/123456.ttl#me");
  assert.deepEqual(await list.locator("code").allTextContents(), [`${pod.url}/items/123456.ttl`]);
});

test("reports an invalid query and an invalid token", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  await assertAccessible(page, "idle");
  await submitQuery(page, "SELECT * { ?s }");
  await page
    .getByRole("alert")
    .getByText(/invalid_query.*line 2/i)
    .waitFor();
  await assertAccessible(page, "error");
  await page.getByLabel("Access token").fill("expired");
  await submitQuery(page, `ASK { <${pod.url}/live> ?p ?o }`);
  await page.getByRole("alert").getByText("invalid_token").waitFor();
});

test("shows nodes and the hottest pod to operators only", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  // A pod is listed for its demand in the previous second, so the demand must last.
  const client = new LtqClient({ servers: cluster.nodes.map((node) => node.url), getToken: () => cluster.userToken });
  const request = { query: `${PREFIX}ASK { <${putHub("/hot", 20)}> :item/:name ?name }`, timeoutMs: 1000 };
  const queries: Promise<unknown>[] = [];
  const timer = setInterval(() => queries.push(client.streamQuery(request).collectResult()), 500).unref();
  context.after(async () => {
    clearInterval(timer);
    await Promise.all(queries);
  });
  await page.getByRole("tab", { name: "Cluster" }).click();
  await page.getByText("For operators only").waitFor();
  assert.equal(await page.getByRole("table").count(), 0);
  await page.getByLabel("Operator token").fill(cluster.operatorToken);
  await page.keyboard.press("Enter");
  for (const node of cluster.nodes) await page.getByRole("row", { name: `${node.id} ${node.url} ready` }).waitFor();
  await page.getByRole("cell", { name: pod.url }).waitFor();
  await assertAccessible(page, "cluster");
});
