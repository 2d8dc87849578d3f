import { Session } from "@inrupt/solid-client-authn-browser";
import { LtqClient, LtqError, type Bindings } from "@ltq/client";
import { PodAccessError, requestPodAccess, type PodAccess } from "@ltq/solid";
import { Feed, type FeedView } from "./feed.js";

/** The bundler substitutes the URLs of the cluster. */
declare const LTQ_SERVERS: string[];

const ISSUER_KEY = "issuer";
const session = new Session();

const view: FeedView = {
  showPosts(rows, hasMore) {
    getElement("posts").replaceChildren(...rows.map(createPost));
    getElement("more").hidden = !hasMore;
  },
  showStatus(text) {
    getElement("status").textContent = text;
  },
};

function showLogin(): void {
  getElement("login").hidden = false;
  getElement("login").addEventListener("submit", (event) => {
    event.preventDefault();
    const oidcIssuer = (getElement("issuer") as HTMLInputElement).value;
    localStorage.setItem(ISSUER_KEY, oidcIssuer);
    session.login({ oidcIssuer, redirectUrl: new URL(".", location.href).href, clientName: "Feed" }).catch(showError);
  });
}

function showFeed(webId: string): void {
  let access: PodAccess | undefined;
  let feed: Feed | undefined;
  // The session signs the user in to ltq; the second grant, once given, lets ltq read their friends' pods.
  const client = new LtqClient({
    servers: LTQ_SERVERS,
    fetch: session.fetch,
    getPodCredential: () => access?.getCredential(),
  });
  const refreshFeed = () => {
    feed?.close();
    feed = new Feed(client, view);
    return feed.loadFirstPage(webId);
  };
  const addAction = (id: string, action: () => Promise<void> | undefined) => {
    getElement(id).addEventListener("click", () => void action()?.catch(showError));
  };

  addAction("grant", async () => {
    access = await requestPodAccess({
      issuer: localStorage.getItem(ISSUER_KEY) ?? "",
      webId,
      redirectUrl: new URL("callback.html", location.href).href,
      client: { name: "Feed's query service" },
    });
    getElement("grant").hidden = true;
    await refreshFeed();
  });
  addAction("refresh", refreshFeed);
  addAction("more", () =>
    feed?.loadNextPage().catch((error: unknown) => {
      // A result is kept for five minutes.
      if (error instanceof LtqError && error.code === "query_not_found") return refreshFeed();
      throw error;
    }),
  );
  addAction("logout", () => session.logout().then(() => location.reload()));
  getElement("viewer").textContent = webId;
  getElement("session").hidden = false;
  refreshFeed().catch(showError);
}

function showError(error: unknown): void {
  if (error instanceof DOMException && error.name === "AbortError") return;
  if (error instanceof PodAccessError) getElement("grant").hidden = false;
  view.showStatus(`Failed: ${error instanceof Error ? error.message : String(error)}`);
}

function createPost({ name, modified, text }: Bindings): HTMLElement {
  const createText = (tag: string, textContent = "") => Object.assign(document.createElement(tag), { textContent });
  const item = document.createElement("li");
  item.append(
    createText("strong", name?.value),
    createText("time", modified && new Date(modified.value).toLocaleString()),
    createText("p", text?.value),
  );
  return item;
}

function getElement(id: string): HTMLElement {
  const element = document.getElementById(id);
  if (!element) throw new TypeError(`index.html has no element with id "${id}"`);
  return element;
}

await session.handleIncomingRedirect({ restorePreviousSession: true }).catch(showError);
if (session.info.isLoggedIn && session.info.webId) showFeed(session.info.webId);
else showLogin();
