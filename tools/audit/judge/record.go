// Package judge holds the record of a run on real processes against the promises in docs/promises.md.
// It imports nothing of the product, and verifies again every signature in the record.
//
// A record has one [Event] on each line, as JSON. Each host of a run writes one, in the order in which its clients
// were told things. The constants below say which fields each kind of event has. Bytes are encoded as in
// docs/protocol.md. A run writes what it can see, and a [Rule] for which it has no evidence is not put to the test:
// the shipped programs show only what an application is told, the lab adds signatures and the nodes' chains,
// and tools/outsider adds every answer of every node.
package judge

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/lanternet/lanternet/tools/audit/spec"
)

// Event is one line of a record.
type Event struct {
	What      string
	At, Since time.Time `json:",omitzero"`
	// Actor is a node, a sender or a reader. A reader has its mailbox's name, and a further device adds "/N".
	Actor   string `json:",omitempty"`
	Machine string `json:",omitempty"` // the actor's, if it has one of its own
	Message Label  `json:",omitzero"`
	Detail  string `json:",omitempty"`

	Network                       *spec.Network `json:",omitempty"`
	Bytes, Known                  []byte        `json:",omitempty"`
	Found                         []Label       `json:",omitempty"`
	Run                           *Run          `json:",omitempty"`
	Wait                          time.Duration `json:",omitempty"`
	Host, Count, Call, Drain      int           `json:",omitempty"`
	Following, Stranded, Unproved bool          `json:",omitempty"`
}

// Label names a message. It must be read after those with the same From and To and a lower Number,
// and after those of its sender's other devices that had receipts when it was posted. From is an Actor.
// Run tells apart what a sender signed for one number before and after a kill.
type Label struct {
	From, To    string
	Number, Run int
}

func (l Label) String() string { return fmt.Sprintf("%s %s %d %d", l.From, l.To, l.Number, l.Run) }

// Run is the part of a Read call's answer that has one stream's messages, as in docs/api.md.
type Run struct {
	Messages, Later  [][]byte `json:",omitempty"`
	Attestation, Ack []byte   `json:",omitempty"`
}

// What the run itself did.
const (
	Began      = "began"       // as Host, one of Count. A record with Bytes needs the Network.
	Ended      = "ended"       // Wait may shorten the deadline of receipts. Unproved says that mail may need a salvage.
	Phase      = "phase"       // Detail begins. Its fault has missed unless some receipt takes Wait.
	Outage     = "outage"      // from Since, of Machine, or of the sections (Prefix*) in Bytes, or else anywhere
	Down       = "down"        // Machine has stopped, or lost power
	Restored   = "restored"    // Machine has been put back to its backup of Since
	RolledBack = "rolled back" // so has every node
	Restarted  = "restarted"   // a client was killed. It may read its last letter again, and those in Found.
	Forgotten  = "forgotten"   // a restore or a loss has taken Message from its sender, who knew of no acceptance
	Listed     = "listed"      // a further device was added, and is owed the mail that is posted from now on
	Removed    = "removed"     // a device is lost, and is owed no more mail
	Leaked     = "leaked"      // attackers were given the expired key with the Ref in Bytes
	Abandoned  = "abandoned"   // the run ends while the network waits for its operator
	Planned    = "planned"     // the reader's host expects a Message, with the payload's hash in Bytes
	Fault      = "fault"       // Detail was done to Count nodes, or to the one with the key in Bytes
	CPU        = "cpu"         // the cores were Count percent busy
	Note       = "note"        // for people
	Wrong      = "wrong"       // an answer or an exit that is wrong by itself, as Detail says
	Passed     = "passed"      // one that was right
)

// What applications did, and were told.
const (
	Posted     = "posted"     // Message was handed over, or was due to be at Since. Bytes may have it Digested.
	Promised   = "promised"   // it is accepted, or saved and not to be sent again. Bytes may have the Attestation.
	Receipted  = "receipted"  // after a wait from Since. Bytes may have the Receipt, for which Count links came.
	Unsent     = "unsent"     // nothing was sent
	Reported   = "reported"   // the sender was told of a rollback
	Read       = "read"       // Message, or the Digested one in Bytes. A reader that is Following has a deadline.
	Drained    = "drained"    // a drain that began at Since was complete
	Peeked     = "peeked"     // likewise one with no state, which Found these, where nothing is acknowledged
	Incomplete = "incomplete" // a last drain was not, which is right just if Stranded: its section has lost its quorum
)

// The Detail of Posted may say for how long the sender offers the message. A receipt is then due.
const (
	UntilReceipt    = "until its receipt"
	UntilAcceptance = "until its acceptance"
	OnlyOnce        = "only once" // a receipt is due only if it is accepted
)

// What honest nodes showed or answered.
const (
	Root      = "root"      // Bytes is a Key that the run started from
	Link      = "link"      // a node has accepted the Step in Bytes
	Trusts    = "trusts"    // it trusts the Ref in Bytes, and the record has that key's chain
	Holds     = "holds"     // its status has the Ref in Bytes
	Fork      = "fork"      // it shows the Fork in Bytes
	Serving   = "serving"   // at the end, this host's nodes serve under the Ref* in Bytes
	Proof     = "proof"     // the Proof in Bytes answered Known, and the client's verdict was Detail
	Attested  = "attested"  // the Attestation in Bytes accepts or delivers all messages up to its position
	Contested = "contested" // the same, for a stream whose sender signs rivals on purpose, and posts none
	Refused   = "refused"   // an honest Send failed, for the reason in Detail. Bytes is the Stream.
	Draining  = "draining"  // Drain reads at every node the mailbox with the address in Bytes, after the Seen in Known
	Served    = "served"    // Call, perhaps of a Drain, brought a Run for that address, perhaps Unproved then
	CaughtUp  = "caught up" // Call has no more, says the member with the key in Bytes, under the Ref in Known
	Acked     = "acked"     // a recipient has signed the Ack in Bytes
)

// The Detail of Draining and Served says what the reading is for.
const (
	Live    = "live"    // for the application
	Audit   = "audit"   // only for the record, so the client verifies nothing
	Final   = "final"   // at the end. Unacknowledged mail must be found thus, even if the application has read it.
	Salvage = "salvage" // the same, with no attestation
)

// Save writes events as lines of a record.
func Save(w io.Writer, events ...Event) error {
	encoder := json.NewEncoder(w)
	for _, e := range events {
		if err := encoder.Encode(e); err != nil {
			return err
		}
	}
	return nil
}

// Load reads the records of a run's hosts. Each may be compressed with gzip.
func Load(paths ...string) (events []Event, err error) {
	for _, path := range paths {
		if events, err = load(events, path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return events, nil
}

func load(events []Event, path string) ([]Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	buffered := bufio.NewReader(file)
	var text io.Reader = buffered
	if magic, _ := buffered.Peek(2); string(magic) == "\x1f\x8b" {
		if text, err = gzip.NewReader(buffered); err != nil {
			return nil, err
		}
	}
	decoder := json.NewDecoder(text)
	decoder.DisallowUnknownFields()
	for line := 1; ; line++ {
		var e Event
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, fmt.Errorf("line %d is no event: %w", line, err)
		}
		events = append(events, e)
	}
}
