# SY4. A salvage is served the same messages twice in one call

State: fixed. It came with the fix of [BK7](BK7.md).

**Found by.** The developer who was fixing [SY2](SY2.md), with the outside checker on real processes, in three runs of three.

**How it showed.** Soon after a revival, a node served a stream to its end and then again from the first message. The checker's rule "once and in order" failed. No application got a message twice.

**Cause.** A salvage gets what the node has set aside after what is in its inboxes. Mail that has come back is in both for up to a minute, and hearsay that the node has witnessed for longer.

**Fix.** A salvage gets of such mail only what goes beyond the inbox, or is on another branch, and has not been acknowledged.

**Test.** `TestASalvageServesNoMessageTwice`, in `internal/protocol/core`.

**Cost.** None. By reading, mail that comes back to its inbox during the call may still be served twice.

**Attacked.** No salvage in a tester's runs served a message twice.
