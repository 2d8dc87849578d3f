/** How long calls prefer other servers to one that failed. */
const FAILURE_PENALTY_MS = 10_000;

/** Distributes a client's requests over its servers in round-robin order, avoiding those that failed recently. */
export class ServerSelector {
  /** The end of each server's penalty. The iteration order is least recently selected first. */
  readonly #penaltyEndMs: Map<string, number>;

  constructor(servers: readonly string[]) {
    if (servers.length === 0) throw new RangeError("servers must have at least one URL");
    this.#penaltyEndMs = new Map(servers.map((server) => [server, 0]));
  }

  selectServer(): string {
    const nowMs = performance.now();
    const [server, penaltyEndMs] = [...this.#penaltyEndMs].reduce((best, candidate) =>
      Math.max(candidate[1], nowMs) < best[1] ? candidate : best,
    );
    this.#penaltyEndMs.delete(server);
    this.#penaltyEndMs.set(server, penaltyEndMs);
    return server;
  }

  recordFailure(server: string): void {
    this.#penaltyEndMs.set(server, performance.now() + FAILURE_PENALTY_MS);
  }
}
