# DB4. A member drops the other half's mail after a split if it is evicted, or the halves merge again, before they have taken it

State: fixed.

**Found by.** The developer who was attacking the fixes of [EX3](EX3.md) and [OD2](OD2.md).

**How it showed.** As in [OD2](OD2.md), the holder went to the half that its mail was not for. Before the other half had taken the mail, the holder was evicted from its own, or the other half asked to merge. The mail had a receipt, and was lost.

**Cause.** An evicted node offered only the mail of its last key. And a section that is to absorb its sibling overwrites what it holds under the sibling's prefix.

**Fix.** [DB3](DB3.md)'s rule covers every key that the node sat under at its address. What a sibling's state lacks is set aside, as when a root does.

**Test.** `TestAMemberKeepsTheOtherHalfsMailThroughFurtherHandovers`, in `internal/protocol/core`.

**Cost.** A node that is evicted or leaves within about a minute of a split waits for both halves.
