# Removing the last issuer turned sign-in off

**Found by** reading, in an independent test of the operator's tools, run by a model. The test below showed it on a whole node.

**Symptom.** A cluster was started without `--issuer` and got one through its policy. When that issuer was removed, calls needed no token.

**Cause.** The rule that such a change refuses all users looked only at the node's options.

**Fix.** It applies to every node that has had an issuer since its start. Refusing the change instead would keep an operator from withdrawing a compromised issuer.

**Cost.** Turning sign-in off takes a restart. A node that starts while neither its options nor the policy name an issuer has no sign-in, as before.

**Test.** `NodeStartTest.keepsSignInOnWhenTheLastIssuerIsRemoved`.

**Follow-up.** A node also counts the issuers of the policy with which it starts, since that can change before its listener is added. Test: `AuthenticatorTest.keepsSignInOnIfTheIssuerOfItsFirstPolicyIsRemoved`.
