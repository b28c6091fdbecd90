# A second client, from the documents alone

**Decision.** We tested the specification by writing a TypeScript client from the documents alone, and keep that client in step with every change. This holds.

## The problem

A protocol that only its own code implements is not specified, however long its documents are. The test is to
write a client without looking at that code. `clients/typescript` was written from `docs/protocol.md`,
`docs/api.md` and `node.proto`, with the layout of the vector files in view. The attack scenarios were not
read first, and neither was the source of `chain`, `mail`, `quorum` or `client`.

## What came of it

The expectation was a round of wrong digests and verdicts. There was none: the first run passed all 93 vector
tests, the 18 attack scenarios among them, and the first run on 50 real nodes exchanged encrypted mail both
ways with the Go client. Nothing in the documents was found to be wrong. These things had to be guessed, and are now written down:

| Missing | Guess |
|---|---|
| The scope of a Known is "the wanted key's prefix", but a newcomer knows no such key | the prefix of its head for the address |
| `Prove` takes an address, while an attestation names a key | any address that the key contains |
| What a verifier must keep across restarts | links, evidence, confirmed rival branches, and its time |
| The table for looking up a key had no row for the verdict fork, which only the text above it gave | it comes first |
| Bounding candidates does not bound the work, since halves of a merge pair each with each | pair a half with the latest 8 only |
| How a duration looks in JSON, and that a refusal's base64 has no padding | as protobuf and Connect have them |

All this was before joint certificates, whose checking was added to the client along with the Go code, and so is no
test of the documents. For a few minutes the nodes sent them and the client did not know them. It rightly refused each
receipt and asked the next member, and so the live test hung until its limit of 10 minutes, saying nothing. It now
fails after ten refusals, with the reason.

## Do the vectors test a client?

Passing at once could also mean weak vectors. So each of the 34 statements that refuse something in the client's
`chain`, `verifier`, `mail` and `quorum` was deleted in turn. The vectors caught 28. The other six:

- The two checks of an acknowledgement, and a signer without a seat. The client now has tests of its own for them.
- A vouch, and evidence of a fork, by a roster that repeats a member. **No vector shows these**, and no test of this client does.
- A saved link that is of another network, which is no matter of the protocol.

The conditions under which a link is accepted were not mutated.

## Choices

No alternative was built, so these are arguments and not measurements.

- **`@noble/curves`, not WebCrypto, for signatures.** WebCrypto does not promise ZIP-215, and a client with other
  rules would refuse a link that the network took. HPKE has no such trap, and `@hpke/core` runs it on WebCrypto.
- **Plain `fetch`, not Connect's library.** api.md claims that none is needed, and this tests the claim. It took 140 lines, and no generated code.
- **A proof is tried on a copy of the verifier's tables.** That makes "an invalid proof changes nothing" true by
  construction, at the price of copying them for each proof. With nothing changed, receipts bring no proof.
- **One call at a time for each stream**, which takes along all that is waiting. It batches when busy and never
  waits when idle, but a message that just misses a call waits for two round trips.
