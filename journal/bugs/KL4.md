# KL4. A gateway that runs in short spells can fill a small mailbox with deletions, and then stops for good

State: open. It came with the fix of SR2.

**Found by.** A tester who was attacking KL1, on real processes: once in two runs, and twice in two with one more line of logging.

**How it showed.** Nodes had mailboxes of 1 MiB. A gateway with 1,200 keys was started, used and deleted a few more, and was stopped, some 44 times. It then said that it could not write its keys, and answered no call. Nor did one with no state.

**Cause.** That the mailbox has a limit is known only in memory. So the first rewrite after each start keeps up to 32,768 deletions, and a short run ends before the second. In the end no rewrite has room for its next page.

**Fix.** None has been tried. The horizon could be worked out again when a refusal comes during a rewrite, and writes could always leave several pages free.

**Test.** `TestAGatewayThatHasJustStartedKeepsItsDeletionsWithinItsMailbox`, in `internal/gateway`, which is expected to fail. It shows the cause, and not the stall.

**Known issue.** A gateway whose keys nearly fill the mailbox that keeps them, and that is restarted after every few deletions, can fill that mailbox and then answer nothing. It has been seen only with `mailbox = "1MiB"`. No key is forgotten. No fix has been tried.
