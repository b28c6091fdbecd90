# HG115. A member's fifth empty disk in a row keeps it out

State: open.

**Found by.** An independent test of disk losses, on real processes, in 3 of 3 runs.

**How it showed.** One of four members lost its store five times. It was ready within 5 s after each of the first four, and stayed `catching-up` after the fifth. When another member was killed, the section gave no receipts.

**Cause.** A member that was rolled back signs only under a new key, and its fellows grant it four in a row. A hostile member could otherwise ask without end, and nobody can tell its request from an honest one. While the member is out, one death stops a section of four ([BJ6](BJ6.md)).

**Fix.** In part. A member now earns one grant back in each quarter of `renewal`, and not an hour after it was made. So it is out for at most 15 minutes, where it was out for up to an hour.

| Tried | Result |
|---|---|
| No limit | Built. A hostile member had the key renewed 100 times in 500 s, and the three tests of [EX4](EX4.md) and its kind failed. |
| Grant it once another member is down | On paper. That is too late, since a member that was rolled back needs all the others to close the key. |

**Test.** `TestAMemberServesSoonAfterItsFifthEmptyDisk` is expected to fail after a minute, and checks that the member serves after 15 more. `TestAMemberIsGrantedFourRenewalsAnInterval` checks the rate.

**Cost.** A hostile member that has saved up gets up to eight keys in its first hour. Its lasting rate is still four.
