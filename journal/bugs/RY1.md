# RY1. A section stays unready for a minute after its disks have room again

State: fixed.

**Found by.** The outsider's run `crashes`, at f5071968.

**How it showed.** All 25 disks were filled and freed. Mail flowed again within 7 s, but 41 s after that every node's `/readyz` still failed with "24 other members have no room for new senders' mail".

**Cause.** A member sent `Short` only while it was short. Its word that it refused mail was never taken back, and counted for a minute.

**Fix.** A member sends `Short` once more when it has stopped refusing, which is within 10 s. If that frame is lost, its word still runs out after a minute.

**Test.** `TestMembersTakeBackTheirWordThatTheyHaveNoRoom`.
