# LO19. A power cut forgot that an answer was awaited

State: fixed.

**Found by.** An independent test with disk faults.

**How it showed.** `send --await-reply` timed out, and the power was cut. `recv` later took the reply without keeping it, so the printed `await` never ended.

**Cause.** A wait is a directory, and its parent was not synced. The same held for the directories of keys, of receipts that are owed, and of `recv --into` beyond one level.

**Fix.** `rawio.MakeDir` syncs the parent of each directory that it makes, and all of those use it.

**Test.** `TestWhatCommandsWrite/a_wait_is_on_disk_before_its_command_is_printed`, in `internal/livetest`.

**Cost.** Two to five syncs for each wait.
