// The JSON bodies of the HTTP API. /openapi.json is their reference.

export type RdfTerm =
  { type: "uri" | "bnode"; value: string } | { type: "literal"; value: string; datatype?: string; "xml:lang"?: string };

/** One row, by variable name without "?". An unbound variable is absent. */
export type Bindings = Partial<Record<string, RdfTerm>>;

export type Completeness = "complete" | "partial";

export type Rule = "query" | "demand" | "path" | "match" | "solid" | "all" | "none";

export interface Reachability {
  rule?: Rule;
  /** A SPARQL property path, for the rule `path`. */
  path?: string;
  /** URL prefixes that narrow the rule. */
  within?: string[];
  /** The SPARQL queries whose `?link` terms the rule `demand` follows. Set by the engine. */
  linkQueries?: string[];
}

/** `expiresAt` is an RFC 3339 time. A token that is no JWT with `exp` requires it. */
export type PodCredential =
  | { type: "bearer"; token: string; expiresAt?: string }
  | { type: "dpop"; token: string; privateJwk: object; expiresAt?: string }
  | { type: "client_credentials"; issuer: string; clientId: string; clientSecret: string }
  | { type: "withheld" };

export interface QueryRequest {
  query: string;
  /** IRIs and literals that replace the variables of these names, given without "?". */
  parameters?: Record<string, RdfTerm>;
  seeds?: string[];
  reachability?: Reachability;
  /** A property path from the seeds, without whose documents the query gives no row or preview. */
  required?: string;
  maxDocuments?: number;
  timeoutMs?: number;
  fetchTimeoutMs?: number;
  maxAgeSeconds?: number;
  previewRows?: number;
  podCredential?: PodCredential;
  /** URLs that the traversal will probably reach. They are requested at once, and count only if it does. */
  prefetch?: string[];
  /** Lets `refresh` and `loadNextPage` reuse this query's documents. */
  retainDocuments?: boolean;
  /** The id of an earlier query of the same user, whose documents are reused or prefetched. */
  previous?: string;
  /** With `previous`, the greatest age of a document that is used without a request. Default 0. */
  reuseSeconds?: number;
  /** URLs that are read past every cache. */
  changed?: string[];
  /** How long every pending request must have been open for the `settled` event. Default 600. */
  settleMs?: number;
  /** A batch query uses only the capacity that interactive queries leave. */
  priority?: "interactive" | "batch";
}

export type FailureReason =
  "timeout" | "unreachable" | "http_error" | "parse_error" | "too_large" | "too_many_redirects" | "credential_rejected";

export type SkipReason =
  | "max_documents"
  | "deadline"
  | "pod_rate_limit"
  | "pod_unavailable"
  | "limit_reached"
  | "cancelled"
  | "blocked_address"
  | "credential_withheld";

export type Reason = FailureReason | SkipReason | "anonymous_copy";

/** A `reused` entry has the outcome and the `fetchedAt` of an earlier query. */
export type ManifestEntry = {
  url: string;
  discoveredFrom?: string;
  speculative?: true;
  reused?: true;
  fetchedAt?: string;
} & (
  | {
      outcome: "read";
      sha256: string;
      access: "anonymous" | "credentialed";
      fetchedAt: string;
      reason?: "anonymous_copy";
    }
  | { outcome: "redirected"; location: string }
  | { outcome: "denied" | "absent"; httpStatus: number }
  | { outcome: "not_rdf"; contentType?: string }
  | { outcome: "failed"; reason: FailureReason; httpStatus?: number; detail?: string }
  | { outcome: "skipped"; reason: SkipReason }
);

export type Outcome = ManifestEntry["outcome"];

export type OutcomeCounts = Partial<Record<Outcome, number>>;

export interface AcceptedEvent {
  type: "accepted";
  id: string;
  form: "select" | "ask" | "construct" | "describe";
  variables: string[];
  /** Whether the query has ORDER BY. If not, every row's rank equals its offset. */
  ordered: boolean;
  seeds: string[];
  reachability: Reachability;
  /** Present if the request had `previous`. False if that query is unknown, expired or another user's. */
  previousUsed?: boolean;
}

/** A final row. `rank` is its index in the sorted list at the time of its arrival. */
export interface RowEvent {
  type: "row";
  offset: number;
  rank: number;
  bindings: Bindings;
}

/** The first rows of the answer over the documents read so far. It replaces the previous preview. */
export interface PreviewEvent {
  type: "preview";
  rows: Bindings[];
}

export interface ProgressEvent {
  type: "progress";
  documentsRead: number;
  documentsPending: number;
  counts: OutcomeCounts;
}

/** A hint that only stragglers remain, so later rows are rare. */
export interface SettledEvent {
  type: "settled";
  documentsPending: number;
}

/** A triple pattern, and the failed or skipped documents in which or below which it was to be looked up. */
export interface IncompletePattern {
  pattern: string;
  documentCount: number;
}

export interface EndEvent {
  type: "end";
  status: Completeness;
  rowCount: number;
  /** A reused entry counts both in its outcome and in `reused`. */
  counts: OutcomeCounts & { reused?: number };
  /** The entries in `reasons` that are speculative, and so leave the answer complete. Absent if there is none. */
  speculativeCount?: number;
  reasons: Partial<Record<Reason, number>>;
  unreadSeeds: string[];
  unmatchedPatterns: string[];
  /** Absent if an earlier version of the server ended the query. */
  incompletePatterns?: IncompletePattern[];
  /** Sentences that say why the answer may lack rows although no document failed. */
  hints?: string[];
}

/** The server's `error` event is not a member: the client throws it as an LtqError. */
export type QueryEvent = AcceptedEvent | RowEvent | PreviewEvent | ProgressEvent | SettledEvent | EndEvent;

/** One document of a chain of links. Its three times follow each other, and the previous step's. */
export interface CriticalStep {
  url: string;
  engineMs: number;
  permitMs: number;
  podMs: number;
}

/** The chains of links for which a query's last row and its end waited, each from a seed on. */
export interface CriticalPath {
  lastRow: CriticalStep[];
  end: CriticalStep[];
}

export interface QueryStatus {
  id: string;
  state: "running" | "interrupted" | "ended" | "failed";
  node?: string;
  status?: Completeness;
  rowCount: number;
  documentsRead: number;
  documentsPending: number;
  explanation?: string;
  criticalPath?: CriticalPath;
  /** The time lost to the engine, which extends `timeoutMs`. Overlapping causes count once in `totalMs`. */
  delay?: {
    totalMs: number;
    msByCause: Partial<Record<"cluster" | "overload" | "throttle" | "parsers" | "memory", number>>;
  };
}

export interface Manifest {
  id: string;
  status: Completeness;
  rowCount: number;
  query: string;
  parameters?: Record<string, RdfTerm>;
  seeds: string[];
  reachability: Reachability;
  required?: string;
  documents: ManifestEntry[];
}

export interface RowPage {
  id: string;
  status: Completeness;
  variables: string[];
  /** Counts all rows of the query. */
  rowCount: number;
  start: number;
  rows: Bindings[];
}

export interface PodLoad {
  pod: string;
  demandPerSecond: number;
  queueLength: number;
}

export interface NodeLoad {
  ready: boolean;
  runningQueryCount: number;
  utilization: number;
  /** From 1 on, the node refuses new queries. */
  pressure: number;
  hottestPods: PodLoad[];
  /** The ids of the nodes from which this one still has to import keys and proofs. */
  awaitedKeySources?: string[];
}

export interface NodeStatus {
  id: string;
  url: string;
  safeToStop: boolean;
  /** Absent if the node did not respond. */
  load?: NodeLoad;
}

/** A former member, which stopped or was removed at the RFC 3339 time `since`. */
export interface DownNode {
  id: string;
  url: string;
  since: string;
}

export interface ClusterStatus {
  nodes: NodeStatus[];
  downNodes?: DownNode[];
  hottestPods: PodLoad[];
  ledgerCount: number;
  underReplicatedLedgerCount: number;
}
