import { fileURLToPath } from "node:url";
import { context } from "esbuild";

/** Bundles the app for the cluster at `servers`, and serves it on a loopback port until the result is disposed of. */
export async function serveFeedApp(servers: readonly string[], port: number): Promise<{ dispose(): Promise<void> }> {
  const bundler = await context({
    absWorkingDir: fileURLToPath(new URL(".", import.meta.url)),
    entryPoints: ["index.html", "callback.html", "style.css", "src/main.ts", "src/callback.ts"],
    entryNames: "[name]",
    loader: { ".html": "copy" },
    define: { LTQ_SERVERS: JSON.stringify(servers) },
    bundle: true,
    format: "esm",
    outdir: "dist",
    write: false,
  });
  await bundler.serve({ host: "127.0.0.1", port });
  return bundler;
}
