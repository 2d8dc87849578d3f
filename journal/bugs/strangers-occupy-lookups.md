# Strangers could occupy all lookups of sign-in

**Found by** a code review, run by a model. Script: `guards-strangers-occupy-lookups`.

**Symptom.** With `--issuer '*'`, about 100 tokens a second that name silent issuers gave 503 to every user whose issuer's keys or profile had to be loaded.

**Cause.** A node refused a lookup while 512 were open, and a silent one stays open for 5 s.

**Fix.** `LookupSlots` evicts the oldest lookup instead. One now fails only if 512 more stay open that started after it, which for a lookup of 200 ms takes 2,500 tokens a second at one node.

**Not chosen.** A share per client address, since all clients of a proxy have one address; or per issuer's host, since a stranger can have any number of them.

**Cost.** Beyond 512 open lookups, the slowest sign-in gets the 503 instead of the latest.

**Test.** `LookupSlotsTest`, and the script.
