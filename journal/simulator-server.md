# The simulator's server

## Problem

The target load is 2.8 million pod requests a second. Each must be authenticated, checked against the pod limit, held
for its delay and answered with a generated kilobyte. A saturated simulator voids a run, so the aim was 5 µs a request
over HTTP/2, a fifth of the engine's goal.

## Design

- **One event loop per origin.** All requests to a pod reach one thread with one monotonic clock, so the limit is
  checked without a lock. The price is that there must be at least as many origins as event loops.
- **One ring buffer of the last second's arrivals, with a count per pod.** Ten timestamps per pod would take 160 MB for 2
  million pods and could not count beyond eleven. The ring takes memory in proportion to the rate and is exact.
- **Netty's HTTP/2 frame reader, but not its connection handler.** A stream's state is one integer in a map, and frames
  are written into one buffer per connection and tick. Response headers are HPACK literals, which needs no encoder
  state. The stock handler was not measured. The writer is tested against the JDK's client and at the frame level, and
  was run against curl, h2load and the engine.
- **A timing wheel of pooled entries.** The body is generated when it is due, so nothing large survives a collection.
  Netty's header decoder still allocates per request, mainly the token; collections took at most 21 ms in any warm 4-6 s
  window below, with a 1 GB heap.

## Measurements

JDK 25, loopback, client and simulator pinned to separate cores while the machine's other cores were busy. Each range is
three consecutive windows of one warm process, not three processes, and the configurations were not alternated. The
figure is CPU time of the event loops per request, kernel included. The whole process, with its compiler and collector
threads, mostly took 1-4 µs more.

| client | connections | tick | requests/s | µs |
| --- | --- | --- | --- | --- |
| engine, HTTP/2 | 4 origins | 5 ms | 42,000-48,000 | 6.5-8.0 |
| engine, HTTP/2 | 64 origins | 20 ms | 42,000-49,000 | 7.6-7.9 |
| engine, HTTP/2 (profiler on) | 64 origins | 5 ms | 43,000-47,000 | 10.8-11.1 |
| engine, HTTP/2, small queries, 2 loops | 64 origins | 5 ms | 16,000-17,000 | 29-32 |
| h2load, HTTP/2 (profiler on) | 1 | 5 ms | 67,000 | 7.9-8.6 |
| h2load, HTTP/2 | 60 | 5 ms | 67,000 | 10.5-11.5 |
| h2load, HTTP/1.1 | 5,000 | 5 ms | 23,000 | 30-34 |
| engine, HTTP/1.1 | pooled | 5 ms | 15,000-20,000 | 39-43 |
| engine, HTTP/2, DPoP, 2 loops | 64 origins | 5 ms | 14,000-15,000 | 96-101 |
| the same, every 100th signature verified | 64 origins | 5 ms | 14,000-15,000 | 33-35 |

The aim of 5 µs was missed. The cost follows the number of responses per write, not the work per response: the same
code takes 7 µs with about 55 responses per origin and tick, 11 µs with 3.5, and 30 µs with 1.3. No method has more than
11% of the Java samples. So a large run should use few origins per event loop, no more event loops than it needs, and
a tick of 10-20 ms. The default stays at 5 ms because a response is up to one tick late, which counts against the
engine's ratio to the floor. h2load Huffman-codes the token, and decoding it was 36% of the Java samples in its run.

Over HTTP/1.1 every request needs its own read and write, and more than half of the time is in the kernel. There the
simulator is no cheaper than an engine's HTTP client.

## DPoP signatures

Verifying a proof costs about 64 µs with the native provider, more than twice the cost of signing it. An `all-private`
run with DPoP would need more cores for the simulator than for the engine. `--dpop-signature-interval N` verifies every
Nth signature and still checks the method, URL, token hash, key binding, age and uniqueness of every proof. It is off by
default, since a test of correctness should not let a bad signature pass.

## What went wrong

- The hub's profile was generated on its first request. The stall detector showed one pause of 60-69 ms in each of three
  runs, in the same late window. The process that serves the hub now generates it at start-up.
- The CA key is derived from the seed so that one `ca.pem` fits all processes. Netty's `CertificateBuilder` accepts a
  key pair but generates another when it self-signs, so each process had its own CA. A test with two simulators found
  it; the certificates are now built with Bouncy Castle.
