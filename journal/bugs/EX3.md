# EX3. A certificate that is forged with an expired key plants mail where no member holds a rival

State: open. The rest of [HN2](HN2.md).

**How it showed.** One member of the recipient's section certified a message with the expired key of the sender's section, and put it in its report. After the handover every inbox held it.

**Cause.** One report with the mail, beside others without it, is also what a leader sees of mail with a receipt whose other honest signers are slow.

**Fix.** One was tried, and failed. No rule on the members' states can tell the two apart, even with every report at hand: a hostile third that shows such mail to members that have restarted looks just like a third that remembers it among members with old disks ([BC1](BC1.md)). Only the sender's section can decide. A root could keep the mail as hearsay until that section confirms or denies it. That was not built. Mail with a receipt would be unreadable for as long as its source is down, and a denial needs a proof of its own, without which one planted message would keep a mailbox's drains from ever ending.

**Test.** `TestAHandoverPlantsNoMailUnderAnExpiredKey`, in `internal/core`, is expected to fail.

**Cost.** None.

**Tries that failed.** The leader kept mail in doubt only if over a third witnessed it, and left it out if a quorum lacked it, for its holders to [have certified again](OD2.md). That passed this bug's test. But a section of seven was then never revived, with no attacker, if two members had a message that was on its way and one other was dead.

**Known issue.** Someone who has one seat in a section, and the secrets of another section's key that expired since about the last handover, can have it record mail from there that no section accepted, or end a stream that holds no mail with a false receipt. The mail must be signed by its sender, and displaces only a rival that the same sender signed and that had no receipt. If the recipient acknowledges it first, that rival can still be given one.
