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

// LogReport is an anchor's signed word on its logs.
type LogReport struct {
	Time     time.Time
	Revision uint64        // the number of its latest
	Head     chain.LogHead // of its own log
	// Closing says that the anchors have changed, and have yet to stamp that head.
	Closing bool
	// Held are the sealed and closed logs of which it has a whole copy, and Lacking the rest.
	Held, Lacking []chain.LogHead
	Anchor        chain.Endorsement
}

func (r *LogReport) codeSigned(c *wire.Coder) {
	c.Time(&r.Time)
	c.Uint(&r.Revision)
	r.Head.Code(c)
	c.Bool(&r.Closing)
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
