// Runs ltq and Comunica alternately and prints one tab-separated line per measurement. See docs/comparison.md.
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { basename } from "node:path";
import { setTimeout } from "node:timers/promises";
import { parseArgs } from "node:util";
import {
  createCachedEmbeddedEngine,
  createCommandEngine,
  createComunicaEngine,
  createEmbeddedEngine,
  createJavaCommand,
} from "./commands.js";
import { EngineProcess } from "./engine-process.js";
import { startSimulator } from "./simulator.js";

const COLUMNS = [
  "run",
  "engine",
  "query",
  "readySeconds",
  "firstRowSeconds",
  "endSeconds",
  "cpuSeconds",
  "requestCount",
  "maxWindowCount",
  "rowCount",
  "rowHash",
  "status",
];

const { values: options, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    runs: { type: "string", default: "3" },
    engines: { type: "string" },
    "request-rate": { type: "string", default: "10" },
    "engine-cpus": { type: "string", default: "0-3" },
    "simulator-cpus": { type: "string", default: "4-5" },
    "base-port": { type: "string", default: "9000" },
    "timeout-seconds": { type: "string", default: "120" },
    homepages: { type: "string", default: "6" },
    documents: { type: "string" },
  },
});

function startPods(...args) {
  return startSimulator(options["simulator-cpus"], [`--base-port=${options["base-port"]}`, ...args]);
}

function describePods(simulator, podPath) {
  return { origins: simulator.origins, podPath, requestRate: Number(options["request-rate"]) };
}

/** One process runs all homepages, so the first is cold and the last are warm. */
async function prepareHomepages() {
  const simulator = await startPods("--variant=healthy");
  const [java, ...args] = createJavaCommand("HomepageQueries", simulator.worldFile, options.homepages);
  const pods = describePods(simulator, "/*/");
  return {
    simulator,
    queriesByProcess: [JSON.parse(execFileSync(java, args, { encoding: "utf8" }))],
    enginesByName: { embedded: createEmbeddedEngine(pods), comunica: createComunicaEngine(pods, "homepage") },
  };
}

/** Each query gets a process of its own, because Comunica may continue a traversal after its last row. */
async function prepareSolidBench(queryFiles) {
  const baseIri = "http://localhost:3000/";
  const podPath = "/pods/*/";
  const simulator = await startPods(
    `--directory=${options.documents}`,
    `--pod-path=${podPath}`,
    "--strip-extensions",
    `--base-iri=${baseIri}`,
  );
  const readQuery = (file) => {
    const sparql = readFileSync(file, "utf8").replaceAll(baseIri, `${simulator.origins[0]}/`);
    const [, seed] = /<(http[^>]*\/pods\/[^>]*)>/.exec(sparql);
    return { name: basename(file, ".rq"), sparql, seed, rule: "solid" };
  };
  const pods = describePods(simulator, podPath);
  const sparql = "SELECT DISTINCT ?s { ?s a ?type ; ?p ?o FILTER (isIRI(?o)) } ORDER BY ?s";
  const trainingQuery = { ...readQuery(queryFiles[0]), sparql, rule: "none" };
  const cachedEngine = options.engines?.includes("embedded-aot") && createCachedEmbeddedEngine(pods, trainingQuery);
  await simulator.takeReport();
  return {
    simulator,
    queriesByProcess: queryFiles.map((file) => [readQuery(file)]),
    enginesByName: {
      command: createCommandEngine(pods),
      embedded: createEmbeddedEngine(pods),
      ...(cachedEngine && { "embedded-aot": cachedEngine }),
      comunica: createComunicaEngine(pods, "solidbench"),
      "comunica-default": createComunicaEngine(pods),
    },
  };
}

async function* measureEngine(simulator, createCommand, queries) {
  const engine = new EngineProcess(options["engine-cpus"], createCommand(queries[0]));
  for (const query of queries) {
    const measurement = await engine.measureQuery(query, Number(options["timeout-seconds"]));
    yield { query: query.name, ...measurement, ...(await simulator.takeReport()) };
    if (!measurement.hasEnded) break;
  }
  await engine.killProcess();
  // The next process must not share a second of the pod limit, or a report, with this one.
  await setTimeout(1000);
  await simulator.takeReport();
}

function printMeasurement(measurement) {
  const formatCell = (column) => (column.endsWith("Seconds") ? measurement[column]?.toFixed(2) : measurement[column]);
  console.log(COLUMNS.map((column) => formatCell(column) ?? "-").join("\t"));
}

function prepareWorkload([workload, ...queryFiles]) {
  if (workload === "homepage") return prepareHomepages();
  if (workload === "solidbench" && options.documents) return prepareSolidBench(queryFiles);
  console.error("usage: compare.js homepage | compare.js solidbench --documents DIR QUERY_FILE...");
  process.exit(2);
}

for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
const { simulator, queriesByProcess, enginesByName } = await prepareWorkload(positionals);
console.log(COLUMNS.join("\t"));
for (let run = 1; run <= Number(options.runs); run++) {
  for (const queries of queriesByProcess) {
    for (const engine of options.engines?.split(",") ?? Object.keys(enginesByName)) {
      for await (const measurement of measureEngine(simulator, enginesByName[engine], queries)) {
        printMeasurement({ run, engine, ...measurement });
      }
    }
  }
}
process.exit();
