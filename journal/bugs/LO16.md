# LO16. `revise` took the saved heads of an earlier revision

State: fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** Anchors were replaced in two revisions, and the second was drafted with the `--stamps` file of the first. Every command exited with 0. Receipts from between the saving and the first revision could never be sealed.

**Cause.** `Reports.Heads` ignored the revision at which a report was made. The second revision so sealed heads from before the first one's restamps, and a timestamp holds only one restamp.

**Fix.** A report from before the latest revision counts as missing, whether it is saved or comes from an anchor that is behind. A file that has only such reports is refused by name.

**Test.** `TestAnchorsAreNotChangedOnTheHeadsOfAnEarlierRevision`, in `cmd/lanternet`.

**Cost.** None.
