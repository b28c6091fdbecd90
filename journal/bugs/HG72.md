# HG72. After a power cut, a healthy section can expire while its neighbour is being rescued

State: open.

**Found by.** An independent test of the fix of [KN7](KN7.md), on real processes, in 3 of 3 runs. That fix, 5714dedf, caused it: baa1d0bb passes.

**How it showed.** Two sections of five lost power. Two machines of one never returned, and its rescue was ordered at once. The other section came back whole and served, but made no new key, and stopped when its key expired. Nothing was lost.
Until then `status` and `rescue --dry-run` called it healthy. One warning in the log was the only sign.

**Cause.** A restarted section makes no key until a neighbour's quorum has answered. A neighbour that has lost its quorum is founded again only once its own key has expired by every clock.
So the healthy key expires first, unless it is over ten minutes younger, however prompt the operators are. `KeyCheck.overruled` counts only an order for the node's own section.

**Fix.** None has been tried. An order for the neighbour could end the check, or the survey could report the wait and the order cure it. 5714dedf stays, because without it a restored section forks its key.

**Meanwhile.** A second order revives the expired section. To restart each of its members beforehand, with `--without` naming itself, keeps it from expiring. Each worked in the one run that tried it, and [the manual](../../docs/operating.md#after-a-restart) has both.

**Test.** `TestOpenBugs/HG72` is expected to fail. `make open-bugs ONLY=HG72` runs [its script](../../internal/livetest/openbugs/scripts/hg72.py).
