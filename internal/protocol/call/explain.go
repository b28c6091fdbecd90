package call

import (
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Explain asks a member of the sender's section where it has a message, and why.
// It changes nothing. The event is Explanation or Refused.
type Explain struct {
	Stream mail.Stream
	Number uint64
	Pass   mail.Pass // the sender's
}

// Explanation is one member's word for what a message waits for.
type Explanation struct {
	Step Step
	Text string // for people
	// Leader is the member that knows more, if there is one.
	Leader quorum.PublicKey
}

// Step says how far a message has come at one member.
type Step string

// The steps.
const (
	Absent     Step = "absent"     // the member has no such message on its way
	Forwarded  Step = "forwarded"  // to the leader
	Early      Step = "early"      // it has overtaken an earlier message
	Queued     Step = "queued"     // for the window
	Blocked    Step = "blocked"    // by the circuit breaker
	Paused     Step = "paused"     // by a handover
	Certifying Step = "certifying" // it awaits its round
	Relayed    Step = "relayed"    // towards the recipient's section
	Greeted    Step = "greeted"    // by a node of that section, which owes the receipt
	Overdue    Step = "overdue"    // and offered again at each timeout
	Held       Step = "held"       // in the outbox, for another member to carry
	Receipted  Step = "receipted"  // it has its receipt
)

func (Explain) request()   {}
func (Explanation) event() {}
