# What other programs found

**Community Solid Server.** All credential types, its issuer and storage discovery worked on the first run. The server
cannot be installed beside Comunica 4: it scans every neighboring package for components and tries to load their JSON-LD
context remotely. The two have separate installations, and a preloaded script restricts both to loopback.

**Comunica as a client.** It first requests `/sparql` without a query. Against a mock, status 400 made it print a warning,
and fail if the URL had parameters such as `?rule=solid`. The `sparql@` prefix did not prevent the request. `/sparql` now
answers it with a service description whose endpoint is `<>`, which keeps the parameters.

**One oracle.** The engine's random tests had a closure of their own, without the `solid` rule. A second generator in the
system tests would have lacked crash points, so the existing tests now use the checker of `ltq verify` and all six rules.
Seed 10575 then disagreed about a path under `within`. The checker stepped into an out-of-scope term's document if a
redirect had reached that document earlier, so its result depended on its own order of expansion. The engine never steps
into it, which is independent of order. The checker now does the same, and docs/apps/reachability.md states the case.

**SolidBench's complex templates.** Under the `solid` rule `?message a ?type` follows class IRIs, so six answers are partial
when www.w3.org is blocked. The checker rejects complex 1 and 12 at their first row, whose `GROUP_CONCAT` values have the
same members in another order. It has no comparison for that yet.
