# TS3. A sender with several calls open was sent the same links with each receipt

State: fixed. It was part of K43.

**Found by.** `make audit`, in one receipt of 3,061, and the recorder's log of repeated links.

**How it showed.** A sender that lacks three links has two calls open that say so. If their receipts come apart, it is sent six. It is also sent them if a later call has already shown that it holds them.

**Cause.** Each call was answered by what its client had known when it made that call.

**Fix.** The calls of one stream are one sender's. Once any of them says that it holds the receipt's key, or has been sent the proof, the others get none (`deliver` in `delivery/receipt.go`).

**Test.** `TestASendersCallsBringALinkOnlyOnce`.

**Cost.** If the answer with the proof is lost, or two copies of a sender share a stream, the client asks for the links, which takes a round trip.

**Attacked.** A tester's run through a split and a merge passed, but counted no links.
