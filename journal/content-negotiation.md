# Asking for the right representation

## Problem
One `Accept` header served every request, and ended in `*/*;q=0.1`. Node Solid Server converts only what is not acceptable, so its RDFa and Notation3 came
unconverted and were `not_rdf` in a complete answer. JSON-LD contexts were requested as documents, so Community Solid Server returned them as empty Turtle.

## Options
| Option | Cost |
| --- | --- |
| No wildcard | Each image gets 406 or 501, and needs a second request for its type |
| Parse RDFa and all of Notation3 | Two more parsers, and every linked web page is downloaded |
| **A wildcard, and `q=0` for the four convertible types** | A strict server with only HTML answers 406, and is asked again |

Node Solid Server 5.8.8 then gave the triples of HTML, XHTML and Notation3 with `=` and `is ... of`. Its older source answers 406 when conversion fails, and we had assumed that. This
version answers 500, for an empty page too, which would have made answers partial. So a 500 for such a file name is asked again as well.

## Where the choice travels
A request's representation is the fragment of its URL, which no document's URL has and no pod receives. A field would have had to pass through the session interface, the peer
protocol, replay and the hot-document cache, and be added to each of their keys. With the fragment only `DocumentUrl`, the header and the response's interpretation know of it.
Requests to an issuer have since [moved to their session's context](owner-path.md#issuer-requests).

A context that only the `Link` header names travels the other way, as a further line of the content type. That string already reaches both caches, the
key of a parsed index, the peer protocol and replay. The log needs nothing, because it pins triples and not bodies. Writing the context into the body would have changed the
line numbers of errors, and a media type parameter would have needed quoting.
