# BA11. An anchor with an old or empty disk signs again for a slot that is taken

State: open.

**How it showed.** An anchor gave a slot to one node and refused it to a second. Once its disk was wiped, it gave it to the second too.

**Cause.** What an anchor has signed for is on its disk alone, and it does not catch up as a member does.

**Fix.** Not tried. It could not believe the other anchors, and a hostile one could deny any ticket or invent one. To sign nothing for a week would be safe, but two lost disks would then stop all admission for that long, and an old disk is not always noticed.

**Test.** `TestAnAnchorWithAnEmptyDiskSignsNoSlotTwice`, in `internal/admission`, which is expected to fail.

**Cost.** None.

**Known issue.** For a week after an anchor has lost its disk or been restored, it and one more anchor that is hostile or has forgotten too can let an address hold more tickets than it has slots. No mail is at risk from that alone.
