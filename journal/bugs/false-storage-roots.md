# False storage roots gave one pod several limits

- **Found by** an independent test of values, run by a model (`values-link-anchor-splits-pod`). The second cause was a lead from reading, which a test confirmed.
- **Symptom:** 70 requests reached one pod in a second.
- **Causes:** a storage link's `anchor` was ignored, so every document became a root. And after a pod pattern was removed, its pods that were still in use were taken for discovered roots, for good.
- **Fix:** a link with an `anchor` is ignored, a root's URL must end with a slash, and only a discovered pod counts as a root.
- **Cost:** a server that names its root only through `anchor` keeps one limit for its origin.
- **Tests:** `StorageDiscoveryTest.takesNoMemberForStorageRoot` and `takesNoPodOfRemovedPatternForStorageRoot`.
