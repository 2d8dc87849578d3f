// Promise P57 and docs/apps/examples.md: the first page, its next pages and a refresh together show every post.
// Trigger: Bob posts after his container was read and before Carol posts, whose container is read later by the same query.
// With CONTROL=1, both post after the first page has ended.
import { readFileSync } from 'node:fs';
import { createRequire } from 'node:module';
import { resolve } from 'node:path';
import * as h from './harness.mjs';
import * as support from './clients-support.mjs';

await h.runScenario(async () => {
  const origin = h.getPodOrigin();
  const prefixes = 'PREFIX sn: <https://social.example/ns#> PREFIX ldp: <http://www.w3.org/ns/ldp#> PREFIX dc: <http://purl.org/dc/terms/>\n';
  const timesByAuthor = { bob: ['2026-01-01T00:00:00Z'], carol: ['2026-01-01T00:00:01Z'] };
  const addPost = author => timesByAuthor[author].push(new Date().toISOString());
  let posting;
  const writePosts = () => (posting ??= h.sleep(200).then(() => addPost('bob')).then(() => h.sleep(200)).then(() => addPost('carol')));
  let markBobListed;
  const bobListed = new Promise(resolve => { markBobListed = resolve; });
  await h.startServer(origin, async (request, response) => {
    const [, author, name, index] = request.url.split('/');
    if (author === 'alice') return h.sendTurtle(response, `${prefixes}<#me> sn:follows </bob/card#me>, </carol/card#me> .`);
    if (name === 'card') {
      // Carol's pod is 400 ms slower than Bob's, and both post meanwhile.
      if (author === 'carol' && !h.IS_CONTROL) await bobListed.then(writePosts);
      return h.sendTurtle(response, `${prefixes}<#me> sn:posts <posts/> .`);
    }
    if (index !== '') return h.sendTurtle(response, `${prefixes}<> sn:text "${author} ${index}" .`);
    h.sendTurtle(response, prefixes + timesByAuthor[author]
      .map((time, member) => `<> ldp:contains <${member}> . <${member}> dc:modified "${time}"^^<http://www.w3.org/2001/XMLSchema#dateTime> .`).join('\n'));
    if (author === 'bob') markBobListed();
  });
  const [node] = (await h.startCluster()).nodes;
  // Runs the TypeScript block of docs/apps/examples.md itself. With CONTROL=1, the posts are written after its first query.
  const { LtqClient } = await support.importWorkspace('typescript');
  const { transformSync } = createRequire(resolve('clients/package.json'))('esbuild');
  const example = /```ts\n(.*?)```/s.exec(readFileSync('docs/apps/examples.md', 'utf8'))[1];
  const client = { streamQuery: request => ({ async collectResult() {
    const result = await new LtqClient({ servers: [node.url] }).streamQuery(request).collectResult();
    if (result.status !== 'complete') throw new Error(`expected a complete answer, got ${JSON.stringify(result.reasons)}`);
    await writePosts();
    return result;
  } }) };
  const runExample = new (async () => {}).constructor('client', 'feedQuery', 'webId', `${transformSync(example, { loader: 'ts' }).code}
    return { page: page.rows, nextPage: nextPage.rows, refresh: refreshedRows };`);
  const { page, nextPage, refresh } = await runExample(client, readFileSync('examples/queries/feed.rq', 'utf8'), `${origin}/alice/card#me`);
  const listTexts = rows => rows.map(row => row.text.value);
  console.log({ page: listTexts(page), nextPage: listTexts(nextPage), refresh: listTexts(refresh) });
  const shownTexts = listTexts([...page, ...nextPage, ...refresh]);
  return ['bob 0', 'bob 1', 'carol 0', 'carol 1'].filter(text => !shownTexts.includes(text))
    .map(text => `the post "${text}" is in neither page nor in the refresh, although all three answers are complete`);
});
