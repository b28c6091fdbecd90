// Package call holds what applications and operators ask of a node, and what
// it answers, free of any transport.
//
// A call is one Request and then Events, of which the last is marked.
package call

import (
	"bytes"
	"cmp"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// ID names a call. The driver chooses it, and never uses it twice.
type ID uint64

// Request is one of the request types below.
type Request interface{ request() }

// Event is one of the event types below.
type Event interface{ event() }

// Reply is an event for a call.
type Reply struct {
	Call  ID
	Event Event
	Last  bool
	// Durable replies wait until every write so far is synced, as such frames do. One must be its call's only reply.
	Durable bool
}

// Send hands over consecutive messages of one stream. The events are Waiting and Accepted,
// which may be skipped, and Delivered; or Refused. Accepted and Delivered attest the last message
// or a later one. Calls for one stream may overlap, and may arrive a little out of order.
type Send struct {
	Messages []mail.Message
	// Known is what the client knows of the recipient's section, so that the
	// receipt can bring just the proof that it lacks.
	Known chain.Known
	// Recount is for a sender that has found messages in its stream of which it knows nothing. It hands over one message, and is told
	// what was delivered from that number on. The refusal is mail.ErrPending while that is open, and mail.ErrConflict if the member cannot say.
	Recount bool
	// WantsBusy asks for the section's word that it is busy. That may take one more Waiting, even after Accepted.
	WantsBusy bool
	// Capped is the node's own word, and no client's, that it has used up its bandwidth. It then takes no message that it does not hold.
	Capped bool
}

// Receipt asks a member what has become of a message that was handed to another. It
// changes nothing. The event is Delivered, or Refused with mail.ErrPending if the
// member holds the message, and with mail.ErrGap if it has not heard of it.
type Receipt struct {
	Stream mail.Stream
	Number uint64
	Known  chain.Known
	Pass   mail.Pass // the sender's
	// Renew has the recipient's section sign again, under its present key.
	// Recounted then has the content hashes after Number, as far as the member has them.
	Renew bool
	// Absent, unless 0, has the recipient's section answer with a new receipt, or else with its claim at the
	// mail.AbsentPosition of Number and this nonce.
	Absent uint64
}

// Read subscribes to a mailbox. The events are Mail and CaughtUp, without end;
// or Refused. After each Mail the node waits for More. Each stream is served in order
// from its first unacknowledged message, so a reader must skip what it has seen.
type Read struct {
	Pass mail.Pass
	Seen Seen // is left out of the mail that is waiting
	// Device is the reader. What it has acknowledged is left out, though other devices have yet to.
	Device mail.Device
	// Salvage asks a node, whatever its standing, for what it happens to hold. The pass must be for
	// mail.SalvageAt its API. The events are Holders, Mail without attestations, and Refused; never CaughtUp.
	Salvage bool
	// Statements asks for Stated events too. It has no effect on a salvage.
	Statements bool
}

// Seen says how far a reader has come in some of its streams.
type Seen []Cursor

// MaxSeen keeps a Read within the size of a request.
const MaxSeen = 1 << 15

// Code implements the canonical encoding.
func (s *Seen) Code(c *wire.Coder) { wire.List(c, (*[]Cursor)(s), MaxSeen) }

// Cursor is the number of a message in a stream whose recipient goes without saying.
type Cursor struct {
	Stream mail.Stream // with no recipient
	Number uint64
}

// CursorAt returns the cursor for a number in a stream.
func CursorAt(stream mail.Stream, number uint64) Cursor {
	stream.Recipient = address.Address{}
	return Cursor{stream, number}
}

// Code implements the canonical encoding.
func (m *Cursor) Code(c *wire.Coder) {
	m.Stream.CodeSender(c)
	m.Stream.CodeNonce(c)
	c.Uint(&m.Number)
}

// Compare orders cursors by their streams.
func (m Cursor) Compare(other Cursor) int {
	a, b := &m.Stream, &other.Stream
	return cmp.Or(
		bytes.Compare(a.Sender[:], b.Sender[:]), bytes.Compare(a.Nonce[:], b.Nonce[:]),
		cmp.Compare(a.Base.Number, b.Base.Number), bytes.Compare(a.Base.Hash[:], b.Base.Hash[:]),
		compareSigners(a, b),
	)
}

// compareSigners tells apart the streams in which one key signs under several grants.
func compareSigners(a, b *mail.Stream) int {
	if a.Sender != b.Sender || a.Grant == b.Grant && a.Unlocks == b.Unlocks {
		return 0
	}
	return bytes.Compare(wire.Encode(new(*a)), wire.Encode(new(*b)))
}

// More says that the last Mail of the same call has been taken.
type More struct{}

// Acknowledge lets a section drop mail. The event is Done or Refused.
type Acknowledge struct {
	Acks []mail.Ack
}

// Prove asks for the newest key that holds an address, from any node, which
// fetches the answer if need be. The event is Proved or Refused.
type Prove struct {
	Address address.Address
	Known   chain.Known
	// Checkpoint asks for one in place of a trail. A trail starts at the node's own section.
	Checkpoint bool
	// Start says that the caller's key there has expired, and that it would start again from the checkpoint or the table.
	Start bool
	// Table says that the caller belongs to the node's section, and takes keys from its table.
	Table bool
	// CensusOf is the ID of a key whose census the caller holds. An answer with that key leaves the census out.
	CensusOf quorum.Hash
	// Revision is the ID of the caller's latest revision of the network file.
	Revision quorum.Hash
	// Challenge, if set, is for the anchors. The event then has only their Answer, and Revisions.
	Challenge *chain.Challenge
	// Current says that the caller is the node itself, which wants the census and has no need of links. It is not in the API.
	Current bool
}

// Inspect asks how the node is. The event is Status.
type Inspect struct{}

// History asks for the steps that led to a key, newest first; a zero Ref means
// the node's own. The event is Steps.
type History struct {
	Key chain.Ref
}

// Revive hands over an operator's checkpoint. The event is Done or Refused.
type Revive struct {
	Checkpoint chain.Checkpoint
}

// Revise hands over revisions of the network file, in order. The event is Done or Refused.
type Revise struct {
	Revisions []chain.Revision
}

// Hangup ends a call from the client's side. Nothing accepted is undone.
type Hangup struct{}

// Waiting says that the node is at work on a Send that will take a while, so that to call others would only add to the load.
type Waiting struct {
	// Full says that the section takes mail no faster, so the client should hold back its other messages too.
	Full bool
	// Busy, if set, proves that the section is loaded. A call that wants it is given it once.
	Busy *mail.Busy
}

// Accepted carries the outbox's attestation. Users are told "accepted" only if that is Kept; any other means only
// "certified", and promises nothing. A Kept attestation follows if the receipt is late.
type Accepted struct {
	Attestation mail.Attestation
}

// Delivered carries the inbox's attestation.
type Delivered struct {
	Attestation mail.Attestation
	Proof       chain.Proof // the first page of what the client lacks, often empty
	Path        []Hop       // from the sender's section to the recipient's, on the relays' word
	// Quiet is how many milliseconds ago either end had mail of another stream, on the nodes' word. Zero if unknown.
	Quiet uint32
	// Recounted answers a Recount. It has the content hash of each message from the number asked about to the attested position.
	Recounted []quorum.Hash
}

// Hop is one section on a message's path.
type Hop struct {
	Prefix address.Prefix
	Node   quorum.PublicKey
	Took   time.Duration // for how long the message was that node's business
}

// Refused ends a call. Reason wraps one of the errors of package mail.
type Refused struct {
	Reason error
}

// Mail is a run of messages for each of some streams.
type Mail struct {
	Runs []Run
	// Restored is as in CaughtUp. Mail that comes back after a restore may be served before that.
	Restored time.Time
}

// Run is consecutive messages of one stream. The attestation passes
// VerifyGenuine, and is for the last of them, or for a later position that
// Later, the SHA-256 of each payload in between, leads to. In a salvage it is zero.
type Run struct {
	Messages    []mail.Message
	Later       []quorum.Hash
	Attestation mail.Attestation
	// Ack is the recipient's own, when the run starts where its acknowledged mail
	// ends. Without it a reader could not tell that from a node skipping mail.
	Ack *mail.Ack
	// Blocked says, on this member's word, that the recipient has blocked the sender.
	Blocked bool
}

// CaughtUp says, once, that all that the node held when the call began has been sent.
type CaughtUp struct {
	// Serving is the key under which the node was serving then, so that it held that key's root and all
	// that it had signed since. It is zero if a handover had paused the node, which may then lack any mail.
	Serving chain.Ref
	// Withheld are the streams of which it holds further mail, but only as hearsay. The reader has caught up but for those.
	Withheld []mail.Stream
	// Restored is zero, or when the mailbox's section, or this member's disk, was found to have been restored.
	// The member says so for RestoredFor.
	Restored time.Time
}

// Stated passes on another member's statement about the reader's mailbox. The node has not checked it.
type Stated struct{ mail.Statement }

// RestoredFor is as long as sources retain delivered mail, so until then mail that a restore has lost may come back.
func RestoredFor(n *chain.Network) time.Duration { return 2 * n.Params.Renewal }

// MaxWithheld keeps a CaughtUp to about the size of a message. A member that withholds more does not say it.
const MaxWithheld = 1024

// Holders names, on one node's word, the APIs of nodes that may hold a mailbox or lie nearer to it.
type Holders struct {
	APIs []string
}

// MaxHolders has room for the members of a merged key and of both its parents, and for some reserves.
const MaxHolders = 128

// Proved is a page of proof. While Key is not accepted and pages bring links, ask again.
type Proved struct {
	Key    chain.Ref
	Proof  chain.Proof
	Census *chain.Census // of Key, with the last page, if the node has it
	Moves  chain.Moves   // of its members
	// Sibling is the APIs of the sibling's members, if Key is the node's own and has asked to merge. Nothing proves them.
	Sibling []string
	// Revisions are those of the network file that the caller lacks. Take them first.
	Revisions []chain.Revision
	// Answer is the anchors' to a Challenge, if they agree with it. Among is set if it is for a bundle.
	Answer *chain.Checkpoint
	Among  *chain.Among
}

// Steps is a page of history.
type Steps struct {
	Key   chain.Key // where the page ends
	Steps []chain.Step
}

// Ping makes a round trip that costs the node no turn, since its driver answers. The event is Pong.
type Ping struct{}

// Pong answers a Ping.
type Pong struct{}

// Done ends a call that has nothing to say.
type Done struct{}

// Stage says how far a node has come.
type Stage string

// The stages.
const (
	Applying   Stage = "applying"    // to the anchors, for the ticket that decides its address
	Seeking    Stage = "seeking"     // asking a seed for a live key
	Knocking   Stage = "knocking"    // waiting for its section to admit it
	Reserve    Stage = "reserve"     // admitted, and waiting for a seat
	CatchingUp Stage = "catching-up" // seated, but syncing before it signs
	Member     Stage = "member"      // signing
	Sealed     Stage = "sealed"      // has decided its key's successor, and awaits it
	Expired    Stage = "expired"     // its key has expired; it needs a checkpoint
	Leaving    Stage = "leaving"     // handing over its seat
	Left       Stage = "left"        // free to exit
)

// Ready reports whether a node has its place and, if that is a seat, signs.
func (s Stage) Ready() bool { return s == Member || s == Reserve }

// Lack is a part of what a section keeps, or empty for none.
type Lack string

// The parts, in the order in which they are copied.
const (
	LacksMail    Lack = "mail"
	LacksHistory Lack = "history" // the links back to the first key
	LacksStamps  Lack = "stamps"  // of an anchor, or of a sole anchor's mirror
)

// Awaited is what stands between a node and its next ticket.
type Awaited string

// What an applicant may be waiting for.
const (
	AwaitsUpgrade Awaited = "upgrade" // the program cannot read the rules
	AwaitsIPv4    Awaited = "ipv4"    // its endpoint has no such address
	AwaitsAnchors Awaited = "anchors" // too few of them answer
	AwaitsDial    Awaited = "dial"    // too few of them can dial it back
	AwaitsSlot    Awaited = "slot"    // other tickets hold all the slots of its address
	AwaitsTime    Awaited = "time"    // its address has not answered for long enough yet
	AwaitsDraw    Awaited = "draw"    // its claim is certified, and it lacks some proofs
)

// Admission is how a node stands with its tickets.
type Admission struct {
	Expires time.Time     // of the one that it holds, or zero
	Awaits  Awaited       // empty unless it is applying
	Wait    time.Duration // as most anchors last said
	// Anchors is how many dial it back, or how many answer at all if those are too few. Needed is how many must.
	Anchors, Needed int
}

// Status describes a node.
type Status struct {
	Node   chain.Node
	Stage  Stage
	Key    chain.Key // the newest trusted key that holds the node's address
	Ref    chain.Ref
	Census chain.Census
	Moves  chain.Moves // of its members, and of the node itself
	Down   int         // members of that key that do not answer the node
	// Recovering counts the members that answer but cannot sign, if they have long left the section without a quorum.
	Recovering int
	// Awaited are the members that the node has to hear from before it has caught up or, once evicted, has handed its mail back.
	Awaited []quorum.PublicKey
	// Unconfirmed says that most of the section has restarted, and that no neighbour has confirmed its key yet.
	Unconfirmed bool
	// Lacks is what a node that is listed has yet to copy from its section.
	Lacks Lack
	// AwaitedAnchors are those that an anchor has to hear from before it issues tickets.
	AwaitedAnchors []chain.Contact
	Expiry         time.Time
	Neighbours     []chain.Ref
	// Renewal is a key that the section has agreed on but that counts only once a checkpoint names it.
	Renewal *chain.Ref
	Forks   []*chain.Fork
	// Revision is the latest of the network file, and RivalRevisions are those that the node has refused.
	Revision       chain.Terms
	RivalRevisions []chain.Revision
	Admission      Admission
	Wire           int // the wire format that it speaks
	// Held counts the accepted or pending messages that have no receipt yet.
	Held       int
	OldestHeld time.Duration
	Bytes      int64 // of the messages on disk
	Boxes      int   // the outboxes and inboxes on disk, with or without messages
	Room       Room
	// Stalled is how long the disk has been over one sync or write, if the node acts as down for that.
	Stalled time.Duration
	// Leader is the member to which the node passes its clients' mail.
	Leader quorum.PublicKey
	// Lag is how long work waits for a CPU, here or in the rest of the section.
	Lag      time.Duration
	Counters Counters
}

// Members returns those of the node's section, each where it has moved to.
func (s *Status) Members() []chain.Node { return s.Moves.Apply(s.Census.Members) }

// Counters count from the start of the process.
type Counters struct {
	Accepted, Delivered, Refused uint64 // messages, as the client's node
	Recorded                     uint64 // messages appended to inboxes
	Rounds, JointRounds, Hedges  uint64 // finished as coordinator; with a joint signature; widened
	Relayed, Retries, Takeovers  uint64 // packets passed on; parcels offered again, as their coordinator and in turn
	Forwarded, Deferred          uint64 // calls passed to the leader; calls told to wait
	LeadersPassedOver            uint64
	Proofs, ProofBytes           uint64 // received and not empty
	Links, RepeatedLinks         uint64 // received; and of those, already accepted before
	Handovers, Splits, Merges    uint64 // of the node's own section
	Rejected                     uint64 // invalid things from peers
	Rivals                       uint64 // prefixes whose accepted key a branch has stepped over; it outlasts restarts
}

func (Ping) request()        {}
func (Send) request()        {}
func (Receipt) request()     {}
func (Read) request()        {}
func (More) request()        {}
func (Acknowledge) request() {}
func (Prove) request()       {}
func (Inspect) request()     {}
func (History) request()     {}
func (Revive) request()      {}
func (Revise) request()      {}
func (Hangup) request()      {}

func (Waiting) event()   {}
func (Accepted) event()  {}
func (Delivered) event() {}
func (Refused) event()   {}
func (Mail) event()      {}
func (CaughtUp) event()  {}
func (Stated) event()    {}
func (Holders) event()   {}
func (Proved) event()    {}
func (Steps) event()     {}
func (Done) event()      {}
func (Pong) event()      {}
func (Status) event()    {}
