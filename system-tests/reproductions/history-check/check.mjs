// Checks a record against the promises. Usage: node check.mjs RECORD.json
import { readFileSync } from 'node:fs';
import { fileURLToPath } from 'node:url';
import { isDeepStrictEqual } from 'node:util';
import N3 from 'n3';
import oxigraph from 'oxigraph';
import { getPeakRate } from '../harness.mjs';
import { isAccessRevoked } from './pods.mjs';

const SEE_ALSO = 'http://www.w3.org/2000/01/rdf-schema#seeAlso';
const XSD_STRING = 'http://www.w3.org/2001/XMLSchema#string';
/** Tolerance between the engine's `fetchedAt` or acceptance and the pods' clock. */
const CLOCK_TOLERANCE_MS = 300;
/** The time after the loss of a zone from which the other zones must serve every call. */
const ZONE_RECOVERY_MS = 12_000;
const stripFragment = iri => iri.split('#')[0];
const omitTime = event => Object.fromEntries(Object.entries(event).filter(([name]) => name !== 'timeMs'));
const listEvents = (session, type) => session.calls.flatMap(call => call.events?.filter(event => event.type === type) ?? []);
const formatApiTerm = term => term.type === 'bnode' ? `_:${term.value}` : term.type === 'uri' ? `<${term.value}>` : `${JSON.stringify(term.value)}^^${term.datatype ?? XSD_STRING}`;
const formatRdfTerm = term => term.termType === 'BlankNode' ? `_:${term.value}` : term.termType === 'NamedNode' ? `<${term.value}>` : `${JSON.stringify(term.value)}^^${term.datatype.value}`;

function groupItems(items, getKey) {
  const groups = new Map();
  for (const item of items) (groups.get(getKey(item)) ?? groups.set(getKey(item), []).get(getKey(item))).push(item);
  return groups;
}

/** Formats rows (arrays of [variable, term]), and replaces each blank node's label by the rows in which it occurs. */
function canonicalizeRows(rows, maskedVariables = []) {
  const formatRow = (row, formatBlankNode) => row.filter(([variable]) => !maskedVariables.includes(variable))
    .map(([variable, term]) => `${variable}=${term.startsWith('_:') ? formatBlankNode(term) : term}`).sort().join(' ');
  const occurrences = groupItems(rows.flatMap(row => row.filter(([, term]) => term.startsWith('_:')).map(([, term]) => [term, formatRow(row, () => '_')])), ([term]) => term);
  return rows.map(row => formatRow(row, term => `[${occurrences.get(term).map(([, text]) => text).sort()}]`));
}

function subtractMultiset(left, right) {
  const groups = groupItems(right, item => item);
  return left.filter(item => groups.get(item)?.pop() === undefined);
}

/** Returns the triples of `body`, with the property `nextPage` if it has one. */
const parseDocument = (url, body) => Object.assign(new N3.Parser({ baseIRI: url }).parse(body), { nextPage: /# next: (.*)/.exec(body)?.[1] });

/** Returns the `changed` URLs of `session`, and their redirect targets and later pages. */
function listChangedUrls(session, entries, triplesByUrl) {
  const urls = new Set(session.body.changed);
  for (const url of urls) {
    const successor = entries.get(url)?.location ?? triplesByUrl.get(url)?.nextPage;
    if (successor) urls.add(new URL(successor, url).href);
  }
  return urls;
}

function evaluateQuery(query, triplesByUrl) {
  const lines = [];
  for (const [url, triples] of triplesByUrl) {
    for (const triple of triples) {
      const text = [triple.subject, triple.predicate, triple.object].map(term => term.termType === 'Literal' ? `${JSON.stringify(term.value)}^^<${term.datatype.value}>` : formatRdfTerm(term)).join(' ');
      lines.push(`${text} .`, `${text} <${url}> .`);
    }
  }
  const store = new oxigraph.Store();
  store.load(lines.join('\n'), { format: 'application/n-quads' });
  const results = store.query(query);
  store.free();
  if (typeof results === 'boolean') return results ? [[]] : [];
  if (results[0] instanceof Map) return results.map(solution => [...solution].map(([name, term]) => [name, formatRdfTerm(term)]));
  // Oxigraph repeats constructed triples that have a blank node.
  const triples = results.map(triple => ['subject', 'predicate', 'object'].map(name => [name, formatRdfTerm(triple[name])]));
  return [...groupItems(triples, String).values()].map(([triple]) => triple);
}

/** Returns the URLs that `chains` reach from `seedIri` through the documents read. */
function computeClosure(seedIri, chains, usesProfiles, entries, triplesByUrl) {
  const urls = new Set();
  const visited = new Set();
  const reachDocument = url => { urls.add(url); return entries.get(url)?.outcome === 'redirected' ? reachDocument(entries.get(url).location) : url; };
  /** Returns the final URLs of the document at `url` and of its later pages. */
  function reachPages(url) {
    const finalUrl = reachDocument(url);
    const nextPage = triplesByUrl.get(finalUrl)?.nextPage;
    return [finalUrl, ...(nextPage ? reachPages(new URL(nextPage, finalUrl).href) : [])];
  }
  const listObjects = (url, subject, predicate) => (triplesByUrl.get(url) ?? []).filter(triple => triple.subject.value === subject && triple.predicate.value === predicate).map(triple => triple.object.value);
  function visitTerm(term, steps, linkingUrl) {
    const key = `${term} ${steps} ${linkingUrl}`;
    if (visited.has(key)) return;
    visited.add(key);
    const ownUrls = reachPages(stripFragment(term));
    const profileUrls = usesProfiles ? ownUrls.flatMap(url => listObjects(url, term, SEE_ALSO)).flatMap(iri => reachPages(stripFragment(iri))) : [];
    if (steps.length === 0) return;
    for (const url of [linkingUrl, ...ownUrls, ...profileUrls]) {
      for (const object of listObjects(url, term, `urn:ex:${steps[0].replace('*', '')}`)) visitTerm(object, steps[0].endsWith('*') ? steps : steps.slice(1), url);
    }
  }
  for (const chain of ['', ...chains]) visitTerm(seedIri, chain.split(' ').filter(Boolean));
  return urls;
}

/** Checks the calls of a session against each other, and returns its rows by offset and its terminal event. */
function checkCalls(session, report) {
  const rows = [];
  const [accepted, ...laterAccepted] = listEvents(session, 'accepted').map(omitTime);
  if (laterAccepted.some(event => event.id !== accepted.id)) { report('P74', 'one key has two query ids'); return {}; }
  if (laterAccepted.some(event => !isDeepStrictEqual(event, accepted))) report('P63', 'the accepted events differ');
  const terminalEvents = [...listEvents(session, 'end'), ...listEvents(session, 'error')];
  const terminal = terminalEvents[0] && omitTime(terminalEvents[0]);
  if (terminalEvents.some(event => !isDeepStrictEqual(omitTime(event), terminal))) report('P12', 'the terminal events differ');
  const isFinalState = call => ['ended', 'failed'].includes(call.json?.state);
  const endedAtMs = Math.min(...terminalEvents.map(event => event.timeMs), ...session.calls.filter(isFinalState).map(call => call.endMs));
  const acceptedAtMs = Math.min(...listEvents(session, 'accepted').map(event => event.timeMs));
  const rowEvents = listEvents(session, 'row');
  if (session.gaveUp) report('P69', `no ${session.gaveUp} call succeeded within the retry duration`);
  for (const call of session.calls) {
    const name = `${call.kind} on ${call.node} at ${new Date(call.startMs).toISOString()}`;
    const callRows = call.events?.filter(event => event.type === 'row') ?? [];
    callRows.forEach((row, index) => {
      if (row.offset !== (call.offset ?? 0) + index && call.kind !== 'replayProof') report('P64', `${name} has offset ${row.offset} at index ${index}`);
      if (!isDeepStrictEqual(rows[row.offset] ??= omitTime(row), omitTime(row))) report('P64', `offset ${row.offset} changed in ${name}`);
    });
    const end = call.events?.find(event => event.type === 'end');
    if (end && call.kind !== 'replayProof' && (call.offset ?? 0) + callRows.length !== end.rowCount) report('P69', `${name} ended before or after rowCount`);
    if (end && call.events.filter(event => event.type === 'settled').length !== 1) report('R5', `${name} does not have one settled event`);
    if (call.events?.length > 0 && call.events[0].type !== 'accepted') report('P63', `${name} starts without accepted`);
    const mayBeBusy = ['submit', 'repeatKey'].includes(call.kind) && call.startMs <= acceptedAtMs;
    const expectedStatuses = { submit: [201], repeatKey: [201], resume: [200], status: [200], cancel: [200], manifest: [200, 409, 422], rows: [200, 422], otherUser: [404], otherBody: [422], replayProof: [401, 429] }[call.kind];
    if (![0, 503, ...(mayBeBusy ? [429] : []), ...expectedStatuses].includes(call.status)) {
      report({ replayProof: 'P77', otherUser: 'P86', otherBody: 'P75', repeatKey: 'P74' }[call.kind] ?? 'P69', `${name} got ${call.status} ${call.json?.detail ?? ''}`);
    }
    if (call.status === 409 && call.startMs > endedAtMs) report('P121', `${name} got not_finished after the end`);
    if (call.kind === 'cancel' && call.json?.state && !isFinalState(call)) report('P18', `${name} returned state ${call.json.state}`);
    if (call.json?.state && call.startMs > endedAtMs && !isFinalState(call)) report('P123', `${name} returned state ${call.json.state} after the end`);
    if (call.json?.state && rowEvents.some(row => row.timeMs < call.startMs && row.offset >= call.json.rowCount)) report('P123', `${name} has a rowCount below the rows received`);
    if (call.json?.state === 'ended' && terminal && (call.json.status !== terminal.status || call.json.rowCount !== terminal.rowCount)) report('P123', `${name} disagrees with end`);
  }
  for (const [, calls] of groupItems(session.calls.filter(call => call.proof && ![0, 401, 429, 503].includes(call.status)), call => call.proof)) {
    if (calls.length > 1) report('P77', 'a proof was accepted twice');
  }
  if (accepted?.previousUsed && !session.mayReuse) report('R1', 'previousUsed is true for another user, client or podCredential');
  const previewText = JSON.stringify([rowEvents, listEvents(session, 'preview')]);
  for (const [, user] of previewText.matchAll(/secret:([^"]*)/g)) if (user !== String(session.user)) { report('P81', `a row or preview has data of ${user}`); break; }
  return { rows, terminal };
}

function checkEntries(session, manifest, end, responsesByUrl, changedUrls, report) {
  const { body, user } = session;
  const submittedAtMs = session.calls[0].startMs;
  const isCancelled = session.calls.some(call => call.kind === 'cancel' || (call.kind === 'replayProof' && !call.path.includes('?')));
  const expectedReasons = ['pod_rate_limit', 'anonymous_copy', 'limit_reached', ...(isCancelled ? ['cancelled'] : []), ...(body.maxDocuments ? ['max_documents'] : [])];
  const { documents } = manifest;
  if (end.status !== (documents.some(entry => entry.reason && !entry.speculative) ? 'partial' : 'complete') || manifest.status !== end.status) report('P3', `the label ${end.status} contradicts the manifest`);
  if (documents.filter(entry => entry.outcome !== 'skipped').length > (body.maxDocuments ?? 50_000)) report('P15', 'more entries than maxDocuments');
  const byOutcome = groupItems(documents, entry => entry.outcome).set('reused', documents.filter(entry => entry.reused));
  if (Object.entries(end.counts).some(([outcome, count]) => count !== (byOutcome.get(outcome.replace('notRdf', 'not_rdf'))?.length ?? 0))) report('P12', 'counts contradict the manifest');
  for (const [reason, entries] of groupItems(documents.filter(entry => entry.reason && !expectedReasons.includes(entry.reason)), entry => entry.reason)) {
    report(reason === 'deadline' ? 'P16' : 'P10', `${entries.length} documents of working pods have reason ${reason}: ${entries[0].url} ${entries[0].detail ?? ''}`);
  }
  if (documents.some(entry => entry.reason === 'limit_reached' && !entry.speculative) && !(end.rowCount === session.oracle.limit || (session.oracle.templateName === 'ask' && end.rowCount === 1))) report('P45', 'limit_reached without a satisfied limit');
  for (const entry of documents.filter(candidate => !['skipped', 'failed'].includes(candidate.outcome))) {
    const ownResponses = (responsesByUrl.get(entry.url) ?? []).filter(response => response.user === user || (response.user === null && entry.outcome !== 'denied'));
    const isMatch = response => ({ read: response.sha256 === entry.sha256 && (response.user !== null) === (entry.access === 'credentialed'), redirected: response.status === 302 && entry.location?.endsWith(response.location) })[entry.outcome] ?? response.status === entry.httpStatus;
    const matches = ownResponses.filter(isMatch);
    if (matches.length === 0) { report('P81', `no response for this user matches ${JSON.stringify(entry)}`); continue; }
    const getLifetimeMs = response => 1000 * Math.min(Number(/max-age=(\d+)/.exec(response.cacheControl)?.[1] ?? 0), body.maxAgeSeconds ?? 60);
    if (entry.reused) {
      if (!matches.some(response => response.timeMs + 1000 * body.reuseSeconds + CLOCK_TOLERANCE_MS >= submittedAtMs)) report('R3', `${entry.url} was reused after reuseSeconds`);
      if (!matches.some(response => response.timeMs + CLOCK_TOLERANCE_MS >= Date.parse(entry.fetchedAt))) report('R3', `fetchedAt of the reused ${entry.url} is after its last arrival`);
    } else if (changedUrls.has(entry.url)) {
      if (!matches.some(response => response.isNoCache && response.timeMs + CLOCK_TOLERANCE_MS >= submittedAtMs)) report('R4', `the changed ${entry.url} had no new request with no-cache`);
    } else if (!matches.some(response => response.timeMs + getLifetimeMs(response) + CLOCK_TOLERANCE_MS >= submittedAtMs)) report('P56', `${entry.url} is stale by ${Math.round(submittedAtMs - matches.at(-1).timeMs)} ms`);
    if (entry.outcome === 'read' && !matches.some(response => response.timeMs + CLOCK_TOLERANCE_MS >= Date.parse(entry.fetchedAt))) report('P4', `fetchedAt of ${entry.url} is after its last arrival`);
    if (entry.outcome === 'read' && user && entry.access === 'anonymous' && !entry.reason && !matches.some(response => response.cacheControl?.startsWith('max-age'))) report('P59', `${entry.url} is an unshareable anonymous version`);
  }
}

/** Returns the URLs that `required` needs: the seed's document, the block list and, except under `path`, the extended profile. */
const computeRequiredUrls = ({ body, oracle }, entries, triplesByUrl) =>
  computeClosure(oracle.seedIri, body.required ? ['blockList'] : [], Boolean(body.required) && body.reachability.rule !== 'path', entries, triplesByUrl);

/** Returns whether the pods' record justifies the error `detail`: the seed's profile linked an extended one, which the user was denied. */
function isExtendedProfileDenied({ body, oracle, user, calls }, detail, responsesByUrl, bodies) {
  const profileUrl = stripFragment(oracle.seedIri);
  const extendedUrl = new URL('extra', profileUrl).href;
  const listResponses = (url, maxAgeMs) => (responsesByUrl.get(url) ?? []).filter(response => response.timeMs + maxAgeMs + CLOCK_TOLERANCE_MS >= calls[0].startMs);
  return Boolean(body.required) && body.reachability.rule !== 'path' && detail.includes(`${extendedUrl} is unavailable: `) && detail.includes('denied')
    && listResponses(profileUrl, 30_000).some(response => bodies[response.sha256].includes('rdfs:seeAlso'))
    && listResponses(extendedUrl, 0).some(response => response.user === user && [401, 403].includes(response.status));
}

/** Checks the reused entries against the request, and against the manifest of the session `previous`. */
function checkReuse(session, previous, entries, triplesByUrl, report) {
  const { body } = session;
  const submittedAtMs = session.calls[0].startMs;
  const requiredUrls = body.required ? computeRequiredUrls(session, entries, triplesByUrl) : new Set();
  const changedUrls = listChangedUrls(session, entries, triplesByUrl);
  // A previous query that still ran may have been taken over since, and then lists other versions.
  const previousEntries = previous?.calls.find(call => call.json?.documents && call.endMs < submittedAtMs)?.json.documents;
  for (const entry of [...entries.values()].filter(candidate => candidate.reused)) {
    if (!session.mayReuse || !previous?.body.retainDocuments || !listEvents(session, 'accepted')[0].previousUsed) report('R1', `${entry.url} was reused without a usable previous query`);
    if (Date.parse(entry.fetchedAt) + 1000 * body.reuseSeconds + CLOCK_TOLERANCE_MS < submittedAtMs) report('R3', `fetchedAt of ${entry.url} is older than reuseSeconds`);
    if (requiredUrls.has(entry.url) || changedUrls.has(entry.url) || entry.reason === 'anonymous_copy') report('R4', `${entry.url} is required, changed or an anonymous copy, but was reused`);
    const original = previousEntries?.find(candidate => candidate.url === entry.url);
    const fields = ['outcome', 'sha256', 'access', 'location', 'httpStatus', ...(original?.fetchedAt ? ['fetchedAt'] : [])];
    if (previousEntries && fields.some(field => original?.[field] !== entry[field])) report('R2', `the reused ${JSON.stringify(entry)} was ${JSON.stringify(original)}`);
  }
}

/** Returns a violation for each zone fault during which the other zones did not serve. */
function checkZoneFaults({ faults, sessions }) {
  const calls = sessions.flatMap(session => session.calls);
  return faults.filter(fault => fault.survivingNodes).flatMap(fault => {
    const lateCalls = calls.filter(call => fault.survivingNodes.includes(call.node) && call.startMs > fault.startMs + ZONE_RECOVERY_MS && call.endMs < fault.healedMs);
    const failedCalls = lateCalls.filter(call => call.status === 0 || call.status === 503);
    const name = `${fault.name} at ${new Date(fault.startMs).toISOString()}`;
    if (failedCalls.length > 0) return [`Z1: ${failedCalls.length} of ${lateCalls.length} calls failed in ${name}, such as ${failedCalls[0].kind}: ${failedCalls[0].json?.detail ?? failedCalls[0].error}`];
    return lateCalls.some(call => call.kind === 'submit' && call.events?.some(event => event.type === 'end')) ? [] : [`Z1: no new query ended in ${name}`];
  });
}

function checkReachability(session, manifest, entries, triplesByUrl, report) {
  const { body, oracle } = session;
  const { rule } = body.reachability;
  if (entries.size !== manifest.documents.length) report('P2', 'a URL has two entries');
  const closure = computeClosure(oracle.seedIri, oracle.chains, rule !== 'path', entries, triplesByUrl);
  const required = computeRequiredUrls(session, entries, triplesByUrl);
  const extraUrls = [...entries.keys()].filter(url => !closure.has(url) && !required.has(url));
  if (extraUrls.length > 0) report('P2', `unreachable entries: ${extraUrls.slice(0, 3)}`);
  const linkUrls = (manifest.reachability.linkQueries ?? []).flatMap(query => evaluateQuery(query, triplesByUrl)).flatMap(row => row.filter(([name]) => name === 'link')).map(([, term]) => stripFragment(term.slice(1, -1)));
  const demandedUrls = [...required, ...(rule === 'demand' ? linkUrls.filter(url => closure.has(url)) : closure)];
  const missingUrls = demandedUrls.filter(url => !entries.has(url) || entries.get(url).speculative);
  if (missingUrls.length > 0) report(rule === 'demand' ? 'P38' : 'P2', `missing or speculative entries: ${missingUrls.slice(0, 3)}`);
  if (body.required && [...required].some(url => entries.get(url)?.reason || entries.get(url)?.outcome === 'denied')) report('P20', 'a required document was not read');
  if (manifest.documents.some(entry => entry.url !== stripFragment(oracle.seedIri) && !entries.has(entry.discoveredFrom))) report('P2', 'discoveredFrom has no entry');
}

function checkRows(session, rows, end, triplesByUrl, report) {
  const { oracle } = session;
  if (rows.length !== end.rowCount || rows.includes(undefined)) return report('P69', `received ${rows.length} rows, rowCount is ${end.rowCount}`);
  const sortedRows = [];
  rows.forEach(row => sortedRows.splice(row.rank, 0, row.bindings));
  if (!oracle.order && rows.some(row => row.rank !== row.offset)) report('P65', 'rank differs from offset');
  if (session.calls.some(call => call.kind === 'rows' && call.json?.rows && !isDeepStrictEqual(call.json.rows, sortedRows))) report('P122', 'a page differs from the stream');
  if (new Set(sortedRows.map(row => row.now?.value)).size > 1) report('P47', 'NOW() has two values');
  const actual = canonicalizeRows(sortedRows.map(row => Object.entries(row).map(([name, term]) => [name, formatApiTerm(term)])), oracle.masked);
  const expected = canonicalizeRows(evaluateQuery(oracle.query, triplesByUrl), oracle.masked);
  const extraRows = subtractMultiset(actual, expected);
  if (extraRows.length > 0 || actual.length !== Math.min(expected.length, oracle.limit ?? Infinity)) {
    report('P1', `${actual.length} rows, expected ${expected.length}; extra: ${extraRows[0]}; missing: ${subtractMultiset(expected, actual)[0]}`);
  } else if (oracle.order && !isDeepStrictEqual(actual, expected)) {
    report('P65', 'the ranks give a wrong order');
  }
}

/** Returns the violations in `record`, each as a string that starts with the id of its promise. */
export function checkRecord(record) {
  const violations = [...record.clusterViolations, ...record.filesWithTokens.map(file => `P82: ${file} contains a token`)];
  violations.push(...checkZoneFaults(record));
  const responsesByUrl = groupItems(record.responses, response => response.url);
  for (const [pod, arrivals] of groupItems(record.responses, response => response.url.split('/')[3])) {
    if (getPeakRate(arrivals) > 10) violations.push(`P97: pod ${pod} got ${getPeakRate(arrivals)} requests in a second`);
  }
  for (const fault of record.faults.filter(candidate => candidate.exitedBefore.length > 0)) violations.push(`P165: ${fault.exitedBefore} exited without a signal`);
  const sessionsById = new Map(record.sessions.filter(session => session.id).map(session => [session.id, session]));
  for (const session of record.sessions) {
    const report = (promise, text) => violations.push(`${promise}: session ${session.index} (${session.oracle.templateName}, ${session.body.reachability.rule}, ${new Date(session.calls[0].startMs).toISOString()}): ${text}`);
    const { rows, terminal } = checkCalls(session, report);
    // Without `session.id`, the submission was refused and only a concurrent request with its key was accepted.
    if (!terminal || !session.id) continue;
    if (terminal.type === 'error') {
      const isExpected = terminal.code === 'required_document_unavailable'
        && (/cancelled|pod_rate_limit|anonymous_copy|max_documents/.test(terminal.detail) || isExtendedProfileDenied(session, terminal.detail, responsesByUrl, record.bodies));
      if (!isExpected || rows.length > 0) report(rows.length > 0 && isExpected ? 'P19' : 'P69', `failed after ${rows.length} rows with ${terminal.code}: ${terminal.detail}`);
      continue;
    }
    const [manifest, ...laterManifests] = session.calls.filter(call => call.json?.documents).map(call => call.json);
    if (!manifest) { report('P121', 'no manifest'); continue; }
    if (laterManifests.some(other => !isDeepStrictEqual(other, manifest))) report('P121', 'the manifests differ');
    const entries = new Map(manifest.documents.map(entry => [entry.url, entry]));
    const triplesByUrl = new Map(manifest.documents.filter(entry => entry.outcome === 'read').map(entry => [entry.url, parseDocument(entry.url, record.bodies[entry.sha256] ?? '')]));
    checkEntries(session, manifest, terminal, responsesByUrl, listChangedUrls(session, entries, triplesByUrl), report);
    checkReachability(session, manifest, entries, triplesByUrl, report);
    checkReuse(session, sessionsById.get(session.body.previous), entries, triplesByUrl, report);
    checkRows(session, rows, terminal, triplesByUrl, report);
  }
  return violations;
}

/** Counts the entries that were `read` in a previous query and are `denied` in its successor, or were reused there although the pod would have denied them. */
function countRevocations({ options, sessions, responses }) {
  const listEntries = session => session?.calls.find(call => call.json?.documents)?.json.documents ?? [];
  const deniedUrls = new Set(responses.filter(response => [401, 403].includes(response.status)).map(response => response.url));
  const counts = { denied: 0, reused: 0 };
  for (const session of sessions.filter(candidate => candidate.mayReuse)) {
    const readUrls = new Set(listEntries(sessions.find(other => other.id === session.body.previous)).filter(entry => entry.outcome === 'read').map(entry => entry.url));
    for (const entry of listEntries(session).filter(candidate => readUrls.has(candidate.url) && deniedUrls.has(candidate.url))) {
      const [pod, name] = entry.url.split('/').slice(3);
      if (entry.outcome === 'denied') counts.denied++;
      else if (entry.reused && isAccessRevoked(options.seed, Number(pod.slice(1)), name, session.user, session.calls[0].startMs)) counts.reused++;
    }
  }
  return counts;
}

export function summarizeRecord({ options, sessions, faults, responses }) {
  const countBy = (items, getKey) => Object.fromEntries([...groupItems(items, getKey)].map(([key, group]) => [key, group.length]).sort());
  const isCut = call => call.events && call.error !== 'closed' && !call.events.some(event => event.type === 'end' || event.type === 'error');
  const cutSessions = sessions.filter(session => session.calls.some(isCut));
  return JSON.stringify({
    faultCount: faults.length, podRequestCount: responses.length, cutCount: cutSessions.length,
    cutAfterRowsCount: cutSessions.filter(session => session.calls.some(call => isCut(call) && call.events.some(event => event.type === 'row'))).length,
    previousUsed: countBy(sessions.filter(session => session.id && session.body.previous), session => `${session.mayReuse ? 'allowed' : 'forbidden'} ${listEvents(session, 'accepted')[0].previousUsed}`),
    reusedCount: sessions.reduce((count, session) => count + (listEvents(session, 'end')[0]?.counts.reused ?? 0), 0),
    revocations: countRevocations({ options, sessions, responses }),
    outcomes: countBy(sessions, session => listEvents(session, 'end')[0]?.status ?? listEvents(session, 'error')[0]?.code ?? (session.id ? 'unfinished' : 'refused')),
    calls: countBy(sessions.flatMap(session => session.calls), call => `${call.kind} ${call.status}`),
  });
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  const record = JSON.parse(readFileSync(process.argv[2]));
  const violations = checkRecord(record);
  console.log([summarizeRecord(record), ...violations].join('\n'));
  process.exitCode = violations.length > 0 ? 1 : 0;
}
