# The verifier rejected right rows

**Found by** the model that [corrected the engine's functions](function-values.md).

**Symptom.** Given the engine's table of values from SPARQL 1.1 and XPath, the verifier's Jena ARQ had another value, or threw, for 33 of 73 expressions: casts, date arithmetic, `REPLACE`, `ROUND` and others.

**Cause.** `ArqCorrections` replaced only the common functions.

**Fix.** `XPathCasts`, `XPathTimes` and `XPathStrings` replace the rest. They use no class of the engine, but their author had read it, so agreement on a rule's meaning is no independent evidence.

**Cost.** Jena still has no value for a time with ten fractional digits, and misreads some documents. Neither can reach `ltq verify`, which parses only the simulator's documents.

**Tests.** `FunctionValuesTest` also evaluates its table with the verifier, and `VerifierAgreementTest` compares casts, operators and date parts over 37 terms and their pairs.
