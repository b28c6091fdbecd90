# What cannot be fixed

**Decision.** Fifteen faults that lose mail or answer wrongly are limits. Each has a sentence in [the limits](../docs/limits.md), and a test of the answer that loses least.

## The problem

Nine open bugs that lose mail or answer wrongly had arguments that no fix exists. Each argument gives two histories that look the same to the program, and need different answers.
Such an argument is easy to get wrong: those of [PT2](bugs/PT2.md), [DK1](bugs/DK1.md) and [TU1](bugs/TU1.md) each overlooked a witness. So someone who had written none of them attacked each again, and eight faults that only a table or a list of leads had named.

There are three ways to beat one: find a witness that differs, refuse in both histories, or keep one of them from arising. All attempts below were on paper, unless they name a test.
An idea that only narrows a limit was not built, since it adds a mechanism and leaves the sentence in the manual.

## What was beaten

| Fault | The argument | What it overlooked |
|---|---|---|
| [LM1](bugs/LM1.md), a store that two machines share | Another machine's lock looks like a crash's. | The two need no different answer. The later client can always win, if the file system stops the earlier one's writes. |
| [LM4](bugs/LM4.md), a stream that a forger stops | The missing messages do not fit a direct frame. | The relays take a whole window. |
| [KN5](bugs/KN5.md), an expired key that chooses | A neighbour sees the same whichever rival was accepted. | It need not answer. The mail can wait for the rescue. |

[LM7](bugs/LM7.md), a suspected loss, was made to happen in the simulator, and was a wait.

## Every witness has forgotten

**[KN7](bugs/KN7.md).** A section loses power. Or it signs a receipt, and its disks are put back to that moment.

| Idea | Why it fails |
|---|---|
| Put the rollback counter in each receipt, so that clients are witnesses | It shows the restore when that sender next calls. A drain before that is still complete. |
| A hardware counter, or the hypervisor's word of a restore | A snapshot of a virtual machine holds its virtual chip too, and a restored disk under a fresh boot gives no word. |
| Note the store's inode or birth time | It shows copied files, and no snapshot. |
| End every drain as incomplete until all members are back | With every member restored, all are back. And one dead member would fail all drains after each power cut. |
| Have a lone founder wait to be called | A network of one node would never start again. Both cases are in `TestAFounderThatIsRestoredAndCutOffRejoinsOnceItIsReached`. |

**[LO74](bugs/LO74.md).** A gateway's key was never used. Or the log has lost it in such a restore, and the gateway its state.

| Idea | Why it fails |
|---|---|
| Write the journal back to the log at each start | It helps only if the gateway starts once between the two losses. |
| Ask the recipient's section | Sections do not know keys, and drop mail that is read. |
| Keep a second log in another section | Each POST waits for two sections, and one host's restore takes both. |
| Refuse new keys once the log's section has been founded again | Nobody can list the lost keys, so that is every key for ever. |

**[LM6](bugs/LM6.md).** A sender wrote nothing. Or it had receipts, and both sections have lost the stream.

| Idea | Why it fails |
|---|---|
| Have the sender sign, in its next stream, what it had receipts for | It works if that sender has kept its state and writes again. It changes what every client signs, and the rest stays. |
| Mark every stream as `lost` after a rescue | That is today's warning, with a number that is invented. |

**[LM8](bugs/LM8.md).** A message had a receipt, and every signer that is heard is hostile or has an old disk. Or its rival had.

| Idea | Why it fails |
|---|---|
| Wait for all members | One could then stop every revival. |
| Drop all mail that rests on an expired key | That [loses mail with receipts](bugs/BC1.md), with no attacker. |

**[LM2](bugs/LM2.md).** A pass is new. Or it was shown to a node whose disk has forgotten that.

| Idea | Why it fails |
|---|---|
| Hold a reading's replies until the pass is synced | It cures a crash, and not a restore. Every reading would wait for the disk. |
| Refuse passes that were made before the node started | Clocks may differ by five minutes, so the node would serve no reader for ten. |
| Have the pass sign a challenge of the node's | That cures it, for a round trip in each reading and a change to every client. Whoever sees a pass on its way can still use it first, so nothing is gained against that watcher. |

**[WA43](bugs/WA43.md).** An old acknowledgement is this device's, or a removed one's.

| Idea | Why it fails |
|---|---|
| Use the order of the present keys to place the number | The removed key can sort anywhere. The test has both cases. |
| Have the device show the list under which it signed | Its backup may be older than that list. |
| Search for the removed key | It has 64 random bits. |

## The program is cut off, and must answer

**[GS2](bugs/GS2.md) and [WA56](bugs/WA56.md).** Another copy of a gateway has used or deleted a key, or has not. The answer now [says that it is unchecked](unread-key-log.md).

| Idea | Why it fails |
|---|---|
| Answer only after a reading of the log | A gateway would take no mail in an outage, and would withhold receipts of which it has the only copy. |
| Do that only if the gateway knows of a copy | A restored backup, and the original of a new copy, know of none. |
| Give each copy a lease, which a DELETE waits out | A copy whose lease has ended is in the first row. |
| Send the message although its key was used | That breaks the promise for which keys exist. |
| Read the log while a busy copy pauses | Built later. It removes one cause of WA56, and leaves the outage. |

What is left of [WA54](bugs/WA54.md) has the same cause: a gateway that cannot write its log must either stop all reading, or take an answer of which no copy will know.

**[KN8](bugs/KN8.md).** The anchors are down. Or an attacker replays last month, clock and all.

| Idea | Why it fails |
|---|---|
| Count by the kernel's boot clock, and save it | It covers restarts and sleep on Linux, and no reboot or paused virtual machine. |
| Call nothing delivered until it is stamped | Mail would stop without the anchors. A receipt file does wait for that, so the forgery convinces no third party. |

**[LM3](bugs/LM3.md).** A first reader whose rule is on its way has stopped. Or it has been started again, has found itself listed, and reads.

| Idea | Why it fails |
|---|---|
| Have the winner remove the other reader | In the second history that drops mail for a listed device. |
| Write the rule only after a quorum's grant | It cures readers that start at once, but any such race then takes 75 s, also in a section with room. A grant must lapse, so a reader that is paused after writing still loses. |

## A section cannot remember everything

**[KN10](bugs/KN10.md), and [LM5](bugs/LM5.md).** Let n messages be sent, or discarded, each by a coin. Whoever asks later reads n bits back, so an exact answer takes room without bound.

| Idea | Why it fails |
|---|---|
| Keep a fingerprint of each closed stream's head | It moves 48 hours to 60 days, and a closed stream would have to open again. |
| Have readers drop repeats | A reader would have to remember every message, and one with no state cannot. |
| For LM5, have the reader note by how much the members' count has fallen | A member that lags gives a low count too. The reader would later report mail as missed that it has had. |

**[GS1](bugs/GS1.md).** A gateway returns after a receipt's key has expired. The receipt is true, or was forged with that key.

| Idea | Why it fails |
|---|---|
| Bridge to the head with the gateway's own hashes | It moves 256 messages to 1,024, which is all that a receipt holds. |
| Begin a new stream for each 256 messages without stamps | It holds until the section forgets those streams, and fills the section sooner. |
| Give the 200 only with the stamp | Built and [measured](bugs/GS1.md): a POST took two seconds, and mail stops without the anchors. |

## The fact never reaches the program

**[KN13](bugs/KN13.md).** A writer means `pay 30`, or dies there.

| Idea | Why it fails |
|---|---|
| Find the pipe's writer in `/proc`, and ask for its exit status | It may be gone before `send` starts, or be behind `ssh` or `cat`. |
| Refuse a last line without a newline | [Done](bugs/WX7.md) for pipes. A writer that dies between two lines, or within a whole message, still passes. |
| Offer that as a flag | It was [built](impossible-whole-lines.patch), and left out: whoever knows of the danger can write to a file first, which covers all three cases. |

## Waits and refusals

These ten lose no mail and give no wrong answer. They are open bugs, each with an expected failure, since only arguments say that no fix exists. Someone who had not written those has challenged them. For five of them, the bug's file has the ideas that failed.

| Bug | Why a fix may not exist | What ends it |
|---|---|---|
| [KN11](bugs/KN11.md), over a third lost for good | The lost may be only cut off, and signing with liars ([K3](bugs/K3.md)). | A rescue, or the register |
| [K26](bugs/K26.md), an outage that outlasts a key | The section that returns looks like leavers with its old secrets. | A rescue, or the register |
| [BJ5](bugs/BJ5.md), absent founders | A first start looks like a start from a copy. | `--without`, or a rescue |
| [RM2](bugs/RM2.md), a flood of streams | Identities are free, and a head must be kept for 48 hours. | Time, or more disk |
| [LA2](bugs/LA2.md), a leader that favours accomplices | It looks like an honest leader with hostile destinations. | Nothing. Mail is still in time. |

The other five were challenged later, on paper.

**[K24](bugs/K24.md).** Eight of 25 are hostile, and a ninth has crashed.

| Idea | Why it fails |
|---|---|
| A quorum of 16 | Two of those share seven members, who may all be hostile. |
| Go on with 16 once the nine have been silent for long | Nine honest members that are cut off look the same. They and the eight liars are a quorum. |
| Let reserves or neighbours vote in place of the silent | That is a larger section, which has the same limit at its own third. |
| Evict the hostile beforehand | They can behave well until the crash. |

**[K27](bugs/K27.md).** A newcomer's file has no successor. Or it has one, which thieves of the retired anchors' keys keep back.

| Idea | Why it fails |
|---|---|
| Let the anchors extend the file | So can the thieves. |
| Ask live sections for the latest revision | The newcomer knows which keys are live only from the anchors. |
| Fetch a fresh file from a web site | That is a renewal, by a new party that everyone must trust. |
| Start with a warning | In the second history the newcomer then takes forged mail. |

**[KN12](bugs/KN12.md).** Each of n random keys was deleted or never used, by a coin. A gateway with no state must read those n bits back from its log.

| Idea | Why it fails |
|---|---|
| Keep a short hash of each deleted key | That divides the room by a constant, and refuses some new keys as used. |
| Put a date in each key, and refuse old ones | Callers choose their keys, and those of the last release have no date. Keys that count up already take no room. |
| Ask the recipient | It keeps no keys, and may have lost its state too. |

**[RC2](bugs/RC2.md).** An outage lasts so long that its backlog is over 30 s of work.

| Idea | Why it fails |
|---|---|
| Check and store the mail during the outage | A sender that is cut off has reached no node. Its bytes must all cross afterwards. |
| One signature for a whole backlog | Batches do that for a stream. Each message must still be hashed and stored at its destination. |
| Refuse mail beyond 30 s of work | It arrives no sooner, and its sender keeps it either way. |

**[DK7](bugs/DK7.md).** Three anchors restart beside a silent fourth. It is dead and never signed, or it is the last to remember a ticket.

| Idea | Why it fails |
|---|---|
| Ask the sections which tickets they have admitted | A holder can keep its ticket back until it has the second. |
| Wait for the fourth | One dead anchor and a power cut would then stop all joining for good. |
| Wait out a ticket's life | Nobody could join for a week after such a power cut, and seated nodes could not renew their tickets. |
| Start from the disks if they look intact | An old disk looks so too. |

### Arguments with known gaps

| Bug | What its argument leaves out |
|---|---|
| [HG74](bugs/HG74.md) | It shows only that the section must choose. It waits to be safe from a restore of all its disks, which is outside the assumptions, and so stops after a power cut, which is inside them. |
| [BJ6](bugs/BJ6.md) | One dead member beside lost disks |
| [DK5](bugs/DK5.md) | Reading, which needs no room |
| [DX4](bugs/DX4.md) | Senders that the recipient knows, whose room a hostile member can fill |
| [K30](bugs/K30.md) | A queue of refused addresses would turn the refusal into a wait. |
| [EX2](bugs/EX2.md) | A state that holds both records |
| [RB9](bugs/RB9.md) | The sender's signed word that it has had the receipt |
| [HG86](bugs/HG86.md), [HG89](bugs/HG89.md), [HG57](bugs/HG57.md) | Nobody has challenged them. |

## Not a fault

[WA16](bugs/WA16.md) asked for missed files to count once. Nodes could count letters, since a file's parts share a salt in the clear. But the count is right in messages, which is its documented unit, and a second counter would enlarge every inbox.
