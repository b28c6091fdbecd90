# WA20. `rescue --dry-run` calls a section healthy that waits for members whose stores are gone

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** Three of four hosts lost `store/` at once, and ran again. No message got a receipt, yet the dry run exited with 0, and `rescue` signed nothing.

**Cause.** `Survey.cause` reports a waiting section only if some member is absent. Here all answer.

**Fix.** A section in which under a quorum serve is always reported. It is `waiting` if a quorum say that their disks are old or empty, and an order then has them go on with what all of them hold.
If no cause is found within 15 s it is `stalled`. The command also fails while too few anchors answer.

**Test.** `TestOperatorsFollowTheManual/AllButOneLoseTheirDisks`, `TestASurveySaysWhyASectionHasStopped`, and `TestOpenBugs/WA20`, which now also demands the cure.

**Cost.** Mail that was only on the lost disks is lost, as with `--without`. The command says so before it signs.
