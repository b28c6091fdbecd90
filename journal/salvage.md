# Reading without a quorum

**Decision.** Any node, in any state, serves the mail that it holds to a reader that asks to *salvage* it, and claims nothing about it. Each letter says whether its
section proves it, or only its sender. Programs get the second kind only if they ask for it, and `lanternet recv` showed it to a person with a mark. It is never
acknowledged. The code is `salvage.go` in `internal/protocol/clientcore` and in `internal/protocol/delivery`, and the rules are in [api.md](../docs/api.md#salvage).
**Since changed:** `recv` too salvages only with `--salvage` ([K16](bugs/K16.md)).

## The problem, and how we knew

P3 says that delivered mail stays readable with 12 of 25 members gone for good. Our test of that waited 30 s. A review waited longer, and found 50 of 50 messages
unreadable after 6 h 1 min, and at once if the 12 went just after a seal. The model of the handover added that the 12 may all be among a receipt's 17 signers, so only 5 copies need survive.

A reader demanded the signatures of 9 members under a live key. Each of those cases takes one part of that away: the key, the right to sign, or the 9.

## The options

`TestSurvivorsServeTheirMail` loses a quorum in seven ways, and then leaves the survivors running, restarts them, cuts their power, or lets their key expire. In 6 of those 28 cases
the survivors can still attest their mail. The other 22 had no reader.

| Option | Cases read | Why not |
|---|---|---|
| Let sealed members witness, under a digest of their own, which cannot be made into a receipt | 15 at most (counted, not built) | It helps neither 5 copies nor an expired key, and changes what every client verifies. |
| Count signatures under an expired key | 20 at most (counted, not built), with the above | Once a key has expired all its members may be hostile, so this would prove nothing and look as if it did. |
| Serve the outbox's stored certificate | Not built | Its key retires within about an hour, at the sender's section's next renewal. After that it proves no more than the sender's signature. |
| Have the sender's section certify the mail afresh | Not built | It has dropped the bodies, and keeps only the last 256 hashes of a stream. The reader would need proof of its key, which comes by way of the dead section. |
| **Salvage, on the sender's signature and hash chain** | **28** | It proves less, and has to say so. |

A salvage needs no section's key, so it has no case in which a key is missing, expired or sealed. In the simulator it brought all 50 messages in 33 to 47 s, of which 30 are the wait described below.

**We hoped to delete the witnessing of restarted members,** with its timer, since a salvage covers that case too. We turned it off and ran the tests. Four of the 6 attested cases fell to the sender's word, and
`TestMailStaysReadableWithTwelveOfTwentyFiveGone` failed, since its reader does not salvage. A power cut in a section that is short of members is the likeliest of all these cases, and
programs would have lost proved mail in it, to save about 35 lines. So it stays.

## What the default client does

The sender's signature shows who wrote a message, to whom, and after which other. It does not show that any section accepted it. So a hostile node can serve a message whose sender was told that
it was refused, and has since sent it again in another stream. A program that places an order for each letter would place two.

- **Libraries and the gateway do not salvage unless told to.** P1 says that no message is accepted without a chain, and a label protects only the programs that read it. The others
  wait for the section, as they did before. Anyone who could cut a reader off for 30 s would otherwise choose its proof for it.
- **`recv` salvages when it prints for a person,** who wants to see the mail and cannot miss the mark. With `--json` or `--bare` it needs `--salvage`. It needs that too when the section
  cannot be found, which is far more often a network that is not running, and says so.
- **A drain that has salvaged ends with an error,** since nobody is left who could say that there is no more.
- **Acknowledging does nothing.** We first meant to keep one cursor for both kinds, so that no letter came twice. But a sender that signs two first messages, with one hostile node to serve the wrong one,
  would then make the reader skip the recorded message, and take every honest member that served the next for a liar. So salvaged mail comes again, with the same hash. In a section that never returns, it comes each time.

## When to salvage, and from whom

With 5 survivors, no set of members that must include an honest one can say that the quorum is gone. So the reader goes by what does not happen. While a section has an honest quorum, that
finishes any drain, whatever the hostile do. A reader salvages only after its drain has waited 30 s in vain. Our first guess was 10 s, but eight bad leaders in a row may pause a handover for 24 s.

A new client cannot prove who the members of an expired section are, and the network's relays vouch only for live keys. So each node names the nodes that it knows of at the address, and four on the way there,
and the client asks them all. It names the members of the key before too, since after a split that was never finished only the other half may hold the mail.

That hearsay opened a hole, which we saw before building it. A pass names a node by its key. A liar could list an honest node's key at its own URL, be handed a pass for that key, and read the mailbox there. So
a pass for a salvage names the URL, which is all that the client knows.

## What remains

[security.md](../docs/security.md#mail-without-a-quorum) lists it: hostile nodes can delay a salvage. A drain also believed more than a third of the members, eight of whom may honestly lack a message, until it [took a quorum](drain.md).

## Readers that start together

`TestLive/two_survivors` failed now and then, and we had not kept its output. It starts three readers of one identity at the same moment, and all three begin to salvage 30 s later.
A pass has no nonce, so two that are signed for one node in one millisecond are equal, and the node refuses the second. A drain then asks again, but a salvage asked each node once, and could end with nothing.
In 48 runs on two crowded cores, nodes refused two passes in this way, though never at both survivors, so all 48 passed. `TestReadersOfOneIdentityThatSalvageTogetherAllGetTheMail` makes it certain, and failed 20 times of 20.
A salvage now shows a node up to four passes. A nonce would remove the case, but would change signed bytes in every client.

We first suspected that the survivors were killed with mail that they had served but not synced. In 75 tries both always had all of it.
