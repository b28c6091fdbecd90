# AK4. A renumbered device can have to wait for a member that is down

State: fixed. It came with the fix of [AK1](AK1.md), which stays, since that bug dropped unread mail.

**Found by.** A tester who was attacking that fix, on real processes.

**How it showed.** One device acknowledged as 1/2, and another as 3/3. With one member of four down, a drain as 1/2 took 17 s, or failed until that member was back. A reading that is no drain gave nothing in 100 s. Before the fix neither waited.

**Cause.** A reader needs enough members to agree on what it has acknowledged, and they level that by passing the acknowledgement on. One for which it is void now ignores that, and does not pass on what made it so.

**At first** none was built. To take it from a fellow would bring AK1 back. To pass on the acknowledgement under the higher count would level only a member that has missed it, and not one at which the device has since renewed its own. For that, the reader's question would have to carry its acknowledgements to all.

**Fix.** No acknowledgement is void any more: see [the list of devices](../devices.md).

**Test.** `TestMembersComeToAgreeOnADevicesAcknowledgement` in `internal/protocol/core`.
