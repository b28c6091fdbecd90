# BM3. A third can depose any honest leader by hiding a message from it

State: fixed. It came with [K42](K42.md).

**Found by.** Someone who was attacking other fixes.

**How it showed.** A third gave the members the receipt of a message that the leader had never seen, and had them try it with the next. They filled the gap just in time, and kept back their votes on that round. All 16 honest members passed the leader over within 25 s.

**Cause.** A leader waits half a timeout for a gap to be filled, and says nothing. That is all the slack that a member allows it.

**Fix.** A `Forward` says if it is timed. Such a one follows a receipt and so has overtaken nothing, and the leader returns it at once. The member then serves it, and blames nobody.

**Test.** `TestAThirdThatHidesAMessageFromAnHonestLeaderDoesNotDeposeIt`.

**Cost.** The flag for a trial has become a field with three values.
