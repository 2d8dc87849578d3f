// The command lines of the measured engines and of ltq's tools.
import { execFileSync, spawn } from "node:child_process";
import { join } from "node:path";

const HOME = join(import.meta.dirname, "..", "..");
export const LTQ = join(HOME, "bin", "ltq");

export function createJavaCommand(...args) {
  const java = process.env.JAVA_HOME ? join(process.env.JAVA_HOME, "bin", "java") : "java";
  const classPath = `${HOME}/cli/target/lib/*:${import.meta.dirname}/target/runners.jar`;
  return [java, `@${HOME}/bin/jvm.options`, "-cp", classPath, ...args];
}

// Each engine is a function from a process's first query to its command line. `pods` has the `origins` that the engine
// may read, the `podPath` and the `requestRate` per pod.

export function createEmbeddedEngine({ origins, podPath, requestRate }, ...javaOptions) {
  const policy = {
    podPatterns: origins.map((origin) => origin + podPath),
    allowedOrigins: origins,
    bearerOrigins: origins,
    uniformOrigins: origins,
    http2Origins: [],
    allowedOriginsOnly: true,
  };
  return () => createJavaCommand(...javaOptions, "LtqRunner", JSON.stringify(policy), requestRate);
}

/** Has the JVM options that docs/apps/clients.md gives for a short program. `trainingQuery` fills the cache; needs JDK 25. */
export function createCachedEmbeddedEngine(pods, trainingQuery) {
  const cacheFile = join(import.meta.dirname, "target", "runner.aot");
  const commonOptions = ["-XX:TieredStopAtLevel=1", "-Xlog:disable"];
  const [java, ...args] = createEmbeddedEngine(pods, ...commonOptions, `-XX:AOTCacheOutput=${cacheFile}`)();
  execFileSync(java, args, { input: JSON.stringify(trainingQuery), stdio: ["pipe", "ignore", "inherit"] });
  return createEmbeddedEngine(pods, ...commonOptions, `-XX:AOTCache=${cacheFile}`);
}

/** Runs one anonymous query per process. */
export function createCommandEngine({ origins, podPath, requestRate }) {
  const options = origins.flatMap((origin) => [
    `--allow-origin=${origin}`,
    `--pod-pattern=${origin}${podPath}`,
    `--request-rate=${origin}=${requestRate}`,
  ]);
  options.push("--allowed-origins-only", "--format=ndjson", "--timeout-ms=3600000");
  return ({ sparql, seed, rule }) => [LTQ, "query", sparql, `--seed=${seed}`, `--rule=${rule}`, ...options];
}

/** Without a `workload` to be tuned for, Comunica runs in its default configuration. */
export function createComunicaEngine(pods, workload) {
  const script = join(import.meta.dirname, "comunica-runner.js");
  return () => [process.execPath, "--max-old-space-size=6144", script, JSON.stringify({ ...pods, workload })];
}

/** Starts `command` on `cpus`, in taskset's list syntax. The process does not outlive this one. */
export function spawnOnCpus(cpus, command) {
  const child = spawn("taskset", ["--cpu-list", cpus, ...command], {
    stdio: ["pipe", "pipe", "inherit"],
    // Comunica omits stack traces in production, and an installed ltq does not look for changed sources.
    env: { ...process.env, NODE_ENV: "production", LTQ_SKIP_BUILD: "1" },
  });
  const killChild = () => child.kill("SIGKILL");
  process.on("exit", killChild);
  child.on("exit", () => process.off("exit", killChild));
  return child;
}
