// Clients that follow docs/apps/http-api.md and record every call.
import { createHash, randomUUID, sign } from 'node:crypto';
import { request as createRequest } from 'node:http';
import { createKeyPair, runQuery, sleep } from '../harness.mjs';
import { formatPodUrl, POD_COUNT } from './pods.mjs';
import { generateQuery, generateSuccessor } from './queries.mjs';
import { createRandom } from './random.mjs';

const RESPONSE_TIMEOUT_MS = 8000;
const SILENCE_TIMEOUT_MS = 2500;
const RETRY_DURATION_MS = 150_000;
const SATURATED_POD_COUNT = 12;
const encodeJson = value => Buffer.from(JSON.stringify(value)).toString('base64url');
const isTerminal = event => event.type === 'end' || event.type === 'error';
const isTemporary = call => call.status === 0 || call.status === 429 || call.status === 503 || (call.status === 200 && call.error !== undefined && !call.events);

function createUser(issuer, webId, usesDpop, claims) {
  const token = issuer.mintToken(webId, claims);
  if (!usesDpop) return { webId, token, createHeaders: () => ({ authorization: `Bearer ${token}` }) };
  const { publicKey, privateKey } = createKeyPair();
  const { crv, kty, x, y } = publicKey.export({ format: 'jwk' });
  const boundToken = issuer.mintToken(webId, { cnf: { jkt: createHash('sha256').update(JSON.stringify({ crv, kty, x, y })).digest('base64url') } });
  function createHeaders(method, path) {
    const input = `${encodeJson({ typ: 'dpop+jwt', alg: 'ES256', jwk: { crv, kty, x, y } })}.${encodeJson({ jti: randomUUID(), htm: method, htu: PUBLIC_URL + path.split('?')[0], iat: Math.floor(Date.now() / 1000) })}`;
    return { authorization: `DPoP ${boundToken}`, dpop: `${input}.${sign('sha256', Buffer.from(input), { key: privateKey, dsaEncoding: 'ieee-p1363' }).toString('base64url')}` };
  }
  return { webId, token, podCredential: { type: 'bearer', token }, createHeaders };
}

/** The base URL that proofs name. No request is sent to it. */
export const PUBLIC_URL = 'https://ltq.invalid';

/** Sends one request and fills `call` with the result. A stream is closed after silence, or after `maxDurationMs`. */
function sendRequest(call, url, { method, headers, body, maxDurationMs }) {
  return new Promise(resolve => {
    let text = '';
    let timer;
    const finish = error => {
      if (call.endMs) return;
      clearTimeout(timer);
      Object.assign(call, { endMs: Date.now(), error });
      if (!call.events && call.status && !error) { try { call.json = JSON.parse(text); } catch { call.error = 'truncated'; } }
      request.destroy();
      resolve(call);
    };
    const restartTimer = timeoutMs => { clearTimeout(timer); timer = setTimeout(() => finish('silence'), timeoutMs); };
    const request = createRequest(url, { method, agent: false, headers: { 'content-type': 'application/json', ...headers } }, response => {
      call.status = response.statusCode;
      if (response.headers['content-type']?.includes('ndjson')) call.events = [];
      if (maxDurationMs) setTimeout(() => finish('closed'), maxDurationMs);
      response.setEncoding('utf8').on('error', error => finish(error.code)).on('end', () => finish()).on('data', chunk => {
        if (call.endMs) return;
        restartTimer(SILENCE_TIMEOUT_MS);
        text += chunk;
        if (!call.events) return;
        const lines = text.split('\n');
        text = lines.pop();
        for (const event of lines.map(line => JSON.parse(line))) {
          if (event.type !== 'progress') call.events.push({ ...event, timeMs: Date.now() });
          if (event.type === 'accepted') call.onAccepted?.(event.id);
        }
      });
    });
    restartTimer(RESPONSE_TIMEOUT_MS);
    request.on('error', error => finish(error.code)).end(body && JSON.stringify(body));
  });
}

export function createClients({ seed, nodes, issuer, origins }) {
  const users = Array.from({ length: 24 }, (_, index) => createUser(issuer, `${formatPodUrl(origins, POD_COUNT + index)}card#me`, index % 3 === 2));
  const anonymousUser = { webId: null, createHeaders: () => ({}) };
  const sessions = [];

  const pickUser = random => random.nextBoolean(0.1) ? anonymousUser : users[Math.floor(users.length * random.nextFloat() ** 2)];

  /** Mostly returns `user`, and otherwise someone who must not reuse its documents: another user, client or `podCredential`. */
  function pickSuccessorUser(random, user) {
    if (random.nextBoolean(0.8)) return user;
    if (!user.webId || random.nextBoolean(0.5)) return pickUser(random);
    return user.podCredential ? { ...user, podCredential: { type: 'bearer', token: issuer.mintToken(user.webId) } } : createUser(issuer, user.webId, false, { client_id: randomUUID() });
  }

  /** `predecessor` has the `session` that this one names in `previous`, and its `user`. */
  async function runSession(index, predecessor) {
    const random = createRandom(seed, 'session', index);
    const user = predecessor ? pickSuccessorUser(random, predecessor.user) : pickUser(random);
    const { body, oracle } = predecessor
      ? generateSuccessor(random, predecessor.session, predecessor.session.calls.find(call => call.json?.documents)?.json.documents.map(entry => entry.url) ?? [])
      : generateQuery(random, `${formatPodUrl(origins, random.nextInt(0, POD_COUNT - 1))}profile#me`);
    const key = random.nextBoolean(0.7) ? randomUUID() : undefined;
    const session = { index, user: user.webId, body, oracle, key, mayReuse: user === predecessor?.user, calls: [] };
    sessions.push(session);
    const { podCredential } = user;

    async function sendCall(kind, method, path, options = {}) {
      const node = random.pickItem(nodes);
      const headers = { ...(options.user ?? user).createHeaders(method, path), ...options.headers };
      const call = { kind, node: node.id, path, startMs: Date.now(), status: 0, proof: headers.dpop?.slice(-24), onAccepted: options.onAccepted };
      session.calls.push(call);
      await sendRequest(call, node.url + path, { method, ...options, headers });
      if (headers.dpop && kind !== 'replayProof' && !isTemporary(call) && random.nextBoolean(0.15)) {
        background.push(sleep(random.pickItem([0, 2000, 15_000])).then(() => sendCall('replayProof', method, path, { ...options, headers, onAccepted: undefined, maxDurationMs: 1 })));
      }
      return call;
    }
    async function retryCall(send, shouldRetry = isTemporary) {
      for (const deadlineMs = Date.now() + RETRY_DURATION_MS; ; await sleep(random.nextInt(100, 600))) {
        const call = await send();
        if (!shouldRetry(call)) return call;
        if (Date.now() > deadlineMs) { session.gaveUp = call.kind; return call; }
      }
    }
    // Half of the calls claim to be the first attempt, rightly or not.
    const createKeyHeaders = () => key && { 'idempotency-key': key, ...(random.nextBoolean(0.5) && { 'ltq-first-attempt': 'true' }) };
    const submitQuery = (kind, options, changes) => sendCall(kind, 'POST', '/v1/queries', { body: { ...body, podCredential, ...changes }, headers: createKeyHeaders(), ...options });
    const readResource = (kind, suffix, options) => sendCall(kind, 'GET', `/v1/queries/${session.id}${suffix}`, options);
    const countRows = call => call.events?.filter(event => event.type === 'row').length ?? 0;
    const followStream = offset => retryCall(async () => {
      const call = await sendCall('resume', podCredential ? 'POST' : 'GET', `/v1/queries/${session.id}/results?offset=${offset}`, { body: podCredential && { podCredential } });
      call.offset = offset;
      offset += countRows(call);
      return call;
    }, call => isTemporary(call) || (call.events && !call.events.some(isTerminal)));
    const readFinalState = async () => {
      await retryCall(() => readResource('manifest', '/manifest'));
      await retryCall(() => readResource('rows', '/rows?limit=100000'));
      await retryCall(() => readResource('status', ''));
    };
    session.auditQuery = async () => {
      if (!session.id) return;
      await readFinalState();
      await followStream(0);
      await retryCall(() => readResource('otherUser', '/rows', { user: users.find(other => other.webId !== user.webId) }));
      if (key) await retryCall(() => submitQuery('repeatKey'));
      if (key) await retryCall(() => submitQuery('otherBody', { maxDurationMs: 1 }, { timeoutMs: 20_001 }));
    };

    const background = [];
    let hasEnded = false;
    function onAccepted(id) {
      if (session.id) return;
      session.id = id;
      const startAfter = (probability, maxDelayMs, action) => random.nextBoolean(probability) && background.push(sleep(random.nextInt(0, maxDelayMs)).then(action));
      startAfter(0.08, 3000, () => runSession(`${index}a`, { session, user }));
      startAfter(0.3, 1500, () => followStream(0));
      startAfter(0.1, 3000, () => retryCall(() => sendCall('cancel', 'DELETE', `/v1/queries/${id}`)));
      startAfter(key ? 0.2 : 0, 4000, () => retryCall(() => submitQuery('repeatKey')));
      startAfter(0.25, 500, async () => {
        for (; !hasEnded; await sleep(random.nextInt(300, 1500))) await readResource(...random.pickItem([['status', ''], ['status', ''], ['manifest', '/manifest']]));
      });
    }
    const lateResumeMs = random.nextBoolean(0.12) ? random.nextInt(3000, 40_000) : 0;
    if (key && random.nextBoolean(0.1)) background.push(submitQuery('repeatKey'));
    const first = await retryCall(() => submitQuery('submit', { onAccepted, maxDurationMs: lateResumeMs && random.nextInt(100, 1500) }),
      call => !session.id && call.status !== 429 && (isTemporary(call) || call.status === 201));
    if (session.id && !first.events?.some(isTerminal)) {
      await sleep(lateResumeMs);
      await followStream(countRows(first));
    }
    hasEnded = true;
    if (session.id) await readFinalState();
    if (session.id && random.nextBoolean(0.45)) background.push(sleep(random.nextInt(0, 8000)).then(() => runSession(`${index}b`, { session, user })));
    if (random.nextBoolean(0.3)) await sleep(random.nextInt(1000, 30_000)).then(session.auditQuery);
    while (background.length > 0) await background.pop();
  }

  /** Starts sessions, in bursts and lulls around `ratePerSecond`, until `isStopped()`, and waits for them. */
  async function runLoad(ratePerSecond, isStopped) {
    const random = createRandom(seed, 'arrivals');
    const running = [];
    while (!isStopped()) {
      const rate = ratePerSecond * random.pickItem([0.2, 0.6, 1, 1, 2.2]);
      for (const endMs = Date.now() + random.nextInt(1000, 4000); Date.now() < endMs; await sleep(-Math.log(1 - random.nextFloat()) * 1000 / rate)) running.push(runSession(running.length));
    }
    await Promise.all(running);
  }

  /** Keeps further pods at their limit until `isStopped()`. Only the pods record these queries. */
  async function saturatePods(isStopped) {
    const random = createRandom(seed, 'saturation');
    for (let round = 0; !isStopped(); round++, await sleep(500)) {
      const seeds = Array.from({ length: 6 * SATURATED_POD_COUNT }, (_, index) => `${formatPodUrl(origins, 2 * POD_COUNT + index % SATURATED_POD_COUNT)}like${round}-${index}`);
      runQuery(random.pickItem(nodes), { query: 'ASK { ?s <urn:ex:none> ?o }', seeds, reachability: { rule: 'none' }, timeoutMs: 3000 }, { timeoutMs: 10_000 });
    }
  }

  async function auditSessions() {
    const queue = [...sessions];
    await Promise.all(Array.from({ length: 16 }, async () => { while (queue.length > 0) await queue.pop().auditQuery(); }));
  }
  return { sessions, users, runLoad, saturatePods, auditSessions };
}
