const MAX_BLOCK_LENGTH = 512;

/**
 * A list with insertion at any index. Inserting into one long array takes linear time, so the elements stay in short
 * blocks until a caller asks for the array.
 */
export class RankedList<T> {
  readonly #blocks: T[][] = [[]];
  #array: T[] | undefined;
  #length = 0;

  get length(): number {
    return this.#length;
  }

  /** Inserts `element` at index `rank`, which must be in [0, length]. */
  insertElement(rank: number, element: T): void {
    this.#length++;
    this.#array?.splice(rank, 0, element);
    let index = rank;
    for (const block of this.#blocks) {
      if (index <= block.length) {
        block.splice(index, 0, element);
        if (block.length > MAX_BLOCK_LENGTH) {
          this.#blocks.splice(this.#blocks.indexOf(block) + 1, 0, block.splice(MAX_BLOCK_LENGTH / 2));
        }
        return;
      }
      index -= block.length;
    }
  }

  /** Returns the same array on every call. Later insertions update it in place. */
  getArray(): readonly T[] {
    this.#array ??= this.#blocks.splice(0).flat();
    return this.#array;
  }
}
