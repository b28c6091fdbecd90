# LD10. An anchor that had moved went on listing its old API

State: fixed.

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** Two of four anchors were moved as the documents say. All four were ready, but no drain ended.

**Cause.** An anchor without `--api-url` took its API from the network file, even if it was given another endpoint than the file's.

**Fix.** It takes the file's API only while it is on the file's host.

**Test.** `TestAnAnchorThatHasMovedListsItsNewAPI`.

**Cost.** An anchor that moves and keeps a name for its API must give that as `--api-url`.

**Attacked.** A tester moved anchors to new ports on the same host, and they again listed a dead API. The file's API is now not taken either if it is only the default for that host.
