# WA9. The next `send` exited with 0, and left saved mail unsent

State: fixed.

**Found by.** An independent test of the clients, on real processes.

**How it showed.** After exit 8, the next `send` was to someone else. It said that it was going on with a saved file, and exited with 0. The file did not arrive, and of 900 lines only 256 did. Four times in four.

**Cause.** `send` waited only for its own messages.

**Fix.** It then waits until the earlier ones are accepted too, for as long as any moves within `--timeout`. It warns of those that are left, and names `--resume`. The exit code is still that of its own message.

**Test.** `TestWhatSendSaves`, in `internal/livetest`.

**Cost.** While earlier mail is stalled and not refused, each `send` ends one `--timeout` after it has printed its receipt.
