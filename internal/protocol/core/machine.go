// Package core is a whole node as a state machine. It has no sockets, clock,
// goroutines or files: a driver feeds it inputs and carries out its effects,
// and the daemon and the simulator are two such drivers.
package core

import (
	"log/slog"
	"net/netip"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/recovery"
	"github.com/lanternet/lanternet/quorum"
)

// MaxFrame bounds what one node sends another at a time.
const MaxFrame = 8 << 20

// Machine is what a driver drives. A turn is any number of Steps, the more
// the better the batching, and then one Flush. The first turn needs no input.
type Machine interface {
	Step(now time.Time, in Input)
	// Flush runs the timers that are due and ends the turn.
	Flush(now time.Time) Effects
}

// Input is one of the types below.
type Input interface{ input() }

// Frame is bytes from a peer that has proved its key to the transport, or from the node itself.
type Frame struct {
	From quorum.PublicKey
	Host quota.Host // where it connects from
	Data []byte     // the machine may keep it
	// Waited is how long it had been on this machine when the turn began, counted from its last byte.
	// It leaves out the time for which the node chose not to read, and is zero for the node's own frames.
	Waited time.Duration
	// Queued is how much longer it was on its way than the fastest of its connection, by its sender's word for when it left.
	Queued time.Duration
}

// Lost says that a connection broke or could not be made, so frames may have been dropped.
type Lost struct {
	Peer quorum.PublicKey
}

// Reached says that a probe succeeded.
type Reached struct {
	Contact chain.Contact
}

// Call starts or continues a client's call.
type Call struct {
	ID      call.ID
	Host    quota.Host // where the client connects from
	Request call.Request
}

// Moved says that others now reach the node elsewhere than its Config says.
type Moved struct {
	Endpoint, API string
	IPv4          netip.Addr
}

// Disk says how full the disk itself is, whatever the allowance. A node starts by thinking that it has room.
type Disk struct {
	Full  bool // the node is to bring in no new mail
	Spent bool // nor is it to store what its fellows have brought in
	// Spare is how many more bytes make the disk Full. Zero sets no bound.
	Spare int64
}

// Synced says how long a sync took. Only those over load.QuickSync matter. It is no reason to start one.
type Synced struct {
	Took time.Duration
}

// Utilized says how busy the machine's CPUs have been since the last one, or the node's disk if that was busier.
// A driver gives it in the first turn after each UtilizedEvery, and it is no reason to start one.
type Utilized struct {
	Busy load.Utilization
	CPUs load.Utilization // without the disk
	Own  load.Utilization // the part of all the CPUs' time that this process took
}

// UtilizedEvery is long enough for several rounds, and for reading the kernel's counters to cost next to nothing.
const UtilizedEvery = 2 * time.Second

// Leave asks the node to give up its place for good.
type Leave struct{}

// Stop asks the node to say when its section can spare it for a restart. It may also be stopped without notice.
type Stop struct{}

// ClockSet says that the wall clock has moved since the last turn by more than the time that the process
// saw pass, or by less: it was set, or the machine slept. It must be the first input of its turn.
type ClockSet struct {
	By time.Duration
}

func (ClockSet) input() {}
func (Frame) input()    {}
func (Lost) input()     {}
func (Reached) input()  {}
func (Call) input()     {}
func (Moved) input()    {}
func (Disk) input()     {}
func (Synced) input()   {}
func (Utilized) input() {}
func (Leave) input()    {}
func (Stop) input()     {}

// Effects is the work left by one turn. First commit the turn's writes to the
// store, atomically; if that fails, do nothing else, and stop.
type Effects struct {
	Sends   []Send
	Replies []call.Reply
	// Probes are contacts to dial afresh, to see that the key answers at the endpoint.
	Probes []chain.Contact
	// Charges are to be added to what clients pay for their calls, and Pauses are peers to read nothing from for a while.
	Charges []quota.Charge
	Pauses  []Pause
	WakeAt  time.Time // start a turn by then, even without input
	Left    bool      // the node has handed over, and may exit
	MayStop bool      // its turn has come, after a Stop
	// Obstacle tells an operator what keeps a node that is leaving.
	Obstacle string
	// If Listed, Place is the address at which a section lists the node. It is to be kept outside the store, for Config.Place.
	Place  address.Address
	Listed bool
	// Attained, if set, is to be kept there too, for Config.Attained: after the turn's sync, and before its durable frames go.
	Attained *uint64
	// Listing is the endpoint at which its own section lists it, if any. Others may rightly dial that until they hear of a move.
	Listing string
	// Network has all the revisions that the node has accepted.
	Network *chain.Network
}

// Pause slows down a peer that has had too much of the node's time.
type Pause struct {
	Peer quorum.PublicKey
	For  time.Duration
}

// Send is a frame for a peer. Frames may be lost, repeated or reordered.
type Send struct {
	// To may be the node itself. With no endpoint, only an open connection will do.
	To   chain.Contact
	Data []byte // shared between sends: do not modify
	// Durable frames must not leave until every write so far is synced: they
	// promise something, and a promise forgotten in a crash could be broken.
	Durable bool
	// Near says that the peer is of the node's own section or a neighbour. Any other is a stranger: see Strangers.
	Near bool
}

// Without names members, and the one key under which a node is not to wait for them.
type Without = recovery.Without

// Config is what a node is told.
type Config struct {
	Network *chain.Network
	Secret  *quorum.Secret
	// Anchor, if set, makes the node an anchor, and is the key with which it signs checkpoints.
	Anchor *quorum.Secret
	// Endpoint and API are where others reach the node. They may differ from one start to the next.
	Endpoint, API string
	// Seeds are where a newcomer knocks, besides the anchors.
	Seeds []chain.Contact
	// IPv4 is the address at which the anchors are to dial it back, if Endpoint has a name.
	IPv4 netip.Addr
	// Within is the prefix under which a newcomer draws its address, if the network is open.
	Within address.Prefix
	// Place, if set, is where the node was last listed. It counts only if the store is empty.
	Place *address.Address
	// Attained, if set, is a generation that the node has reached, if it was once one of a network's few members.
	Attained *uint64
	// Intact says that the store has all that the node has ever signed, as a driver may know that has just made its key. The daemon never does.
	// It spares the wait after a start, so that a section of 25 begins with 17 and not 21; the time was not measured. It is off because an old
	// disk that claims it can lose mail. Turn it on only in a simulation, for a node that has never run. See journal/bugs/BJ5.md.
	Intact bool
	// Without are members that the node is not to wait for when it catches up. That is safe only if they hold nothing that it has forgotten.
	Without Without
	// MailboxBytes and DiskBytes are where the entrance starts to refuse. Zero means the default.
	MailboxBytes, DiskBytes int64
	// Wary says that the node keeps meeting a bug. It then drops what it has stored of other nodes' words and can ask for again.
	// That lets it start beside a poisoned record, a gain that has no figure. It is off because all that must be fetched again. The daemon turns
	// it on by itself when panics repeat. See journal/bugs/EG1.md.
	Wary bool
	// Entropy seeds every random choice, and must differ from one start to the next.
	Entropy [32]byte
	Log     *slog.Logger
	Tracer  env.Tracer // or nil
}
