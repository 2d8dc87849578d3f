import { startDeployment } from "./deployment.js";
import { PASSWORD } from "./solid-server.js";

const { appUrl, solid } = await startDeployment(600, (stop) => {
  for (const signal of ["SIGINT", "SIGTERM"]) process.once(signal, () => void stop());
});
console.log(`Open ${appUrl} and log in at ${solid.url} as alice@example.test, with the password "${PASSWORD}".`);
