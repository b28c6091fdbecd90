# LY5. A busy node can miss that a backup of under 10 s was copied over its store

State: open.

**Found by.** An independent test of [LX6](LX6.md)'s fix, on real processes, in one run of twelve.

**How it showed.** After `cp -a` of a fresh backup under load, the node ran on, and its log was corrupt at the next start.

**Cause.** A copy in place that falls within one write is noticed only by the next look, and only if the backup is from before the last.

**Fix.** None has been tried.

**Test.** None yet.
