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

## What is left

TypeScript reads a file of 20 MB in about seven times the Go client's time. Over a third of that is gone before its first `Read`: Node starts, and a new reader lists itself.
