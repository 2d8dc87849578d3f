import { Session } from "@inrupt/solid-client-authn-browser";
import { LtqClient, type Bindings } from "@ltq/client";
import { PodAccessError, requestPodAccess, type PodAccess } from "@ltq/solid";
import { Feed, type FeedView } from "./feed.js";
import { listContainers, publishPost } from "./publishing.js";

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
  const intervalSelect = getElement("interval") as HTMLSelectElement;
  const watchFeed = () => feed?.watchFirstPage(Number(intervalSelect.value) || undefined);
  const openFeed = async () => {
    feed?.close();
    feed = new Feed(client, view);
    const urlsKey = `urls ${webId}`;
    await feed.loadFirstPage(webId, JSON.parse(localStorage.getItem(urlsKey) ?? "[]") as string[]);
    feed
      .listReadUrls()
      .then((urls) => localStorage.setItem(urlsKey, JSON.stringify(urls)))
      .catch(console.warn);
  };
  /** Each update of the first page ends the watch, which then continues from the new page. */
  const updateFeed = (update: () => Promise<void> | undefined) => {
    intervalSelect.disabled = true;
    void Promise.resolve(update())
      .catch((error: unknown) => {
        if (isAbort(error)) throw error;
        showError(error);
      })
      .then(() => {
        intervalSelect.disabled = false;
        return watchFeed();
      })
      .catch(showError);
  };
  const loadNextPage = () => void feed?.loadNextPage().catch(showError);

  getElement("grant").addEventListener("click", () => {
    const options = {
      issuer: localStorage.getItem(ISSUER_KEY) ?? "",
      webId,
      redirectUrl: new URL("callback.html", location.href).href,
      client: { name: "Feed's query service" },
    };
    requestPodAccess(options).then((grantedAccess) => {
      access = grantedAccess;
      getElement("grant").hidden = true;
      updateFeed(openFeed);
    }, showError);
  });
  getElement("refresh").addEventListener("click", () =>
    updateFeed(() => (feed?.isLoaded ? feed.refreshFirstPage() : openFeed())),
  );
  getElement("compose").addEventListener("submit", (event) => {
    event.preventDefault();
    const container = (getElement("container") as HTMLSelectElement).value;
    const input = getElement("text") as HTMLInputElement;
    publishPost(session.fetch, container, input.value).then((changed) => {
      input.value = "";
      updateFeed(() => (feed?.isLoaded ? feed.showOwnPost(changed) : openFeed()));
    }, showError);
  });
  intervalSelect.addEventListener("change", () => void watchFeed()?.catch(showError));
  getElement("more").addEventListener("click", loadNextPage);
  new IntersectionObserver((entries) => entries.at(-1)?.isIntersecting && loadNextPage()).observe(getElement("more"));
  getElement("logout").addEventListener("click", () => {
    // The URLs of the last visit tell whom the user follows.
    localStorage.clear();
    session.logout().then(() => location.reload(), showError);
  });
  getElement("viewer").textContent = webId;
  getElement("session").hidden = false;
  updateFeed(openFeed);
  listContainers(client, webId).then((containers) => {
    getElement("container").replaceChildren(...containers.map((container) => new Option(container)));
    getElement("compose").hidden = containers.length === 0;
  }, showError);
}

function isAbort(error: unknown): boolean {
  return error instanceof DOMException && error.name === "AbortError";
}

function showError(error: unknown): void {
  if (isAbort(error)) return;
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
