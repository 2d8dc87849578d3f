import { createElement, type Content } from "./dom.js";

const ROW_HEIGHT_PX = 36;
const VISIBLE_ROW_COUNT = 10;
/** Below every browser's limit on the height of an element. A longer list scrolls proportionally faster. */
const MAX_CONTENT_HEIGHT_PX = 8_000_000;

/** A single-selection listbox of any length. Invariant: only the visible rows have elements. */
export class VirtualList<T> {
  readonly #viewport: HTMLElement;
  readonly #rowContainer = createElement("div", "visible-rows");
  readonly #content = createElement("div", "", this.#rowContainer);
  readonly #createCells: (item: T) => Content[];
  readonly #onSelect: (item: T) => void;
  #items: readonly T[] = [];
  #firstIndex = 0;
  #selectedIndex = -1;

  constructor(viewport: HTMLElement, createCells: (item: T) => Content[], onSelect: (item: T) => void) {
    this.#viewport = viewport;
    this.#createCells = createCells;
    this.#onSelect = onSelect;
    viewport.append(this.#content);
    viewport.style.maxHeight = `${VISIBLE_ROW_COUNT * ROW_HEIGHT_PX}px`;
    viewport.addEventListener("keydown", (event) => this.#handleKey(event));
    // A hidden element ignores scrollTop, so it is set again when the list appears.
    new ResizeObserver(() => this.scrollToIndex(this.#firstIndex)).observe(viewport);
    viewport.addEventListener("scroll", () => {
      if (viewport.clientHeight === 0) return;
      this.#firstIndex = Math.round(viewport.scrollTop / this.#getScrollPixelsPerRow());
      this.#renderRows();
    });
  }

  /** Keeps the scroll position. `selectedIndex` is -1 for no selection. */
  setItems(items: readonly T[], selectedIndex: number): void {
    this.#items = items;
    this.#selectedIndex = selectedIndex;
    this.#viewport.hidden = items.length === 0;
    this.#content.style.height = `${this.#getContentHeight()}px`;
    this.scrollToIndex(this.#firstIndex);
  }

  scrollToIndex(firstIndex: number): void {
    this.#firstIndex = Math.max(0, Math.min(firstIndex, this.#items.length - VISIBLE_ROW_COUNT));
    this.#viewport.scrollTop = this.#firstIndex * this.#getScrollPixelsPerRow();
    this.#renderRows();
  }

  #getContentHeight(): number {
    return Math.min(this.#items.length * ROW_HEIGHT_PX, MAX_CONTENT_HEIGHT_PX);
  }

  #getScrollPixelsPerRow(): number {
    const maxFirstIndex = this.#items.length - VISIBLE_ROW_COUNT;
    return maxFirstIndex > 0
      ? (this.#getContentHeight() - VISIBLE_ROW_COUNT * ROW_HEIGHT_PX) / maxFirstIndex
      : ROW_HEIGHT_PX;
  }

  #handleKey(event: KeyboardEvent): void {
    const stepsByKey: Partial<Record<string, number>> = {
      ArrowUp: -1,
      ArrowDown: 1,
      PageUp: -VISIBLE_ROW_COUNT,
      PageDown: VISIBLE_ROW_COUNT,
      Home: -Infinity,
      End: Infinity,
    };
    const step = stepsByKey[event.key];
    if (step === undefined) return;
    event.preventDefault();
    this.#selectIndex(clampValue(this.#selectedIndex + step, 0, this.#items.length - 1));
  }

  #selectIndex(index: number): void {
    this.#selectedIndex = index;
    this.scrollToIndex(clampValue(this.#firstIndex, index - VISIBLE_ROW_COUNT + 1, index));
    const item = this.#items[index];
    if (item !== undefined) this.#onSelect(item);
  }

  #renderRows(): void {
    const visibleItems = this.#items.slice(this.#firstIndex, this.#firstIndex + VISIBLE_ROW_COUNT);
    const rows = visibleItems.map((item, offset) => this.#createRow(item, this.#firstIndex + offset));
    this.#rowContainer.replaceChildren(...rows);
    this.#viewport.setAttribute("aria-activedescendant", rows[this.#selectedIndex - this.#firstIndex]?.id ?? "");
  }

  #createRow(item: T, index: number): HTMLElement {
    const row = Object.assign(createElement("div", "", ...this.#createCells(item)), {
      id: `${this.#viewport.id}-${index}`,
      role: "option",
      ariaSelected: String(index === this.#selectedIndex),
      ariaPosInSet: String(index + 1),
      ariaSetSize: String(this.#items.length),
    });
    row.style.height = `${ROW_HEIGHT_PX}px`;
    row.addEventListener("click", () => this.#selectIndex(index));
    return row;
  }
}

function clampValue(value: number, minimum: number, maximum: number): number {
  return Math.min(Math.max(value, minimum), maximum);
}
