import assert from "node:assert/strict";
import { test } from "node:test";
import { LtqClient } from "@ltq/client";
import { respondWith, startMockNode } from "../../typescript/test/mock-server.js";
import { Feed } from "../src/feed.js";

test("names failed pods also while it shows only public posts", async (context) => {
  const end = { type: "end", status: "partial", rowCount: 0, reasons: { credential_withheld: 1, timeout: 1 } };
  const node = await startMockNode(context, respondWith({ type: "accepted", id: "q1" }, end));
  let status = "";
  const view = { showPosts: () => undefined, showStatus: (text: string) => (status = text) };

  await new Feed(new LtqClient({ servers: [node.url] }), view).loadFirstPage("https://alice.example/#me");

  assert.equal(status, "Showing public posts only. Some posts may be missing: timeout.");
});
