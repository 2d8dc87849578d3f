// A mock Solid provider for the clients-*.mjs scripts: an issuer with a token endpoint, and pods with private documents.
import { createHash } from 'node:crypto';
import * as h from './harness.mjs';
import { generateKey, sendJson } from './guards-support.mjs';

const decodePart = (jwt, index) => JSON.parse(Buffer.from(jwt.split('.')[index], 'base64url'));

/**
 * Starts the issuer, and pods at `podOrigin`, which may be the issuer's. `/NAME/card` is a public profile. Every other document
 * has the reader's WebID as its value, and is 404 without a valid token. `provider.intercept(request, response)` may answer first.
 */
export async function startProvider({ podOrigin = h.getPodOrigin(), lifetimeSeconds = 3600, getDelayMs = () => 20 } = {}) {
  const provider = { keys: [generateKey()], lifetimeSeconds, getDelayMs, intercept: () => false, podOrigin };
  provider.getWebId = name => `${podOrigin}/${name}/card#me`;
  provider.mintToken = (name, claims = {}) => {
    const now = Math.floor(Date.now() / 1000);
    const key = provider.keys.at(-1);
    return key.signJwt({ typ: 'JWT', kid: key.keyId }, { iss: h.ISSUER, sub: name, webid: provider.getWebId(name), aud: 'solid', iat: now, exp: now + provider.lifetimeSeconds, ...claims });
  };
  async function handleRequest(request, response) {
    request.resume();
    if (provider.intercept(request, response)) return;
    const keySet = { keys: provider.keys.map(key => ({ ...key.publicJwk, kid: key.keyId, alg: 'ES256', use: 'sig' })) };
    await h.sleep(provider.getDelayMs(request));
    if (request.url === '/jwks') return sendJson(response, keySet);
    if (request.url === '/.well-known/openid-configuration') return sendJson(response, { issuer: h.ISSUER, jwks_uri: `${h.ISSUER}/jwks`, token_endpoint: `${h.ISSUER}/token` });
    const [scheme, token] = (request.headers.authorization ?? '').split(' ');
    if (request.url === '/token') {
      if (scheme !== 'Basic' || request.method !== 'POST') return sendJson(response, { error: 'invalid_request' }, 400);
      const { crv, kty, x, y } = decodePart(request.headers.dpop, 0).jwk;
      const jkt = createHash('sha256').update(JSON.stringify({ crv, kty, x, y })).digest('base64url');
      const name = Buffer.from(token, 'base64').toString().split(':')[0];
      return sendJson(response, { token_type: 'DPoP', expires_in: provider.lifetimeSeconds, access_token: provider.mintToken(name, { cnf: { jkt } }) });
    }
    if (request.url.endsWith('/card')) return h.sendTurtle(response, `<#me> <http://www.w3.org/ns/solid/terms#oidcIssuer> <${h.ISSUER}> .`);
    const claims = token && scheme !== 'Basic' ? decodePart(token, 1) : null;
    if (!claims || claims.exp * 1000 <= Date.now()) return response.writeHead(404).end();
    const [, directory, index] = /^(.*\/chain\/.*\/)(\d+)$/.exec(request.url) ?? [];
    h.sendTurtle(response, `<#it> <urn:x:value> "${claims.webid} ${request.url}" .${index > 0 ? ` <#it> <urn:x:next> <${directory}${index - 1}#it> .` : ''}`, { 'cache-control': 'max-age=60' });
  }
  provider.issuerServer = await h.startServer(h.ISSUER, handleRequest);
  provider.podServer = podOrigin === h.ISSUER ? provider.issuerServer : await h.startServer(podOrigin, handleRequest);
  return provider;
}

export const createClientCredentials = name => ({ type: 'client_credentials', issuer: h.ISSUER, clientId: name, clientSecret: 'secret' });
