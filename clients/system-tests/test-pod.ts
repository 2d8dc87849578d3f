import { after } from "node:test";
import { startHttpServer } from "../typescript/test/mock-server.js";
import { allowOrigin, type DemoCluster } from "./demo-cluster.js";

/** The prefix of the pod's vocabulary, valid in Turtle and SPARQL. */
export const PREFIX = "PREFIX : <urn:test:>\n";

/** A pod whose documents a test defines and can delay. */
export class TestPod {
  readonly #documentsByPath = new Map<string, string | Promise<string>>();
  url = "";

  /** With `requiredToken`, a request without that bearer token gets 403. */
  async startServer(cluster: DemoCluster, requiredToken?: string): Promise<void> {
    const server = await startHttpServer((request, response) => {
      void Promise.resolve(this.#documentsByPath.get(request.url ?? "")).then((turtle) => {
        if (turtle === undefined) response.writeHead(404).end();
        else if (requiredToken && request.headers.authorization !== `Bearer ${requiredToken}`) {
          response.writeHead(403).end();
        } else response.writeHead(200, { "Content-Type": "text/turtle" }).end(PREFIX + turtle);
      });
    });
    after(server.close);
    this.url = server.url;
    await allowOrigin(cluster, server.url);
  }

  putDocument(path: string, turtle: string): void {
    this.#documentsByPath.set(path, turtle);
  }

  /** Requests for `path` get no response until the returned function is called. */
  putBlockedDocument(path: string, turtle: string): () => void {
    let releaseDocument: (turtle: string) => void;
    this.#documentsByPath.set(path, new Promise((resolve) => (releaseDocument = resolve)));
    return () => releaseDocument(turtle);
  }
}
