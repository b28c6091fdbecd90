package clientcore

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Effects is the work left by one turn. Records come before Syncs, and Calls before Resumes and Hangups.
type Effects struct {
	// An identity's records must reach the disk in order, and those of one turn together or not at all.
	Records []Record
	Syncs   []*Sync
	Checks  []*Check
	Calls   []Call
	Resumes []call.ID // whose next answer is wanted
	Hangups []call.ID
	Results []Result
	// WakeAt is when to take a turn even without an input. It is zero if there is no need.
	WakeAt time.Time
}

// Record puts a value, or deletes the key if the value is nil.
type Record struct {
	Identity   *Identity
	Key, Value []byte
}

// Sync is handed back as an input once all of an identity's records so far are on disk.
type Sync struct {
	Identity *Identity
	waiter   waiter
}

// Check is signatures to verify. The driver runs it, and hands it back as an input.
// It touches nothing in the machine, so checks may run beside each other and beside turns.
type Check struct {
	verify func() error
	waiter waiter
}

// Run does the work.
func (c *Check) Run() { c.waiter.err = c.verify() }

// Call starts a call. A seed has only the API of its contact.
type Call struct {
	ID      call.ID
	To      chain.Contact
	Request call.Request
}

// Result is one of the types below.
type Result interface{ result() }

// Certified says that a quorum holds a stream up to a later position than before. That is no promise, and not for applications.
type Certified struct {
	Stream      *Stream
	Attestation *mail.Attestation
}

// Accepted says that a stream is accepted up to a later position than before, and so will arrive.
// The attestation is the inbox's if that came first, and then Delivered follows.
type Accepted struct {
	Stream      *Stream
	Attestation *mail.Attestation
}

// Delivered says that a stream is delivered up to a later position than before.
type Delivered struct {
	Stream      *Stream
	Attestation *mail.Attestation
	Key         *chain.Key // that signed it
	Path        []call.Hop // on the relays' word
	Cost        Cost
	// Beyond are the content hashes of the attested messages that follow the stream's own, if another copy of the sender has signed any.
	Beyond []quorum.Hash
	// Locked are the numbers of those messages that end with ErrNotUnlocked. The recipient's devices can open all others.
	Locked []uint64
}

// Refused says that more than a third of the section refuses a stream's next message, for a reason that may pass.
type Refused struct {
	Stream *Stream
	Reason error
}

// Abandoned says that a stream's messages can get no receipt. They are forgotten, but for the last Moved. Those go on:
// under a new name, or in their places if they are a restored file's.
type Abandoned struct {
	Stream *Stream
	Reason error
	Moved  int
}

// Arrived answers a Next.
type Arrived struct {
	Task *Task
	Signed
	Proof Proof
	// Missed is how many of its sender's letters before it, at least, were acknowledged elsewhere and never yielded here.
	Missed uint64
	// Lost is how many letters directly before it have had receipts, and have not come. Late marks one that comes
	// after a later one of its sender's.
	Lost uint64
	Late bool
	// Unchecked says that no quorum could be asked whether it was acknowledged, or follows others.
	Unchecked bool
	// Skips are those in its own stream, as far as they are not saved. An Ack hands them to a later machine.
	Skips []Skip
	// Key opens the letter, if that is encrypted and the identity is a device with a key of its own.
	Key *secrecy.Secret
}

// Progressed says that a task begins a further step, for which the client's own line may need so long.
type Progressed struct {
	Task    *Task
	Allowed time.Duration
}

// Finished ends a task.
type Finished struct {
	Task *Task
	Err  error
}

// Judged is the verdict of package chain on a node's proof, or on anything else of a node's that
// was found invalid. The machine has already acted on it, so it is only for the driver's record.
type Judged struct {
	Node    chain.Contact
	Proof   *chain.Proof // nil for anything else
	Verdict error
}

func (Certified) result()  {}
func (Accepted) result()   {}
func (Delivered) result()  {}
func (Refused) result()    {}
func (Abandoned) result()  {}
func (Arrived) result()    {}
func (Progressed) result() {}
func (Finished) result()   {}
func (Judged) result()     {}
