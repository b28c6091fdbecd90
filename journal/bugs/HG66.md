# HG66. On a slow line, a reader with over 32,768 unacknowledged streams gets its mail as unchecked

State: open. It is what the fixes of [HG7](HG7.md) and [HG9](HG9.md) left. Its worse part, that such a reader got no mail at all, is fixed.

**Found by.** Working out the limits of those fixes, and a test through the real API on a simulated line.

**How it showed.** At 256 kbit/s a node closed the connection during a `Read` that named 32,768 cursors. By the arithmetic that began at about 20,000.

**Cause.** The cursors of all unacknowledged streams go in one request. A node gave any request 30 s, and the Go client took a node that had not answered for 45 s for dead.

**Fix.** A node gives 30 s to each 256 KiB of a request, and of a response. The Go client does not count the time that a large request may need on the line.
It was feared that strangers could then hold a node's memory for longer. But four bytes every 30 s already held as much, and the shares by address are what bounds that.

**What is left.** A request names at most 32,768 cursors, so every member serves the other streams again, and a drain takes that time for a stall. It yields its letters as unchecked, and by reading can end as incomplete. A reader that acknowledges them ends the fault.
On a simulated line of 256 kbit/s up and 2 Mbit/s down, with seven members, a drain of 30,000 held streams was complete after 885 s. One of 40,000 yielded unchecked letters.
A digest, or cursors in several frames, would change [the API](../../docs/api.md#draining). To count repeated mail as progress would let one member keep a drain going for ever. Neither was built.

**Test.** `TestTheLargestSubscriptionCrossesASlowLine` and `TestALargeRequestIsTakenUnlessItTrickles`. `TestASubscriptionNamesEveryStreamThatItsReaderHolds` is expected to fail.

**Cost.** The connection to a paused node is closed later while a call of over 256 KiB is open on it, by up to 65 s for each MiB. The call's own timeouts are as before.
