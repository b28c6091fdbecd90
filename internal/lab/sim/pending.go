package sim

// Some checks and scenarios demand what the protocol does not do yet. Each is
// behind one of these switches, which is turned on by the change that it waits for.
const (
	// DisksBounded says that a node keeps to its allowance of disk, whoever writes to it.
	DisksBounded = false
	// HostileLeadersAreReplaced says that members leave leaders that serve some mail, or serve all of it badly.
	HostileLeadersAreReplaced = false
)
