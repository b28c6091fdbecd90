package sim

// Some checks and scenarios demand what the protocol does not do yet. Each is
// behind one of these switches, which is turned on by the change that it waits for.
const (
	// HostileLeadersAreReplaced says that members leave leaders that serve some mail, or serve all of it badly.
	HostileLeadersAreReplaced = false
	// JunkCostsLittle says that neither junk on many streams nor a member that lies about it holds mail for over 5 s at a handover.
	JunkCostsLittle = false
)
