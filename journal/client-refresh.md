# Refresh, next page and watch in the clients

**Problem.** The server's `previous`, `reuseSeconds` and `changed` leave each app to chain ids, and to tell a deleted post
from one whose pod has just failed. Nearly every homepage ends partial, so a poll that replaces its rows makes posts flicker.

| Question | Options | Choice and reason |
| --- | --- | --- |
| What `refresh` and `loadNextPage` return | A promise of the result, or a stream | A stream. The user's own post comes in a preview and the spinner stops at `settled`, both up to 3 s before `end`. Streams have the calls too, for a scroll before `end` |
| Whether a first query retains documents | Always, or on request | On request. Otherwise every one-time query would evict the documents of feeds |
| The default reuse of a next page | 60 s, or the retention period of 300 s | 60 s, the default `maxAgeSeconds`, so that no default makes an answer older than it could be before |
| When a watch loads a manifest | After each refresh; only when a row has vanished; when the rows have changed | The last. A vanished row's ancestors are only in the *old* manifest, which may have expired by then, so each row keeps its list of documents. An unchanged poll loads none. The cost: if a post moves to another page and no row changes, its list is outdated |
| Whether a new order is a change | Compare lists, or multisets | Multisets. Ties and unordered answers arrive in a different order on each run |
| How long a row is unconfirmed | For one update, or until it is resolved | Until it is resolved. Otherwise an app would show a post forever that was deleted during an outage |

A `speculative` entry does not make a row unconfirmed, or a post that a newer one pushed out of the top 20 could stay so.
An `anonymous_copy` does, since it can lack a private post.

**A wrong guess.** Both clients first normalized IRIs before they looked them up in the manifest. A test of the console
showed that the manifest has each URL as its link spells it, so removing the fragment suffices.

**The feed app** watches only its first page and keeps the older ones, because a poll of all shown rows would request every
shown post. A post that is deleted further down therefore stays until a reload. Against Community Solid Server, its
browser test sees no profile or container request for a next page, and two requests for the user's own post.
Reuse needs an unchanged `podCredential`, so each renewal of a token makes one query start cold.
