// Runs ltq and Comunica alternately and prints one tab-separated line per measurement. See docs/comparison.md.
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { basename } from "node:path";
import { parseArgs } from "node:util";
import { createComunicaCommand, createJavaCommand, createLtqCommand, limitToC1 } from "./commands.js";
import { EngineProcess } from "./engine-process.js";
import { startSimulator } from "./simulator.js";

const COLUMNS = [
  "run",
  "engine",
  "query",
  "firstRowSeconds",
  "endSeconds",
  "cpuSeconds",
  "requestCount",
  "maxWindowCount",
  "rowCount",
  "rowHash",
  "status",
];

/** The pattern with the most segments applies, so every document is a pod of its own and no request waits. */
const POD_PATHS_WITHOUT_LIMIT = Array.from({ length: 7 }, (_, index) => `/${"*/".repeat(index + 1)}`);

const { values: options, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    runs: { type: "string", default: "3" },
    engines: { type: "string" },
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

/** One process runs all homepages, so the first is cold and the last are warm. */
async function prepareHomepages() {
  const simulator = await startPods("--variant=healthy");
  const [java, ...args] = createJavaCommand("HomepageQueries", simulator.worldFile, options.homepages);
  return {
    simulator,
    queriesByProcess: [JSON.parse(execFileSync(java, args, { encoding: "utf8" }))],
    commandsByEngine: {
      ltq: createLtqCommand(simulator.origins, ["/*/"]),
      "ltq-c1": limitToC1(createLtqCommand(simulator.origins, ["/*/"])),
      "ltq-http2": createLtqCommand(simulator.origins, ["/*/"], simulator.origins),
      comunica: createComunicaCommand(simulator.origins, "homepage"),
    },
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
  return {
    simulator,
    queriesByProcess: queryFiles.map((file) => [readQuery(file)]),
    commandsByEngine: {
      ltq: createLtqCommand(simulator.origins, [podPath]),
      "ltq-no-limit": createLtqCommand(simulator.origins, POD_PATHS_WITHOUT_LIMIT),
      comunica: createComunicaCommand(simulator.origins, "solidbench"),
      "comunica-default": createComunicaCommand(simulator.origins),
    },
  };
}

async function* measureEngine(simulator, command, queries) {
  const engine = new EngineProcess(options["engine-cpus"], command);
  yield { query: "startup", ...(await engine.measureStartup()) };
  await simulator.takeReport();
  for (const query of queries) {
    const measurement = await engine.measureQuery(query, Number(options["timeout-seconds"]));
    yield { query: query.name, ...measurement, ...(await simulator.takeReport()) };
    if (!measurement.hasEnded) break;
  }
  await engine.killProcess();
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
const { simulator, queriesByProcess, commandsByEngine } = await prepareWorkload(positionals);
console.log(COLUMNS.join("\t"));
for (let run = 1; run <= Number(options.runs); run++) {
  for (const queries of queriesByProcess) {
    for (const engine of options.engines?.split(",") ?? Object.keys(commandsByEngine)) {
      for await (const measurement of measureEngine(simulator, commandsByEngine[engine], queries)) {
        printMeasurement({ run, engine, ...measurement });
      }
    }
  }
}
process.exit();
