// Recording pods, run as a worker thread so that the clients do not delay them.
// A response is a function of the seed, the URL, the reader and the document's version, which changes every few seconds.
import { createHash } from 'node:crypto';
import { createServer } from 'node:http';
import { createSecureServer } from 'node:http2';
import { isMainThread, parentPort, workerData } from 'node:worker_threads';
import { createRandom } from './random.mjs';

export const POD_COUNT = 600;
export const formatPodUrl = (origins, podIndex) => `${origins[podIndex % origins.length].replace('*', `p${podIndex}`)}/p${podIndex}/`;
const PREFIXES = '@prefix ex: <urn:ex:> . @prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> .\n';

/** Returns whether a private document denies `user` at `nowMs`. Two in three such documents revoke and grant access every few seconds. */
export function isAccessRevoked(seed, podIndex, name, user, nowMs) {
  const fixed = createRandom(seed, podIndex, name, 'access');
  const accessVersion = Math.floor((nowMs + fixed.nextInt(0, 9999)) / fixed.pickItem([5000, 15_000, 1e13]));
  return createRandom(seed, podIndex, name, user, accessVersion).nextBoolean(0.4);
}

function buildResponse({ seed, origins, issuer }, podIndex, name, user, nowMs) {
  if (name === 'card') return { status: 200, cacheControl: 'max-age=300', body: `<#me> <http://www.w3.org/ns/solid/terms#oidcIssuer> <${issuer}> .` };
  const fixed = createRandom(seed, podIndex, name);
  const version = Math.floor((nowMs + fixed.nextInt(0, 9999)) / fixed.pickItem([1500, 3000, 6000, 1e13]));
  const random = createRandom(seed, podIndex, name, version);
  const access = name === 'profile' || name === 'blocks' || name.includes('+') ? 'public' : fixed.pickItem(['public', 'public', 'public', 'private', 'personal']);
  const cacheControl = access === 'public' ? fixed.pickItem([undefined, 'max-age=2', 'max-age=30']) : fixed.pickItem(['private', 'private, max-age=30']);
  if (access === 'private' && (user === null || isAccessRevoked(seed, podIndex, name, user, nowMs))) return { status: user ? 403 : 401 };
  // The cube makes the pods with low indexes popular.
  const pickPod = () => formatPodUrl(origins, random.nextBoolean(0.1) ? Math.floor(POD_COUNT * random.nextFloat() ** 3) : random.nextInt(0, POD_COUNT - 1));
  const repeatText = (min, max, createText) => Array.from({ length: random.nextInt(min, max) }, createText).join('\n');
  const stamp = `${podIndex}/${name}/${version}${access === 'public' ? '' : ` secret:${user}`}`;
  // Each further page of a document has one more '+'. The body repeats the link, so that a manifest's hash identifies it.
  const nextPage = createRandom(seed, podIndex, name, version, 'page').nextBoolean(0.15) && !name.startsWith('like') ? `${name}+` : undefined;
  const createDocument = body => ({ status: 200, cacheControl, nextPage, body: `${PREFIXES}${body}${nextPage ? `\n# next: ${nextPage}` : ''}` });
  if (name.includes('+')) {
    const firstName = name.replaceAll('+', '');
    if (firstName === 'blocks') return createDocument(`<blocks#it> ex:city "c${random.nextInt(0, 2)}" .`);
    if (firstName.startsWith('post')) return createDocument(`<${firstName}#it> ex:tag "t${random.nextInt(0, 3)}" ; ex:like <${pickPod()}like0#it> .`);
    return createDocument(`<profile#me> ex:post <post${random.nextInt(0, 7)}#it> ; ex:follows <${pickPod()}profile#me> .`);
  }
  if (name === 'profile') {
    return createDocument(`<#me> ex:name "${stamp}" ; ex:city "c${random.nextInt(0, 2)}" ; ex:blockList <blocks#it> ; ex:address [ ex:zip ${random.nextInt(1, 4)} ] .
${repeatText(3, 7, () => `<#me> ex:follows <${pickPod()}profile#me> .`)}
${repeatText(1, 3, () => `<#me> ex:post <post${random.nextInt(0, 5)}#it> .`)}
${repeatText(0, 1, () => `<#me> ex:post <moved${random.nextInt(0, 1)}#it> .`)}
${repeatText(0, 1, () => '<#me> rdfs:seeAlso <extra> .')}`);
  }
  if (name === 'blocks') return random.nextBoolean(0.1) ? { status: 404 } : createDocument(`<#it> ex:city "c${random.nextInt(0, 2)}" .`);
  if (name === 'extra') return createDocument(`<profile#me> ex:post <post${random.nextInt(4, 7)}#it> ; ex:nick "${stamp}" .`);
  if (name.startsWith('moved')) return { status: 302, location: `post${random.nextInt(0, 7)}` };
  if (random.nextBoolean(0.06)) return { status: 404 };
  if (name.startsWith('like')) return createDocument(`<#it> ex:stars ${random.nextInt(1, 5)} ; ex:text "${stamp}" .`);
  return createDocument(`<#it> ex:time ${random.nextInt(0, 99)} ; ex:text "${stamp}" .
${repeatText(0, 2, () => `<#it> ex:tag "t${random.nextInt(0, 3)}" .`)}
${repeatText(0, 2, () => `<#it> ex:like <${pickPod()}like${random.nextInt(0, 3)}#it> .`)}
${repeatText(0, 1, () => `<#it> ex:reply <${pickPod()}post${random.nextInt(0, 5)}#it> .`)}
${repeatText(0, 1, () => `<#it> ex:place [ ex:zip ${random.nextInt(1, 4)} ] .`)}
${repeatText(0, 1, () => `<moved${random.nextInt(0, 1)}#it> ex:time ${random.nextInt(0, 99)} ; ex:text "${stamp}" .`)}`);
}

function servePods(config) {
  const responses = [];
  const bodies = {};
  const delays = createRandom(config.seed, 'delays');
  for (const origin of config.origins) {
    function handleRequest(request, response) {
      const timeMs = performance.timeOrigin + performance.now();
      const [, pod, name] = request.url.split('/');
      const token = request.headers.authorization?.split('.')[1];
      const user = token ? JSON.parse(Buffer.from(token, 'base64url')).webid : null;
      const { status, body, cacheControl, location, nextPage } = buildResponse(config, Number(pod.slice(1)), name, user, timeMs);
      const sha256 = body && createHash('sha256').update(body).digest('hex');
      if (body) bodies[sha256] = body;
      const entry = { timeMs, url: `${new URL(origin).protocol}//${request.authority ?? request.headers.host}${request.url}`, user, status, sha256, cacheControl, location, isNoCache: request.headers['cache-control'] === 'no-cache' };
      responses.push(entry);
      setTimeout(() => {
        entry.sentAtMs = Date.now();
        response.writeHead(status, { 'content-type': 'text/turtle', ...(cacheControl && { 'cache-control': cacheControl }), ...(location && { location }),
          ...(nextPage && { link: `<${nextPage}>; rel="next"` }) }).end(body);
      }, delays.nextBoolean(0.1) ? delays.nextInt(800, 1800) : delays.nextInt(20, 400));
    }
    const server = config.tls ? createSecureServer({ ...config.tls, maxSessionMemory: 1000 }, handleRequest).on('sessionError', () => {}) : createServer(handleRequest);
    server.keepAliveTimeout = 600_000;
    server.listen({ host: '127.0.0.1', port: Number(new URL(origin).port), backlog: 8192 });
  }
  parentPort.on('message', () => parentPort.postMessage({ responses, bodies }));
}

if (!isMainThread) servePods(workerData);
