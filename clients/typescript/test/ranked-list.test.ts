import assert from "node:assert/strict";
import { test } from "node:test";
import { RankedList } from "../src/ranked-list.js";

test("equals an array across block splits, and updates the array that it returned", () => {
  const list = new RankedList<number>();
  const expected: number[] = [];
  const insertElements = (count: number) => {
    for (let index = 0; index < count; index++) {
      const element = expected.length;
      const rank = index % 5 === 0 ? element : (element * 7919) % (element + 1);
      list.insertElement(rank, element);
      expected.splice(rank, 0, element);
    }
  };

  insertElements(10_000);
  const array = list.getArray();
  assert.deepEqual(array, expected);

  insertElements(10);
  assert.deepEqual(array, expected);
  assert.equal(list.length, expected.length);
});
