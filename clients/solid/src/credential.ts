/** A `podCredential` that ltq can use at any pod. */
export interface DpopCredential {
  type: "dpop";
  token: string;
  privateJwk: JsonWebKey;
  /** An RFC 3339 time. Without it, ltq accepts only a JWT with `exp`. */
  expiresAt?: string;
}

/** A `CryptoKey`, or a `KeyObject` of Node's. */
export type PrivateKey = object;

/** Returns the credential for `token`, which is bound to `privateKey`. The key must be extractable and on P-256. */
export async function createDpopCredential(
  token: string,
  privateKey: PrivateKey,
  expiresAtMs?: number,
): Promise<DpopCredential> {
  const privateJwk =
    "export" in privateKey
      ? (privateKey as { export(options: { format: "jwk" }): JsonWebKey }).export({ format: "jwk" })
      : await crypto.subtle.exportKey("jwk", privateKey as CryptoKey);
  if (privateJwk.crv !== "P-256") throw new TypeError("expected a DPoP key on the curve P-256");
  const expiry = expiresAtMs === undefined ? {} : { expiresAt: new Date(expiresAtMs).toISOString() };
  return { type: "dpop", token, privateJwk, ...expiry };
}

/** Returns the headers that authorize one request (RFC 9449). */
export async function createDpopHeaders({ token, privateJwk }: DpopCredential, method: string, url: string) {
  const algorithm = { name: "ECDSA", namedCurve: "P-256", hash: "SHA-256" };
  const { kty, crv, x, y } = privateJwk;
  const { origin, pathname } = new URL(url);
  const claims = {
    jti: crypto.randomUUID(),
    iat: Math.floor(Date.now() / 1000),
    htm: method,
    htu: origin + pathname,
    ath: encodeBase64Url(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(token))),
  };
  const input = [{ typ: "dpop+jwt", alg: "ES256", jwk: { kty, crv, x, y } }, claims]
    .map((part) => encodeBase64Url(new TextEncoder().encode(JSON.stringify(part)).buffer))
    .join(".");
  const key = await crypto.subtle.importKey("jwk", privateJwk, algorithm, false, ["sign"]);
  const signature = await crypto.subtle.sign(algorithm, key, new TextEncoder().encode(input));
  return { Authorization: `DPoP ${token}`, DPoP: `${input}.${encodeBase64Url(signature)}` };
}

function encodeBase64Url(bytes: ArrayBuffer): string {
  return btoa(String.fromCharCode(...new Uint8Array(bytes)))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");
}
