import type { ClientConfig } from "./options.js";
import type { PodCredential } from "./protocol.js";

const MAX_OWNER_COUNT = 10_000;
const POLL_INTERVAL_MS = 500;

/** The credentials with which a client's latest queries began. A query without a token belongs to its credential. */
export class OwnerCredentials {
  readonly #credentialsById = new Map<string, PodCredential>();

  addCredential(id: string, credential: PodCredential): void {
    if (!this.#credentialsById.has(id)) this.#credentialsById.set(id, credential);
    for (const oldestId of this.#credentialsById.keys()) {
      if (this.#credentialsById.size <= MAX_OWNER_COUNT) return;
      this.#credentialsById.delete(oldestId);
    }
  }

  findCredential(id: string): PodCredential | undefined {
    return this.#credentialsById.get(id);
  }
}

/** The credential of one stream: the one that its caller gave, or else the latest of `getPodCredential`. */
export class StreamCredential {
  readonly #getCredential: ClientConfig["getPodCredential"];
  readonly #owners: OwnerCredentials;
  #sent: PodCredential | undefined;
  #nextPollMs = 0;

  constructor(fixed: PodCredential | undefined, config: ClientConfig, owners: OwnerCredentials) {
    this.#getCredential = fixed ? () => fixed : config.getPodCredential;
    this.#owners = owners;
  }

  /** Returns the credential for the next connection. */
  async selectCredential(): Promise<PodCredential | undefined> {
    this.#nextPollMs = performance.now() + POLL_INTERVAL_MS;
    return (this.#sent = await this.#getCredential());
  }

  recordAcceptance(id: string): void {
    if (this.#sent) this.#owners.addCredential(id, this.#sent);
  }

  /** Returns whether the query has a credential and a newer one exists. */
  async isOutdated(): Promise<boolean> {
    if (!this.#sent || performance.now() < this.#nextPollMs) return false;
    this.#nextPollMs = performance.now() + POLL_INTERVAL_MS;
    try {
      const current = await this.#getCredential();
      return current !== undefined && JSON.stringify(current) !== JSON.stringify(this.#sent);
    } catch {
      // The query goes on with the credential that it has, and its label says if a pod refuses that.
      return false;
    }
  }
}
