// The console while nodes fail. Each test has its own cluster.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { assertAccessible, launchBrowser, openPage } from "./browser.js";
import { submitQuery, waitForAcceptance, waitForLabel } from "./console-page.js";
import { startDemoCluster } from "./demo-cluster.js";
import { startNginx } from "./nginx.js";
import { TestPod } from "./test-pod.js";

const browser = await launchBrowser();

async function showCluster(page: Page, operatorToken: string): Promise<void> {
  await page.getByRole("tab", { name: "Cluster" }).click();
  await page.getByLabel("Operator token").fill(operatorToken);
  await page.keyboard.press("Enter");
  await page.getByRole("heading", { name: "Nodes" }).waitFor();
}

test("behind nginx, finishes a query whose node is killed, and lists that node as down", async (context) => {
  const cluster = await startDemoCluster();
  const pod = new TestPod();
  await pod.startServer(cluster);
  pod.putDocument("/list", '<> :item <#a>, <#c>, <late#b> . <#a> :name "a" . <#c> :name "c" .');
  const releaseDocument = pod.putBlockedDocument("/late", '<#b> :name "b" .');
  const balancerUrl = await startNginx(
    context,
    cluster.nodes.map((node) => node.url),
  );
  const page = await openPage(context, browser, `${balancerUrl}/#token=${cluster.userToken}`);
  await submitQuery(page, `SELECT ?name { <${pod.url}/list> :item ?item . ?item :name ?name } ORDER BY ?name`);
  await page.getByText("2 rows").waitFor();
  const { queryId, nodeId } = await waitForAcceptance(page);
  const executor = cluster.nodes.find((node) => node.id === nodeId);
  assert.ok(executor);

  process.kill(executor.pid, "SIGKILL");
  releaseDocument();

  await waitForLabel(page, "Complete");
  assert.deepEqual(await page.getByRole("cell").allTextContents(), ["a", "b", "c"]);
  await page.getByRole("tab", { name: "Manifest" }).click();
  await page.getByText("2 of 2 documents").waitFor();
  await page.getByRole("tab", { name: "Plan" }).click();
  await page.locator("#plan", { hasText: queryId, hasNotText: nodeId }).waitFor();

  await page.reload();
  await showCluster(page, cluster.operatorToken);
  await page.getByRole("row", { name: `${nodeId} ${executor.url} down since` }).waitFor();
  await assertAccessible(page, "node-down");
});

test("resumes a query in another node's console after the serving node is killed", async (context) => {
  const cluster = await startDemoCluster();
  const pod = new TestPod();
  await pod.startServer(cluster);
  pod.putDocument("/list", '<> :item <#a>, <late#b> . <#a> :name "a" .');
  const releaseDocument = pod.putBlockedDocument("/late", '<#b> :name "b" .');
  const [server, survivor] = cluster.nodes;
  assert.ok(server && survivor);
  const page = await openPage(context, browser, `${server.url}/#token=${cluster.userToken}`);
  await page.clock.install();
  await submitQuery(page, `SELECT ?name { <${pod.url}/list> :item/:name ?name } ORDER BY ?name`);
  await page.getByText("1 row").waitFor();

  process.kill(server.pid, "SIGKILL");
  releaseDocument();
  await waitForLabel(page, "Reconnecting");
  await page.clock.fastForward(60_000);
  await page.getByText("Retry resumes the query").waitFor();

  const otherPage = await openPage(context, browser, `${survivor.url}/#token=${cluster.userToken}`);
  await otherPage.getByLabel("Query id").fill(await page.getByLabel("Query id").inputValue());
  await otherPage.getByRole("button", { name: "Resume" }).click();
  await waitForLabel(otherPage, "Complete");
  assert.deepEqual(await otherPage.getByRole("cell").allTextContents(), ["a", "b"]);
});

test("marks the cluster's status as stale while the serving node is paused", async (context) => {
  const cluster = await startDemoCluster();
  const server = cluster.nodes.find((node) => cluster.consoleUrl.startsWith(`${node.url}/`));
  assert.ok(server);
  const page = await openPage(context, browser, cluster.consoleUrl);
  await showCluster(page, cluster.operatorToken);

  process.kill(server.pid, "SIGSTOP");
  try {
    await page.getByText("Stale: this status is from").waitFor();
    assert.equal(await page.getByRole("cell", { name: /^(ready|yes)$/ }).count(), 0);
    await assertAccessible(page, "stale");
  } finally {
    process.kill(server.pid, "SIGCONT");
  }

  await page.getByText("Stale").waitFor({ state: "hidden" });
  for (const node of cluster.nodes) await page.getByRole("row", { name: `${node.id} ${node.url} ready` }).waitFor();
  await page.getByText("down since").waitFor({ state: "hidden" });
});
