# HG94. A TypeScript drain on a slow line asks every member for the same file

State: fixed.

**Found by.** An independent test of the gateway and the readers, on real processes, in 2 of 2 runs.

**How it showed.** With 25 members and 256 kbit/s, four of four drains lacked a file of 1.5 MB after 240 s. One ended with `IncompleteError`.

**Cause.** One second with under 16,000 bytes had the drain ask all members. So did the end of a subscription, which had 30 s whatever was arriving.

**Fix.** A drain doubles its members, and thins them out as Go's does. A page may pause for two seconds, and its subscription lasts while its bytes count. A follower's visit is prolonged while other readings slow its first page. See [slow lines](../slow-lines.md#copies-of-one-page).

**Test.** In `reader.test.ts`: "a pause in a page does not have a drain ask every member for it", "drains share a slow line" and "followers share a slow line".

**Cost.** A drain whose first eight members are silent needs 4 s to reach another, where it needed 1 s. A hostile member can waste as much as in [HG93](HG93.md).
