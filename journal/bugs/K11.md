# K11. A gateway that is restored from a backup sends a used idempotency key again

State: open.

**How it showed.** A key was posted, the gateway's state was put back to before that, and the key was posted again. The recipient read the message twice.

**Cause.** Only the gateway's journal knows which keys were used.

**Fix.** Not yet tried. The key would have to travel with the message, and the recipient's section remember every key for good, since a reader may have no state. A stream for each key would do that, but at one message a round trip, and [a head for each](ST1.md).

**Test.** `TestLive/healthy/restored_gateway`, in `internal/livetest`.

**Known issue.** If a gateway's state is restored from a backup, posting a key again that was first used after that backup makes a second message.
