# RY3. A running queue that has fallen behind can misplace a retried job in its group

State: open.

**Found by.** An independent test of the fixes to the work queue.

**How it showed.** A queue was paused while jobs 2 and 3 were sent, 1 was retried, and 4 and 5 were sent. It ran 1, 2, 3, 4, 5 in place of 2, 3, 1, 4, 5.

**Cause.** A reader that is behind gets its mail stream by stream, and the copy is in the identity's own stream. The fix of [WX38](WX38.md) places only the backlog at a queue's start.

**Left to try.** Nothing has been built. A queue could hold a copy's line until it has read what a listing then shows, and merge as at its start. Or a retry could note the sender's highest rank in the Origin. Neither stops a later job that is read first and lent at once.

**Test.** `TestARetriedJobKeepsItsPlaceInAQueueThatIsBehind` is expected to fail.
