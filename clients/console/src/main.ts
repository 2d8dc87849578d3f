import { LtqClient } from "@ltq/client";
import { ClusterView } from "./cluster-view.js";
import { QueryForm } from "./query-form.js";
import { QueryRunner } from "./query-runner.js";
import { initializeTabs } from "./tabs.js";

// The content security policy permits requests to the page's own origin only.
const server = new URL(".", location.href).href;
const getToken = (): string => form.getToken();

const form: QueryForm = new QueryForm((request) => void runner.runQuery(request));
const runner = new QueryRunner(new LtqClient({ servers: [server], getToken }), form);
const clusterView = new ClusterView(server, getToken);
initializeTabs("page-tabs", (tabId) => clusterView.setPolling(tabId === "cluster-tab"));
initializeTabs("answer-tabs");
