package chain

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// MaxLogSize is more stamps than the anchors can log in a thousand years.
const MaxLogSize = 1 << 40

// LogHead names the first Size stamps of one anchor's log. A revision that lists a head seals those stamps.
type LogHead struct {
	Size int64       `json:"size"`
	Root quorum.Hash `json:"root"`
}

// Code implements the canonical encoding.
func (h *LogHead) Code(c *wire.Coder) {
	wire.Small(c, &h.Size, MaxLogSize)
	h.Root.Code(c)
}

// Timestamp shows by when a digest existed. Retired anchors can sign any date, so
// a stamp outlasts its signers only with proof that it is older than their retirement.
type Timestamp struct {
	Stamp Stamp
	// Restamp is the next anchors' stamp of Stamp's ID, if Stamp came too late for the revision that names them.
	Restamp *Stamp
	// Seal leads from the ID of the later of those two to the head of a log that a revision lists.
	Seal *Path
}

// Code implements the canonical encoding.
func (t *Timestamp) Code(c *wire.Coder) {
	t.Stamp.Code(c)
	wire.Optional(c, &t.Restamp)
	wire.Optional(c, &t.Seal)
}

// Dating is what a sound Timestamp shows.
type Dating struct {
	By    time.Time // the digest existed, by an honest anchor's clock
	Until time.Time // from when such a timestamp could be forged; the end of the year 9999 if it is sealed
}

// Sealed reports whether the timestamp is proof for good.
func (d Dating) Sealed() bool { return d.Until.UnixMilli() == wire.LastMillisecond }

// Check verifies t for a digest. A restamp or a seal that came too late adds nothing, and is no error.
func (t *Timestamp) Check(n *Network, digest quorum.Hash) (Dating, error) {
	last, err := t.Stamp.check(n, digest)
	if err != nil {
		return Dating{}, err
	}
	dating, id := Dating{By: t.Stamp.Time(), Until: last.until}, t.Stamp.ID(n, digest)
	if t.Restamp != nil {
		if last, err = t.Restamp.check(n, id); err != nil {
			return Dating{}, err
		}
		if !t.Restamp.Time().Before(dating.Until) {
			return dating, nil
		}
		if last.until.After(dating.Until) {
			dating.Until = last.until
		}
		id = t.Restamp.ID(n, id)
	}
	if t.Seal == nil {
		return dating, nil
	}
	root := t.Seal.Root(n, id)
	for _, r := range n.revisions {
		if !slices.ContainsFunc(r.Logs, func(head LogHead) bool { return head.Root == root }) {
			continue
		}
		if r.Number <= last.revision+1 { // any later revision was drafted when the signers had retired
			dating.Until = time.UnixMilli(wire.LastMillisecond).UTC()
		}
		return dating, nil
	}
	return Dating{}, fmt.Errorf("%w: no revision of the network file seals the stamp", ErrInvalid)
}

// FormerAnchors returns the last terms whose anchors or threshold differed from the present ones, or nil.
func (n *Network) FormerAnchors() *Terms {
	for i := range slices.Backward(n.revisions) {
		if former := &n.revisions[i].Terms; !former.SameAnchors(n.Latest()) {
			return former
		}
	}
	return nil
}

// DepartedAnchors returns those of FormerAnchors whose nodes are anchors no longer.
func (n *Network) DepartedAnchors() []Anchor {
	former := n.FormerAnchors()
	if former == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(former.Anchors), func(old Anchor) bool {
		return slices.ContainsFunc(n.Latest().Anchors, func(a Anchor) bool { return a.Key == old.Key })
	})
}

// SameAnchors reports whether the same signers make a stamp under both terms.
func (t *Terms) SameAnchors(other *Terms) bool {
	return t.Threshold == other.Threshold && slices.Equal(t.Signers(), other.Signers())
}

// hasLogs is added to Threshold in the encoding of terms that list logs. Terms without any encode as
// they did before there were logs, since their IDs are signed and the first is in the network's identity.
// Likewise hasRegister is added for terms that keep a register.
const hasLogs, hasRegister = 64, 128

func (t *Terms) codeThreshold(c *wire.Coder) (logs bool) {
	coded := t.Threshold
	if len(t.Logs) > 0 {
		coded += hasLogs
	}
	if t.Register {
		coded += hasRegister
	}
	wire.Small(c, &coded, hasRegister+hasLogs+quorum.MaxSeats)
	if c.Reading() {
		t.Threshold, t.Register = coded%hasLogs, coded >= hasRegister
	}
	c.Require(t.Threshold >= 0 && t.Threshold <= quorum.MaxSeats, "the threshold is out of range")
	return coded&hasLogs != 0
}
