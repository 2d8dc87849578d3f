import { createDpopCredential, type PrivateKey } from "./credential.js";
import { PodAccess, PodAccessError, type Grant } from "./pod-access.js";

/** The part of a Solid library's token set that ltq needs. */
export interface SessionTokens {
  accessToken?: string;
  dpopKey?: { privateKey: PrivateKey };
}

/**
 * Returns the access of a session that a backend holds. `renewTokens` gets the previous tokens and returns the next;
 * nothing else may use their refresh token, which an issuer may rotate.
 */
export async function createPodAccess<T extends SessionTokens>(
  tokens: T,
  renewTokens: (previous: T) => Promise<T>,
): Promise<PodAccess> {
  let current = tokens;
  return new PodAccess(await createGrant(current), async () => createGrant((current = await renewTokens(current))));
}

/** Reads the lifetime from the token itself, because libraries give it in different units. */
async function createGrant({ accessToken, dpopKey }: SessionTokens): Promise<Grant> {
  const payload = accessToken?.split(".")[1];
  if (!accessToken || !payload || !dpopKey) throw new PodAccessError("the session has no DPoP-bound JWT");
  const claims = JSON.parse(atob(payload.replaceAll("-", "+").replaceAll("_", "/"))) as { exp: number; iat?: number };
  const nowMs = Date.now();
  return {
    credential: await createDpopCredential(accessToken, dpopKey.privateKey),
    requestedAtMs: nowMs,
    // By a local clock that is behind, `exp` lies further ahead than the token's whole lifetime.
    expiresAtMs: Math.min(1000 * claims.exp, nowMs + 1000 * (claims.exp - (claims.iat ?? -Infinity))),
  };
}
