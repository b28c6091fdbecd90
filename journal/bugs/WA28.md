# WA28. A refused start changed the running node's endpoint

State: fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** A second node was started without `--dir`, and refused. At its next start the first node announced the second one's endpoint, where nobody could dial it.

**Cause.** The endpoint was saved, and the file `departure` removed, before the store was locked.

**Fix.** Both now follow the lock.

**Test.** `TestScripts/endpoint`, in `cmd/lanternet`.

**Cost.** None.
