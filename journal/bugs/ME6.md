# ME6. One member has honest members paused for what they pass on

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** With a first fix of ED1, a leader paused its honest members for the bad signatures in parcels that they had passed on unopened. Inquiries did the same to honest relays without that fix.

**Cause.** The work that a packet wasted was charged to the last node that handed it over.

**Fix.** Only a stranger pays for what is inside a packet.

**Test.** `TestMembersAreNotPausedForParcelsThatTheyPassOn` and `TestRelaysAreNotPausedForInquiriesThatTheyPassOn`.

**Cost.** A member or a neighbour is not slowed for junk inside packets.

**Attacked.** One member could make turns of any length with it: see [BA7](BA7.md).
