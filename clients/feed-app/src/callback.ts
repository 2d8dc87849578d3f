import { completePodAccess } from "@ltq/solid";

completePodAccess();
