# LO70. `leave` exits with 0 before mail that has a receipt is handed back to its source

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes, in 5 of 5 runs.

**How it showed.** A section was founded again without the holders of a letter from one of its senders to one of its recipients. Each holder was started, and told to leave. Each left within 3 s, and the letter was never read. Had one stayed for 10 s, it would have arrived. Only the log said "keeps mail".

**Cause.** A leaver waited for its offer, but not for the mail that it had set aside and could still hand back.

**Fix.** It now waits until the source of each such stream has certified the mail, or has shown that it can never take it. That includes mail from an earlier seat. A leaver hands back a piece every few seconds.

Mail that its source can never take still lets the node go, with that line in its log ([BK7](BK7.md), [KN5](KN5.md)).

**Test.** `TestALeaverFirstHandsBackWhatItsSourceHasForgotten`, in `internal/protocol/core`. The case on real processes passes.

**Cost.** Such a node's `leave` also [waits](KN14.md) while the source is down, has no room for the mail, or can get no receipt for the mail before it. `status` says so.
