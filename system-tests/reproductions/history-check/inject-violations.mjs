// Tests the checker: injects one violation at a time into a record, and expects a new report of its promise.
// Usage: node inject-violations.mjs RECORD.json
import { readFileSync } from 'node:fs';
import { checkRecord } from './check.mjs';

const original = JSON.parse(readFileSync(process.argv[2]));
const listEvents = (session, type) => session.calls.flatMap(call => call.events?.filter(event => event.type === type) ?? []);
const listManifests = session => session.calls.filter(call => call.json?.documents).map(call => call.json);
const findCall = (session, kind) => session.calls.findLast(call => call.kind === kind && call.status !== 0 && call.status !== 503);
const editRows = (session, offset, edit) => listEvents(session, 'row').filter(row => row.offset === offset).forEach(edit);
const editEntries = (session, edit) => listManifests(session).forEach(manifest => edit(manifest.documents));

const INJECTIONS = [
  ['P64', 'a row differs in one stream', session => { listEvents(session, 'row').at(-1).bindings.x.value = 'other'; }],
  ['P64', 'a stream repeats a row', session => { const { events } = findCall(session, 'repeatKey'); events.splice(1, 0, events.find(event => event.type === 'row')); }],
  ['P69', 'a stream omits its last row', session => { const { events } = findCall(session, 'repeatKey'); events.splice(events.findLastIndex(event => event.type === 'row'), 1); }],
  ['P1', 'a row is not in the documents', session => editRows(session, 0, row => { row.bindings.x.value = 'other'; })],
  ['P65', 'a rank is wrong', session => editRows(session, 1, row => { row.rank = 1 - row.rank; })],
  ['P81', 'a row has data of another user', session => editRows(session, 0, row => { row.bindings.x.value = 'secret:other'; })],
  ['P81', 'an entry has a version that the user did not get', session => editEntries(session, entries => { entries[0].sha256 = '0'; })],
  ['P2', 'an entry is missing', session => editEntries(session, entries => entries.pop())],
  ['P3', 'a complete answer has a skipped entry', session => editEntries(session, entries => Object.assign(entries.at(-1), { outcome: 'skipped', reason: 'pod_rate_limit' }))],
  ['P10', 'a working pod is listed as failed', session => editEntries(session, entries => Object.assign(entries.at(-1), { outcome: 'failed', reason: 'timeout' }))],
  ['P56', 'all responses are old', (session, record) => record.responses.forEach(response => { response.timeMs -= 100_000; })],
  ['P74', 'a repeated key starts another query', session => { findCall(session, 'repeatKey').events[0].id = 'other'; }],
  ['P75', 'another body is accepted', session => { findCall(session, 'otherBody').status = 201; }],
  ['P77', 'a proof is accepted twice', session => session.calls.push({ ...findCall(session, 'status'), kind: 'replayProof' })],
  ['P86', 'another user reads the query', session => { findCall(session, 'otherUser').status = 200; }],
  ['P69', 'the query is lost', session => Object.assign(findCall(session, 'resume'), { status: 404, events: undefined })],
  ['P122', 'a page is in another order', session => findCall(session, 'rows').json.rows.reverse()],
  ['P123', 'an ended query is running', session => { findCall(session, 'status').json.state = 'running'; }],
  ['P97', 'a pod gets 11 requests at once', (session, record) => record.responses.push(...Array(11).fill(record.responses[0]))],
];

/** These apply to a successor that reused documents. */
const REUSE_INJECTIONS = [
  ['R1', 'another user reuses documents', session => { session.mayReuse = false; }],
  ['R2', 'reuse prolongs a document', session => editEntries(session, entries => { entries.find(entry => entry.reused && entry.outcome === 'read').fetchedAt = new Date(session.calls[0].startMs).toISOString(); })],
  ['R3', 'a reused document is too old', session => { session.body.reuseSeconds = 0; }],
  ['R4', 'a changed document is reused', session => { session.body.changed = listManifests(session)[0].documents.map(entry => entry.url); }],
  ['R5', 'a stream lacks settled', session => session.calls.forEach(call => { call.events &&= call.events.filter(event => event.type !== 'settled'); })],
];

/** These apply to a successor that was denied a document that its previous query had read. */
const REVOCATION_INJECTIONS = [
  ['P56', 'a revoked document is read without a request', (session, record) => restoreRevokedEntry(session, record, {})],
  ['R3', 'a revoked document is reused after reuseSeconds', (session, record) => { session.body.reuseSeconds = 0; restoreRevokedEntry(session, record, { reused: true }); }],
];

/** Returns the previous query's `read` entry of a document that `session` was denied, if that entry can be neither fresh nor changed. */
function findRevokedEntry(session, record) {
  const previous = record.sessions.find(other => other.id && other.id === session.body.previous);
  const isRevoked = entry => listManifests(session)[0]?.documents.some(other => other.url === entry.url && other.outcome === 'denied');
  const isExpired = entry => record.responses.every(response => response.url !== entry.url || response.status !== 200 || (response.cacheControl === 'private' && response.timeMs + 1000 < session.calls[0].startMs));
  return previous && session.mayReuse && !session.body.changed && listManifests(previous)[0]?.documents.find(entry => entry.outcome === 'read' && isRevoked(entry) && isExpired(entry));
}

function restoreRevokedEntry(session, record, changes) {
  const entry = { ...findRevokedEntry(session, record), reused: undefined, ...changes };
  editEntries(session, entries => entries.splice(entries.findIndex(other => other.url === entry.url), 1, entry));
}

const isDenied = session => listEvents(session, 'error')[0]?.detail.includes('denied');
/** These apply to a query that failed because its extended profile was denied. */
const DENIAL_INJECTIONS = [
  ['P69', 'a readable extended profile fails the query', (session, record) => record.responses.forEach(response => { response.status = 200; })],
  ['P69', 'a query without required fails', session => { delete session.body.required; }],
];

const hasDeniedProfile = session => session.body.reachability.rule === 'query' && !session.body.required
  && listManifests(session)[0]?.documents.some(entry => entry.outcome === 'denied' && entry.url === new URL('extra', session.oracle.seedIri).href);
const isRanked = session => session.oracle.templateName === 'ranked' && session.body.reachability.rule === 'query' && session.key && !session.body.previous
  && listEvents(session, 'end')[0]?.status === 'complete' && listEvents(session, 'end')[0].rowCount > 3;
const hasReused = session => String(session.index).endsWith('b') && listManifests(session)[0]?.documents.some(entry => entry.reused && entry.outcome === 'read');

for (const [isTarget, injections] of [[isRanked, INJECTIONS], [hasReused, REUSE_INJECTIONS], [isDenied, DENIAL_INJECTIONS],
  [session => findRevokedEntry(session, original), REVOCATION_INJECTIONS],
  [hasDeniedProfile, [['P20', 'a required query ends without its extended profile', session => { session.body.required = 'ex:blockList'; }]]]]) {
  const target = original.sessions.find(isTarget);
  const baseRecord = { ...original, faults: [], sessions: [target, ...original.sessions.filter(session => session.id && session.id === target.body.previous)] };
  const baseViolations = checkRecord(baseRecord);
  for (const [promise, description, injectViolation] of injections) {
    const record = structuredClone(baseRecord);
    injectViolation(record.sessions[0], record);
    const isReported = checkRecord(record).some(violation => violation.startsWith(`${promise}:`) && !baseViolations.includes(violation));
    console.log(`${isReported ? 'reported' : 'MISSED'} ${promise}: ${description}`);
    if (!isReported) process.exitCode = 1;
  }
}
