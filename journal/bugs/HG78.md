# HG78. `rescue` handed out a void order again and again, with exit code 0

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes, in every run.

**How it showed.** Seven of ten members waited, and one was restarted while the order gathered signatures. Each run then said "order taken by 7 members", and the section stayed stopped until `rescue.json` was deleted.

**Cause.** An order for a live key ends no wait at a member that has started since its drafting. The member said that it had taken the order anyway, and the command did not know that rule.

**Fix.** Such a member refuses the order, and the command shows that. A report has its member's start. A draft is replaced once the members that it can still help are no quorum or, if it is whole, once any member is beyond its help.

**Test.** `TestOperatorsCureASectionWhoseMembersRestartWhileTheySign`. The case on real processes passes too.

**Cost.** A field in the report. The operators must sign again after such a restart.
