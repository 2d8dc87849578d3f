import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { scheduler } from "node:timers/promises";
import { PodAccess, PodAccessError, type Grant } from "../src/pod-access.js";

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
  return { issuer, getTokensAt };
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
