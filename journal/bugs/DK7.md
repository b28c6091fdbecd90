# DK7. If all the anchors that are up restart, one that has lost its disk can sign again for a slot that is taken

State: open. It is what is left of BA11.

**Found by.** A developer who was fixing or checking other bugs in this area.

**How it showed.** Three of four anchors keep a ticket. One of those is hostile, one is wiped and one is cut off, and the fourth restarts. The slot is given out again.

**Cause.** Anchors that are all in doubt make do with a majority.

**No fix is possible** while three anchors of four can start a network, or come back from a power cut. The three that are heard have the same disks and get the same messages as three that do so beside a dead one, who never gave that ticket. A network's only anchor is the same case.

**Test.** `TestAnchorsThatAllRestartSignNoSlotTwice`, which is expected to fail.

**Known issue.** If an anchor loses its disk, all the others that it can reach have restarted too, and none of them honestly remembers a ticket, that ticket's address can hold more tickets than it has slots, for a week. A network's only anchor needs only to lose its disk. No mail is at risk from that alone.
