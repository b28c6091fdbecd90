# BK7. An evicted node never joins again if it holds mail that its source will not certify again

State: fixed. The rest of [BK6](BK6.md).

**Found by.** The developer who was fixing [BK6](BK6.md).

**How it showed.** In BK6's test, the mail with receipts came back. But the holder still had the last message, which the source had dropped, and waited for ever for its section to take that. It was the same if the source had forgotten the stream, or no longer knew the hash ([SR3](SR3.md)), and for a node that was leaving.

**Cause.** Nothing told the holder that a source would never answer.

**Fix.** No source can say that a message had no receipt, since the receipt may not have reached it. So the node is set free, and drops nothing. The section asks all the source's members, as it does about [hearsay](EX3.md). If a quorum under a live key cannot sign for the position, it takes as much as they can, and names the inbox in its answer. Once a quorum has named the same ones, the node sets them aside for good and goes on. It [hands them back](DB6.md) if the source has only forgotten them, and a salvage at that node reads whatever it has set aside.

**Test.** The case "it is evicted, and the sender has forked" of `TestMailComesBackAlthoughItsHolderHasMoreThatHadNoReceipt`, `TestMailThatNoSourceCanCertifyHoldsNoNodeBack` and `TestNoThirdHasMailGivenUpThatItsSourceCanCertify`, in `internal/protocol/core`.

**Cost.** A list in `Bequest`, a flag in `Disowned`, and a question to each of a source's members about up to eight inboxes of an offer. Such mail stays on the node's disk, outside its allowance. If the source can never take it, no reader gets it unasked, as none did before: the shipped clients salvage only when a drain stalls, so it takes a `Read` with `salvage` at that node. A node still waits while the source is down.
