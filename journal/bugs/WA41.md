# WA41. A device that is removed and added again fails a second drain for the same missed mail

State: open.

**Found by.** An independent test of the fixes of missed mail, on real processes.

**How it showed.** A drain had failed for one missed message. The device was removed, ran `recv`, and was added again. Its next drain exited with 1 for that message. 626e01b6 exits with 0, so ccbd9406 brought this.

**Cause.** This is from reading the code. `startAnew` takes an unlisted reader's total as settled, and that total is too low.

**Fix.** None has been tried. One idea: never lower the settled count.

**Test.** `TestOpenBugs/WA41` is expected to fail. `make open-bugs ONLY=WA41` runs [its script](../../internal/livetest/openbugs/scripts/wa41.py).
