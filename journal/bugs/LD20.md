# LD20. After an outage that outlasts a key, a section with a minority of old disks may never be revived

State: open.

**Found by.** A tester who was attacking SY2 and SY3, on real processes: nine times in 19 with sections of nine or ten. Two runs with sections of the default size were revived.

**How it showed.** Mail flows between two sections. Two or three members of one are cut off for a moment, and then all nodes are down for longer than a key lives. Four of the others come back with old or empty disks.
All nine are up and say `expired`, but they agree on no renewal, so `checkpoint` has nothing to sign. Nothing is lost, but accepted mail waits.

**Cause.** Only three remember the last receipts, and those are under the far section's key, which has expired. Such a receipt releases mail only if over a third have seen it while it was live. But a quorum less a minority may be only a sixth.
So no closing state satisfies a quorum: the release satisfies three, and to hold the mail again takes bodies that nobody has any more (`Choose` in `repair/scales.go`). In other runs the restored members never catch up, since they cannot believe the same receipt (`undisputed`).

**Fix.** None has been tried. The far section could certify the receipt again once it is revived, though two such sections would still wait for each other. Or the closing state could keep both the bodies that are left and the receipt in doubt, as [quarantine](EX3.md) does for an inbox.

**Test.** `TestASectionIsRevivedThoughAThirdOrFewerRememberAReceipt`, in `internal/core`, which is expected to fail.

**Known issue.** If a network is down for longer than a key lives (six hours), and so many of a section come back with old or empty disks that a third or fewer remember its last receipts, that section may never agree on a renewal, and `lanternet checkpoint` cannot revive it. Its mail stays on the disks, but none moves. No fix has been tried.
