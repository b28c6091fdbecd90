# HG119. Without a quorum, a reader that follows its mailbox gets no mail

State: open.

**Found by.** An independent test of full disks and leaves, on real processes. Release 626e01b6 does the same.

**How it showed.** With three of six members killed, `recv --count 1` printed nothing in 180 s. `recv --drain` printed the letter after 37 s, with its section's proof, as unchecked. Nothing was lost.

**Cause.** Since [PR6](PR6.md), a reading asks a quorum what has been acknowledged before it yields from a stream. Only a drain or a salvage gives that up. PR6 recorded the cost, and the promise that mail stays readable did not.

**Fix.** None has been tried. A follower that gave up too would be given flushed mail again in any outage of over 30 s, if it has no state. That breaks another promise.

**Test.** `TestOpenBugs/HG119` is expected to fail.
