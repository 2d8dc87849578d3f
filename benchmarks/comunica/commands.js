// The command lines of the measured engines and of ltq's tools.
import { spawn } from "node:child_process";
import { join } from "node:path";

const HOME = join(import.meta.dirname, "..", "..");
export const LTQ = join(HOME, "bin", "ltq");

export function createJavaCommand(mainClass, ...args) {
  const java = process.env.JAVA_HOME ? join(process.env.JAVA_HOME, "bin", "java") : "java";
  const classPath = `${HOME}/cli/target/lib/*:${import.meta.dirname}/target`;
  return [java, `@${HOME}/bin/jvm.options`, "-cp", classPath, mainClass, ...args];
}

export function createLtqCommand(origins, podPaths, http2Origins = []) {
  const podPatterns = origins.flatMap((origin) => podPaths.map((path) => origin + path));
  const policy = { podPatterns, allowedOrigins: origins, bearerOrigins: origins, uniformOrigins: origins, http2Origins };
  return createJavaCommand("LtqRunner", JSON.stringify({ ...policy, allowedOriginsOnly: true }));
}

/** Limits a Java `command` to the C1 compiler, as bin/ltq does for `ltq query`. */
export function limitToC1([java, ...args]) {
  return [java, "-XX:TieredStopAtLevel=1", ...args];
}

/** Without a `workload` to be tuned for, Comunica runs in its default configuration. */
export function createComunicaCommand(origins, workload) {
  const script = join(import.meta.dirname, "comunica-runner.js");
  return [process.execPath, "--max-old-space-size=6144", script, JSON.stringify({ origins, workload })];
}

/** Starts `command` on `cpus`, in taskset's list syntax. The process does not outlive this one. */
export function spawnOnCpus(cpus, command) {
  const child = spawn("taskset", ["--cpu-list", cpus, ...command], {
    stdio: ["pipe", "pipe", "inherit"],
    // Comunica omits stack traces in production.
    env: { ...process.env, NODE_ENV: "production" },
  });
  const killChild = () => child.kill("SIGKILL");
  process.on("exit", killChild);
  child.on("exit", () => process.off("exit", killChild));
  return child;
}
