import assert from "node:assert/strict";
import { spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { scheduler } from "node:timers/promises";
import { serveFeedApp } from "../feed-app/server.js";
import { LAUNCHER, updatePolicy, type ClusterAccess } from "../system-tests/demo-cluster.js";
import { startLoadBalancer } from "./load-balancer.js";
import { SolidServer } from "./solid-server.js";

const TIMEOUT_MS = 300_000;

/**
 * Starts a Solid server, three nodes behind a load balancer, and the feed app, on the 100 loopback ports from
 * LTQ_TEST_BASE_PORT on. `addCleanup` receives the function that stops them.
 */
export async function startDeployment(tokenLifetimeSeconds: number, addCleanup: (stop: () => Promise<void>) => void) {
  const basePort = Number(process.env.LTQ_TEST_BASE_PORT ?? 31_000);
  const directory = await mkdtemp(join(tmpdir(), "ltq-feed-"));
  const dataDirectory = join(directory, "cluster");
  const solid = new SolidServer(join(directory, "solid"), basePort + 90);
  const [ltqUrl, appUrl] = [`http://localhost:${basePort + 91}`, `http://localhost:${basePort + 92}`];
  const stopActions: (() => unknown)[] = [() => rm(directory, { recursive: true, force: true })];
  addCleanup(async () => {
    for (const stop of stopActions.splice(0).reverse()) await stop();
  });

  const options = [
    ["cluster", "start", "--nodes=3", `--base-port=${basePort}`, `--data-dir=${dataDirectory}`, "--heap=512m"],
    ["--allowed-origins-only", `--allow-origin=${new URL(solid.url).origin}`],
    [`--cors-origin=${appUrl}`, `--public-url=${ltqUrl}`],
  ];
  const children = [
    spawn(LAUNCHER, options.flat(), { stdio: ["ignore", "ignore", "inherit"] }),
    await solid.startProcess(tokenLifetimeSeconds),
  ];
  stopActions.push(() => Promise.all(children.map(stopProcess)));
  await waitUntil(async () => {
    assert.ok(children.every(isRunning), "the cluster or the Solid server has exited");
    const profile = await fetch(`${solid.url}carol/profile/card`).catch(() => undefined);
    return profile?.ok === true && existsSync(join(dataDirectory, "cluster.json"));
  });
  await solid.writePods();

  const cluster: ClusterAccess = {
    ...(JSON.parse(await readFile(join(dataDirectory, "cluster.json"), "utf8")) as Pick<ClusterAccess, "nodes">),
    operatorToken: (await readFile(join(dataDirectory, "operator-token"), "utf8")).trim(),
  };
  await updatePolicy(cluster, (policy) => policy.issuers.push("*"));
  const balancer = await startLoadBalancer(
    cluster.nodes.map(({ url }) => url),
    basePort + 91,
  );
  stopActions.push(balancer.close);
  const app = await serveFeedApp([ltqUrl], basePort + 92);
  stopActions.push(() => app.dispose());
  return { solid, cluster, dataDirectory, calls: balancer.calls, ltqUrl, appUrl, sparePort: basePort + 93 };
}

export async function waitUntil(condition: () => boolean | Promise<boolean>): Promise<void> {
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  while (!(await condition())) await scheduler.wait(100, { signal });
}

function isRunning(child: ChildProcess): boolean {
  return child.exitCode === null && child.signalCode === null;
}

async function stopProcess(child: ChildProcess): Promise<void> {
  if (isRunning(child) && child.kill()) await once(child, "exit");
}
