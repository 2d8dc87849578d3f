# Forwarding failed for addresses that membership accepts

**Found by** an independent test of the operator's tools, run by a model: `operator-added-node-hosts-file`, `operator-ipv6-forwarding`.

**Symptom.** Resumes and keyed queries got 503 if a node advertised an IPv6 literal, or a name that was added to `/etc/hosts` later.

**Cause.** The forward port's client used Vert.x's resolver, which reads the hosts file once, and sent the bare literal as `:authority`.

**Fix.** `ForwardConnections` resolves through the JDK, as the other ports do, and sends a constant authority.

**Tests.** `ForwarderTest.reachesAMemberThatAdvertisesAnIpv6Address`. CI runs the script `operator-added-node-hosts-file`.
