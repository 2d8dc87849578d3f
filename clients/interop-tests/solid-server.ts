import { spawn, type ChildProcess } from "node:child_process";
import { mkdir, readFile, utimes, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { fileURLToPath } from "node:url";

const INSTALLATION = fileURLToPath(new URL("../../system-tests/interop/solid-server", import.meta.url));
const PREFIXES = `
PREFIX acl: <http://www.w3.org/ns/auth/acl#>
PREFIX as: <https://www.w3.org/ns/activitystreams#>
PREFIX foaf: <http://xmlns.com/foaf/0.1/>
PREFIX solid: <http://www.w3.org/ns/solid/terms#>
`;

export const PASSWORD = "secret";
export const FOLLOWER_POST_COUNT = 100;
export const ERIN_POST_COUNT = 45;
const USER_NAMES = ["alice", "bob", "carol"];

/**
 * A Community Solid Server with three users who know each other. Alice follows Bob, and nobody else follows anyone.
 * Dave knows only Erin, and both post only in public.
 */
export class SolidServer {
  readonly url: string;
  readonly #directory: string;
  #postCount = 0;

  constructor(directory: string, port: number) {
    this.#directory = directory;
    this.url = `http://localhost:${port}/`;
  }

  /** The process ends with this one, which holds its standard input. */
  async startProcess(tokenLifetimeSeconds: number): Promise<ChildProcess> {
    const accounts = [...USER_NAMES, "dave"].map((name) => ({
      email: `${name}@example.test`,
      password: PASSWORD,
      pods: [{ name }],
    }));
    const providerFile = "node_modules/@solid/community-server/config/identity/handler/base/provider-factory.json";
    const provider = JSON.parse(await readFile(join(INSTALLATION, providerFile), "utf8")) as {
      "@context": string;
      "@graph": [{ "@id": string; "@type": string; config: { ttl: object } }];
    };
    const [{ "@id": id, "@type": type, config }] = provider["@graph"];
    const override = {
      "@context": provider["@context"],
      "@type": "Override",
      overrideInstance: { "@id": id },
      overrideParameters: {
        "@type": type,
        config: { ...config, ttl: { ...config.ttl, AccessToken: tokenLifetimeSeconds } },
      },
    };
    const options = [
      ["--require", "./hooks.cjs", "node_modules/.bin/community-solid-server"],
      ["--config", "@css:config/file.json", await this.#writeFile("override.json", JSON.stringify(override))],
      ["--seedConfig", await this.#writeFile("seed.json", JSON.stringify(accounts))],
      ["--rootFilePath", join(this.#directory, "data"), "--loggingLevel", "error"],
      ["--port", new URL(this.url).port, "--baseUrl", this.url],
    ];
    return spawn(process.execPath, options.flat(), {
      cwd: INSTALLATION,
      env: { ...process.env, REQUEST_LOG: await this.#writeFile("requests.log", "") },
      stdio: ["pipe", "inherit", "inherit"],
    });
  }

  async writePods(): Promise<void> {
    for (const name of USER_NAMES) {
      const others = USER_NAMES.filter((other) => other !== name).map((other) => `</${other}/profile/card#me>`);
      await this.#writeTurtle(
        `${name}/profile/card$.ttl`,
        `<#me> solid:oidcIssuer </> ; foaf:name "${name}" ; foaf:knows ${others.join(", ")} ;
          as:streams <../public/>, <../followers/> .`,
      );
      await this.#grantRead(`${name}/public`, "acl:agentClass foaf:Agent");
      await this.#grantRead(`${name}/followers`, `acl:agent </${name === "bob" ? "alice" : name}/profile/card#me>`);
    }
    for (let index = 0; index < FOLLOWER_POST_COUNT; index++) await this.addPost("bob/followers", `secret ${index}`);
    await this.addPost("carol/followers", "for nobody");
    await this.addPost("bob/public", "hello from bob");
    await this.addPost("carol/public", "hello from <b>carol</b>");
    for (const [name, friend] of [
      ["dave", "erin"],
      ["erin", "dave"],
    ] as const) {
      await this.#writeTurtle(
        `${name}/profile/card$.ttl`,
        `<#me> solid:oidcIssuer </> ; foaf:name "${name}" ; foaf:knows </${friend}/profile/card#me> ; as:streams <../public/> .`,
      );
      await this.#grantRead(`${name}/profile`, "acl:agentClass foaf:Agent");
      await this.#grantRead(`${name}/public`, "acl:agentClass foaf:Agent");
    }
    for (let index = 0; index < ERIN_POST_COUNT; index++) await this.addPost("erin/public", `erin ${index}`);
  }

  /** Adds a post that is newer than all others that were added so, and returns its file. */
  async addPost(container: string, content: string): Promise<string> {
    const modified = new Date(Date.UTC(2026, 0, 1, this.#postCount++));
    const file = await this.#writeTurtle(
      `${container}/${modified.toISOString().slice(0, 13)}.ttl`,
      `<> as:content "${content}" .`,
    );
    await utimes(file, modified, modified);
    return file;
  }

  /** Returns the GET requests so far whose path starts with `pathPrefix`, each with a hash of its token. */
  async listRequests(pathPrefix: string): Promise<{ path: string; tokenHash: string }[]> {
    const lines = (await readFile(join(this.#directory, "requests.log"), "utf8")).split("\n");
    return lines
      .map((line) => line.split(" "))
      .filter(([, method, path]) => method === "GET" && path?.startsWith(pathPrefix))
      .map(([, , path = "", tokenHash = ""]) => ({ path, tokenHash }));
  }

  /** The pod's owner may also add members. */
  #grantRead(container: string, readers: string): Promise<string> {
    const scope = "a acl:Authorization ; acl:accessTo <./> ; acl:default <./>";
    const rules = `<#readers> ${scope} ; acl:mode acl:Read ; ${readers} .
      <#owner> ${scope} ; acl:mode acl:Read, acl:Append ; acl:agent <../profile/card#me> .`;
    return this.#writeTurtle(`${container}/.acl`, rules);
  }

  #writeTurtle(path: string, statements: string): Promise<string> {
    return this.#writeFile(join("data", path), PREFIXES + statements);
  }

  async #writeFile(path: string, content: string): Promise<string> {
    const file = join(this.#directory, path);
    await mkdir(dirname(file), { recursive: true });
    await writeFile(file, content);
    return file;
  }
}
