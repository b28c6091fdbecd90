# RT9. Several fixes cure only the usual case

State: open.

**Found by.** Their authors, by reading.

**How it showed.** Each file says more.

| Bug | What is left |
|---|---|
| [WX6](WX6.md) | A writer that pauses within a line, but not at a multiple of 512 bytes, looks finished. |
| [WX1](WX1.md) | In an outage a withdrawal gets an unchecked 204, though a second copy may have sent the key. |
| [WY1](WY1.md), [GY2](GY2.md) | A wait misses an acknowledged reply that is older than its client, or than 64 MiB of others. |
| [WY3](WY3.md) | Letters can come, and be confirmed, for 10 s after a discard. |
| [WX35](WX35.md) | With `--attempts 1`, a good job dies in another's crash. |
| [WX40](WX40.md) | A worker that confirms by itself can leave a job both dead and confirmed. |
| [RY10](RY10.md) | `--block` misses a sender's retried jobs. |
| [LY2](LY2.md) | On Windows, `stamp` can still race with a new receipt. |
| [LY3](LY3.md) | Three wiped anchors beside a silent fourth are ready without their stamps. |
| [HX7](HX7.md) | A stranger can fill the mailbox of lapsed jobs. |
| [GX2](GX2.md) | Beyond about 4,350 abandoned guesses, a pair waits until the recipient reads. |
| [GX6](GX6.md) | Rival revisions that name different anchors still stop a section. |

**Cause.** Each has its own.

**Fix.** None has been tried.

**Test.** None yet.
