# When an anonymous response may serve a signed-in user

## Problem
The first rule took public read access as proof that everyone gets the same document. A mock of ActivityPods, whose containers list more
members to signed-in readers, showed the mistake: once anyone had read one anonymously, every user got that variant, labelled `complete`.

## Options
| Rule | Verdict |
| --- | --- |
| Only what HTTP allows | Right, but Community Solid Server sends `Vary: Authorization` on everything. A celebrity would serve two queries a second |
| Learn uniformity by comparing hashes | Rejected on paper: equal bodies for some users prove nothing about the next |
| HTTP's rule, or the operator's declaration (`--uniform-origin`) | Chosen |

On an undeclared origin a popular pod is then saturated although its documents are public. Skipping them would be honest and useless, so a
shed waiter is admitted a second time, for an anonymous copy that the manifest labels.

The copy needs evidence that the document is public: a stored anonymous 200, the URL history, or an open anonymous request. Without that
condition, six users who shed 160 distinct private documents would have caused 160 anonymous requests to a pod that had no permit to spare.
A pause after a 429 gives no copy, because that would evade the pause, and an anonymous 429 pauses everyone.

## Age and revalidation
Executors cache a document by two numbers, the origin of its age and its lifetime. Moving that origin back, by the `Age` field or to the last
full transfer, and adding the same amount to the lifetime, made their caches obey both new rules without a change.

Refreshes no longer send an entity tag. A revalidated body would stop serving default queries 60 s after its transfer, whatever its lifetime.
