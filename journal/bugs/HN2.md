# HN2. A certificate that is forged with an expired key plants mail in an inbox at a handover

State: open. Also K8.

**How it showed.** A sender signed a rival of a message that had its receipt. One member of the recipient's section certified the rival with the expired key of the sender's section, and put it in its report. After the handover the rival had replaced the message.

**Cause.** Evidence in a closing state is judged as of the closing key's birth, so that one member's genuine certificate cannot stop a handover by expiring. Of two certified heads the higher wins.

**Fix.** One was tried, and failed. [TR2](TR2.md)'s rule guards outboxes that hold mail. For inboxes the leader would have to find a quorum of reports of which none replaces another's mail on evidence that is in doubt, as the honest members' never do. But a captured section could then give different members rival mail under a key that is about to expire, and no such quorum would exist: it would stop an honest section for good, which is worse. A cure must choose between the rivals by how many hold each, and so let an inbox's head go back.

**Test.** `TestAHandoverTakesNoMailUnderAnExpiredKey`, in `internal/core`, is expected to fail.

**Cost.** None.

**Tries that failed.** TR2's rule was built for inboxes: a certificate in doubt could replace mail only if over a third reported it, the other reports of it were left out, and a member that was catching up kept its own branch. In a section of seven with two hostile members, that held while at most one honest member had missed the true message. If two had, they copied the rival as they caught up. They then counted as its witnesses, and it still won; or, if the hostile two fell silent, the section was never revived. It was not revived in this bug's own test either. Members cannot refuse such mail as they do receipts, since that [loses mail](BC1.md). A cure needs reports that say what was taken in doubt.

**Known issue.** Someone who has one seat in a section, and the secrets of another section's key that expired since about the last handover, can have it record mail from there that no section accepted, or end a stream that holds no mail with a false receipt. The mail must be signed by its sender, and it replaces mail that had a receipt only if that sender signed both.
