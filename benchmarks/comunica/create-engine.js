// Compiles Comunica's Solid configuration, tuned for link traversal, into target/WORKLOAD-engine.cjs.
import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";

const MODULES = join(import.meta.dirname, "node_modules");
const COMPILER = join(MODULES, ".bin", "comunica-compile-config");
const PACKAGES_BY_PREFIX = {
  ccqs: "config-query-sparql",
  ccqss: "config-query-sparql-solid",
  ccqslt: "config-query-sparql-link-traversal",
};

/**
 * Bind joins rescan the store per binding, hash joins block, describedby links double the requests, and pruning drops
 * the alternatives that the seed does not match.
 */
const REMOVED_ACTORS =
  /#(inner-multi-bind|inner-hash-def|inner-hash-undef|optional-bind|links-describedby|prune-empty-source-operations)$/;

function flattenConfig(reference) {
  const [prefix, path] = reference.split(":");
  const config = JSON.parse(readFileSync(join(MODULES, "@comunica", PACKAGES_BY_PREFIX[prefix], path), "utf8"));
  const { import: imports = [], ...body } = config;
  return [body, ...[imports].flat().flatMap(flattenConfig)];
}

/** Serializes `parts` with each actor replaced by the result of `adaptActor`, or removed if that is undefined. */
function serializeConfig(parts, adaptActor) {
  return JSON.stringify(parts, (key, value) =>
    key === "actors" || key === "beforeActors" ? [value].flat().flatMap((actor) => adaptActor(actor) ?? []) : value,
  );
}

function tuneActor(actor, maxIterators) {
  if (REMOVED_ACTORS.test(actor["@id"])) return undefined;
  if (actor["@type"] === "ActorQuerySourceIdentifyHypermedia") return { ...actor, maxIterators, cacheSize: 1e5 };
  return actor;
}

/** The requests that wait for one pod's permits must not occupy all iterators. */
function tuneSolidActor(actor) {
  return tuneActor(actor, 4096);
}

/** Comunica's default rule would follow every liker's posts, and so reach the whole network. */
function tuneHomepageActor(actor) {
  if (actor["@id"].endsWith("#predicates-common")) {
    return { ...actor, predicateRegexes: ["^https://social.example/ns#(follows|post|like|comment)$"] };
  }
  return /:extract-links\/actors#(?!quad-pattern-query)/.test(actor["@id"]) ? undefined : tuneActor(actor, 256);
}

const outputDirectory = join(import.meta.dirname, "target");
mkdirSync(outputDirectory, { recursive: true });
const parts = flattenConfig("ccqslt:config/config-solid-default.json");
for (const [workload, adaptActor] of Object.entries({ solidbench: tuneSolidActor, homepage: tuneHomepageActor })) {
  const configFile = join(outputDirectory, `${workload}-config.json`);
  writeFileSync(configFile, serializeConfig(parts, adaptActor));
  const source = execFileSync(
    process.execPath,
    ["--require=../../system-tests/interop/loopback-only.cjs", COMPILER, configFile],
    {
      cwd: import.meta.dirname,
    },
  );
  writeFileSync(join(outputDirectory, `${workload}-engine.cjs`), source);
}
