import assert from "node:assert/strict";
import { test } from "node:test";
import { LtqClient, type Bindings } from "@ltq/client";
import { respondWith, startMockNode } from "../../typescript/test/mock-server.js";
import { Feed } from "../src/feed.js";
import { listOlderPosts } from "../src/posts.js";

test("names failed pods also while it shows only public posts", async (context) => {
  const end = { type: "end", status: "partial", rowCount: 0, reasons: { credential_withheld: 1, timeout: 1 } };
  const node = await startMockNode(context, respondWith({ type: "accepted", id: "q1" }, end));
  let status = "";
  const view = { showPosts: () => undefined, showStatus: (text: string) => (status = text) };

  await new Feed(new LtqClient({ servers: [node.url] }), view).loadFirstPage("https://alice.example/#me");

  assert.equal(status, "Showing public posts only. Some posts may be missing: timeout.");
});

test("keeps the older pages below a new first page, unless posts may lie between them", () => {
  const listPosts = (newestDay: number, count: number): Bindings[] =>
    Array.from({ length: count }, (_, index) => ({
      post: { type: "uri", value: `urn:post:${newestDay - index}` },
      modified: { type: "literal", value: new Date(Date.UTC(2027, 0, newestDay - index)).toISOString() },
    }));
  const shownRows = listPosts(100, 40);
  assert.deepEqual(listOlderPosts(shownRows, listPosts(105, 20)), listPosts(85, 25));
  assert.deepEqual(listOlderPosts(shownRows, listPosts(125, 20)), []);
  assert.deepEqual(listOlderPosts(shownRows, listPosts(100, 19)), []);
});
