// Package check is the lab's judge of its own runs. It works in memory, on each host's share of a run, and with
// the simulator's signatures too. A saved record is for tools/audit, which has every rule that this package has.
//
// It shares no logic with the nodes or the client. It borrows their structs,
// but spells out the encoding, the hashes and the rules again, and verifies
// signatures with the standard library. A mistake must be made twice to pass.
package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Deadline is how long a receipt may take, from the scheduled send or from the end of an outage.
const Deadline = 30 * time.Second

// Record is all that a run, or one host's share of it, has to show.
type Record struct {
	Network  quorum.Hash
	Params   chain.Params
	Founders quorum.Roster
	// Roots are the keys that the run was seeded with, and Steps are the links
	// that honest nodes accepted, in any order.
	Roots []chain.Key
	Steps []chain.Step
	// Heads are keys that honest nodes trusted at the end. Each must follow from the roots.
	Heads     []chain.Ref
	Outages   []Outage // in the order in which they began
	Sent      []Sent   // in the order of sending, within each stream
	Mailboxes []Mailbox
	// ClientKeys are the keys under which clients took receipts. They prove nothing: see Chains.
	ClientKeys []chain.Key `json:"-"`
	// Examined are the nodes from which the Steps come, if the record is one host's of many.
	Examined []quorum.PublicKey `json:"-"`
	// Signed, if set, takes the place of Ed25519.
	Signed Signed `json:"-"`

	// The rest is only for those who audit a saved record.
	Host, Hosts int
	Events      []Event
	Leaked      []chain.Ref   // the old keys that attackers were given
	Forks       []*chain.Fork // the evidence that honest nodes showed
}

// Signed reports whether some members made the signatures of a certificate. Plainly
// says that their joint key is the plain sum of theirs.
type Signed func(signers []quorum.PublicKey, digest quorum.Hash, cert *quorum.Certificate, plainly bool) bool

// Event is a fault or a piece of churn that a host really carried out.
type Event struct {
	At    time.Time // when it was complete
	Do    string
	Nodes int
}

// Outage is a time in which so many nodes were dead, paused or cut off that their sections could not work.
type Outage struct {
	From, To time.Time
	// Struck are those sections. With none, they may have been anywhere.
	Struck []address.Prefix `json:",omitempty"`
}

// meets reports whether an outage struck a section that the messages of a stream may pass, in either direction.
func (o *Outage) meets(s mail.Stream) bool {
	from, to := mail.AddressOf(s.Sender), s.Recipient
	return len(o.Struck) == 0 || slices.ContainsFunc(o.Struck, func(p address.Prefix) bool { return between(p, from, to) || between(p, to, from) })
}

// between reports whether a section can lie on the way from one address to another, however the network is divided.
// Each hop puts right the first bit that is wrong. So a prefix on the way starts as the destination does, and goes
// on as the source does. If it is longer than one before it, the rest is the destination's again.
func between(p address.Prefix, from, to address.Address) bool {
	bit := 0
	for _, a := range []address.Address{to, from, to} {
		like := a.Prefix(p.Len())
		for bit < p.Len() && like.Bit(bit) == p.Bit(bit) {
			bit++
		}
	}
	return bit == p.Len()
}

// Sent is one message as its sender saw it.
type Sent struct {
	Serial                        int // its index in the plan
	Stream                        mail.Stream
	Payload                       quorum.Hash // its SHA-256
	Salt                          uint64      `json:",omitempty"`
	Scheduled, Started, Delivered time.Time
	Unsent                        bool          // the client would not take it
	Receipt                       *mail.Receipt `json:",omitempty"`
	Problem                       string        `json:",omitempty"` // why there is no receipt
	// Acceptance is the first attestation that covered it, if the record is to be saved.
	// Accepted is set then too, and for any message that was accepted and has no receipt.
	Acceptance *mail.Attestation `json:",omitempty"`
	Accepted   time.Time         `json:",omitzero"`
	Links      int               `json:",omitempty"` // that came with the receipt, or were fetched for it
}

// Mailbox is what one recipient should have read, and what it did.
type Mailbox struct {
	Recipient address.Address
	Expected  []Letter // in the order of sending
	Read      []Letter // in the order of reading
	Problem   string   `json:",omitempty"`
	// Setback is what was wrong with a reading that was made again after the faults were lifted.
	Setback string `json:",omitempty"`
	// Incomplete says that the last drain ended so. It must if, and only if, the recipient
	// is Stranded in a section that has lost its quorum for good. All mail must be read either way.
	Incomplete, Stranded bool `json:",omitempty"`
}

// Letter is a message in a mailbox.
type Letter struct {
	Serial  int `json:",omitempty"` // its index in the plan, if it is expected
	Sender  quorum.PublicKey
	Payload quorum.Hash
	At      time.Time // of the scheduled send, or of the reading
	// Signed is a message that was read, less its payload, if the record is to be saved.
	Signed *mail.Message `json:",omitempty"`
}

// Kind says which promise was broken.
type Kind string

// The kinds of violation.
const (
	// A message has at most one of these five.
	Lost        Kind = "lost"        // it had a receipt, and is not in its mailbox
	Unverified  Kind = "unverified"  // it had a receipt, and nobody could look
	Stuck       Kind = "stuck"       // it was accepted, had no receipt, and is not in its mailbox
	Unaccepted  Kind = "unaccepted"  // it was never accepted, and was not read
	Undelivered Kind = "undelivered" // any other that had no receipt

	Late       Kind = "late"
	Forged     Kind = "forged" // a receipt, link or key that does not verify
	Duplicate  Kind = "duplicate"
	Reordered  Kind = "reordered"
	Foreign    Kind = "foreign"    // read, but never sent like that
	Unreadable Kind = "unreadable" // a mailbox that could not be read to its end
	ReadLate   Kind = "read_late"  // one that was whole only after the faults were lifted
	Rivals     Kind = "rivals"     // two successors of one key
	Unreported Kind = "unreported"
	Ownership  Kind = "ownership"
	Broken     Kind = "broken" // a node crashed, or the run itself went wrong
)

// maxExamples of each kind are enough to start on, and keep a report short.
const maxExamples = 8

// Violations counts broken promises, and describes the first few of each kind.
type Violations struct {
	Counts   map[Kind]int      `json:"counts,omitempty"`
	Examples map[Kind][]string `json:"examples,omitempty"`
}

// Add notes one violation.
func (v *Violations) Add(kind Kind, format string, args ...any) {
	v.add(kind, 1, fmt.Sprintf(format, args...))
}

// Merge adds all of other.
func (v *Violations) Merge(other Violations) {
	for kind, count := range other.Counts {
		v.add(kind, count, other.Examples[kind]...)
	}
}

func (v *Violations) add(kind Kind, count int, examples ...string) {
	if v.Counts == nil {
		v.Counts, v.Examples = map[Kind]int{}, map[Kind][]string{}
	}
	v.Counts[kind] += count
	v.Examples[kind] = append(v.Examples[kind], examples[:min(len(examples), maxExamples-len(v.Examples[kind]))]...)
}

// Check returns every way in which the record of a whole run breaks the promises.
func (r *Record) Check() Violations {
	v, gaps, chains, _ := r.check()
	v.Merge(chains.Judge())
	sent := map[int]*Sent{}
	for i := range r.Sent {
		sent[r.Sent[i].Serial] = &r.Sent[i]
	}
	v.Merge(gaps.judge(true, func(index int) string {
		if s := sent[index]; s != nil {
			return strings.TrimSuffix(fmt.Sprintf("%v: %s", s, s.Problem), ": ")
		}
		return fmt.Sprintf("message %d of the plan, of whose sending there is no record", index)
	}))
	return v
}

// CheckShare is Check for one host of several. It leaves the gaps and the chains to be judged with those of the others.
func (r *Record) CheckShare() (Violations, Gaps, Chains) {
	v, gaps, chains, keys := r.check()
	chains.Made = r.made(keys)
	return v, gaps, chains
}

func (r *Record) check() (v Violations, gaps Gaps, chains Chains, keys ledger) {
	keys = r.ledger(&v)
	for _, head := range r.Heads {
		if keys[head.ID] == nil {
			v.Add(Forged, "a node trusts key %v, to which no accepted chain leads", head)
		}
	}
	chains = r.checkReceipts(keys, &v)
	for _, s := range r.Sent {
		if s.Receipt == nil && s.Accepted.IsZero() {
			gaps.Unaccepted = append(gaps.Unaccepted, s.Serial)
		} else if s.Receipt == nil {
			gaps.Unreceipted = append(gaps.Unreceipted, s.Serial)
		} else if over := s.Delivered.Sub(r.due(&s)); over > 0 {
			v.Add(Late, "%v had its receipt %v after its deadline", s, over.Round(time.Millisecond))
		}
	}
	for i := range r.Mailboxes {
		r.Mailboxes[i].check(&v, &gaps)
	}
	return v, gaps, chains, keys
}

func (s Sent) String() string {
	return fmt.Sprintf("the message from %.8s to %.8s scheduled at %s", s.Stream.Sender, s.Stream.Recipient, s.Scheduled.UTC().Format("15:04:05.000"))
}

// due returns a message's deadline, or an earlier time by which it already had its receipt.
// An outage that it meets, and that begins before its time runs out, restarts the clock on ending.
func (r *Record) due(s *Sent) time.Time {
	due := s.Scheduled.Add(Deadline)
	for i := 0; i < len(r.Outages) && s.Delivered.After(due); i++ {
		o := &r.Outages[i]
		overlaps := !o.From.After(due) && o.To.Add(Deadline).After(due)
		if overlaps && o.meets(s.Stream) {
			due = o.To.Add(Deadline)
		}
	}
	return due
}

// Trouble says why a mailbox does not count as read to its end, or is empty if it does.
func (m *Mailbox) Trouble() string {
	if m.Problem == "" && m.Incomplete != m.Stranded {
		return fmt.Sprintf("its drain was complete: %v, and its section had a quorum: %v", !m.Incomplete, !m.Stranded)
	}
	return m.Problem
}

func (m *Mailbox) check(v *Violations, gaps *Gaps) {
	absent := &gaps.Missing
	if trouble := m.Trouble(); trouble != "" {
		v.Add(Unreadable, "the mail of %.8s: %s", m.Recipient, trouble)
		absent = &gaps.Unread
	} else if m.Setback != "" {
		v.Add(ReadLate, "the mail of %.8s, before the faults were lifted: %s", m.Recipient, m.Setback)
	}
	type content struct {
		sender  quorum.PublicKey
		payload quorum.Hash
	}
	// Short payloads may be alike, so each content has a list of the places at which it is unread.
	unread, furthest := map[content][]int{}, map[quorum.PublicKey]int{}
	for i, l := range m.Expected {
		unread[content{l.Sender, l.Payload}] = append(unread[content{l.Sender, l.Payload}], i)
	}
	for _, l := range m.Read {
		places, sent := unread[content{l.Sender, l.Payload}]
		switch {
		case !sent:
			v.Add(Foreign, "%.8s read a message that %.8s never sent it", m.Recipient, l.Sender)
		case len(places) == 0:
			v.Add(Duplicate, "%.8s read a message from %.8s again", m.Recipient, l.Sender)
		default:
			if places[0] < furthest[l.Sender] {
				v.Add(Reordered, "%.8s read a message from %.8s after a later one", m.Recipient, l.Sender)
			}
			unread[content{l.Sender, l.Payload}], furthest[l.Sender] = places[1:], max(furthest[l.Sender], places[0])
		}
	}
	for _, places := range unread {
		for _, i := range places {
			*absent = append(*absent, m.Expected[i].Serial)
		}
	}
}

// Owners checks that the keys under which nodes serve give every address to
// exactly one section. A key is passed over where it has been wholly succeeded,
// since some node is always a little behind. It returns the sections.
func Owners(serving []chain.Ref) ([]chain.Ref, Violations) {
	var sections []chain.Ref
	var v Violations
	var visit func(bits string, above *chain.Ref, keys []chain.Ref)
	visit = func(bits string, above *chain.Ref, keys []chain.Ref) {
		for i, key := range keys {
			if spell(key.Prefix) != bits {
				continue
			}
			if above == nil || key.Generation > above.Generation {
				above = &keys[i]
			} else if key.Generation == above.Generation && key.ID != above.ID {
				v.Add(Ownership, "keys %v and %v both claim %s*", *above, key, bits)
			}
		}
		var below [2][]chain.Ref
		for _, key := range keys {
			if p := spell(key.Prefix); len(p) > len(bits) && (above == nil || key.Generation >= above.Generation) {
				below[p[len(bits)]-'0'] = append(below[p[len(bits)]-'0'], key)
			}
		}
		switch {
		case len(below[0])+len(below[1]) > 0:
			visit(bits+"0", above, below[0])
			visit(bits+"1", above, below[1])
		case above == nil:
			v.Add(Ownership, "no section serves %s*", bits)
		case spell(above.Prefix) != bits:
			v.Add(Ownership, "%s* is served only under key %v, which has been succeeded elsewhere", bits, *above)
		default:
			sections = append(sections, *above)
		}
	}
	visit("", nil, serving)
	return sections, v
}
