# WA61. An example leaves a receipt that expires, and two others end on ordinary input

State: fixed.

**Found by.** An independent test of the examples, on real processes. Each showed in 2 of 2 runs.

| Example | How it showed | Cause | Fix |
|---|---|---|---|
| `invoices` | With two of four anchors down it exited with 0, and left an unstamped receipt, which expired with its key. | `Complete` only logs a missing stamp, and the example looked at the proof alone. | It calls `Stamp`, which waits, for each receipt that has none. |
| `devices` | All devices ended if they restarted while an answer was pending. | The repeated answer had other text, and so got no outcome, and deleting its key got 409. | That call is repeated until the key has its outcome. |
| `python` | With the key `a/1` it delivered, crashed, and wrote no receipt. | The key went into a URL and a path as it was. | It is quoted for both. |

**Tests.** `TestOpenBugs/WA61`, `TestADeviceWaitsToForgetAKeyThatIsPending`, and the Python example's part of `TestLive`.

**Cost.** `invoices` sends no further invoice while the anchors are down.
