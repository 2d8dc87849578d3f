import assert from "node:assert/strict";
import { spawn, type ChildProcessByStdio } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import type { Readable } from "node:stream";
import { after } from "node:test";
import { scheduler } from "node:timers/promises";
import { fileURLToPath } from "node:url";

export const LAUNCHER = fileURLToPath(new URL("../../bin/ltq", import.meta.url));
const STARTUP_TIMEOUT_MS = 600_000;

export interface ClusterAccess {
  nodes: { id: string; url: string; pid: number }[];
  operatorToken: string;
}

export interface DemoCluster extends ClusterAccess {
  /** Has the token and the homepage query in its fragment. */
  consoleUrl: string;
  dataDirectory: string;
  userToken: string;
}

interface Policy {
  allowedOrigins: string[];
  bearerOrigins: string[];
  issuers: string[];
}

/** Runs `ltq demo --serve` until the test file ends, at the ports from LTQ_TEST_BASE_PORT on if that is set. */
export async function startDemoCluster(): Promise<DemoCluster> {
  const basePort = process.env.LTQ_TEST_BASE_PORT;
  const demo = spawn(LAUNCHER, ["demo", "--serve", ...(basePort ? ["--base-port", basePort] : [])], {
    stdio: ["ignore", "ignore", "pipe"],
  });
  const exited = once(demo, "exit");
  process.on("exit", () => demo.kill());
  after(async () => {
    demo.kill();
    await exited;
  });
  const [, consoleUrl = "", dataDirectory = ""] = await waitForOutput(demo, /(http\S+#token=\S+).*--data-dir (.+?)\n/s);
  const readDataFile = async (name: string) => (await readFile(join(dataDirectory, name), "utf8")).trim();
  return {
    consoleUrl,
    dataDirectory,
    nodes: (JSON.parse(await readDataFile("cluster.json")) as Pick<DemoCluster, "nodes">).nodes,
    userToken: await readDataFile("homepage.token"),
    operatorToken: await readDataFile("operator-token"),
  };
}

/** Lets the cluster fetch from `origin` and send bearer tokens there. */
export function allowOrigin(cluster: ClusterAccess, origin: string): Promise<void> {
  return updatePolicy(cluster, (policy) => {
    policy.allowedOrigins.push(origin);
    policy.bearerOrigins.push(origin);
  });
}

/** Returns when every node has the policy as `editPolicy` has changed it. */
export async function updatePolicy(cluster: ClusterAccess, editPolicy: (policy: Policy) => unknown): Promise<void> {
  const requestPolicy = async (server: string | undefined, init?: RequestInit) => {
    const headers = { Authorization: `Bearer ${cluster.operatorToken}` };
    const response = await fetch(new URL("/v1/cluster/policy", server), { ...init, headers });
    assert.equal(response.status, 200);
    return (await response.json()) as { version: number; policy: Policy };
  };
  const versionedPolicy = await requestPolicy(cluster.nodes[0]?.url);
  editPolicy(versionedPolicy.policy);
  await requestPolicy(cluster.nodes[0]?.url, { method: "PUT", body: JSON.stringify(versionedPolicy) });
  const signal = AbortSignal.timeout(60_000);
  for (const node of cluster.nodes) {
    while ((await requestPolicy(node.url, { signal })).version <= versionedPolicy.version) await scheduler.wait(100);
  }
}

function waitForOutput(child: ChildProcessByStdio<null, null, Readable>, pattern: RegExp): Promise<RegExpExecArray> {
  return new Promise((resolve, reject) => {
    let output = "";
    const timer = setTimeout(() => child.kill(), STARTUP_TIMEOUT_MS).unref();
    child.on("exit", () => reject(new Error(`ltq demo exited before it printed ${pattern.source}:\n${output}`)));
    child.stderr.setEncoding("utf8").on("data", (chunk: string) => {
      output += chunk;
      const match = pattern.exec(output);
      if (!match) return;
      clearTimeout(timer);
      resolve(match);
    });
  });
}
