// Six fixed bugs that module tests cover, checked together on one cluster. Release 0.3.0 shows all six.
import { readFileSync } from 'node:fs';
import * as h from './harness.mjs';
import { createRange } from './guards-support.mjs';

const ORIGIN = h.getPodOrigin();
const STREAMS = 'https://www.w3.org/ns/activitystreams';
const PREFIXES = `PREFIX sn: <https://social.example/ns#> PREFIX dc: <http://purl.org/dc/terms/> PREFIX ldp: <http://www.w3.org/ns/ldp#>
  PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> PREFIX rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#>\n`;
const USER_COUNT = 120;
const USERS_PER_SECOND = 30;
const TURTLE = {
  '/me/card': '<#me> sn:follows </friend/card#me> ; sn:blockList <blocks#list> .',
  '/me/blocks': '<#list> sn:blocks </stranger/card#me> .',
  '/list/items': '<#a> <urn:items> (1 2) .',
  '/public/note': '<#it> <urn:x:name> "A" .',
  ...Object.fromEntries(['friend', 'stranger'].flatMap(pod => [
    [`/${pod}/card`, '<#me> sn:posts <posts/> .'],
    [`/${pod}/posts/`, '<> ldp:contains <1> . <1> dc:modified "2020-01-01T00:00:00Z"^^xsd:dateTime .'],
    [`/${pod}/posts/1`, '<> sn:text "A" .'],
  ])),
};

function handleRequest({ url, headers }, response) {
  const sendJson = (contentType, value, fields = {}) => response.writeHead(200, { 'content-type': contentType, ...fields }).end(JSON.stringify(value));
  const note = { id: ORIGIN + url, type: 'Note', content: 'A' };
  if (url === '/public/note' && headers.authorization) return response.writeHead(401).end();
  if (TURTLE[url]) return h.sendTurtle(response, PREFIXES + TURTLE[url]);
  if (url === '/streams/explicit') return sendJson('application/ld+json', { '@context': STREAMS, ...note });
  if (url === '/streams/implicit') return sendJson('application/activity+json', note);
  if (url === '/streams/by-type' || url === '/streams/by-profile') {
    return headers.accept.includes(url.endsWith('type') ? 'application/activity+json' : `profile="${STREAMS}"`)
      ? sendJson('application/ld+json', { '@id': note.id, [`${STREAMS}#content`]: 'A' })
      : response.writeHead(200, { 'content-type': 'text/html' }).end('<p>A');
  }
  if (url === '/shared/context') {
    return headers['if-none-match'] ? response.writeHead(304, { etag: '"1"' }).end() : sendJson('application/ld+json', { '@context': { name: 'urn:x:name' } }, { etag: '"1"' });
  }
  return url.startsWith('/user') ? sendJson('application/ld+json', { '@context': '/shared/context', '@id': '#it', name: 'A' }) : response.writeHead(404).end();
}

await h.runScenario(async () => {
  const { mintToken } = await h.startIssuer();
  const server = await h.startServer(ORIGIN, handleRequest);
  const { nodes } = await h.startCluster({ hasIssuer: true, heap: '768m', warmUp: '15s' });
  const token = mintToken(`${ORIGIN}/me/card#me`);
  const violations = [];
  function checkValue(name, actual, expected) {
    console.log(`${name}: ${actual}`);
    if (actual !== expected) violations.push(`${name}: expected ${expected}, got ${actual}`);
  }
  const describeResult = ({ end, rows, status }) => `${end?.status ?? status} with ${rows.length} rows`;
  const listArrivals = prefix => server.arrivals.filter(arrival => arrival.url.startsWith(prefix));

  const createTime = year => ({ type: 'literal', value: `${year}-01-01T00:00:00Z`, datatype: 'http://www.w3.org/2001/XMLSchema#dateTime' });
  const feed = await h.runQuery(nodes[0], {
    query: readFileSync(new URL('../../examples/queries/feed.rq', import.meta.url), 'utf8'),
    parameters: { me: { type: 'uri', value: `${ORIGIN}/me/card#me` }, since: createTime(2000), until: createTime(2100), lastPost: { type: 'literal', value: '' } },
    reachability: { rule: 'demand' },
  }, { token });
  checkValue('feed', describeResult(feed), 'complete with 1 rows');
  checkValue('requests to the blocked user', listArrivals('/stranger/').length, 0);

  const list = await h.runQuery(nodes[1], { query: `${PREFIXES} SELECT * { <${ORIGIN}/list/items#a> <urn:items>/rdf:rest*/rdf:first ?item }` }, { token });
  checkValue('collection', describeResult(list), 'complete with 2 rows');

  for (const name of ['by-type', 'by-profile', 'explicit', 'implicit']) {
    const note = await h.runQuery(nodes[2], { query: `SELECT * { <${ORIGIN}/streams/${name}> <${STREAMS}#content> ?content }` }, { token });
    checkValue(`Activity Streams, ${name}`, describeResult(note), 'complete with 1 rows');
  }

  const publicNote = await h.runQuery(nodes[0], { query: `SELECT * { <${ORIGIN}/public/note#it> <urn:x:name> ?name }` }, { token });
  const [entry] = (await h.getManifest(nodes[0], publicNote.id, { token })).documents;
  checkValue('401 to any token', `${describeResult(publicNote)}, ${entry.reason}`, 'partial with 1 rows, anonymous_copy');

  const profiles = await Promise.all(createRange(USER_COUNT, async index => {
    await h.sleep(1000 * index / USERS_PER_SECOND);
    const webId = `${ORIGIN}/user${index}/card#it`;
    return h.runQuery(nodes[index % nodes.length], { query: `SELECT * { <${webId}> <urn:x:name> ?name }` }, { token: mintToken(webId) });
  }));
  const contextRequests = listArrivals('/shared/');
  console.log(`the context got ${contextRequests.length} requests, at most ${h.getPeakRate(contextRequests)} in a second`);
  checkValue('users with a complete row', profiles.filter(profile => describeResult(profile) === 'complete with 1 rows').length, USER_COUNT);
  checkValue('context requests with a token', contextRequests.filter(arrival => arrival.headers.authorization).length, 0);
  return violations;
});
