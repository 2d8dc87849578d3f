import type { QueryStatus } from "@ltq/client";
import { showCriticalPath } from "./critical-path-view.js";
import { createElement, getElement, patchChildren } from "./dom.js";

/** Shows the query's critical path, id and node, and the server's explanation, in which each unindented line starts a section. */
export function showPlan(status: QueryStatus | undefined): void {
  showCriticalPath(status?.criticalPath);
  const text = status ? `Query: ${status.id}\nNode: ${status.node ?? "unknown"}\n${status.explanation ?? ""}` : "";
  const parts = text.split(/^(\w[\w ]*:)/m);
  patchChildren(
    getElement("plan", HTMLElement),
    parts.map((part, index) => (index % 2 === 1 ? createElement("b", "", part) : new Text(part))),
  );
}
