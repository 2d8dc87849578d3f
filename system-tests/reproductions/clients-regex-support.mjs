// Shared by the clients-regex-*.mjs scripts.
import * as h from './harness.mjs';

export const LATIN = 'abcdefghijklmnopqrstuvwxyz';
export const CYRILLIC = 'абвгдежзиклмнопрстуфхцчшыэюя';

let randomState = 1;
const getRandomInteger = bound => (randomState = (randomState * 48271) % 2147483647) % bound;
export const createWord = (alphabet, length) => Array.from({ length }, () => alphabet[getRandomInteger(alphabet.length)]).join('');

/** Returns one line of random words with at least `length` characters. */
export function createText(alphabet, length) {
  let text = '';
  while (text.length < length) text += `${createWord(alphabet, 2 + getRandomInteger(6))} `;
  return text;
}

/** Starts a pod and one node. Returns a function that evaluates `expression` with `?text` bound to a post of that pod. */
export async function startEvaluator() {
  const origin = h.getPodOrigin();
  const posts = [];
  await h.startServer(origin, (request, response) =>
    h.sendTurtle(response, `<#it> <urn:x:text> ${JSON.stringify(posts[request.url.split('/')[1]])} .`));
  const [node] = (await h.startCluster({ nodeCount: 1 })).nodes;
  return async (expression, text) => {
    const seeds = [`${origin}/${posts.push(text) - 1}/post`];
    const result = await h.runQuery(node, { query: `SELECT ?value { ?post <urn:x:text> ?text BIND(${expression} AS ?value) }`, seeds, reachability: { rule: 'none' } });
    if (!result.failure && (result.end?.status !== 'complete' || result.rows.length !== 1)) throw new Error(`expected one row or an error event, got ${result.text.slice(0, 300)}`);
    return { value: result.rows[0]?.bindings.value?.value, failure: result.failure };
  };
}
