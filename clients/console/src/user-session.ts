import { LtqClient } from "@ltq/client";
import { findUserKey } from "../../typescript/src/token-claims.js";

/** The calls of one user. Invariant: `client` sends only that user's tokens, also once the form has another user's. */
export class UserSession {
  readonly client: LtqClient;
  #token: string;

  constructor(server: string, token: string) {
    this.#token = token;
    this.client = new LtqClient({ servers: [server], getToken: () => this.#token });
  }

  /** Returns false, and keeps the previous token, if `token` is another user's. */
  renewToken(token: string): boolean {
    if (findUserKey(token) !== findUserKey(this.#token)) return false;
    this.#token = token;
    return true;
  }
}
