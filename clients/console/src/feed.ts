// Presents the rows of a homepage query as posts. Such a query has one row per like or comment, or their counts.
import type { Bindings } from "@ltq/client";
import { createElement, createIsolatedText, createLink } from "./dom.js";
import { formatCount } from "./format.js";
import type { MergedRows } from "./preview-merger.js";

const VISIBLE_COMMENT_COUNT = 2;
const DATE_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

export interface Post {
  firstRow: Bindings;
  hasFinalRow: boolean;
  authorNames: Set<string>;
  texts: Set<string>;
  likers: Set<string>;
  commentTextsById: Map<string, string>;
}

export function isFeedQuery(variables: readonly string[]): boolean {
  return ["post", "text", "authorName"].every((variable) => variables.includes(variable));
}

/** Returns the posts in the order of their first rows. A row without `?post` is a post of its own. */
export function groupPosts({ rows, provisionalRows }: MergedRows): Post[] {
  const postsByKey = new Map<string | number, Post>();
  for (const [index, row] of rows.entries()) {
    const key = row.post?.value ?? index;
    const post: Post = postsByKey.get(key) ?? {
      firstRow: row,
      hasFinalRow: false,
      authorNames: new Set(),
      texts: new Set(),
      likers: new Set(),
      commentTextsById: new Map(),
    };
    postsByKey.set(key, post);
    post.hasFinalRow ||= !provisionalRows.has(row);
    if (row.authorName) post.authorNames.add(row.authorName.value);
    if (row.text) post.texts.add(row.text.value);
    if (row.liker) post.likers.add(row.liker.value);
    if (row.commentText) post.commentTextsById.set((row.comment ?? row.commentText).value, row.commentText.value);
  }
  return [...postsByKey.values()];
}

export function createPostElement(post: Post): HTMLElement {
  const { firstRow, hasFinalRow, authorNames, texts, likers, commentTextsById } = post;
  const counts = {
    like: Number(firstRow.likeCount?.value ?? likers.size),
    comment: Number(firstRow.commentCount?.value ?? commentTextsById.size),
  };
  const heading = createElement(
    "p",
    "inline-list",
    ...[...authorNames].map((name) => createElement("b", "", createIsolatedText(name))),
    createLink(firstRow.post?.value ?? "", firstRow.created ? formatDate(firstRow.created.value) : "Post"),
    ...Object.entries(counts)
      .filter(([, count]) => count > 0)
      .map(([noun, count]) => createElement("span", "muted", formatCount(count, noun))),
  );
  const paragraphs = [...texts].map((text) => createElement("p", "", createIsolatedText(text)));
  const comments = [...commentTextsById.values()]
    .slice(0, VISIBLE_COMMENT_COUNT)
    .map((comment) => createElement("blockquote", "", createIsolatedText(comment)));
  return createElement(
    "article",
    hasFinalRow ? "post" : "post provisional",
    createAvatar(firstRow.authorName?.value ?? ""),
    createElement("div", "stack", heading, ...paragraphs, ...comments),
  );
}

function createAvatar(name: string): HTMLElement {
  const characters = Array.from(name.slice(0, 32));
  const hue = characters.reduce((hash, character) => ((hash + character.charCodeAt(0)) * 137) % 359, 0);
  const avatar = createElement("span", "avatar", characters[0] ?? "");
  avatar.ariaHidden = "true";
  avatar.style.setProperty("--hue", String(hue));
  return avatar;
}

function formatDate(lexicalForm: string): string {
  const epochMs = /^\d{4}-\d\d-\d\dT/.test(lexicalForm) ? Date.parse(lexicalForm) : NaN;
  return Number.isNaN(epochMs) ? lexicalForm : DATE_FORMAT.format(epochMs);
}
