# HG66. On a slow line, a reader with over 20,000 unacknowledged streams cannot subscribe

State: open. It is what the fixes of [HG7](HG7.md) and [HG9](HG9.md) left.

**Found by.** Working out the limits of those fixes, and a test through the real API on a simulated line.

**How it showed.** At 256 kbit/s a node closes the connection during a `Read` that names 32,768 cursors. By the arithmetic that begins at about 20,000.

**Cause.** The cursors of all unacknowledged streams go in one request, and a node gives a request 30 s.

**Fix.** None has been built. More time for large requests would let strangers hold a node's memory for longer, and cursors that are left out have their mail served again by every member. A digest, or cursors in several frames, would change [the API](../../docs/api.md#draining). Meanwhile `lanternet mailbox` can discard such mail.

**Test.** `TestTheLargestSubscriptionCrossesASlowLine`, in `client`, is expected to fail.
