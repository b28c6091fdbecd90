# LY3. An anchor was ready before it had its log of stamps back

State: fixed.

**Found by.** An independent test of the operator's tools, on real processes.

**How it showed.** Four anchors lost `store/` in turn, each once `/readyz` of the last was 200. All ended with 1,000 of 4,500 stamps, and a stamped receipt could never be sealed.

**Cause.** Readiness knew nothing of the log, the archive of sealed logs, or a sole anchor's mirrors. And an anchor that was being refilled served its short log as a whole one.

**Fix.** A node's status says that it lacks `stamps` (`stamp.Service.Lacks`):

| Node | Until |
|---|---|
| One of several anchors | It has read enough others to their ends, and holds as many sealed and closed logs as each of those. |
| A sole anchor | Its mirrors have returned the log and the archive. |
| A mirror | It has what the anchor had when the mirror started. The anchor names that size as soon as the mirror catches up. |

`Logged` says whether its sender is refilling. Such a sender counts only once every other anchor has been read, or has been silent for 15 s.
If too few anchors answer, an anchor waits on only if its log has turned out to be behind, or is empty and no other has been read.

Waiting for every log that `network stamps` needs would have kept an anchor unready for ever beside a log that nobody holds, and all anchors unready after each revision.

**Test.** `TestAReadyAnchorHasItsStampsBack` and the others in `stamp/ready_test.go`.

**Cost.** A wiped anchor is unready for as long as its copy takes, which is one round trip for 256 stamps. Beside one dead anchor of three, or two of four, a restart is ready after 15 s.
If all the honest anchors restart at once, a hostile one can keep them unready while it sends pages.

**Beyond it.** Three anchors of four that lose their disks at once, beside a silent fourth, look like a new network.
A wiped sole anchor learns that it had a log only from its mirrors' next report, within 5 s.
