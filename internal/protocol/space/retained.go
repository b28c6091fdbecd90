package space

// Retained is the room for delivered mail that its source keeps for a while. It shrinks as the disk fills, so that
// these copies never make the node refuse new mail. It is only a quarter of what is spare, since a dropped copy
// keeps its room until a compaction.
func (a *Accounts) Retained() int64 {
	allowed := a.limits.Disk / parts / 8
	switch {
	case a.DiskFull:
		return 0
	case a.DiskSpare == 0:
		return allowed
	}
	return min(allowed, a.DiskSpare/4)
}
