// docs/apps/command-line.md: the console's last queries are "listed only with their user's token".
// Trigger: Alice runs a query, the page is reloaded, and the next user pastes a token and selects an example. With CONTROL=1, there is no reload.
import { execFileSync } from 'node:child_process';
import { existsSync } from 'node:fs';
import { createRequire } from 'node:module';
import { resolve } from 'node:path';
import * as h from './harness.mjs';

const MARKER = 'diagnosis';

await h.runScenario(async () => {
  if (!existsSync('clients/node_modules')) execFileSync('npm', ['ci'], { cwd: 'clients', stdio: 'ignore' });
  const { chromium } = createRequire(resolve('clients/package.json'))('playwright-core');
  const origin = h.getPodOrigin();
  const issuer = await h.startIssuer();
  await h.startServer(origin, (request, response) => h.sendTurtle(response, ''));
  const [node] = (await h.startCluster({ nodeCount: 1, hasIssuer: true })).nodes;
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM_PATH ?? '/usr/bin/chromium', args: ['--disable-gpu'] });
  h.addCleanup(() => browser.close());

  const violations = [];
  for (const [nextUser, nextToken] of [['Bob', issuer.mintToken(`${origin}/bob/card#me`)], ['a visitor without a token', '']]) {
    const page = await browser.newPage();
    await page.goto(node.url);
    await page.fill('#token', issuer.mintToken(`${origin}/alice/card#me`));
    await page.getByLabel('SPARQL query').fill(`SELECT ?${MARKER} { <${origin}/alice/card#me> <urn:x:value> ?${MARKER} }`);
    await page.click('#run');
    await page.locator('#label').getByText('Complete').waitFor();
    if (!h.IS_CONTROL) await page.reload();
    await page.fill('#token', nextToken);
    await page.selectOption('#examples', { index: 2 });
    const labels = await page.locator('#history option').allTextContents();
    if (labels.some(label => label.includes(MARKER))) violations.push(`the history of ${nextUser} lists Alice's query`);
  }
  return violations;
});
