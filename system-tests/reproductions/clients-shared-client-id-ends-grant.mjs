// Each tab keeps its pod access. Needs `npm ci --prefix system-tests/interop/solid-server`.
// Trigger: two authorizations for one Client ID Document in one browser session, as requestPodAccess makes them in two tabs.
// With CONTROL=1, each has its own document.
import { spawn } from 'node:child_process';
import { createHash, randomUUID } from 'node:crypto';
import * as h from './harness.mjs';
import * as g from './guards-support.mjs';

const PROVIDER = `http://localhost:${h.BASE_PORT}`;
const APP = `http://localhost:${h.BASE_PORT + 1}`;
const REDIRECT_URL = `${APP}/callback`;
const cookies = new Map();

/** Sends a request with the cookies of one browser, and follows no redirect. */
async function sendRequest(url, body) {
  const response = await fetch(new URL(url, PROVIDER), { redirect: 'manual', method: body ? 'POST' : 'GET', body: body && JSON.stringify(body),
    headers: { accept: 'application/json', ...(body && { 'content-type': 'application/json' }), cookie: [...cookies.values()].join('; ') } });
  for (const [cookie] of response.headers.getSetCookie().map(field => field.split(';'))) cookies.set(cookie.split('=')[0], cookie);
  return { location: response.headers.get('location'), ...await response.json().catch(() => ({})) };
}

async function requestTokens(client, parameters) {
  const url = `${PROVIDER}/.oidc/token`;
  const dpop = client.key.signJwt({ typ: 'dpop+jwt', jwk: client.key.publicJwk }, { jti: randomUUID(), iat: Math.floor(Date.now() / 1000), htm: 'POST', htu: url });
  return (await fetch(url, { method: 'POST', headers: { dpop }, body: new URLSearchParams({ client_id: client.id, ...parameters }) })).json();
}

/** Returns a function that renews the new grant. */
async function authorizeClient(clientId, webId) {
  const verifier = randomUUID() + randomUUID();
  let { location } = await sendRequest(`/.oidc/auth?${new URLSearchParams({ client_id: clientId, redirect_uri: REDIRECT_URL, response_type: 'code', prompt: 'consent',
    scope: 'openid webid offline_access', code_challenge_method: 'S256', code_challenge: createHash('sha256').update(verifier).digest('base64url') })}`);
  const { controls } = await sendRequest('/.account/');
  for (const [url, body] of [[controls.oidc.webId, { webId, remember: true }], [controls.oidc.consent, { remember: true }]]) {
    ({ location } = await sendRequest((await sendRequest(url, body)).location));
  }
  const client = { id: clientId, key: g.generateKey() };
  const grant = await requestTokens(client, { grant_type: 'authorization_code', redirect_uri: REDIRECT_URL, code_verifier: verifier, code: new URL(location).searchParams.get('code') });
  if (!grant.refresh_token) throw new Error(`no refresh token: ${JSON.stringify(grant)}`);
  return () => requestTokens(client, { grant_type: 'refresh_token', refresh_token: grant.refresh_token });
}

await h.runScenario(async () => {
  await h.startServer(APP, (request, response) => g.sendJson(response, { '@context': 'https://www.w3.org/ns/solid/oidc-context.jsonld',
    client_id: APP + request.url, redirect_uris: [REDIRECT_URL], grant_types: ['authorization_code', 'refresh_token'], scope: 'openid webid offline_access' }));
  const provider = spawn(process.execPath, ['node_modules/.bin/community-solid-server', '--port', String(h.BASE_PORT), '--loggingLevel', 'error'],
    { cwd: 'system-tests/interop/solid-server', stdio: ['ignore', 'inherit', 'inherit'] });
  h.addCleanup(() => provider.kill('SIGKILL'));
  await h.waitUntil(() => fetch(`${PROVIDER}/.account/`).then(response => response.ok, () => false), 120_000, 'the provider');
  await sendRequest('/.account/account/', {});
  const { controls } = await sendRequest('/.account/');
  await sendRequest(controls.password.create, { email: 'alice@example.test', password: 'secret' });
  const { webId } = await sendRequest(controls.account.pod, { name: 'alice' });

  const renewFirstGrant = await authorizeClient(`${APP}/client`, webId);
  await authorizeClient(`${APP}/${h.IS_CONTROL ? 'other' : 'client'}`, webId);
  const { error } = await renewFirstGrant();
  return error ? [`the renewal of the first tab got ${error}`] : [];
});
