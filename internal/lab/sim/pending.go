package sim

// Some checks and scenarios demand what the protocol does not do yet. Each is
// behind one of these switches, which is turned on by the change that it waits for.
const (
	// ClosingStateAgreed says that members agree on the state with which a key closes, so
	// that no state a hostile third can bring about stops a handover, and that a merge puts only
	// the section that asks for it at risk.
	ClosingStateAgreed = true
	// SurvivorsServeMail says that members without a quorum serve their mail after a seal, and after their key has expired.
	SurvivorsServeMail = false
	// MergesNeedNoAnchors says that a verifier which has accepted one half of a merge needs no trail or checkpoint for the other.
	MergesNeedNoAnchors = false
	// DisksBounded says that a node keeps to its allowance of disk, whoever writes to it.
	DisksBounded = false
)
