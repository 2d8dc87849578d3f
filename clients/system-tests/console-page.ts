// Actions and assertions on the console's page.
import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import type { Page } from "playwright-core";
import { PREFIX } from "./test-pod.js";

/** `options` has the values of further fields by label. */
export async function fillQuery(page: Page, query: string, options: Record<string, string> = {}): Promise<void> {
  await page.getByLabel("SPARQL query").fill(PREFIX + query);
  if (!(await page.getByLabel("Seeds").isVisible())) await page.getByText("Options").click();
  for (const [label, value] of Object.entries({ "Query timeout": "120000", "Fetch timeout": "120000", ...options })) {
    await page.getByLabel(label).fill(value);
  }
}

export async function submitQuery(page: Page, query: string, options: Record<string, string> = {}): Promise<void> {
  await fillQuery(page, query, options);
  await page.getByLabel("SPARQL query").press("Control+Enter");
}

export async function waitForLabel(page: Page, expectedLabel: string | RegExp): Promise<void> {
  await page.locator("#label").getByText(expectedLabel).waitFor();
}

/** Returns the ids that the plan shows once the query is accepted. */
export async function waitForAcceptance(page: Page): Promise<{ queryId: string; nodeId: string }> {
  const plan = await page.locator("#plan", { hasText: "Node:" }).textContent();
  const [, queryId, nodeId] = /^Query: (\S+)\nNode: (\S+)/.exec(plan ?? "") ?? [];
  assert.ok(queryId && nodeId, "expected the query's id and node in the plan");
  return { queryId, nodeId };
}

/** Returns the file's text without a byte order mark. */
export async function downloadRows(page: Page, format: "CSV" | "JSON"): Promise<{ fileName: string; content: string }> {
  await page.getByLabel("Export format").selectOption(format);
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "Download" }).click(),
  ]);
  return { fileName: download.suggestedFilename(), content: await text(await download.createReadStream()) };
}

/** Delays the page's API calls with `method` until the returned function is called. */
export async function blockRequests(page: Page, method: string): Promise<() => void> {
  let releaseRequests: () => void;
  const release = new Promise<void>((resolve) => (releaseRequests = resolve));
  await page.route("**/v1/**", async (route) => {
    if (route.request().method() === method) await release;
    await route.fallback();
  });
  return () => releaseRequests();
}
