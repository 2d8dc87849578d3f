// Element construction. Strings become text nodes, so text from pods is never parsed as markup.

export type Content = Node | string;

export function getElement<T extends Element>(id: string, type: new () => T): T {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new TypeError(`expected #${id} to be a ${type.name}`);
  return element;
}

export function createElement<K extends keyof HTMLElementTagNameMap>(
  tag: K,
  className: string,
  ...children: Content[]
): HTMLElementTagNameMap[K] {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** Isolates `text`, so that its bidirectional control characters cannot reorder its neighbors. */
export function createIsolatedText(text: string): HTMLElement {
  return createElement("bdi", "", text);
}

/** Links to `iri` only if its scheme is http or https. */
export function createLink(iri: string, label = iri): HTMLElement {
  const text = createIsolatedText(label);
  if (!/^https?:\/\//i.test(iri)) return text;
  return Object.assign(createElement("a", "", text), { href: iri, target: "_blank", rel: "noopener noreferrer" });
}

export function createButton(label: string, onClick: () => void): HTMLButtonElement {
  const button = createElement("button", "", label);
  button.addEventListener("click", onClick);
  return button;
}

export function createBadge(severity: "neutral" | "success" | "warning" | "danger", label: string): HTMLElement {
  return createElement("span", `badge ${severity}`, label);
}

/** Returns the children of a `dl`. */
export function createDefinitions(values: Record<string, string | number | boolean>): HTMLElement[] {
  return Object.entries(values).map(([name, value]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", String(value))),
  );
}

export function createTable(headings: readonly Content[], rows: readonly Content[][]): HTMLElement {
  const createRow = (tag: "th" | "td", cells: readonly Content[]) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  const head = createElement("thead", "", createRow("th", headings));
  const body = createElement("tbody", "", ...rows.map((cells) => createRow("td", cells)));
  const viewport = createElement("div", "table-viewport", createElement("table", "", head, body));
  return Object.assign(viewport, { tabIndex: 0 });
}

/**
 * Makes the children of `parent` equal to `children`, which must have no event listeners. Unchanged nodes stay in the
 * document, and so keep their scroll position, text selection and focus.
 */
export function patchChildren(parent: Node, children: readonly Node[]): void {
  const oldChildren = [...parent.childNodes];
  children.forEach((child, index) => {
    const oldChild = oldChildren[index];
    if (!oldChild) parent.appendChild(child);
    else if (oldChild.isEqualNode(child)) return;
    else if (oldChild.cloneNode().isEqualNode(child.cloneNode())) patchChildren(oldChild, [...child.childNodes]);
    else oldChild.replaceWith(child);
  });
  for (const oldChild of oldChildren.slice(children.length)) oldChild.remove();
}
