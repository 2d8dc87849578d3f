# Defaults that were unsafe

A reading of every caveat in the documentation found three that described a fault instead of a limit.

## Any audience

A service that shares the cluster's issuer receives its users' tokens, and could replay one to run queries and read results as that user.

| Default | Problem |
| --- | --- |
| Require `--audience` | `--issuer` alone is a documented configuration, and every such cluster would stop |
| Learn the audience from the first token | Whoever calls first decides |
| Accept only `ltq`, `solid` or no `aud` | A test issuer may set any `aud`, and its tokens cannot be told from another service's |
| The same, but any audience from an `http://` issuer (the first choice) | An issuer on plain HTTP inside a private network has real users and other services, and stayed exposed |
| The same, but only from an `http://` issuer on loopback (chosen) | Another service on the same machine can replay a token of that issuer; the node logs a warning |

The token cannot separate the two cases, but the issuer's URL nearly does: no user of another machine can log in at a loopback
URL. The exemption remains because the public contract names no audience, so a test harness may mint any. The simulator's tokens name `solid`
and do not need it. `solid` has to be accepted, because a Solid issuer mints no other. Any pod that receives such a token
as a bearer token can therefore use it here too; a DPoP-bound one is refused.

## The label only in headers

A result that is saved to a file loses `Ltq-Status`. The body of a partial answer now has a JSON member or a comment, and that of a
complete one is unchanged. In JSON-LD the member made an empty graph, `{}`, malformed, and is no property of the data, so the marker is an
unused term of the context. In CSV and TSV any marker would be a row or a column, and thus a wrong result. Refusing partial answers there
would refuse nearly every homepage, since some pod always fails, and status 206 is defined only for range requests. The header remains their label.

## Formulas in CSV

The SPARQL CSV format cannot mark a value as text, so a value is either exact or safe in a spreadsheet. CSV already loses datatypes and
languages, and programs have three exact formats, so it is safe.

## Formulas in TSV

TSV was first left alone as a format for programs. That was wrong: a spreadsheet takes the quotes of `"=1+1"` for those of the field.
Unlike CSV, TSV has terms in Turtle syntax, which can write one literal in several ways. The columns for RDF4J and rdflib are from
their source; no spreadsheet was run.

| Form | RDF4J | rdflib |
| --- | --- | --- |
| `"'=1+1"`, as in CSV | another value | another value |
| `'=1+1'`, which the specification allows | another value, with the quotes, and no error | exact |
| `"\u003D1+1"` (chosen), which Jena reads exactly in `ResultWriterTest` | exact | a syntax error |

An error is better than a wrong value. The check applies to the whole field, since `"-5"^^<urn:type>` is no number to a spreadsheet,
and Jena writes the ill-formed double `-e1` without quotes. `""@en` has no character to escape, but a language tag cannot call a function.

## Text from pods in results and logs

Writing awkward terms in every format and reading the output showed faults in the libraries' defaults that no caveat mentioned.

| Fault | Fix |
| --- | --- |
| Jena's RDF/XML writer copies an `rdf:XMLLiteral` unescaped, so a literal can close its element and add triples | The rule `parseTypeLiteralPropertyElt` is blocked |
| Its SPARQL XML writer copies a datatype unescaped. `&` makes the result malformed, and a quote, which the TriG and N-Quads parsers accept as an escape, can add rows | The datatype is escaped first. `ResultWriterTest` fails if Jena begins to escape it too |
| Titanium logs ill-formed subjects, datatypes and language tags, whoever's credential fetched them | Its logger is off |

Turtle, N-Triples, TSV and SPARQL JSON escaped every term that was tried.
