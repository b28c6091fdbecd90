# EX3. A certificate that is forged with an expired key plants mail where no member holds a rival

State: fixed. The rest of [HN2](HN2.md). [PL1](PL1.md) and [PL2](PL2.md) are what is left, and cost only time.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** One member of the recipient's section certified a message with the expired key of the sender's section, and put it in its report. After the handover every inbox held it, readers were served it, and an accepted rival was never delivered. With a forged receipt in an outbox, the section told a sender that a message was accepted which it did not hold, or which followed such a one.

**Cause.** One report with the mail, beside others without it, is also what a leader sees of mail with a receipt whose other honest signers are slow. No rule on the members' states can tell the two apart ([BC1](BC1.md)). So the root had to keep it, and whatever a root had was believed.

**Fix.** A root keeps it, but marks what rests on expired evidence and has no more than a third as witnesses ([`quarantine.go`](../../internal/protocol/repair/quarantine.go)). A member votes for a state that leaves such a box unmarked only if it is a witness itself, or enough reports are. The mark outlasts handovers, and only the far section removes it.

An inbox's mail is then hearsay: nobody signs for it or serves it, and no drain ends before it is settled. Each member asks the source ([`disown.go`](../../internal/protocol/inbox/disown.go)). A live certificate confirms it. If a quorum under one live key says that it holds a rival, the member drops the mail from there on, and the true message can come. An outbox is marked as unconfirmed. It still certifies, so the two ends never wait for each other, but it says "accepted" of nothing until it has a live receipt.

**Test.** `TestAHandoverPlantsNoMailUnderAnExpiredKey`, and those of `quarantine_test.go`, in `internal/protocol/core`.

**Cost.** One new message, and a flag each in `Recertify` and in an outbox's record. Genuine mail that few reports have, under an expired key, is unreadable except by a salvage for as long as its source is down. The sender of a stream whose last receipt few reports have is not told "accepted" before its next receipt. A forger can have the same mail questioned again at the next handover, until a root is made without its report.

**Tries that failed.** The leader kept mail in doubt only if over a third witnessed it, and left it out if a quorum lacked it, for its holders to [have certified again](OD2.md). But a section of seven was then never revived, with no attacker, if two members had a message that was on its way and one other was dead. A source that merely lacked the mail was at first taken to deny it. That passed the tests, but by reading it loses mail with a receipt if old disks have made the source forget that.

**Attacked.** It failed three times: a handover during a denial never ended ([DB1](DB1.md)), hearsay took the place of witnessed mail ([DB2](DB2.md)), and a sync brought disowned mail back as certified ([DB5](DB5.md)). `TestGenuineMailOutlastsItsQuarantine` plants genuine and forged mail at a few members of seven, and draws outages, evictions, restarts, an old disk, leaves and joins while the source's answers are lost. With those fixes, 200 seeds lost nothing and served nothing forged.
