import { LtqClient } from "@ltq/client";
import { findUserKey, readUserClaims } from "../../typescript/src/token-claims.js";

/** The user key of every token that names no user. Such tokens may be different users'. */
export const UNIDENTIFIED_USER_KEY = "unidentified";

/** Returns undefined if `token` is empty. */
export function identifyUser(token: string): string | undefined {
  return token ? (findUserKey(token) ?? UNIDENTIFIED_USER_KEY) : undefined;
}

/** Whether `nextToken` may be another user's than `token`. */
export function isUserChange(token: string, nextToken: string): boolean {
  const userKey = findUserKey(token);
  return token !== nextToken && (userKey === undefined || userKey !== findUserKey(nextToken));
}

export function describeUser(token: string): string {
  const { webid, sub } = readUserClaims(token);
  const subject = webid ?? sub;
  if (subject !== undefined) return `User: ${subject}`;
  return token ? "The token names no user." : "No user: queries are anonymous.";
}

/** The calls of one user. Invariant: `client` sends only that user's tokens, also once the form has another user's. */
export class UserSession {
  readonly client: LtqClient;
  #token: string;

  constructor(server: string, token: string) {
    this.#token = token;
    this.client = new LtqClient({ servers: [server], getToken: () => this.#token });
  }

  /** Returns false, and keeps the previous token, if `token` may be another user's. */
  renewToken(token: string): boolean {
    if (isUserChange(this.#token, token)) return false;
    this.#token = token;
    return true;
  }
}
