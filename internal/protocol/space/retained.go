package space

// Retained is the room for delivered mail that its source keeps for a while. It gives way first on a full disk.
func (a *Accounts) Retained() int64 {
	if a.DiskFull {
		return 0
	}
	return a.limits.Disk / parts / 8
}
