# K11. A gateway that is restored from a backup sends a used idempotency key again

State: open.

**How it showed.** A key was posted, the gateway's state was put back to before that, and the key was posted again. The recipient read the message twice.

**Cause.** Only the gateway's journal knows which keys were used.

**Fix.** One was tried and failed. The key would have to travel with the message, and a section remember every key for good, since a reader may have no state.

**Test.** `TestLive/healthy/restored_gateway`, in `internal/livetest`.

**Tries that failed.** We gave each key a stream of its own, with a nonce derived from the key. That ended the repeat, and held through kills. But 300 messages took 14 s in place of 1.4 s on loopback, and a key that was deleted and used again stayed pending.
Worse, each message then leaves [a head for good](ST1.md), so by calculation one gateway at five messages a second would close its section to all new streams within four days. So it was not kept.

**Known issue.** If a gateway's state is restored from a backup, posting a key again that was first used after that backup makes a second message.
