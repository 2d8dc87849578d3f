// Runs queries on Comunica, in the protocol that engine-process.js describes.
import { createRequire } from "node:module";
import { createInterface } from "node:readline";
import { ActorExtractLinksQuadPatternQuery } from "@comunica/actor-extract-links-quad-pattern-query";
import { QueryEngineBase } from "@comunica/actor-init-query";
import { translate } from "sparqlalgebrajs";
import { PodLimiter } from "./pod-limiter.js";

const MAX_REDIRECT_COUNT = 10;
const settings = JSON.parse(process.argv[2]);
const origins = new Set(settings.origins);
const limiter = new PodLimiter(settings.podPath, settings.requestRate);

async function fetchFromSimulator(url, init, token) {
  const headers = new Headers(init?.headers);
  if (token) headers.set("Authorization", `Bearer ${token}`);
  for (let redirectCount = 0; redirectCount <= MAX_REDIRECT_COUNT; redirectCount++) {
    if (!origins.has(url.origin)) throw new Error(`${url.origin} is not an origin of the simulator`);
    const response = await limiter.fetch(url, { ...init, headers, redirect: "manual" });
    if (!response.headers.has("Location")) return response;
    await response.arrayBuffer();
    url = new URL(response.headers.get("Location"), url);
  }
  throw new Error(`more than ${MAX_REDIRECT_COUNT} redirects lead to ${url}`);
}

/** Makes the pattern extractor follow the viewer's follow lists and nothing else, which no configuration can express. */
function restrictPatternExtractor(webId) {
  const operation = translate(`SELECT * { <${webId}> <https://social.example/ns#followList> ?list }`);
  ActorExtractLinksQuadPatternQuery.getCurrentQuery = () => operation;
}

async function runQuery(engine, query) {
  if (settings.workload === "homepage") restrictPatternExtractor(query.seed);
  await engine.invalidateHttpCache();
  const rows = await engine.queryBindings(query.sparql, {
    // Given a fragment, Comunica reads the seed twice and repeats rows.
    sources: [query.seed.split("#")[0]],
    lenient: true,
    fetch: (input, init) => fetchFromSimulator(new URL(input.url ?? input), init, query.token),
  });
  rows.on("data", (row) => {
    const bindings = Object.fromEntries([...row].map(([variable, term]) => [variable.value, { value: term.value }]));
    console.log(JSON.stringify({ type: "row", bindings }));
  });
  rows.on("end", () => console.log(JSON.stringify({ type: "end" })));
}

if (settings.workload) await import("./join-tuning.js");
const engineModule = settings.workload
  ? `./target/${settings.workload}-engine.cjs`
  : "@comunica/query-sparql-link-traversal-solid/engine-default.js";
const engine = new QueryEngineBase(createRequire(import.meta.url)(engineModule)());
console.log(JSON.stringify({ type: "ready" }));
for await (const line of createInterface({ input: process.stdin })) await runQuery(engine, JSON.parse(line));
process.exit();
