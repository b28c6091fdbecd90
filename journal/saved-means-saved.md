# Success means saved

**Problem.** `Client.Send` only queued a message, which was saved before a node saw it. A client that started offline sent five,
was killed 20 s later, and had none pending. The comment said to call `Sending.Save`, and plain use did not.

| Option | Verdict |
|---|---|
| Sync in the background, soon after `Send` | It shortens the gap, and success still does not mean saved. |
| **`Send` waits for the commit, and callers share commits** | Chosen. `Queue` is the old `Send`, for one goroutine with many messages. |
| The same, with a log in front of bbolt | Not built. It would need one sync in place of two, and a second format with its own recovery. A loop would still pay a sync for each message. |

100,000 messages of 100 bytes on one stream, until the last receipt. The client was on ext4, where a sync takes 0.08 ms, and shared two cores with four nodes. One run each.

| Caller | Before | After |
|---|---|---|
| One goroutine, `Send` | 21.8 s | 49.9 s |
| One goroutine, `Queue` | | 18.0 s |
| 64 goroutines, `Send` | 22.5 s | 24.4 s |

A loop of `Send` has nobody to share with, so it pays a commit for each message: 0.28 ms here, and two syncs on any disk. `send --lines` and the gateway use `Queue`.

The old store held one lock through a commit, and a waiter that got the lock next committed whatever had come since, though its own
message was safe. Now waiters sleep until the commit ends, and leave once their mark is saved.

A commit that fails half-way breaks the rule that nothing is sent after an error, so it has an error of its own, `ErrMaybeSaved`.

The TypeScript `send` resolves with the receipt, and always saved first. But nothing told an offline caller when that was, so it gains `onSaved`.
Its `directoryStore` did not sync the parent of a directory that it had made, so a power cut could take the whole store.
