import { ClusterView } from "./cluster-view.js";
import { QueryForm } from "./query-form.js";
import { QueryRunner } from "./query-runner.js";
import { initializeTabs } from "./tabs.js";
import { clearUndoStack } from "./undo-stack.js";
import { UserSession } from "./user-session.js";

// The content security policy permits requests to the page's own origin only.
const server = new URL(".", location.href).href;

const form: QueryForm = new QueryForm((request) => void runner.runQuery(request));
let session = new UserSession(server, form.getToken());
const runner = new QueryRunner(session.client, form);
const clusterView = new ClusterView(server, () => form.getToken());
form.onTokenChange = (token) => {
  if (session.renewToken(token)) return;
  session = new UserSession(server, token);
  runner.changeUser(session.client);
  clusterView.discardToken();
  clearUndoStack();
};
initializeTabs("page-tabs", (tabId) => clusterView.setPolling(tabId === "cluster-tab"));
initializeTabs("answer-tabs");
