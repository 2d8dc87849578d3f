# Listing nodes that are down

**Problem.** The cluster removes a killed node, so its row vanished from the console and from `ltq cluster status`.

| Option | Assessment; only the last was built |
| --- | --- |
| The page remembers the nodes that it saw | An operator usually opens the page after the crash |
| The cluster view records removals | Durable, but changes a stored format on which the pod limit depends, for a display |
| Each node remembers the memberships that it saw end | Serves every client, and needs no coordinator call |

A node that started after the crash does not list it, and a node that was stopped on purpose is listed too, for a day. `downNodes` is a
field of its own, because scripts count `nodes` as the members.
