import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { after, type TestContext } from "node:test";
import axe from "axe-core";
import { chromium, type Browser, type Page } from "playwright-core";

/** Runs the browser in CHROMIUM_PATH, or else `chromium` on the PATH, until the test file ends. */
export async function launchBrowser(): Promise<Browser> {
  const candidates = (process.env.PATH ?? "").split(delimiter).map((directory) => join(directory, "chromium"));
  const executablePath = process.env.CHROMIUM_PATH ?? candidates.find((path) => existsSync(path));
  assert.ok(executablePath, "expected chromium on the PATH, or a browser in CHROMIUM_PATH");
  const browser = await chromium.launch({
    executablePath,
    args: ["--disable-gpu", "--disable-quic", "--disable-sync"],
  });
  after(() => browser.close());
  return browser;
}

/** Opens `url`. The test fails on an uncaught error, a CSP violation, a dialog or a request to another origin. */
export async function openPage(context: TestContext, browser: Browser, url: string): Promise<Page> {
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 }, locale: "en-US", timezoneId: "UTC" });
  page.setDefaultTimeout(60_000);
  const problems: string[] = [];
  page.on("pageerror", (error) => problems.push(String(error)));
  page.on("dialog", (dialog) => problems.push(`dialog: ${dialog.message()}`));
  page.on("console", (message) => {
    if (message.text().includes("Content Security Policy")) problems.push(message.text());
  });
  page.on("request", (request) => {
    if (new URL(request.url()).origin !== new URL(url).origin) problems.push(`request: ${request.url()}`);
  });
  context.after(async () => {
    await page.close();
    assert.deepEqual(problems, []);
  });
  await page.goto(url);
  return page;
}

/** Runs axe in both color schemes, and saves a screenshot of each if LTQ_TEST_SCREENSHOT_DIRECTORY is set. */
export async function assertAccessible(page: Page, name: string): Promise<void> {
  const outputDirectory = process.env.LTQ_TEST_SCREENSHOT_DIRECTORY;
  await page.evaluate(axe.source);
  for (const colorScheme of ["dark", "light"] as const) {
    await page.emulateMedia({ colorScheme });
    if (outputDirectory) await page.screenshot({ path: join(outputDirectory, `${name}-${colorScheme}.png`) });
    const { violations } = await page.evaluate<axe.AxeResults>("axe.run()");
    const summaries = violations.map(({ id, nodes }) => [id, nodes[0]?.html, nodes[0]?.failureSummary]);
    assert.deepEqual(summaries, []);
  }
}
