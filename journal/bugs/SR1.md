# SR1. An old copy of a sender cannot learn the fate of a message that its stream has left far behind

State: reopened as [KN10](KN10.md). It is in [the limits](../../docs/limits.md#lost-mail-and-wrong-answers). It is what is left of ST3 and BE4.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** 299 messages followed a copy's pending one, and the member could give no recount.

**Cause.** Members keep the hashes of a stream's last 256 messages [while they have room](SR3.md), and new members have none from before they came. A stream that two clones have forked at the same moment may be closed with no receipt for either.
And a rolled-back client that is killed before it has moved its messages has only their ciphertext, and cannot know whether another copy has moved them.

**Fix.** None is possible on a bounded disk. Any message may be pending in some backup, and a sender can sign any rival for its number. To tell the two apart at any later time, the network must keep something of every message for good:
if two histories that differ in one message left it in the same state, it would give both the same receipt. That would be [ST1](ST1.md) for each message in place of each stream, and at 100 messages a second would close a section within about a week.

**Challenged** by someone who had not written that argument. It stands, but its proof had a gap: two histories do leave different states, since the head's hash covers every message.
What fails is the *answer*, and counting shows it. Let a sender sign two rivals at each of n numbers, and deliver one of each pair by a coin. Whoever can ask "did this one arrive?" reads the n coins back, one number after another. So the network holds at least n bits for that stream, whatever it computes.

These were tried on paper, and none was built.

| Idea | Why it fails |
|---|---|
| A Merkle mountain range, or another accumulator, in place of the hash chain | The head stays small, but an old message's witness is made of later messages, which someone must keep. |
| Answer from the head's number alone, since a restored client signs no rival in an old stream | True of a backup of a client that was never cloned. But nobody can know that it never was, and a sender who signs a rival on purpose would get a receipt for a message that never arrived. |
| Keep something for each fork, and not for each message | A clone that is asleep has made no fork yet, and any number may turn out to be one. |
| Send again under an identifier, and let the reader drop repeats | The reader then keeps an identifier for every message for good, and a reader with no state repeats mail. |
| Ask the recipient | That works, and `send` advises it. The network cannot promise it, since the recipient may be away or have no state. |
| Keep a few bits of each message, or all hashes for some days | It moves the bound, and a short fingerprint makes some answers false. |

Only the existence of a bound is forced. That it is 256, and that new members get no hashes, are choices that save disk and copying.

**Test.** `TestACopyThatIsFarBehindIsToldThatNoMemberCanTell` in `internal/protocol/core`, and `TestACopyThatNobodyCanTellSaysThatItsMessageMayHaveArrived` in `client`.
