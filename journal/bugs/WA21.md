# WA21. A revision that came while the disk was full never reached `network.json`

State: fixed.

**Found by.** An independent test with disk faults.

**How it showed.** The node's file stayed at revision 1 after the disk was freed. The next draft on that machine was a rival of revision 2.

**Cause.** The node noted a file as written before it wrote it. So did `keepPlace`.

**Fix.** Both are noted only once they are written, and are tried again every 5 s. They do not draw on the reserve, since the node can run without them.

**Test.** `TestARevisionAndAnAddressAreSavedOnceTheyCanBe`, in `internal/daemon/node`.

**Cost.** None.
