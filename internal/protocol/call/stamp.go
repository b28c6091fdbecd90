package call

import (
	"math"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Stamp asks any node to have the anchors stamp a digest. The event is Stamped or Refused.
type Stamp struct {
	Digest quorum.Hash
	// Revision is the ID of the caller's latest revision of the network file.
	Revision quorum.Hash
}

// Stamped answers a Stamp.
type Stamped struct {
	Stamp     chain.LoggedStamp
	Revisions []chain.Revision // a page of those that the caller lacks
}

// Seal asks any node for all that makes a digest's stamp outlast its signers. The event is Sealing or Refused.
type Seal struct {
	Digest   quorum.Hash
	Stamp    chain.Stamp
	Revision quorum.Hash
}

// Sealing answers a Seal. Its timestamp is the bare stamp if the anchors have nothing to add.
type Sealing struct {
	Timestamp chain.Timestamp
	Revisions []chain.Revision
}

// StampLog asks an anchor about its logs. The event is LogReport or Refused.
type StampLog struct{}

// LogState is what an anchor waits for, other than copies.
type LogState int

// The states of a log.
const (
	LogSettled        LogState = iota
	LogClosing                 // the anchors have changed, and have yet to stamp its head
	LogRestoring               // too few anchors or mirrors have answered since its start, so it may lack stamps
	LogAwaitingClosed          // too few of the former anchors have closed their logs, and they still can
	LogUnmirrored              // a sole anchor and its mirrors have yet to copy each other's logs
)

// LogReport is an anchor's signed word on its logs.
type LogReport struct {
	Time     time.Time
	Revision uint64        // the number of its latest
	Head     chain.LogHead // of its own log
	State    LogState
	// Held are the sealed and closed logs of which it has a whole copy.
	// Lacking are those of the rest whose stamps may be in no other log.
	Held, Lacking []chain.LogHead
	Anchor        chain.Endorsement
}

func (r *LogReport) codeSigned(c *wire.Coder) {
	c.Time(&r.Time)
	c.Uint(&r.Revision)
	r.Head.Code(c)
	wire.Small(c, &r.State, LogUnmirrored)
	wire.List(c, &r.Held, math.MaxUint16)
	wire.List(c, &r.Lacking, math.MaxUint16)
}

// Code implements the canonical encoding.
func (r *LogReport) Code(c *wire.Coder) {
	r.codeSigned(c)
	r.Anchor.Code(c)
}

// Digest returns what the anchor signs.
func (r *LogReport) Digest(n *chain.Network) quorum.Hash {
	return n.Digest("log-report", wire.Func(r.codeSigned))
}

func (Stamp) request()    {}
func (Seal) request()     {}
func (StampLog) request() {}
func (Stamped) event()    {}
func (Sealing) event()    {}
func (LogReport) event()  {}
