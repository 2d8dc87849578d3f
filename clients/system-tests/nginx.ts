import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import type { TestContext } from "node:test";
import { scheduler } from "node:timers/promises";
import { startHttpServer } from "../typescript/test/mock-server.js";

/** Runs nginx with its default proxy settings in front of `upstreamUrls` until the test ends, and returns its URL. */
export async function startNginx(context: TestContext, upstreamUrls: readonly string[]): Promise<string> {
  const directory = await mkdtemp(join(tmpdir(), "ltq-nginx-"));
  const { url, close: releasePort } = await startHttpServer(() => undefined);
  await writeFile(
    join(directory, "nginx.conf"),
    `daemon off; master_process off; pid nginx.pid; events {}
    http {
      client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
      access_log off;
      upstream ltq { ${upstreamUrls.map((upstreamUrl) => `server ${new URL(upstreamUrl).host};`).join(" ")} }
      server { listen ${new URL(url).host}; location / { proxy_pass http://ltq; } }
    }`,
  );
  releasePort();
  const nginx = spawn("nginx", ["-e", "error.log", "-p", directory, "-c", "nginx.conf"], {
    // Debian installs it outside the search path of ordinary users.
    env: { PATH: [process.env.PATH, "/usr/sbin"].join(delimiter) },
    stdio: ["ignore", "ignore", "inherit"],
  });
  const exited = once(nginx, "exit");
  context.after(async () => {
    nginx.kill();
    await exited;
    await rm(directory, { recursive: true });
  });
  while (!(await fetch(url, { method: "HEAD" }).catch(() => undefined))) {
    assert.equal(nginx.exitCode, null, "expected nginx to run");
    await scheduler.wait(50);
  }
  return url;
}
