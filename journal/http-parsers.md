# Parsing responses and locating pods

## Problem
In a local profile of one node over HTTP/2, the HTTP client itself was about a fifth of the CPU samples: sending 6.4%, Netty's frame reader and HPACK decoder 3.2%,
receiving 2.5%, prefetching 2.3% and SHA-256 2%. Parsing and locating URLs added 2.4%. Over HTTP/1.1, Netty's decoder and its pipeline were about 7%.
The machine was busy, so all shares here only guided the work.

## Own parsers
Netty's decoders allocate a name and a value for every field, and undo the Huffman code of each. The fetcher reads at most 15 fields. `Http1Parser` and
`Http2Parser` work in one array per event loop, skip the other fields, and share the strings of values that repeat, so that later lookups find their hash cached.
[An earlier profile](http-client.md) had ruled that out as too small a gain, and it is small. The parsers also give what the other changes needed:
the cause of each error, and whether a body ends only with its connection.

The price is 750 lines that Netty used to maintain. Seeded fuzz tests compare them with Netty's encoders and its HTTP/1.1 decoder, in random pieces and with
corrupted bytes; 200,000 seeds of each passed. The URL fuzzer found one defect: the fast path accepted host labels of over 63 characters, and the slow one did not.

## What did not help
| Attempt | Result |
| --- | --- |
| Remembering each thread's last pod, so that a run of links shares one lookup (223ee65) | 2.3% of the samples, against 1.8% without. The guess that links come in runs was wrong: in a homepage's manifest, 336 of 6,680 entries have their predecessor's pod. Removed |
| A ring of streams instead of a hash table | Kept, but no gain is established: the miss moved from the table to the request that it points to |

What remains on the client path is mostly the first touch of a request, its URL and its pod, and system calls.

## TLS with an origin per pod
| Pods | CPU per document, one local run | Where it goes |
| --- | --- | --- |
| 10,000, connections stay open | 164 µs | A send and a receive per visit; [PINGs](http-evidence.md#fewer-pings) |
| 500,000, nearly every visit connects | 454 µs | BoringSSL is 39% of the samples, of which key generation is about 12 points; certificate validation in Java is 3.5% |

TLS was already native and resumes sessions, but a first visit has none to resume, and resumption keeps the key exchange. The remaining step would be to share one
connection between the hosts that a certificate and an address cover (RFC 9113, section 9.1.1). It was not built: a proxy that routes by SNI can then answer for the wrong host.
[It was built later](connection-sharing.md), with defences against that.
