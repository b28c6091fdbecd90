# HN2. A certificate that is forged with an expired key replaces mail in an inbox at a handover

State: fixed. Also K8, of which [EX3](EX3.md) is the rest.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** A sender signed a rival of a message that had its receipt. One member of the recipient's section certified the rival with the expired key of the sender's section, and put it in its report. After the handover the rival had replaced the message.

**Cause.** Evidence in a closing state is judged as of the closing key's birth, so that one member's genuine certificate cannot stop a handover by expiring. Of two certified heads the higher wins.

**Fix.** One rule for both kinds of box takes the place of [TR2](TR2.md)'s ([`scales.go`](../../internal/protocol/repair/scales.go)). Each box of a closing state must satisfy the reports of a quorum, which need not be the same for all boxes. It satisfies a report if it keeps its mail without the help of expired evidence, or drops only what is owed to nobody: what the report has as hearsay, or what over a third of the members have seen live evidence against. What a member copies on expired evidence is marked as hearsay in its tree. It never replaces mail that the member holds, the member does not sign for it, and it makes no witness. An inbox's head may so go back to the true branch.

**Test.** `TestAHandoverTakesNoMailUnderAnExpiredKey`, `TestMembersThatCopyARivalAreNoWitnessesToIt` and `TestAMemberSignsForNoHearsay`, in `internal/protocol/core`. `model/doubt_test.go` puts the rule to drawn reports.

**Cost.** A byte in each record. If expired evidence would destroy mail, the leader copies the reports twice, and may need those of all the honest members. A captured section can make it need all the members' ([EX2](EX2.md)). A rival can still win if all who signed the receipt and are heard are hostile or came back with old disks, as in [DX1](DX1.md): nothing then tells the two apart ([LM8](LM8.md)).

**Tries that failed.** TR2's rule was built for inboxes: a certificate in doubt could replace mail only if over a third reported it, the other reports of it were left out, and a member that was catching up kept its own branch. In a section of seven with two hostile members, that held while at most one honest member had missed the true message. If two had, they copied the rival as they caught up. They then counted as its witnesses, and it still won; or, if the hostile two fell silent, the section was never revived. It was not revived in this bug's own test either. Members cannot refuse such mail as they do receipts, since that [loses mail](BC1.md).

**Attacked.** A leader that poses as a witness to a receipt could turn what members had signed for into hearsay ([BK1](BK1.md)). 200 seeds of old and empty disks passed.
