# CL16. A first start on a full disk makes every later start crash

State: fixed.

**Found by.** The review of 273faac.

**How it showed.** `send` died of SIGBUS although the disk had room again.

**Cause.** bbolt maps a file that was cut short while it was being made.

**Fix.** Package `boltfile` makes the client's file and the gateway's journal under another name, and links them into place.

**Test.** In `internal/livetest`, `TestApplications/send_starts_again_after_a_first_start_on_a_full_disk`.

**Cost.** The directory must be on a file system with hard links, as that of a key already must.

**Attacked.** Six openers raced to make one file, beside a draft that was left over, thirty times. No commit was lost. By reading, both users sync the directory afterwards.
