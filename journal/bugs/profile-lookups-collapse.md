# Too many new users at one WebID origin stopped the sign-in of all

**Found by** an independent test of the clients, run by a model. Script: `clients-profile-lookups-collapse`.

**Symptom.** With 15 new DPoP users a second, at an origin that may be asked about 8 times a second, none of 300 signed in.

**Cause.** All lookups were one user at the pod, and a pod sheds no backlog of fewer than four. Each request was sent just before its deadline, and answered after it.

**Fix.** Profile lookups count as four users in turn, so the pod sheds the excess early. In the script, 162 of 300 users sign in, for 164 profiles that the server delivers.

**Cost.** At a saturated pod, profile lookups have the share of four users instead of one.

**Tests.** The script, and `DpopSignInTest.spreadsProfileLookupsOverEnoughUsersForAPodToShedTheirExcess`.
