// Query templates. `chains` lists the predicate sequences whose end terms the rule fetches; "reply*" repeats a step.
// `order` is a total order on the projected rows, `masked` lists nondeterministic variables, and `limit` is an unordered LIMIT.
const PREFIX = 'PREFIX ex: <urn:ex:> ';
const FEED = '?me ex:follows ?f . ?f ex:post ?p . ?p ex:time ?t ; ex:text ?x .';
const POSTS = ['follows post'];
const LIKES = ['follows post like'];

const TEMPLATES = {
  name: { text: 'SELECT ?n { ?me ex:name ?n }', chains: [] },
  feed: { text: `SELECT ?p ?t ?x { ${FEED} }`, chains: POSTS },
  duplicates: { text: `SELECT ?g { ${FEED} ?p ex:tag ?g }`, chains: POSTS },
  ranked: { text: `SELECT ?p ?t ?x { ${FEED} } ORDER BY DESC(?t) ?x ?p`, chains: POSTS, order: true },
  hiddenKey: { text: `SELECT ?x { ${FEED} } ORDER BY (?t * 2) ?x`, chains: POSTS, order: true },
  hiddenDuplicates: { text: `SELECT ?g { ${FEED} ?p ex:tag ?g } ORDER BY ?t ?g`, chains: POSTS, order: true },
  topK: { text: `SELECT ?p ?t ?x { ${FEED} } ORDER BY DESC(?t) ?x ?p LIMIT 5`, chains: POSTS, order: true },
  topKLikes: { text: `SELECT ?t ?x ?s { ${FEED} ?p ex:like ?l . ?l ex:stars ?s } ORDER BY DESC(?t) ?x ?s LIMIT 4`, chains: LIKES, order: true },
  limit: { text: `SELECT ?p ?x { ${FEED} }`, chains: POSTS, limit: 9 },
  distinctLimit: { text: `SELECT DISTINCT ?t { ${FEED} }`, chains: POSTS, limit: 10 },
  distinct: { text: `SELECT DISTINCT ?c ?g { ${FEED} ?f ex:city ?c . ?p ex:tag ?g } ORDER BY ?g ?c`, chains: POSTS, order: true },
  optional: { text: `SELECT ?x ?s ?y { ${FEED} OPTIONAL { ?p ex:like ?l . ?l ex:stars ?s ; ex:text ?y } }`, chains: LIKES },
  graphOptional: { text: 'SELECT ?d ?x ?g { ?me ex:follows ?f . ?f ex:post ?p . GRAPH ?d { ?p ex:text ?x OPTIONAL { ?p ex:tag ?g } } }', chains: POSTS },
  exists: { text: `SELECT ?x { ${FEED} FILTER EXISTS { ?p ex:like ?l . ?l ex:stars ?s FILTER(?s > 1) } }`, chains: LIKES },
  existsValue: { text: `SELECT ?x ?e { ${FEED} BIND(EXISTS { ?p ex:like ?l . ?l ex:stars ?s } AS ?e) }`, chains: LIKES },
  minus: { text: `SELECT ?x { ${FEED} MINUS { ?p ex:tag "t1" } }`, chains: POSTS },
  union: { text: 'SELECT ?x { ?me ex:follows ?f { ?f ex:nick ?x } UNION { ?f ex:post ?p . ?p ex:text ?x } }', chains: POSTS },
  subquery: { text: `SELECT ?n ?g { ?f ex:name ?n { SELECT DISTINCT ?f ?g { ${FEED} ?p ex:tag ?g } } }`, chains: POSTS },
  aggregate: { text: `SELECT ?f (COUNT(*) AS ?n) (MAX(?t) AS ?m) { ${FEED} } GROUP BY ?f`, chains: POSTS },
  filter: { text: `SELECT ?x ?y { ${FEED} ?f ex:city ?c . ?p ex:like ?l . ?l ex:text ?y FILTER(?t > 30 && ?c != "c0") }`, chains: LIKES },
  closure: { text: 'SELECT ?p ?r ?x { ?me ex:follows ?f . ?f ex:post ?p . ?p ex:reply* ?r . ?r ex:text ?x }', chains: ['follows post reply*'] },
  blankNodes: { text: `SELECT ?b ?z ?a { ${FEED} ?p ex:place ?b . ?b ex:zip ?z . ?f ex:address ?a }`, chains: POSTS },
  construct: { text: `CONSTRUCT { [] ex:tag ?g ; ex:by ?f . ?f ex:at ?a } { ${FEED} ?p ex:tag ?g . ?f ex:address ?a }`, chains: POSTS },
  now: { text: `SELECT ?x (NOW() AS ?now) { ${FEED} }`, chains: POSTS, masked: ['now'] },
  random: { text: `SELECT ?x (RAND() AS ?r) (STRUUID() AS ?u) { ${FEED} }`, chains: POSTS, masked: ['r', 'u'] },
  ask: { text: `ASK { ${FEED} FILTER(?t > 92) }`, chains: POSTS },
  blocked: { text: `SELECT ?x { ${FEED} ?f ex:city ?c FILTER NOT EXISTS { ?me ex:blockList ?b . ?b ex:city ?c } }`, chains: ['follows post', 'blockList'] },
  wide: { text: 'SELECT ?h ?p ?x { ?me ex:follows ?f . ?f ex:follows ?h . ?h ex:post ?p . ?p ex:text ?x }', chains: ['follows follows post'] },
};

/** Returns a request body, and the `oracle` data with which the checker evaluates it. */
export function generateQuery(random, seedIri, templateName = random.pickItem(Object.keys(TEMPLATES))) {
  const { text, chains, ...template } = TEMPLATES[templateName];
  const oracleQuery = PREFIX + text.replaceAll('?me', `<${seedIri}>`);
  const hasParameter = random.nextBoolean(0.3);
  const rule = chains.length === 0 ? 'query' : random.pickItem(['query', 'query', 'demand', 'demand', 'path']);
  const path = chains.map(chain => chain.split(' ').map(step => `ex:${step}`).join('/')).join('|');
  const body = {
    query: (hasParameter ? PREFIX + text : oracleQuery) + (template.limit ? ` LIMIT ${template.limit}` : ''),
    ...(hasParameter && { parameters: { me: { type: 'uri', value: seedIri } } }),
    reachability: { rule, ...(rule === 'path' && { path }) },
    timeoutMs: 20_000,
    ...(random.nextBoolean(0.05) && { priority: 'batch' }),
    ...(random.nextBoolean(0.7) && { retainDocuments: true }),
    ...(random.nextBoolean(0.25) && { required: 'ex:blockList' }),
    ...(random.nextBoolean(0.15) && { maxDocuments: random.nextInt(8, 40) }),
    ...(random.nextBoolean(0.3) && { maxAgeSeconds: random.pickItem([0, 1, 5]) }),
  };
  return { body, oracle: { templateName, query: oracleQuery, seedIri, chains, ...template } };
}

/** As `generateQuery`, for a query that starts from the session `previous`, of whose documents `urls` are known. */
export function generateSuccessor(random, previous, urls) {
  const { body, oracle } = generateQuery(random, previous.oracle.seedIri, random.nextBoolean(0.6) ? previous.oracle.templateName : undefined);
  const pickUrls = probability => urls.filter(() => random.nextBoolean(probability));
  Object.assign(body, {
    previous: previous.id,
    reuseSeconds: random.pickItem([0, 4, 30, 120, 120]),
    ...(random.nextBoolean(0.4) && { changed: pickUrls(0.15) }),
    ...(random.nextBoolean(0.2) && { prefetch: pickUrls(0.5) }),
  });
  return { body, oracle };
}
