# LO69. After a refounding, accepted mail does not arrive though all its holders return

State: fixed. 626e01b6 has it too.

**Found by.** An independent test of the operator's tools, on real processes, in 11 of 12 runs.

**How it showed.** Two of seven members missed a letter and its receipt, and then the next, which was accepted. The section was founded again from those two. The other five returned with their disks, and the letter never arrived. `leave` exited with 0 at each of them, and no log said "keeps mail".

**Cause.** The offered outbox lay behind a receipt that had expired. The members passed over it, and still answered that they had taken all. They did so too if they had no room for it.
Only inboxes were set aside. So a holder that kept its seat also dropped such mail, when it took a root that lacked it.

**Fix.** Accepted mail that the section lacks is an orphan, as unread mail is. Members name the outbox in their answer, and its holder keeps it. The holder hands the messages back as their sender would, so the section meets a gap and gets a new receipt from the destination.
The holder drops them once it has seen their own receipt. [A leaver waits](LO70.md) until the section has certified them.

If the destination has lost the earlier letter too, and nobody can return it, no receipt can be had. The mail then stays with its holder: see [RB9](RB9.md).

**Test.** `TestAcceptedMailComesBackBehindAReceiptThatTheRootLacks`, in `internal/protocol/core`, has holders that keep their seat, are evicted, return here or elsewhere, and leave. The case on real processes passes, with holders that stay and that leave.

**Cost.** None in ordinary use.
