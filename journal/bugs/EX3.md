# EX3. A certificate that is forged with an expired key plants mail where no member holds a rival

State: open. The rest of [HN2](HN2.md).

**How it showed.** One member of the recipient's section certified a message with the expired key of the sender's section, and put it in its report. After the handover every inbox held it.

**Cause.** One report with the mail, beside others without it, is also what a leader sees of mail with a receipt whose other honest signers are slow.

**Fix.** No rule on reports can tell the two apart. To drop such mail loses some that has a receipt. To wait for more reports stops a revival with no attacker, whenever a few members have mail that was on its way and a few others are dead. Only the sender's section could decide, and asking it was not yet tried.

**Test.** `TestAHandoverPlantsNoMailUnderAnExpiredKey`, in `internal/core`, is expected to fail.

**Cost.** None.

**Known issue.** Someone who has one seat in a section, and the secrets of another section's key that expired since about the last handover, can have it record mail from there that no section accepted, or end a stream that holds no mail with a false receipt. The mail must be signed by its sender, and displaces only a rival that the same sender signed and that has no receipt.
