# Who judges which message has a number

## The problem

The source section promised two things that only the destination can know: that a message is the only one with its number, and that the earlier ones have arrived.
That is sound while receipts can be believed. Once their key has expired it failed in three ways.

| Bug | What happened |
|---|---|
| [RV1](bugs/RV1.md) | A source that had forgotten a receipt accepted a rival of delivered mail. |
| [PL2](bugs/PL2.md) | A source that held a forged receipt never carried the messages before it. |
| [PT2](bugs/PT2.md) | A source without a quorum could give its accepted mail no certificate that counts. |

Cures had been argued and not built. They were put to [a model](../model/README.md#which-message-has-a-number) first.

## What was argued, and what became of it

| Argued | Result |
|---|---|
| If the destination judges, a rival in an outbox is harmless. | **Refuted in 10 moves.** A reader takes new mail on the source's certificate, so one hostile member can serve it the rival, and it then never takes the mail that has the receipt. Readers that took only the inbox's word would cost each message a round. So a certificate that is made in doubt says so, and only an inbox takes it. |
| The inbox can judge by its head. | **Refuted in 14 moves**, as in an earlier model: it signs for a rival below an acknowledgement. It need not keep every hash, though. It signs there only for a certificate that is not provisional, and otherwise answers with its head. |
| The outbox may go back whenever it is in doubt. | **Refuted in 14 moves** if it drops messages, since a reader may have had those. This was our own guess too, for a source whose key had expired. A root may take back only a receipt behind which nothing is held. |
| Put the generation into a stream's name, and accept no older stream's mail after a revival. | Not built. Stored streams have random names, and a client that is offline knows no generation. By reading, a source also forgets when only the destination's key has expired, which is no revival. |
| A neighbour certifies stranded mail on its sender's signature. | **Refuted in 7 moves**: a restored sender's rival then takes the place of accepted mail. The neighbour must also see the expired certificate. |

## The design

**A doubt comes from evidence.** An earlier try had the leader mark an outbox, and failed for three reasons. Each now has a rule.

| Why it failed | Rule |
|---|---|
| A quorum's reports need not show the later receipt. | The member that has forgotten sees it when it catches up, and doubts the outbox itself. |
| An outbox that has gone back to nothing has no record to mark. | A doubt is a record by itself. |
| A receipt does not say that it is for the head. | One for less than the destination's root has must say `full`. Any live key's root is younger than the forgotten mail. |

The first build passed RV1's test for a wrong reason, which two planted bugs showed by surviving: a receipt that said `full` had the rival wait for an inquiry.
No member was in doubt. Only two of nine remembered, which is one fewer than catching up is sure to reach, and those who differ are copied last. So under an expired key a member also scans the tree of each member that answers, for doubts alone.
To have the survey wait three more seconds for them was tried first. With exactly a quorum alive, one member then finished after the others had asked to close the key, had qualms, and stopped the revival.
That try also showed an older race: while the holders of disputed mail were being copied again they opposed nothing, so a forger's record could be taken meanwhile. They now oppose it until the survey would end without them.

`full` already meant "ask before you accept more", and `crowded` had no meaning in an outbox's claim. So no signed format grew, and a healthy message has no further byte, round or read of the disk.

A doubt has no evidence of its own. To carry the expired receipt with it would have been a fourth mark, with its own proofs in every copy. The price is that a hostile member can put any outbox in doubt at a handover.
The stream's next message is then not called accepted before its receipt, and its reader needs a round of witnesses.

**A forged receipt is kept out of the root**, and not undone afterwards. An outbox that went back at its sender's word would make a release no longer only advance, on which every join rests.
The stream still counts toward its sender's ranks, so that no later stream overtakes it. A voter must see that the receipt has lapsed: else a leader could take back a live one, and end the doubt with an earlier one of the same key.
This also ended the case of [EX2](bugs/EX2.md) that had a test, so that test now has a harder one.

**A source that certifies nothing in doubt**, until the destination says how far it has come, would have kept every certificate unique. It was dropped by reading: an inbox's hearsay waits for the source, so the two ends would wait for each other.

**The neighbour, and not the destination, certifies stranded mail.** It follows the source's chain at every beat, so it knows whether a key is the last. A distant section's head is often stale, and hostile relays could keep it so.
If the last key's quorum turns hostile, it can choose between a sender's rivals. A revival trusts that quorum with much more, but the key before and a neighbour that was cut off are new exposure.

**A drain names what it lacks** ([PL1](bugs/PL1.md)). Mail that an inbox has only as hearsay may be forged or may have a receipt, and its source may never say which. The drain used to stay open, and every ranked stream of every sender waited with it.
Each stream now has its own quorum. To name whatever any member names lets one liar fail every drain, and to name only what a third name misses mail, as the model shows. The answer has a field and a signed purpose of its own, so that a reader which knows nothing of it never takes it for "complete".

## The neighbour no longer certifies

That exposure became [KN5](bugs/KN5.md): the security model gives the attacker every expired key, and here one decided what a reader got.

| Option | Result |
|---|---|
| Keep it, as a limit | A wrong answer within the assumptions about keys, to save an operator's command. |
| Demand the word of over a third of the last key's members as well | They are the holders of the expired key. By reading, nothing is gained. |
| Delete it | The mail waits for a rescue. Chosen. |

The path began only when the key had expired, and a rescue can take effect ten minutes later. The section needs that rescue anyway, for all its other mail. So what is lost is delivery in a network whose operators never act.
Five tests had demanded the path. Four now demand the same mail after a revival or a rescue, and the test of when a neighbour may sign became one that it never does.
The model's stranded source now does not finish, and the neighbour is a planted flaw.

An inbox that a release has stored may hold a neighbour's certificate, so members still copy those from each other. They take no new mail with one.

## What was not deleted

The cures were expected to make some of hearsay, quarantine, orphans and bequests needless. They made none of them so. All four serve the inbox, which is now the judge, and so must neither lose mail nor believe an expired key.
The outbox's disputes keep accepted mail that lies behind an expired receipt, which no inbox has yet. Only the rules by which an unconfirmed outbox was cleared, or was no witness, went.
