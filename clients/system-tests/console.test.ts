import assert from "node:assert/strict";
import { test } from "node:test";
import { LtqClient, type RowPage } from "@ltq/client";
import type { Locator, Page } from "playwright-core";
import { assertAccessible, launchBrowser, openPage } from "./browser.js";
import {
  blockRequests,
  downloadRows,
  fillQuery,
  submitQuery,
  waitForAcceptance,
  waitForLabel,
} from "./console-page.js";
import { startDemoCluster } from "./demo-cluster.js";
import { PREFIX, TestPod } from "./test-pod.js";

const browser = await launchBrowser();
const cluster = await startDemoCluster();
const pod = new TestPod();
await pod.startServer(cluster);
const client = new LtqClient({ servers: cluster.nodes.map((node) => node.url), getToken: () => cluster.userToken });

/** Returns the URL of a new document with `linkCount` links to absent documents. */
function putHub(path: string, linkCount: number): string {
  pod.putDocument(path, Array.from({ length: linkCount }, (_, index) => `<> :item <items/${index}.ttl> .`).join("\n"));
  return pod.url + path;
}

function getButton(page: Page, name: string): Locator {
  return page.getByRole("button", { name });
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
  assert.match(await page.locator("#plan").innerText(), /follows \?author where\n.*\n +\?list sn:follows \?author/);
  assert.doesNotMatch(await page.locator("#plan").innerText(), /state \d|social\.example/);
  await page.getByRole("heading", { name: /Critical path of .*the end/ }).waitFor();
  await assertAccessible(page, "plan");

  const storage = JSON.stringify([
    await page.context().storageState({ indexedDB: true }),
    await page.evaluate("({...sessionStorage})"),
  ]);
  for (const part of cluster.userToken.split(".")) assert.ok(!storage.includes(part), "expected no token in storage");
  await page.reload();
  assert.equal(await page.getByLabel("Access token").inputValue(), "");
});

test("every example has rows for the token's user, and fits a narrow screen", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  await page.setViewportSize({ width: 390, height: 1400 });
  const [examples, history] = await Promise.all(["#examples", "#history"].map((id) => page.locator(id).boundingBox()));
  assert.equal(history?.y, examples?.y, "expected the editor's toolbar on one line");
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
  await page.getByText("1 row, 1 provisional").waitFor();
  assert.deepEqual(await downloadRows(page, "CSV"), {
    fileName: "ltq-results-partial.csv",
    content: 'count\r\n"1"\r\n',
  });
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
  assert.equal(await list.getByRole("option").count(), 10);
  await page.locator("#entry-details").scrollIntoViewIfNeeded();
  await assertAccessible(page, "manifest");

  await page.getByLabel("Filter by outcome").selectOption("absent");
  await page.getByText("4 of 200,001 documents").waitFor();
  await page.getByLabel("Filter by outcome").selectOption("");
  await page.getByLabel("Filter by URL").fill("/123456.ttl#me");
  assert.deepEqual(await list.locator("code").allTextContents(), [`${pod.url}/items/123456.ttl`]);
});

test("puts the caret at a syntax error, and the focus in the field of a wrong or missing token", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  await assertAccessible(page, "idle");
  await submitQuery(page, `SELECT * {${"\n".repeat(60)}\t?s ?p "😀" ?extra }${"\n".repeat(60)}`);
  await page
    .getByRole("alert")
    .getByText(/invalid_query.*line 62/i)
    .waitFor();
  const editor = page.locator("#query:focus");
  assert.equal(
    await editor.evaluate((area: HTMLTextAreaElement) => area.value.slice(area.selectionStart).trim()),
    "?extra }",
  );
  assert.equal(await page.locator("#line-numbers mark").textContent(), "62\n");
  await page.waitForFunction(() => {
    const [mark, gutter] = ["mark", "#line-numbers"].map((selector) =>
      document.querySelector(selector)?.getBoundingClientRect(),
    );
    return mark && gutter && mark.top >= gutter.top && mark.top < gutter.bottom;
  });
  await assertAccessible(page, "error");
  await page.getByLabel("Access token").fill("expired");
  await submitQuery(page, `ASK { <${pod.url}/live> ?p ?o }`);
  await page.getByRole("alert").getByText("Replace the value of “Access token”. invalid_token").waitFor();
  await page.locator("#token:focus").fill("");
  await getButton(page, "Run query").click();
  await page.getByRole("alert").getByText("Paste your JWT into “Access token”").waitFor();
  assert.equal(await page.locator("#token:focus").getAttribute("aria-invalid"), "true");
});

test("shows nodes and the hottest pod to operators only", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  // A pod is listed for its demand in the previous second, so the demand must last.
  const request = { query: `${PREFIX}ASK { <${putHub("/hot", 20)}> :item/:name ?name }`, timeoutMs: 1000 };
  const queries: Promise<unknown>[] = [];
  const timer = setInterval(() => queries.push(client.streamQuery(request).collectResult()), 500).unref();
  context.after(async () => {
    clearInterval(timer);
    await Promise.all(queries);
  });
  await page.getByRole("tab", { name: "Cluster" }).click();
  await page.getByText("For operators only: paste an operator's token into “Operator token”.").waitFor();
  assert.equal(await page.getByRole("table").count(), 0);
  await page.getByLabel("Operator token").fill(cluster.operatorToken);
  await page.keyboard.press("Enter");
  for (const node of cluster.nodes) await page.getByRole("row", { name: `${node.id} ${node.url} ready` }).waitFor();
  await page.getByRole("cell", { name: pod.url }).waitFor();
  await assertAccessible(page, "cluster");
});

test("keeps the scroll position, selection and focus when the cluster's status is refreshed", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  await page.setViewportSize({ width: 420, height: 800 });
  await page.getByRole("tab", { name: "Cluster" }).click();
  await page.getByLabel("Operator token").fill(cluster.operatorToken);
  await page.keyboard.press("Enter");
  await page.getByRole("cell", { name: "node-1" }).selectText();
  await page
    .locator(".table-viewport")
    .first()
    .evaluate((viewport) => {
      viewport.focus();
      viewport.scrollLeft = 100;
    });
  // The second request follows the rendering of the first response.
  await page.waitForRequest("**/v1/cluster");
  await page.waitForRequest("**/v1/cluster");
  const state = await page.evaluate(() => [document.activeElement?.scrollLeft, getSelection()?.toString()]);
  assert.deepEqual(state, [100, "node-1"]);
});

test("shows all final rows in a running feed, together with the posts that only the preview has", async (context) => {
  const likers = Array.from({ length: 15 }, (_, index) => `<#user${index}>`).join(", ");
  const posts = Array.from(
    { length: 24 },
    (_, index) =>
      `<> :post <#${index}> . <#${index}> :text ${index} ; :author "a" ${index === 1 ? "" : `; :liker ${likers}`} .`,
  );
  pod.putDocument("/feed", `<> :post <feed-tail#post> . ${posts.join("\n")}`);
  const releaseDocument = pod.putBlockedDocument("/feed-tail", "");
  const page = await openPage(context, browser, cluster.consoleUrl);
  const pattern = "?post :text ?text ; :author ?authorName OPTIONAL { ?post :liker ?liker }";
  await submitQuery(page, `SELECT * { <${pod.url}/feed> :post ?post . ${pattern} } ORDER BY ?text`);
  const assertFeed = async (expectedNote: string) => {
    await page.getByText(expectedNote, { exact: true }).waitFor();
    assert.deepEqual(await page.locator("article p:nth-child(2)").allTextContents(), Object.keys(posts));
    assert.equal(await page.getByText("15 likes").count(), 23);
  };
  await assertFeed("24 posts in 346 rows, 1 provisional");
  releaseDocument();
  await assertFeed("24 posts in 346 rows");
});

test("downloads and copies all rows, with spreadsheet formulas escaped in CSV only", async (context) => {
  const fieldsByValue = new Map([
    ["=1+1", `"'=1+1"`],
    ["\t@SUM(A1)", `"'\t@SUM(A1)"`],
    ["-2+3", `"'-2+3"`],
    ["＝1", `"'＝1"`],
    ["-1.5", '"-1.5"'],
    ['é, "b"\nc', '"é, ""b""\nc"'],
    ...Array.from({ length: 60 }, (_, index) => [`text ${index}`, `"text ${index}"`] as const),
  ]);
  const values = [...fieldsByValue.keys()];
  pod.putDocument(
    "/export",
    values.map((value, index) => `[] :index ${index} ; :value ${JSON.stringify(value)} .`).join("\n"),
  );
  const page = await openPage(context, browser, cluster.consoleUrl);
  await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  const query = "SELECT ?index ?value ?constructor { [] :index ?index ; :value ?value } ORDER BY ?index";
  await submitQuery(page, query, { Seeds: `${pod.url}/export` });
  await waitForLabel(page, "Complete");

  const records = [...fieldsByValue.values()].map((field, index) => `"${index}",${field},\r\n`);
  const expectedCsv = `index,value,constructor\r\n${records.join("")}`;
  assert.deepEqual(await downloadRows(page, "CSV"), { fileName: "ltq-results.csv", content: expectedCsv });
  await getButton(page, "Copy").click();
  await page.getByText("Copied 66 rows").waitFor();
  assert.equal(await page.evaluate(() => navigator.clipboard.readText()), expectedCsv);

  const { variables, rows } = await client.getRows((await waitForAcceptance(page)).queryId, { limit: 100 });
  assert.deepEqual(JSON.parse((await downloadRows(page, "JSON")).content), {
    head: { vars: variables },
    results: { bindings: rows },
  });
  await page.getByRole("table").selectText();
  assert.match(await page.evaluate(() => String(getSelection())), /^6\ttext 0\t?\n7\ttext 1/m);
});

test("keeps a query and its options through a reload and the choice of an example", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  const assertDraft = async () => {
    assert.equal(await page.getByLabel("SPARQL query").inputValue(), `${PREFIX}ASK { ?s :draft ?o }`);
    assert.equal(await page.getByLabel("Maximum documents").inputValue(), "7");
  };
  await fillQuery(page, "ASK { ?s :draft ?o }", { "Maximum documents": "7" });
  await Promise.all([page.waitForEvent("popup"), page.getByRole("link", { name: "OpenAPI" }).click()]);
  await page.reload();
  await assertDraft();

  await page.getByLabel("Example", { exact: true }).selectOption("Followed users");
  assert.match(await page.getByLabel("SPARQL query").inputValue(), /sn:follows/);
  await page.reload();
  await page.getByLabel("Access token").fill(cluster.userToken);
  await page.getByLabel("History").selectOption("ASK { ?s :draft ?o }");
  await assertDraft();
  await page.getByLabel("History").press("End");
  assert.match(JSON.stringify(await page.context().storageState()), /ASK/);
  await getButton(page, "Clear history").click();
  assert.doesNotMatch(JSON.stringify(await page.context().storageState()), /ASK/);
});

test("names the options that are set while they are collapsed, and resets them", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  const summary = page.locator("#options summary");
  await summary.click();
  await page.getByLabel("Reachability rule").selectOption("none");
  await page.getByLabel("Within").fill(pod.url);
  await summary.click();
  assert.equal(await summary.innerText(), "Options (rule none, within)");
  await getButton(page, "Reset").click();
  assert.equal(await summary.innerText(), "Options");
  const [request] = await Promise.all([page.waitForRequest("**/v1/queries"), submitQuery(page, "ASK {}")]);
  assert.doesNotMatch(request.postData() ?? "", /reachability/);
});

test("submits once on a double click, and shows a pending cancellation", async (context) => {
  context.after(pod.putBlockedDocument("/double-click", ""));
  const page = await openPage(context, browser, cluster.consoleUrl);
  let submissionCount = 0;
  page.on("request", (request) => (submissionCount += Number(request.method() === "POST")));
  const releaseSubmission = await blockRequests(page, "POST");
  await fillQuery(page, `ASK { <${pod.url}/double-click> ?p ?o }`);
  await getButton(page, "Run query").dblclick();
  await getButton(page, "Cancel").click();
  await waitForLabel(page, "Cancelling");
  assert.equal(submissionCount, 1);
  releaseSubmission();
  await getButton(page, "cancelled 1").waitFor();
});

test("cancels a query that is replaced before it is accepted", async (context) => {
  context.after(pod.putBlockedDocument("/replaced", ""));
  const page = await openPage(context, browser, cluster.consoleUrl);
  const releaseSubmissions = await blockRequests(page, "POST");
  await submitQuery(page, `ASK { <${pod.url}/replaced> ?p ?o }`);
  await submitQuery(page, `ASK { <${pod.url}/absent> ?p ?o }`);
  const cancellation = page.waitForRequest((request) => request.method() === "DELETE");
  releaseSubmissions();
  const { seeds, reasons } = await client.resumeQuery((await cancellation).url().replace(/.*\//, "")).collectResult();
  assert.deepEqual([seeds, reasons], [[`${pod.url}/replaced`], { cancelled: 1 }]);
  await waitForLabel(page, "Complete");
  await page.getByText("The answer is false.").waitFor();
});

test("cancels a query with millions of rows after 100,000, and exports those", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  await submitQuery(page, `SELECT * { <${putHub("/product", 1500)}> :item ?first, ?second }`);
  await waitForLabel(page, "Truncated");
  const { fileName, content } = await downloadRows(page, "CSV");
  assert.deepEqual([fileName, content.trim().split("\n").length], ["ltq-results-partial.csv", 100_001]);
  assert.notEqual((await client.getStatus((await waitForAcceptance(page)).queryId)).state, "running");
  assert.match(await page.locator("#statistics").innerText(), /Rows\s+100,000\s+Documents read\s+1\s/);
});

test("does not truncate an answer of exactly 100,000 rows", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  await submitQuery(page, `SELECT * { <${putHub("/exact", 400)}> :item ?first, ?second } LIMIT 100000`, {
    "Maximum documents": "1",
  });
  await waitForLabel(page, /Complete|Partial|Limit reached|Truncated/);
  assert.notEqual(await page.locator("#label").innerText(), "Truncated");
  assert.match(await page.locator("#statistics").innerText(), /Rows\s+100,000\s+Documents read\s+1\s/);
});

test("shows every text and author of a post, and each row without ?post as a post of its own", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  pod.putDocument("/empty", "");
  const values = '(:p "a" "Ann") (:p "b" "Anne") (UNDEF "c" "Bob") (UNDEF "d" "Bob")';
  await submitQuery(page, `SELECT * { VALUES (?post ?text ?authorName) { ${values} } } ORDER BY ?text`, {
    Seeds: `${pod.url}/empty`,
  });
  await waitForLabel(page, "Complete");
  const posts = await page
    .locator("article")
    .evaluateAll((articles) =>
      articles.map((article) => [...article.querySelectorAll("b, p + p")].map((part) => part.textContent)),
    );
  assert.deepEqual(posts, [
    ["Ann", "Anne", "a", "b"],
    ["Bob", "c"],
    ["Bob", "d"],
  ]);
});

test("explains a failed document in a complete answer as speculative", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  // Whether a speculative request is sent depends on the order of responses, so the stream is a fixture.
  const events = [
    { type: "accepted", id: "fixture", form: "select", variables: [] },
    {
      type: "end",
      status: "complete",
      rowCount: 0,
      counts: { read: 1, failed: 1 },
      reasons: {},
      unreadSeeds: [],
      unmatchedPatterns: [],
    },
  ];
  await page.route("**/v1/queries", (route) =>
    route.fulfill({ body: events.map((event) => `${JSON.stringify(event)}\n`).join("") }),
  );
  await submitQuery(page, "SELECT * {}");
  await waitForLabel(page, "Complete");
  assert.match(await page.locator("#explanation").innerText(), /^Only speculative documents failed/);
});

test("shows when a query has settled, its critical path, and which documents a rerun has reused", async (context) => {
  pod.putDocument("/reuse", "<> :item <reuse-a#it>, <reuse-b#it> .");
  pod.putDocument("/reuse-a", '<#it> :name "a" .');
  const releaseDocument = pod.putBlockedDocument("/reuse-b", '<#it> :name "b" .');
  const page = await openPage(context, browser, cluster.consoleUrl);
  const query = `SELECT ?name { <${pod.url}/reuse> :item/:name ?name } ORDER BY ?name`;
  await submitQuery(page, query, { "Reuse the last run": "600" });
  await waitForLabel(page, "Settled");
  assert.match(await page.locator("#statistics").innerText(), /Settled\s+\d/);
  releaseDocument();
  await waitForLabel(page, "Complete");
  await page.getByRole("tab", { name: "Plan" }).click();
  const steps = page.locator("#critical-path tbody").last();
  await steps.waitFor();
  assert.deepEqual(await steps.locator("bdi").allTextContents(), [`${pod.url}/reuse`, `${pod.url}/reuse-b`]);
  assert.ok((await steps.locator(".at-pod").last().boundingBox())?.width, "expected a bar for the blocked document");
  await page.getByRole("tab", { name: "Results" }).click();

  pod.putDocument("/reuse-a", '<#it> :name "new a" .');
  pod.putDocument("/reuse-b", '<#it> :name "new b" .');
  await submitQuery(page, query, { "Changed URLs": `${pod.url}/reuse-b` });
  await page.getByRole("cell", { name: "new b" }).waitFor();
  await waitForLabel(page, "Complete");
  assert.deepEqual(await page.getByRole("cell").allTextContents(), ["a", "new b"]);
  assert.match(await page.locator("#statistics").innerText(), /Reused\s+2\s/);
  await page.getByRole("tab", { name: "Manifest" }).click();
  await page.getByLabel("Filter by outcome").selectOption("reused");
  await page.getByText("2 of 3 documents").waitFor();
});

test("does not call a partial ASK false, or warn of a satisfied LIMIT", async (context) => {
  pod.putDocument("/limit", '<> :item <#a>, <unneeded#b> . <#a> :name "a" .');
  context.after(pod.putBlockedDocument("/unneeded", ""));
  const page = await openPage(context, browser, cluster.consoleUrl);
  await submitQuery(page, `SELECT * { <${pod.url}/limit> :item ?item . ?item :name ?name } LIMIT 1`);
  await page.locator("#label .success", { hasText: "Limit reached" }).waitFor();
  assert.doesNotMatch(await page.locator("#explanation").innerText(), /failed|hide/);
  await submitQuery(page, `ASK { <${pod.url}/limit> :item ?item . ?item :name "b" }`, { "Maximum documents": "1" });
  await page.getByText("No match in the documents read").waitFor();
  assert.ok(await getButton(page, "Download").isHidden(), "expected no export of an unknown answer");
  await submitQuery(page, `ASK { <${pod.url}/limit> :absent ?item }`);
  await page.getByText("The answer is false.").waitFor();
  assert.deepEqual(JSON.parse((await downloadRows(page, "JSON")).content), { head: {}, boolean: false });
  await submitQuery(page, `SELECT * { <${pod.url}/limit> :item ?item . ?item :name ?name }`, {
    "Maximum documents": "1",
  });
  await waitForLabel(page, "Partial");
  assert.match((await downloadRows(page, "JSON")).content, /^\{"ltqStatus":"partial",/);
});

test("shows the cause, the query's id and a retry when a query or its manifest call fails", async (context) => {
  pod.putDocument("/invalid", "not Turtle");
  const page = await openPage(context, browser, cluster.consoleUrl);
  await page.route("**/manifest", (route) => route.fulfill({ status: 500 }), { times: 1 });
  await page.getByRole("tab", { name: "Manifest" }).click();
  await submitQuery(page, `SELECT * { <${pod.url}/invalid> ?p ?o }`, {
    "Required documents": ":blockList",
    "Maximum cache age": "0",
  });
  const waitForNotice = async (cause: string) => {
    const { queryId } = await waitForAcceptance(page);
    await page.locator(".error", { hasText: cause }).getByText(queryId, { exact: true }).waitFor();
  };
  await waitForNotice("required_document_unavailable");
  await page.getByText("The query failed, so it has no manifest.").waitFor();
  pod.putDocument("/invalid", "");
  await getButton(page, "Retry").click();
  await waitForNotice("HTTP 500");
  await assertAccessible(page, "manifest-error");
  await getButton(page, "Retry").click();
  await page.getByText("1 of 1 document").waitFor();
});

test("drops the previous run's entries if the manifest of a rerun is not loaded", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  await page.getByRole("tab", { name: "Manifest" }).click();
  await submitQuery(page, `ASK { <${pod.url}/absent> ?p ?o }`);
  await page.getByText("1 of 1 document").waitFor();
  await page.route("**/manifest", (route) => route.fulfill({ status: 500 }));
  await getButton(page, "Run query").click();
  await page.getByText("The manifest was not loaded").waitFor();
  assert.equal(await page.getByRole("listbox").getByRole("option").count(), 0);
});

test("finds a post by its IRI or URL in the manifest, or else the containers above it", async (context) => {
  pod.putDocument("/notes/", "<> :item <café> .");
  const page = await openPage(context, browser, cluster.consoleUrl);
  await page.getByRole("tab", { name: "Manifest" }).click();
  await submitQuery(page, `SELECT * { <${pod.url}/notes/> :item/:name ?name }`);
  await page.getByText("2 of 2 documents").waitFor();
  const expectedPaths = { café: "café", "caf%C3%A9": "café", unlisted: "", "2027/unlisted#it": "" };
  for (const [path, expectedPath] of Object.entries(expectedPaths)) {
    for (const input of [`${pod.url}/notes/${path}`, ` <${pod.url}/notes/${path}>`]) {
      await page.getByLabel("Filter by URL").fill(input);
      const urls = await page.getByRole("listbox").locator("code").allTextContents();
      assert.deepEqual(urls, [`${pod.url}/notes/${expectedPath}`], input);
    }
  }
  await page.getByText("The query did not reach this URL").waitFor();
});

test("finds a WebID's pod in the manifest, names a filter that hides entries, and shows details in view", async (context) => {
  pod.putDocument("/friends", "<> :item <bob/profile/card#me>, <bobby/profile/card#me> .");
  pod.putDocument("/bob/profile/card", "<#me> :item <../posts/> .");
  pod.putDocument("/bob/posts/", "<> :item <2027-01-08-first-post.ttl> .");
  pod.putDocument("/bob/posts/2027-01-08-first-post.ttl", "not Turtle");
  const page = await openPage(context, browser, cluster.consoleUrl);
  await submitQuery(page, `SELECT * { <${pod.url}/friends> :item+ ?item }`);
  await getButton(page, "parse_error 1").click();
  await page.getByLabel("Filter by URL").fill(`${pod.url}/bob/profile/card#me`);
  await getButton(page, "Show 2 more, hidden by the filter parse_error").click();
  await page.getByText(`3 of 5 documents, in ${pod.url}/bob/ `).waitFor();
  const path = page.getByRole("listbox").locator("code > :last-child", { hasText: "first-post.ttl" });
  for (const width of [1280, 420]) {
    await page.setViewportSize({ width, height: 800 });
    await path.click();
    const box = await page.locator("#entry-details").boundingBox();
    assert.ok(box && box.y >= 0 && box.y + box.height <= 800, `expected visible details at width ${width}`);
    assert.ok(
      await path.evaluate((span) => span.scrollWidth <= span.clientWidth),
      `expected the whole path at width ${width}`,
    );
    await assertAccessible(page, `entry-${width}`);
  }
});

/** Returns an unsigned JWT with the claims of the demo's user, replaced by `claims`. */
function deriveToken(claims: object): string {
  const [header = "", payload = ""] = cluster.userToken.split(".");
  const userClaims = JSON.parse(Buffer.from(payload, "base64url").toString()) as object;
  return `${header}.${Buffer.from(JSON.stringify({ ...userClaims, ...claims })).toString("base64url")}.unsigned`;
}

const otherUserToken = deriveToken({ webid: "https://other.example/#me", sub: "https://other.example/#me" });
const userChanges: Record<string, (page: Page) => Promise<unknown>> = {
  "another user's token is pasted": (page) => page.getByLabel("Access token").fill(otherUserToken),
  "a link has another user's token": (page) => page.goto(new URL(`#token=${otherUserToken}`, page.url()).href),
  "the token is removed": (page) => page.getByLabel("Access token").fill(""),
};

for (const [name, changeUser] of Object.entries(userChanges)) {
  test(`removes the rows, manifest, plan and history when ${name}`, async (context) => {
    pod.putDocument("/secret", '<> :name "secret" .');
    const page = await openPage(context, browser, cluster.consoleUrl);
    await submitQuery(page, `SELECT * { <${pod.url}/secret> :name ?name }`);
    await page.getByText("1 of 1 document").waitFor({ state: "attached" });
    await waitForAcceptance(page);

    await changeUser(page);

    await waitForLabel(page, "Idle");
    assert.ok(await getButton(page, "Download").isHidden());
    await page.getByLabel("Example", { exact: true }).selectOption("Followed users");
    assert.doesNotMatch((await page.locator("main").textContent()) ?? "", /secret|Node:/);
    assert.doesNotMatch(JSON.stringify(await page.context().storageState()), /secret/);
  });
}

/** Replaces the value of the field `label` through the clipboard and the keyboard. */
async function pasteText(page: Page, label: string, text: string): Promise<void> {
  await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await page.evaluate((value) => navigator.clipboard.writeText(value), text);
  await page.getByLabel(label).click();
  await page.keyboard.press("Control+A");
  await page.keyboard.press(text ? "Control+V" : "Delete");
}

/** Undoes and redoes everything from the field `label`, and returns all values that any field had meanwhile. */
async function collectUndoneValues(page: Page, label: string): Promise<string> {
  const values = [];
  await page.getByLabel(label).click();
  for (const key of ["Control+Z", "Control+Shift+Z"].flatMap((key) => Array<string>(8).fill(key))) {
    await page.keyboard.press(key);
    const fields = page.locator("input, textarea");
    values.push(...(await fields.evaluateAll((inputs: HTMLInputElement[]) => inputs.map(({ value }) => value))));
  }
  return values.join("\n");
}

for (const label of ["SPARQL query", "Access token"]) {
  test(`undo in “${label}” restores no token or text of the previous user`, async (context) => {
    const page = await openPage(context, browser, new URL("/", cluster.consoleUrl).href);
    await pasteText(page, "Access token", cluster.userToken);
    await page.getByText("Options").click();
    for (const field of ["SPARQL query", "Seeds", "Within"]) {
      await pasteText(page, field, "urn:secret:1");
      await pasteText(page, field, field === "SPARQL query" ? "ASK {}" : "urn:secret:2");
    }

    await pasteText(page, "Access token", otherUserToken);

    const values = await collectUndoneValues(page, label);
    assert.ok(!values.includes(cluster.userToken), "expected the replaced token in no field");
    assert.doesNotMatch(values, /urn:secret/);
    assert.equal(await page.locator("#user-note").innerText(), "User: https://other.example/#me");
    const [request] = await Promise.all([page.waitForRequest("**/v1/queries"), getButton(page, "Run query").click()]);
    assert.equal(request.headers().authorization, `Bearer ${otherUserToken}`);
  });
}

test("a token can be typed, and undo in the editor still works after a renewal", async (context) => {
  const page = await openPage(context, browser, new URL("/", cluster.consoleUrl).href);
  const token = `e30.${btoa('{"sub":"typist"}')}.signature`;
  await page.getByLabel("Access token").pressSequentially(token);
  assert.equal(await page.getByLabel("Access token").inputValue(), token);
  await pasteText(page, "SPARQL query", "first");
  await pasteText(page, "SPARQL query", "second");
  await pasteText(page, "Access token", `${token}2`);
  await page.getByLabel("SPARQL query").press("Control+Z");
  assert.equal(await page.getByLabel("SPARQL query").inputValue(), "first");
  assert.equal(await page.getByLabel("Access token").inputValue(), `${token}2`);
});

test("an operator token is gone once it is emptied or the user changes", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  const changeUser = async () => {
    await page.getByRole("tab", { name: "Query" }).click();
    await pasteText(page, "Access token", otherUserToken);
    await page.getByRole("tab", { name: "Cluster" }).click();
  };
  await page.getByRole("tab", { name: "Cluster" }).click();
  for (const discardToken of [() => pasteText(page, "Operator token", ""), changeUser]) {
    await pasteText(page, "Operator token", cluster.operatorToken);
    await page.keyboard.press("Enter");
    await page.getByRole("heading", { name: "Nodes" }).waitFor();

    await discardToken();

    const values = await collectUndoneValues(page, "Operator token");
    assert.ok(!values.includes(cluster.operatorToken), "expected the operator token in no field");
    await page.getByText("For operators only").waitFor();
  }
});

for (const [name, token] of Object.entries({ no: "", "an opaque": "opaque", "a forged": deriveToken({}) })) {
  test(`the next user sees neither the error nor the history of a query with ${name} token`, async (context) => {
    const page = await openPage(context, browser, new URL("/", cluster.consoleUrl).href);
    await pasteText(page, "Access token", token);
    await submitQuery(page, `ASK { <${pod.url}/secret> ?p ?o }`);
    await page.locator(".error").waitFor();
    await page.getByLabel("Example", { exact: true }).selectOption("Followed users");

    for (const nextToken of ["another-opaque-token", otherUserToken, ""]) {
      await pasteText(page, "Access token", nextToken);
      assert.equal(await page.locator(".error").count(), 0);
      assert.doesNotMatch((await page.getByLabel("History").textContent()) ?? "", /secret/);
    }
    assert.doesNotMatch(JSON.stringify(await page.context().storageState()), /secret/);
  });
}

test("keeps the history through Tab and a key, a mistyped token, and another user's tab", async (context) => {
  const profile = await browser.newContext();
  context.after(() => profile.close());
  const [page, otherPage] = [await profile.newPage(), await profile.newPage()];
  await page.goto(cluster.consoleUrl);
  await submitQuery(page, "ASK { VALUES ?kept { 1 } }");
  await page.getByLabel("SPARQL query").press("Tab");
  await page.keyboard.press("x");
  assert.equal(await page.getByLabel("Access token").inputValue(), cluster.userToken);

  await otherPage.goto(new URL(`/#token=${otherUserToken}`, cluster.consoleUrl).href);
  await submitQuery(otherPage, "ASK {}");
  await getButton(otherPage, "Clear history").click();
  await page.getByLabel("Access token").fill("x");
  assert.doesNotMatch((await page.getByLabel("History").textContent()) ?? "", /kept/);
  await page.getByLabel("Access token").fill(cluster.userToken);
  assert.match((await page.getByLabel("History").textContent()) ?? "", /kept/);
});

test("keeps a running query through a renewal, and cancels it as its owner when the user changes", async (context) => {
  pod.putDocument("/owned", '<> :item <#a>, <owned-tail#b> . <#a> :name "secret" .');
  context.after(pod.putBlockedDocument("/owned-tail", ""));
  const page = await openPage(context, browser, cluster.consoleUrl);
  await submitQuery(page, `SELECT ?name { <${pod.url}/owned> :item/:name ?name }`);
  await page.getByRole("cell", { name: "secret" }).waitFor();
  const { queryId } = await waitForAcceptance(page);
  await page.getByLabel("Access token").fill(deriveToken({ exp: 2 ** 32 }));
  await page.getByLabel("Access token").fill(cluster.userToken);
  assert.equal(await page.getByRole("cell", { name: "secret" }).count(), 1);
  assert.match((await page.getByLabel("History").textContent()) ?? "", /owned/);

  await page.getByLabel("Access token").fill(otherUserToken);

  assert.equal(await page.getByRole("cell").count(), 0);
  assert.deepEqual((await client.resumeQuery(queryId).collectResult()).reasons, { cancelled: 1 });
  const [request] = await Promise.all([page.waitForRequest("**/v1/queries"), getButton(page, "Run query").click()]);
  assert.equal(request.headers().authorization, `Bearer ${otherUserToken}`);
});

test("after a reload, lists a user's history only once that user's token is back", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  await submitQuery(page, "ASK { VALUES ?secret { 1 } }");
  await page.reload();
  assert.doesNotMatch((await page.getByLabel("History").textContent()) ?? "", /secret/);
  await page.getByLabel("Access token").fill(cluster.userToken);
  assert.match((await page.getByLabel("History").textContent()) ?? "", /secret/);
});

test("after reloads, keeps a user's draft out of the next user's history", async (context) => {
  for (const nextToken of ["", `e30.${btoa('{"sub":"next-user"}')}.signature`]) {
    const page = await openPage(context, browser, cluster.consoleUrl);
    await fillQuery(page, "ASK { VALUES ?secret { 1 } }");
    await page.reload();
    await page.getByLabel("Access token").fill(nextToken);
    await page.reload();
    await page.getByLabel("Access token").fill(nextToken);
    await page.getByLabel("Example", { exact: true }).selectOption("Followed users");
    assert.doesNotMatch((await page.getByLabel("History").textContent()) ?? "", /secret/);
  }
});

test("keeps a user's draft out of the anonymous history if it is run after a reload", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  await fillQuery(page, "ASK { VALUES ?secret { 1 } }");
  await page.reload();

  await getButton(page, "Run query").click();

  assert.doesNotMatch((await page.getByLabel("History").textContent()) ?? "", /secret/);
});

test("keeps the manifest's filter, scroll position, selection and focus through a rerun", async (context) => {
  const page = await openPage(context, browser, cluster.consoleUrl);
  await submitQuery(page, `SELECT * { <${putHub("/rerun", 100)}> :item/:name ?name }`, { "Maximum documents": "1" });
  await getButton(page, "max_documents 100").click();
  const list = page.getByRole("listbox");
  await list.waitFor();
  await list.press("End");
  const readState = () =>
    list.evaluate((element) => [
      element.scrollTop,
      element.querySelector('[aria-selected="true"]')?.textContent,
      element.matches(":focus"),
    ]);
  const expectedState = await readState();
  const releaseSubmission = await blockRequests(page, "POST");
  await getButton(page, "Run query").click();
  await page.getByText("manifest of the previous run").waitFor();
  await list.focus();
  releaseSubmission();
  await page.locator("#manifest-status").waitFor({ state: "hidden" });
  await page.getByText("100 of 101 documents").waitFor();
  assert.deepEqual(await readState(), expectedState);
});
