// Measures an engine from outside its process, so that both engines are measured alike. A runner prints
// {"type":"ready"}, then reads a query per line and prints its `row` and `end` events as ltq's HTTP API would.
// `ltq query` prints the same events for the query in its arguments.
import { createHash } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { spawnOnCpus } from "./commands.js";

const CLOCK_TICKS_PER_SECOND = 100;

function readCpuSeconds(pid) {
  const [userTicks, systemTicks] = readFileSync(`/proc/${pid}/stat`, "utf8").split(" ").slice(13, 15).map(Number);
  return (userTicks + systemTicks) / CLOCK_TICKS_PER_SECOND;
}

/** Returns a hash of the multiset of rows, by the lexical values of their terms. */
function hashRows(rows) {
  const lines = rows.map((row) =>
    JSON.stringify(
      Object.entries(row)
        .map(([name, term]) => [name, term.value])
        .sort(),
    ),
  );
  return createHash("sha256").update(lines.sort().join("\n")).digest("hex").slice(0, 6);
}

export class EngineProcess {
  #child;
  #exit;
  #lines;

  constructor(cpus, command) {
    this.#child = spawnOnCpus(cpus, command);
    this.#exit = once(this.#child, "exit");
    this.#lines = createInterface({ input: this.#child.stdout })[Symbol.asyncIterator]();
  }

  /** The first query includes the start of the process. A further one can run only if the result has `hasEnded`. */
  async measureQuery(query, timeoutSeconds) {
    const startCpuSeconds = readCpuSeconds(this.#child.pid);
    const startMillis = performance.now();
    const getElapsedSeconds = () => (performance.now() - startMillis) / 1000;
    const timeout = setTimeout(timeoutSeconds * 1000, { type: "timeout" }, { ref: false });
    this.#child.stdin.write(`${JSON.stringify(query)}\n`);
    const rows = [];
    let readySeconds;
    let firstRowSeconds;
    let event;
    do {
      event = await Promise.race([timeout, this.#readEvent()]);
      if (event.type === "ready") readySeconds = getElapsedSeconds();
      if (event.type === "row") {
        firstRowSeconds ??= getElapsedSeconds();
        rows.push(event.bindings);
      }
    } while (!["end", "error", "timeout", "crash"].includes(event.type));
    return {
      hasEnded: event.type === "end",
      readySeconds,
      firstRowSeconds,
      endSeconds: getElapsedSeconds(),
      cpuSeconds: event.type === "crash" ? undefined : readCpuSeconds(this.#child.pid) - startCpuSeconds,
      rowCount: rows.length,
      rowHash: hashRows(rows),
      status: event.status ?? event.code ?? event.type,
    };
  }

  async killProcess() {
    this.#child.kill("SIGKILL");
    await this.#exit;
  }

  async #readEvent() {
    const line = await this.#lines.next();
    return line.done ? { type: "crash" } : JSON.parse(line.value);
  }
}
