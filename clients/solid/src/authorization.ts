import * as oauth from "oauth4webapi";
import { createDpopCredential } from "./credential.js";
import { PodAccess, PodAccessError, type Grant } from "./pod-access.js";
import { openPopup, waitForRedirect } from "./popup.js";

const CONSENT_TIMEOUT_MS = 600_000;
const REQUEST_TIMEOUT_MS = 10_000;
const DEFAULT_LIFETIME_SECONDS = 300;
/** The errors of RFC 6749, section 5.2, that only a new authorization can resolve. */
const REFUSAL_CODES = ["invalid_grant", "invalid_client", "unauthorized_client"];

export interface PodAccessOptions {
  /** The issuer and the WebID of the app's session. A grant for another WebID is refused. */
  issuer: string;
  webId: string;
  /** A page of the app's origin that calls `completePodAccess`. */
  redirectUrl: string;
  /** The URL of a Client ID Document, or else the name under which to register a public client. */
  client: { id: string } | { name: string };
  /** Ends the wait for the user, which otherwise lasts 10 minutes. A closed popup cannot be detected. */
  signal?: AbortSignal;
}

/**
 * Asks the user, on their provider's page, for a second authorization whose key is made for ltq. The app's own key is
 * not involved, and everything stays in memory. Call it in a click handler.
 */
export async function requestPodAccess(options: PodAccessOptions): Promise<PodAccess> {
  const popup = openPopup();
  try {
    return await authorizeKey(options, popup);
  } finally {
    popup.close();
  }
}

async function authorizeKey(options: PodAccessOptions, popup: Window): Promise<PodAccess> {
  const issuer = new URL(options.issuer);
  const keyPair = await oauth.generateKeyPair("ES256", { extractable: true });
  const httpOptions = {
    signal: () => AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    // eslint-disable-next-line @typescript-eslint/no-deprecated -- The library marks it so to discourage remote use.
    [oauth.allowInsecureRequests]: ["localhost", "127.0.0.1", "[::1]"].includes(issuer.hostname),
  };
  const server = await oauth.processDiscoveryResponse(issuer, await oauth.discoveryRequest(issuer, httpOptions));
  const client = await obtainClient(server, options, httpOptions);
  const tokenOptions = { ...httpOptions, DPoP: oauth.DPoP(client, keyPair) };
  const verifier = oauth.generateRandomCodeVerifier();
  const response = await requestConsent(server, client, options, popup, {
    code_challenge: await oauth.calculatePKCECodeChallenge(verifier),
    dpop_jkt: await tokenOptions.DPoP.calculateThumbprint(),
  });

  let refreshToken: string | undefined;
  const requestGrant = async (requestTokens: () => Promise<oauth.TokenEndpointResponse>): Promise<Grant> => {
    const requestedAtMs = Date.now();
    const tokens = await sendTokenRequest(requestTokens);
    // The token goes to any pod, which could replay it if it were not bound to the key.
    if (tokens.token_type !== "dpop") throw new PodAccessError(`expected a DPoP token, got ${tokens.token_type}`);
    refreshToken = tokens.refresh_token ?? refreshToken;
    return createGrant(tokens, keyPair.privateKey, requestedAtMs);
  };
  const redeemCode = async () => {
    const reply = await oauth.authorizationCodeGrantRequest(
      server,
      client,
      oauth.None(),
      response,
      options.redirectUrl,
      verifier,
      tokenOptions,
    );
    const tokens = await oauth.processAuthorizationCodeResponse(server, client, reply, { requireIdToken: true });
    const claims = oauth.getValidatedIdTokenClaims(tokens);
    if ((claims?.webid ?? claims?.sub) !== options.webId) {
      throw new PodAccessError(`access was granted for another WebID than ${options.webId}`);
    }
    return tokens;
  };
  const refreshTokens = async () => {
    if (refreshToken === undefined) throw new PodAccessError("the issuer gave no refresh token");
    const reply = await oauth.refreshTokenGrantRequest(server, client, oauth.None(), refreshToken, tokenOptions);
    return oauth.processRefreshTokenResponse(server, client, reply);
  };
  return new PodAccess(await requestGrant(redeemCode), () => requestGrant(refreshTokens));
}

/** ltq is told only an expiry that the issuer has stated: after a guess that is too late, it would trust a pod's refusals. */
export async function createGrant(
  tokens: Pick<oauth.TokenEndpointResponse, "access_token" | "expires_in">,
  privateKey: CryptoKey,
  requestedAtMs: number,
): Promise<Grant> {
  const expiresAtMs = requestedAtMs + 1000 * (tokens.expires_in ?? DEFAULT_LIFETIME_SECONDS);
  const statedExpiryMs = tokens.expires_in === undefined ? undefined : expiresAtMs;
  return {
    credential: await createDpopCredential(tokens.access_token, privateKey, statedExpiryMs),
    requestedAtMs,
    expiresAtMs,
  };
}

async function obtainClient(
  server: oauth.AuthorizationServer,
  { client, redirectUrl }: PodAccessOptions,
  httpOptions: oauth.DynamicClientRegistrationRequestOptions,
): Promise<oauth.Client> {
  if ("id" in client) return { client_id: client.id };
  const metadata = {
    client_name: client.name,
    redirect_uris: [redirectUrl],
    grant_types: ["authorization_code", "refresh_token"],
    token_endpoint_auth_method: "none",
    id_token_signed_response_alg: server.id_token_signing_alg_values_supported?.find((name) => /^[ER]S/.test(name)),
  };
  const reply = await oauth.dynamicClientRegistrationRequest(server, metadata, httpOptions);
  return oauth.processDynamicClientRegistrationResponse(reply);
}

/** Shows the provider's page in `popup`, and returns its validated response. */
async function requestConsent(
  server: oauth.AuthorizationServer,
  client: oauth.Client,
  { redirectUrl, signal }: PodAccessOptions,
  popup: Window,
  bindings: { code_challenge: string; dpop_jkt: string },
): Promise<URLSearchParams> {
  // The popup has the app's origin until it navigates, so a javascript: URL would run as the app.
  if (!server.authorization_endpoint?.match(/^https?:\/\//)) {
    throw new PodAccessError(`${server.issuer} has no http(s) authorization_endpoint`);
  }
  const state = oauth.generateRandomState();
  const url = new URL(server.authorization_endpoint);
  const parameters = {
    ...bindings,
    client_id: client.client_id,
    code_challenge_method: "S256",
    prompt: "consent",
    redirect_uri: redirectUrl,
    response_type: "code",
    scope: "openid webid offline_access",
    state,
  };
  for (const [name, value] of Object.entries(parameters)) url.searchParams.set(name, value);
  popup.location.href = url.href;
  const timeout = AbortSignal.timeout(CONSENT_TIMEOUT_MS);
  const redirect = await waitForRedirect(state, signal ? AbortSignal.any([signal, timeout]) : timeout);
  const refusal = redirect.searchParams.get("error");
  if (refusal !== null) throw new PodAccessError(`no access was granted: ${refusal}`);
  return oauth.validateAuthResponse(server, client, redirect, state);
}

/** Answers a nonce challenge, and tells a lasting refusal from an outage. */
export async function sendTokenRequest<T>(requestTokens: () => Promise<T>): Promise<T> {
  try {
    return await requestTokens().catch((error: unknown) => {
      if (oauth.isDPoPNonceError(error)) return requestTokens();
      throw error;
    });
  } catch (cause) {
    // An issuer may report invalid_client as a 401 with a challenge.
    const isRefusal =
      cause instanceof oauth.ResponseBodyError
        ? REFUSAL_CODES.includes(cause.error)
        : cause instanceof oauth.WWWAuthenticateChallengeError && cause.status === 401;
    if (!isRefusal) throw cause;
    throw new PodAccessError("the grant has expired or was revoked", { cause });
  }
}
