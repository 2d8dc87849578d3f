import { LtqClient, LtqError, type ClusterStatus, type NodeStatus } from "@ltq/client";
import { createBadge, createElement, createIsolatedText, createTable, getElement, type Content } from "./dom.js";
import { formatCount, formatError } from "./format.js";

const POLL_INTERVAL_MS = 2000;

/** Polls and shows the cluster's status. The node decides who is an operator. A stale status is never shown. */
export class ClusterView {
  readonly #note = getElement("cluster-note", HTMLElement);
  readonly #container = getElement("cluster-status", HTMLElement);
  readonly #client: LtqClient;
  #controller: AbortController | undefined;
  #pollTimer: number | undefined;

  /** While the operator token is empty, `getUserToken` supplies the token. */
  constructor(server: string, getUserToken: () => string) {
    const tokenInput = getElement("operator-token", HTMLInputElement);
    this.#client = new LtqClient({
      servers: [server],
      getToken: () => tokenInput.value || getUserToken(),
      responseTimeoutMs: 15_000,
      retryTimeoutMs: 0,
    });
    getElement("operator-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      this.setPolling(true);
    });
  }

  setPolling(isEnabled: boolean): void {
    this.#controller?.abort();
    clearTimeout(this.#pollTimer);
    this.#container.replaceChildren();
    if (!isEnabled) return;
    this.#controller = new AbortController();
    void this.#pollStatus(this.#controller.signal);
  }

  async #pollStatus(signal: AbortSignal): Promise<void> {
    try {
      this.#container.replaceChildren(...createCards(await this.#client.getClusterStatus({ signal })));
      this.#note.textContent = "";
    } catch (error) {
      if (signal.aborted) return;
      this.#container.replaceChildren();
      const isRefused = error instanceof LtqError && ["forbidden", "invalid_token"].includes(error.code);
      this.#note.textContent = isRefused ? `For operators only: ${error.message}` : formatError(error);
      if (isRefused) return;
    }
    this.#pollTimer = window.setTimeout(() => void this.#pollStatus(signal), POLL_INTERVAL_MS);
  }
}

function createCards(status: ClusterStatus): HTMLElement[] {
  const createCard = (title: string, ...body: HTMLElement[]) =>
    createElement("section", "card stack", createElement("h2", "", title), ...body);
  const nodeHeadings = ["Node", "URL", "State", "Queries", "CPU", "Admission pressure", "Safe to stop"];
  const replication = `${formatCount(status.ledgerCount, "ledger")}, ${status.underReplicatedLedgerCount} under-replicated`;
  const podRows = status.hottestPods.map((load) => [
    createIsolatedText(load.pod),
    load.demandPerSecond.toLocaleString(),
    load.queueLength.toLocaleString(),
  ]);
  return [
    createCard(
      "Nodes",
      createTable(nodeHeadings, status.nodes.map(createNodeCells)),
      createElement("p", "muted", replication),
    ),
    createCard(
      "Hottest pods",
      podRows.length > 0
        ? createTable(["Pod", "Demand per second", "Queue length"], podRows)
        : createElement("p", "muted", "No pod's demand reaches its rate limit."),
    ),
  ];
}

function createNodeCells({ id, url, safeToStop, load }: NodeStatus): Content[] {
  const loadCells = load
    ? [
        load.ready ? createBadge("success", "ready") : createBadge("warning", "not ready"),
        load.runningQueryCount.toLocaleString(),
        createMeter("CPU", load.utilization),
        createMeter("Admission pressure", load.pressure),
      ]
    : [createBadge("danger", "no response"), "–", "–", "–"];
  return [id, url, ...loadCells, safeToStop ? createBadge("success", "yes") : createBadge("danger", "no")];
}

function createMeter(label: string, fraction: number): HTMLElement {
  const meter = Object.assign(createElement("meter", ""), {
    value: fraction,
    low: 0.7,
    high: 0.9,
    optimum: 0,
    ariaLabel: label,
  });
  return createElement("span", "", meter, ` ${Math.round(fraction * 100)}%`);
}
