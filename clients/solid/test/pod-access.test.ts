import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { scheduler } from "node:timers/promises";
import { ResponseBodyError } from "oauth4webapi";
import { createGrant, sendTokenRequest } from "../src/authorization.js";
import { PodAccess, PodAccessError, type Grant } from "../src/pod-access.js";
import { createPodAccess } from "../src/session-tokens.js";

/** Returns access whose tokens last 100 s and are named by their time of issue, and whose issuer the test can stop. */
function createAccess(context: TestContext) {
  context.mock.timers.enable({ apis: ["Date"], now: 0 });
  const issuer = { failure: undefined as Error | undefined, requestCount: 0 };
  const createGrant = (): Grant => ({
    credential: { type: "dpop", token: `${Date.now() / 1000}`, privateJwk: {} },
    requestedAtMs: Date.now(),
    expiresAtMs: Date.now() + 100_000,
  });
  const access = new PodAccess(createGrant(), async () => {
    issuer.requestCount++;
    await scheduler.yield();
    if (issuer.failure) throw issuer.failure;
    return createGrant();
  });
  const getTokensAt = async (seconds: number) => {
    context.mock.timers.setTime(seconds * 1000);
    const credentials = await Promise.all([access.getCredential(), access.getCredential()]);
    await scheduler.yield();
    return credentials.map(({ token }) => token);
  };
  return { access, issuer, getTokensAt };
}

test("renews once, in the background, from half of the lifetime on", async (context) => {
  const { issuer, getTokensAt } = createAccess(context);
  assert.deepEqual(await getTokensAt(49), ["0", "0"]);
  assert.deepEqual(await getTokensAt(50), ["0", "0"]);
  assert.deepEqual(await getTokensAt(51), ["50", "50"]);
  assert.deepEqual(await getTokensAt(500), ["500", "500"]);
  assert.equal(issuer.requestCount, 2);
});

test("keeps a valid token while renewals fail, and returns no expired one", async (context) => {
  const { issuer, getTokensAt } = createAccess(context);
  issuer.failure = new PodAccessError("revoked");
  assert.deepEqual(await getTokensAt(60), ["0", "0"]);
  assert.deepEqual(await getTokensAt(61), ["0", "0"]);
  assert.equal(issuer.requestCount, 1);
  await assert.rejects(getTokensAt(100), issuer.failure);
});

test("waits for the renewal of a token that is about to expire, and keeps that token if the renewal fails", async (context) => {
  const { issuer, getTokensAt } = createAccess(context);
  assert.deepEqual(await getTokensAt(95), ["95", "95"]);
  issuer.failure = new TypeError("fetch failed");
  assert.deepEqual(await getTokensAt(190), ["95", "95"]);
  assert.deepEqual(await getTokensAt(191), ["95", "95"]);
  assert.equal(issuer.requestCount, 2);
});

test("does not report the issuer's outage as a network failure of the request", async (context) => {
  const { access, issuer } = createAccess(context);
  issuer.failure = new TypeError("fetch failed");
  context.mock.timers.setTime(100_000);
  await assert.rejects(access.fetch("http://127.0.0.1/"), { name: "Error", message: /renewal/, cause: issuer.failure });
});

test("renews a session's token in time although the local clock is behind", async (context) => {
  context.mock.timers.enable({ apis: ["Date"], now: 0 });
  const dpopKey = await crypto.subtle.generateKey({ name: "ECDSA", namedCurve: "P-256" }, true, ["sign"]);
  const createTokens = (iat: number) => ({
    dpopKey,
    accessToken: `header.${btoa(JSON.stringify({ iat, exp: iat + 100 }))}.signature`,
  });
  const access = await createPodAccess(createTokens(500), () => Promise.resolve(createTokens(600)));
  context.mock.timers.setTime(100_000);
  assert.equal((await access.getCredential()).token, createTokens(600).accessToken);
});

for (const [code, expectedName] of Object.entries({
  invalid_grant: "PodAccessError",
  invalid_client: "PodAccessError",
  unauthorized_client: "PodAccessError",
  temporarily_unavailable: "ResponseBodyError",
})) {
  test(`throws a ${expectedName} after ${code}`, async () => {
    const error = new ResponseBodyError(code, {
      cause: { error: code },
      response: new Response(null, { status: 400 }),
    });
    await assert.rejects(
      sendTokenRequest(() => Promise.reject(error)),
      { name: expectedName },
    );
  });
}

test("gives a credential the expiry that its issuer states, and no guessed one", async () => {
  const { privateKey } = await crypto.subtle.generateKey({ name: "ECDSA", namedCurve: "P-256" }, true, ["sign"]);
  const requestedAtMs = Date.UTC(2030, 0, 1);
  const stated = await createGrant({ access_token: "opaque", expires_in: 90 }, privateKey, requestedAtMs);
  const unstated = await createGrant({ access_token: "opaque" }, privateKey, requestedAtMs);
  assert.deepEqual(
    [stated.credential.expiresAt, unstated.credential.expiresAt],
    ["2030-01-01T00:01:30.000Z", undefined],
  );
});
