import { LtqClient, LtqError, type ClusterStatus, type DownNode, type NodeStatus } from "@ltq/client";
import {
  createBadge,
  createElement,
  createIsolatedText,
  createTable,
  getElement,
  patchChildren,
  type Content,
} from "./dom.js";
import { formatCount, formatError } from "./format.js";
import { disableUndo } from "./undo-stack.js";

const POLL_INTERVAL_MS = 2000;
const MAX_STATUS_AGE_MS = 2 * POLL_INTERVAL_MS;

/** Polls and shows the cluster's status. The node decides who is an operator. An old status is marked as stale. */
export class ClusterView {
  readonly #note = getElement("cluster-note", HTMLElement);
  readonly #container = getElement("cluster-status", HTMLElement);
  readonly #tokenInput = getElement("operator-token", HTMLInputElement);
  readonly #client: LtqClient;
  #controller: AbortController | undefined;
  #pollTimer: number | undefined;
  #staleTimer: number | undefined;
  #latest: { status: ClusterStatus; time: Date } | undefined;

  /** While the operator token is empty, `getUserToken` supplies the token. */
  constructor(server: string, getUserToken: () => string) {
    this.#client = new LtqClient({
      servers: [server],
      getToken: () => this.#tokenInput.value || getUserToken(),
      responseTimeoutMs: 5000,
      retryTimeoutMs: 0,
    });
    disableUndo(this.#tokenInput);
    this.#tokenInput.addEventListener("input", () => {
      if (!this.#tokenInput.value) this.discardToken();
    });
    getElement("operator-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      this.setPolling(true);
    });
  }

  /** Removes the operator token, and the status that was loaded with it. */
  discardToken(): void {
    this.#tokenInput.value = "";
    this.setPolling(this.#controller !== undefined);
  }

  setPolling(isEnabled: boolean): void {
    this.#controller?.abort();
    this.#controller = undefined;
    clearTimeout(this.#pollTimer);
    this.#clearStatus("Loading the status…");
    if (!isEnabled) return;
    this.#controller = new AbortController();
    void this.#pollStatus(this.#controller.signal);
  }

  async #pollStatus(signal: AbortSignal): Promise<void> {
    try {
      this.#showStatus(await this.#client.getClusterStatus({ signal }));
    } catch (error) {
      if (signal.aborted) return;
      if (error instanceof LtqError && ["forbidden", "invalid_token"].includes(error.code)) {
        const cause = this.#tokenInput.value ? formatError(error) : "";
        this.#clearStatus(`For operators only: paste an operator's token into “Operator token”. ${cause}`);
        return;
      }
      this.#markStale(formatError(error));
    }
    this.#pollTimer = window.setTimeout(() => void this.#pollStatus(signal), POLL_INTERVAL_MS);
  }

  #showStatus(status: ClusterStatus): void {
    patchChildren(this.#container, createCards(status, createNodeCells));
    this.#container.classList.remove("stale");
    this.#note.textContent = "";
    this.#latest = { status, time: new Date() };
    clearTimeout(this.#staleTimer);
    this.#staleTimer = window.setTimeout(() => this.#markStale("The node does not respond."), MAX_STATUS_AGE_MS);
  }

  #markStale(cause: string): void {
    this.#container.classList.add("stale");
    if (this.#latest) patchChildren(this.#container, createCards(this.#latest.status, createStaleNodeCells));
    const prefix = this.#latest ? `Stale: this status is from ${this.#latest.time.toLocaleTimeString()}. ` : "";
    this.#note.textContent = prefix + cause;
  }

  #clearStatus(note: string): void {
    clearTimeout(this.#staleTimer);
    this.#latest = undefined;
    this.#container.replaceChildren();
    this.#container.classList.remove("stale");
    this.#note.textContent = note;
  }
}

function createCards(status: ClusterStatus, createCells: (node: NodeStatus) => Content[]): HTMLElement[] {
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
      createTable(nodeHeadings, [
        ...status.nodes.map(createCells),
        ...(status.downNodes ?? []).map(createDownNodeCells),
      ]),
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

/** A stale status must not call a node ready or safe to stop. */
function createStaleNodeCells({ id, url }: NodeStatus): Content[] {
  return [id, url, createBadge("neutral", "unknown"), "–", "–", "–", "–"];
}

function createDownNodeCells({ id, url, since }: DownNode): Content[] {
  return [id, url, createBadge("danger", `down since ${new Date(since).toLocaleTimeString()}`), "–", "–", "–", "–"];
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
