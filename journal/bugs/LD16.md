# LD16. A ticket that was issued under one of two rival revisions is refused by those who had the other

State: open. It is what is left beside LD15.

**Found by.** A tester of the operator's tools, on real processes, once.

**How it showed.** A newcomer got its ticket while two revisions had one number. A minute after the next revision had reached everyone, it was still not admitted.

**Cause.** The next revision does not name its rivals, so a node never comes to know the one that it refused. The ticket's holder sees nothing wrong with it, and does not apply again.

**Fix.** Not tried. A revision would have to name the rivals that it supersedes.

**Test.** `TestATicketUnderARivalRevisionCountsEverywhereAfterTheCure`, which is expected to fail.

**Known issue.** If two revisions of the network file were signed with one number, a node that got its ticket under one may not be admitted where members had the other, even after the next revision, until its ticket expires or that revision retires. No mail is at risk.
