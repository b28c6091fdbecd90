# The speed of each interface

**The problem.** A user found that the gateway took 8 times the Go client's time to send, `recv` 6 times to read, and TypeScript 13 and 32. The aim is at most twice.
[The performance page](performance-at-626e01b6.md#the-interfaces) has figures from a quiet machine. Those here are single runs, with 25 nodes and the clients on three cores of a machine so busy that a run could vary by half. Disks were in memory.

| Milliseconds for each of many small messages | Sending, before | After | Reading, before | After |
|---|---|---|---|---|
| Go | 1.09 | 0.75 | 0.39 | 0.27 |
| Commands | 1.31 | 0.79 | 1.56 | 0.42 |
| Gateway | 3.11 | 1.47 | 0.44 | 0.28 |
| TypeScript | 16.0 | 0.97 | 7.93 | 0.52 |

The Go client did not change, so its row shows the noise.

## TypeScript

| Step | Sending | Reading |
|---|---|---|
| At first | 16.0 | 7.9 |
| Up to 256 messages in a record; WebCrypto signs and checks; HPKE's small hashes in JavaScript; protobuf | 2.5 | 1.2 |
| In Node, `node:crypto` for HPKE, hashes and lone signatures | 1.0 | 0.5 |

The parts of the second row were not timed apart. We had expected WebCrypto to be enough. But each message has an ephemeral key that is derived, and so must be imported:

| In Node 20 | Milliseconds |
|---|---|
| WebCrypto, from PKCS #8 | 0.98 |
| WebCrypto, from a JWK, whose public half JavaScript must compute | 0.90 + 0.2 |
| `node:crypto`, from a JWK without that half | 0.14 |

Ten HMACs took 0.15 ms in JavaScript, and one AES-GCM of 32 bytes took 0.10 through WebCrypto. `@hpke/core` makes two such calls for each HMAC, so it now only checks our 50 lines in a test.

A signature that WebCrypto or Node refuses is checked again by ZIP-215, so the rules are unchanged. The test vectors go through both ways.
A message's seed no longer depends on its place, so the ephemeral keys of a burst do not wait for each other.
No receipt was told until all of a burst had been written, since both used one queue. Receipts now go first.

`Send` and `Read` use protobuf. With base64 and TCP's headers no client can go under 1.40 times what a slow line needs.
Behind `tc`, with letters of 60 KB, sending now takes 1.29 times that at 2 Mbit/s and 1.23 at 256 kbit/s, and reading 1.10 and 1.14.
Node's `fetch` has no HTTP/2, and browsers cannot dial, so the multiplexed protocol was not tried.

## The gateway

Each receipt file has the hashes of all later messages under its attestation, which was 16 KB on average in a batch. The journal held that as JSON, and read or wrote it five times. It now keeps each run's hashes once.
A batch's first 256 messages are claimed while the next are signed. [A POST takes two receipts](gateway-keys.md#from-three-receipts-to-two) in place of three.
On 32 cores that left it at 2.7 times the Go client. Since then it no longer encrypts a message again to match it with its receipt, and keeps receipt files outside its JSON. On three cores those two together made no difference that we could measure.

## `recv`

It waited for a pipe's reader with `time.Sleep`, which takes a millisecond however little is asked. And it told the section of each acknowledgement as soon as the last call had returned, so the nodes checked thousands. Calls are now 50 ms apart while it is busy.

Acknowledging in batches was rejected. A killed `recv` repeats one message, and `recv | head -1` takes one. So it still syncs for each letter, which on a real disk is its limit.

## The Go client as WebAssembly

TypeScript's policy is written a second time, so we tried the Go one in Node ([patch](interfaces-webassembly.patch)). It had no store, and borrowed Node's sockets. Each sent and read 3,000 small messages, once.

| | Size, and with gzip | Sending | Reading |
|---|---|---|---|
| The Go client | 18.1 and 4.3 MB | 2.9 ms | 1.9 ms |
| TypeScript, with a store, and counting its start | 204 and 73 kB | 1.9 ms | 1.2 ms |

TypeScript stays. TinyGo was not tried.

## TypeScript's reading, again

**The problem.** A user measured up to six times the Go client's time, and the aim is two. Measured again with 25 nodes and the client on two cores of a busy machine, it was 2 to 4 times for 3,000 small messages, and 3.3 to 4.9 for a file of 20 MB.

Each step was timed with a reader that is not listed, as the median of five runs. Such medians differed by a fifth with no change.

| Step | 3,000 messages | The file |
|---|---|---|
| At first, with no store | 1.26 s | 0.97 s |
| The decoder keeps an offset, and makes no view for each byte; one buffer for all digests | 1.21 | 1.07 |
| A sender's string is remembered | 1.23 | 1.01 |
| The same with a directory store, where each part was written, renamed, read, renamed and removed | 1.24 | 1.70 |
| **Parts go to the store 32 at a time** | 1.21 | **0.94** |
| A certificate is checked once for all the runs that it covers | 1.20 | 1.18 |
| Node hashes the salts, and a plaintext is not copied | 0.95 | 0.92 |
| Decrypting while other threads check the signatures: the least of seven, against 0.92 and 0.86. Not kept. | 0.96 | 0.81 |

Only the row in bold is clearly beyond the noise. The others took their functions out of the profile. So did signing with `node:crypto`: a new reader's passes had taken 110 ms.

`BenchmarkInterfaces`, in seconds, with each run:

| | Before | After | Go, in the same runs | After, against Go |
|---|---|---|---|---|
| 3,000 messages | 2.6, 2.3, 2.4 | 2.0, 2.1, 2.8 | 0.8, 0.9, 1.6 | 2.5, 2.4, 1.7 |
| 30,000 | 14.1 | 13.9 | 8.7 | 1.6 |
| The file | 3.3, 3.7, 2.5 | 1.7, 2.3, 2.0 | 1.0, 0.7, 1.6 | 1.7, 3.1, 1.3 |

**So the aim is met for long reads, and not reliably for short ones.** Of 2.2 s of CPU for 3,000 messages, V8's own threads took 0.86 s to compile and collect, and a process that read one message took 0.8 s.
For each message Node needs 106 µs for the signature, 49 for X25519 and 28 for the HMACs. One signature would prove a whole run's contents, but not the ranks of its other messages, so all are checked.
