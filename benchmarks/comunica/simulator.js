import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { LTQ, spawnOnCpus } from "./commands.js";

/** Starts `ltq simulate` with `args` and resolves once it serves. */
export async function startSimulator(cpus, args) {
  const directory = mkdtempSync(join(tmpdir(), "ltq-comparison-"));
  const child = spawnOnCpus(cpus, [LTQ, "simulate", `--output-dir=${directory}`, ...args]);
  child.stdout.resume();
  process.on("exit", () => rmSync(directory, { recursive: true }));
  const worldFile = join(directory, "world.json");
  const settingsFile = join(directory, "node.properties");
  const readyFile = args.some((arg) => arg.startsWith("--directory")) ? settingsFile : worldFile;
  while (!existsSync(readyFile) || readFileSync(readyFile).length === 0) {
    if (child.exitCode !== null) throw new Error(`ltq simulate exited with code ${child.exitCode}`);
    await setTimeout(100);
  }
  const lines = readFileSync(settingsFile, "utf8").split("\n");
  const settings = Object.fromEntries(lines.map((line) => line.split("=")));
  return {
    worldFile,
    origins: settings["bearer-origin"].split(","),
    /** Returns the report since the previous call. */
    takeReport: async () => (await fetch(`${settings.issuer}/report`, { method: "DELETE" })).json(),
  };
}
