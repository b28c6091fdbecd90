# LO13. A network's only anchor lost every stamp with its store

State: fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** The only anchor lost `store/`, came back ready, and was later replaced. Six stamped receipt files, three of them sealed by a revision, could never get their seals.

**Cause.** Only anchors held the logs and the archive of sealed logs, and an anchor recovered only from other anchors.

**Fix.** The members of a sole anchor's section [mirror both](../stamp-mirrors.md). A stamp is handed out once over a third of them have synced it. A restarted anchor takes its log back, in the old order, before it stamps or closes the log. A log from before this change is mirrored in the same way, and `network stamps` exits with 7 until it is.

**Test.** `TestASoleAnchorLosesNoStampWithItsDisk`, the rest of `mirror_test.go`, and `TestAReceiptStaysProofWheneverAStoreIsLost`, in `internal/protocol/stamp`.

**Cost.** Only with one anchor. A stamp takes one more round trip and sync. Stamping needs over a third of the anchor's fellow members, and two thirds after it starts. After the upgrade it waits until they have copied the log. Each member stores about 260 bytes for each entry (calculated) and the archive, outside `disk`, and keeps them when it moves on. Once there are stamps, each member sends the anchor a small message every 5 s. There are three new kinds of message, and none could go, since the anchors' own recovery takes its source's word. Disk format 7 has three new kinds of record.
