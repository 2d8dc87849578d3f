import assert from "node:assert/strict";
import { once } from "node:events";
import { readdir, readFile, rm } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { EVENTS, refreshTokens, Session, type SessionTokenSet } from "@inrupt/solid-client-authn-node";
import { LtqClient, type QueryRequest } from "@ltq/client";
import { createPodAccess, type DpopCredential } from "@ltq/solid";
import type { Page } from "playwright-core";
import { createCursor, FEED_QUERY } from "../feed-app/src/posts.js";
import { assertAccessible, launchBrowser } from "../system-tests/browser.js";
import { startHttpServer } from "../typescript/test/mock-server.js";
import { startDeployment, waitUntil } from "./deployment.js";
import { ERIN_POST_COUNT, FOLLOWER_POST_COUNT, PASSWORD } from "./solid-server.js";

/** At 10 requests a second, the 60 posts of a feed take more than half of it, so reading them needs a renewal. */
const TOKEN_LIFETIME_SECONDS = 8;
const PUBLIC_POSTS = ["hello from <b>carol</b>", "hello from bob"];
const ALICES_FEED = [
  ...PUBLIC_POSTS,
  ...Array.from({ length: 58 }, (_, index) => `secret ${FOLLOWER_POST_COUNT - 1 - index}`),
];

const { solid, cluster, dataDirectory, calls, ltqUrl, appUrl, sparePort } = await startDeployment(
  TOKEN_LIFETIME_SECONDS,
  after,
);
const browser = await launchBrowser();

async function createPage(context: TestContext): Promise<Page> {
  const profile = await browser.newContext();
  profile.setDefaultTimeout(90_000);
  await profile.route(
    (url) => url.hostname !== "localhost",
    (route) => route.abort(),
  );
  const errors: Error[] = [];
  profile.on("weberror", (error) => errors.push(error.error()));
  context.after(async () => {
    await profile.close();
    assert.deepEqual(errors, []);
  });
  return profile.newPage();
}

async function logInAtProvider(page: Page, userName: string): Promise<void> {
  await page.getByLabel("Email").fill(`${userName}@example.test`);
  await page.getByLabel("Password").fill(PASSWORD);
  await page.getByRole("button", { name: "Log in" }).click();
  await clickConsentButton(page, "Authorize");
}

/** The provider's page has its buttons before their handlers, which it adds by the time it describes the client. */
async function clickConsentButton(page: Page, buttonName: string): Promise<void> {
  await page.locator("#client dd").first().waitFor();
  await page.getByRole("button", { name: buttonName }).click();
}

async function logIn(context: TestContext, userName: string): Promise<Page> {
  const page = await createPage(context);
  await page.goto(appUrl);
  await page.getByLabel("Your Solid provider").fill(solid.url);
  await page.getByRole("button", { name: "Log in" }).click();
  await logInAtProvider(page, userName);
  await page.getByLabel("Check for new posts").selectOption("never");
  return page;
}

async function openFeed(context: TestContext, userName: string): Promise<Page> {
  const page = await logIn(context, userName);
  assert.deepEqual(await waitForPosts(page), { status: "Showing public posts only.", posts: PUBLIC_POSTS });
  return page;
}

/** Scrolls to the end of the feed, and waits until it has `expectedCount` final posts. */
async function scrollToEnd(page: Page, expectedCount: number): Promise<string[]> {
  await page.keyboard.press("End");
  await page
    .locator("#posts li")
    .nth(expectedCount - 1)
    .waitFor();
  return (await waitForPosts(page)).posts;
}

/** Returns the paths requested of Erin's pod and Dave's container during `action`. A check of his token reads his profile. */
async function recordPaths(action: () => Promise<unknown>): Promise<string[]> {
  const initialCount = (await solid.listRequests("/")).length;
  await action();
  const requests = (await solid.listRequests("/")).slice(initialCount);
  return requests.map(({ path }) => path).filter((path) => /^\/(dave\/public|erin)\//.test(path));
}

async function answerConsent(page: Page, buttonName: string): Promise<void> {
  const popup = page.waitForEvent("popup");
  await page.getByRole("button", { name: "Show posts for followers" }).click();
  await clickConsentButton(await popup, buttonName);
  await page.getByRole("status").filter({ hasNotText: "public posts" }).waitFor();
}

async function waitForPosts(page: Page): Promise<{ status: string | null; posts: string[] }> {
  const status = await page
    .locator("#status")
    .filter({ hasText: /\.$|^Failed/ })
    .textContent();
  return { status, posts: await page.locator("#posts p").allTextContents() };
}

async function countPostRequests(): Promise<number> {
  return (await solid.listRequests("/bob/followers/2")).length;
}

async function countTokensSince(requestCount: number): Promise<number> {
  const requests = (await solid.listRequests("/bob/followers/2")).slice(requestCount);
  return new Set(requests.map(({ tokenHash }) => tokenHash)).size;
}

async function killExecutor(): Promise<void> {
  const operator = new LtqClient({ servers: [ltqUrl], getToken: () => cluster.operatorToken });
  const executors = (await operator.getClusterStatus()).nodes.filter(({ load }) => load?.runningQueryCount);
  const executor = cluster.nodes.find(({ id }) => id === executors[0]?.id);
  assert.ok(executor && executors.length === 1, `expected one executor, got ${executors.length}`);
  process.kill(executor.pid, "SIGKILL");
}

function listSentSecrets(): string[] {
  return calls.flatMap(({ headers, body }) => {
    const { podCredential } = JSON.parse(body || "{}") as { podCredential?: DpopCredential };
    return [headers.authorization?.split(" ")[1], podCredential?.token, podCredential?.privateJwk.d].filter(
      (secret) => secret !== undefined,
    );
  });
}

test("a backend reads the feed with its user's session, whose token is renewed during the query", async (context) => {
  const page = await createPage(context);
  const backendUrl = `http://localhost:${sparePort}`;
  const clientDocument = {
    "@context": "https://www.w3.org/ns/solid/oidc-context.jsonld",
    client_id: `${backendUrl}/client`,
    redirect_uris: [`${backendUrl}/callback`],
    grant_types: ["authorization_code", "refresh_token"],
    scope: "openid webid offline_access",
  };
  const backend = createServer((request, response) => {
    if (request.url?.startsWith("/callback")) backend.emit("callback", backendUrl + request.url);
    response.setHeader("Content-Type", "application/json").end(JSON.stringify(clientDocument));
  }).listen(sparePort, "127.0.0.1");
  const session = new Session({ keepAlive: false });
  context.after(async () => {
    backend.close().closeAllConnections();
    await session.logout();
  });
  const tokens = new Promise<SessionTokenSet>((resolve) => session.events.on(EVENTS.NEW_TOKENS, resolve));
  const callback = once(backend, "callback") as Promise<[string]>;
  await session.login({
    oidcIssuer: solid.url,
    clientId: clientDocument.client_id,
    redirectUrl: clientDocument.redirect_uris[0],
    handleRedirect: (url) => void page.goto(url),
  });
  await logInAtProvider(page, "alice");
  await session.handleIncomingRedirect(...(await callback));
  const access = await createPodAccess(await tokens, refreshTokens);

  const client = new LtqClient({ servers: [ltqUrl], fetch: access.fetch, getPodCredential: access.getCredential });
  const { status, rows } = await client
    .streamQuery({
      query: FEED_QUERY.replace(/LIMIT \d+/, "LIMIT 60"),
      parameters: { viewer: { type: "uri", value: session.info.webId ?? "" }, ...createCursor() },
      reachability: { rule: "demand" },
      timeoutMs: 60_000,
      fetchTimeoutMs: 20_000,
    })
    .collectResult();

  assert.deepEqual([status, rows.map((row) => row.text?.value)], ["complete", ALICES_FEED]);
  assert.ok((await countTokensSince(0)) > 1, "expected the pod to see a renewed token");
});

test("a user who follows nobody sees no private post of others, whether she refuses or grants access", async (context) => {
  const page = await openFeed(context, "carol");
  await answerConsent(page, "Cancel");
  assert.match((await waitForPosts(page)).status ?? "", /no access was granted/);

  await answerConsent(page, "Authorize");
  await page.getByText("Up to date.").waitFor();
  assert.deepEqual((await waitForPosts(page)).posts, [...PUBLIC_POSTS, "for nobody"]);
});

test("a user scrolls and posts with few requests, sees a friend's changes, and returns with prefetch", async (context) => {
  const erinsPosts = Array.from({ length: ERIN_POST_COUNT }, (_, index) => `erin ${ERIN_POST_COUNT - 1 - index}`);
  const page = await logIn(context, "dave");
  assert.deepEqual(await waitForPosts(page), { status: "Up to date.", posts: erinsPosts.slice(0, 20) });

  const pagePaths = await recordPaths(() => scrollToEnd(page, 40));
  assert.deepEqual(
    pagePaths.filter((path) => !path.endsWith(".ttl")),
    [],
    "expected no profile or container request",
  );
  assert.ok(pagePaths.length <= 30, `expected at most 30 requests for 20 posts, got ${pagePaths.length}`);
  assert.deepEqual(await scrollToEnd(page, ERIN_POST_COUNT), erinsPosts);
  assert.equal(await page.getByRole("button", { name: "Older posts" }).isVisible(), false);

  const ownPost = 'my "first" post \\ <b>é</b>';
  const postPaths = await recordPaths(async () => {
    await page.getByLabel("New post", { exact: true }).fill(ownPost);
    await page.getByRole("button", { name: "Publish" }).click();
    await page.getByText(ownPost).waitFor();
    assert.deepEqual(await waitForPosts(page), { status: "Up to date.", posts: [ownPost, ...erinsPosts] });
  });
  assert.deepEqual(postPaths.map((path) => path.replace(/[\w-]+$/, "POST")).sort(), [
    "/dave/public/",
    "/dave/public/POST",
  ]);
  const changedUrls = calls.flatMap(({ body }) => (JSON.parse(body || "{}") as Partial<QueryRequest>).changed ?? []);
  assert.deepEqual(changedUrls.map((url) => new URL(url).pathname).sort(), postPaths.sort());

  await page.getByLabel("Check for new posts").selectOption("every 2 seconds");
  const file = await solid.addPost("erin/public", "breaking news");
  await page.getByText("breaking news").waitFor();
  assert.deepEqual((await waitForPosts(page)).posts, [ownPost, "breaking news", ...erinsPosts]);
  await rm(file);
  await page.getByText("breaking news").waitFor({ state: "detached" });
  assert.deepEqual((await waitForPosts(page)).posts, [ownPost, ...erinsPosts]);

  await page.reload();
  assert.deepEqual((await waitForPosts(page)).posts, [ownPost, ...erinsPosts.slice(0, 19)]);
  const requests = calls.map(({ body }) => JSON.parse(body || "{}") as Partial<QueryRequest>);
  assert.ok(requests.findLast(({ prefetch }) => prefetch)?.prefetch?.includes(`${solid.url}erin/public/`));
});

test("a follower pages and refreshes her feed through expiring tokens and a crash", async (context) => {
  const page = await openFeed(context, "alice");
  const initialCount = await countPostRequests();
  await answerConsent(page, "Authorize");
  assert.deepEqual(await waitForPosts(page), { status: "Up to date.", posts: ALICES_FEED.slice(0, 20) });
  await assertAccessible(page, "feed-app");
  assert.deepEqual(await scrollToEnd(page, 40), ALICES_FEED.slice(0, 40));
  assert.deepEqual(await scrollToEnd(page, 60), ALICES_FEED);
  assert.ok((await countTokensSince(initialCount)) > 1, "expected the pod to see a renewed token");
  const loadedCount = await countPostRequests();
  assert.ok(loadedCount - initialCount < FOLLOWER_POST_COUNT, "expected the demand rule to spare old posts");

  const expiredAtMs = Date.now() + 1000 * TOKEN_LIFETIME_SECONDS;
  await waitUntil(() => Date.now() > expiredAtMs);
  await solid.addPost("bob/followers", "news");
  await page.getByRole("button", { name: "Refresh" }).click();
  await waitUntil(async () => (await countPostRequests()) > loadedCount);
  await killExecutor();
  assert.deepEqual(await waitForPosts(page), { status: "Up to date.", posts: ["news", ...ALICES_FEED] });

  const storage = JSON.stringify([
    await page.context().storageState({ indexedDB: true }),
    await page.evaluate("({...sessionStorage})"),
  ]);
  assert.deepEqual(
    listSentSecrets().filter((secret) => storage.includes(secret)),
    [],
  );
});

test("a token cannot make a node fetch from an origin that the policy blocks", async (context) => {
  const paths: unknown[] = [];
  const issuer = await startHttpServer((request, response) => response.end(String(paths.push(request.url))));
  context.after(issuer.close);
  const parts = [{ alg: "ES256" }, { iss: issuer.url, webid: `${issuer.url}/#me`, exp: Date.now() / 1000 + 600 }, {}];
  const token = parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");

  const client = new LtqClient({ servers: [ltqUrl], getToken: () => token });

  await assert.rejects(client.getStatus("id"), { code: "invalid_token", message: /blocked_address/ });
  assert.deepEqual(paths, []);
});

test("ltq gets no refresh token or client secret, and writes no token or key to a disk", async () => {
  const secrets = new Set(listSentSecrets());
  secrets.delete(cluster.operatorToken);
  assert.ok(secrets.size > 5);
  assert.doesNotMatch(JSON.stringify(calls), /refresh_?token|client_?secret/i);
  for (const entry of await readdir(dataDirectory, { recursive: true, withFileTypes: true })) {
    const path = join(entry.parentPath, entry.name);
    // The cluster deletes files while it runs.
    const content = entry.isFile() ? await readFile(path).catch(() => undefined) : undefined;
    assert.ok(![...secrets].some((secret) => content?.includes(secret)), `expected no secret in ${path}`);
  }
});
