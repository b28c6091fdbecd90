# HG21. Posts behind a file waited 5 s each in turn

State: fixed.

**Found by.** An independent test of the gateway, on real processes.

**How it showed.** Ten posts got 429 after 5 to 50 s. Posts to one in 256 other recipients waited as long.

**Cause.** The 5 s began only once a lock was taken, which recipients shared by their first byte.

**Fix.** They begin before that, each recipient has its own lock, and a call about a saved message takes none.

**Test.** `TestPostsBehindAFileWaitSideBySide`, in `internal/gateway`.

**Cost.** None.
