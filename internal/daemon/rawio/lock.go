package rawio

// LockKind says with whom a file's lock is shared. A lock ends when its file is closed, or with its process.
type LockKind int

// A Shared lock keeps out only Exclusive ones.
const (
	Shared LockKind = iota
	Exclusive
)
