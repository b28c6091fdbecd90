package recovery

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

// KeyCheck keeps a section that has been rolled back whole from giving its key a second successor.
// Its members cannot tell that from a power cut, but its neighbours hold its latest key.
//
// So a node that has restarted takes no part in a handover until one of these holds:
//
//   - over a third of the members that it caught up with had passed this check, or never needed it;
//   - a quorum of one neighbour's members knows no later key for the section, or the section has no neighbour;
//   - the section has made a key since the check began;
//   - its deadline has come;
//   - the operator has told the node to go on without itself.
//
// A neighbour's members answer as soon as they run, so sections that restart together do not wait for each other.
// Each member starts with a different neighbour, so between them they ask all.
type KeyCheck struct {
	env   *env.Env
	atlas *atlas.Atlas
	trust *trust.Trust
	term  *term.Term

	passed bool
	began  time.Time
	timer  env.Timer
	turn   int       // the index of the neighbour to ask next
	key    chain.Ref // that the question is about
	id     uint64    // of the question
	// agreeing are the members of neighbours that know no later key.
	agreeing map[quorum.PublicKey]bool
	warned   bool
}

// Passed reports whether the node may take part in a handover.
func (c *KeyCheck) Passed() bool { return c.passed }

// begin starts the check under a key with which the node has just caught up.
// Vouchers is how many of the members have said that they have passed it.
func (c *KeyCheck) begin(vouchers int) {
	own := c.atlas.Own()
	c.passed = c.passed || vouchers >= own.Roster.Witnesses()
	if c.passed {
		return
	}
	if c.began.IsZero() {
		c.began, c.turn = c.env.Now, max(own.Roster.Seat(c.env.Self.Key), 0)
	}
	c.key, c.id, c.agreeing = own.Ref, c.env.Rand.Uint64(), map[quorum.PublicKey]bool{}
	c.ask()
}

// ask ends the check if it can, and otherwise asks the next neighbour.
func (c *KeyCheck) ask() {
	own, neighbours, params := c.atlas.Own(), c.atlas.Neighbours(), &c.env.Net.Params
	if c.passed || own.Ref != c.key {
		return // it begins again under the new key
	}
	deadline := c.deadline()
	if c.confirmed() || own.Birth.After(c.began.Add(params.Skew)) || c.env.Now.After(deadline) {
		c.passed = true
		return
	}
	if !c.warned && c.env.Now.Sub(c.began) >= StrandedAfter {
		c.warned = true
		c.env.Log.Warn("the whole section has restarted, so it makes no new key until a neighbouring section answers",
			"at_latest", deadline)
	}
	question := &peer.Ask{
		ID: c.id, Address: c.atlas.Home(), Known: c.atlas.Known(own.Prefix), Revision: c.env.Net.LatestID(),
	}
	for _, member := range neighbours[c.turn%len(neighbours)].Members {
		if !c.agreeing[member.Key] {
			c.env.Send(member.Contact, question)
		}
	}
	c.turn++
	c.env.Set(&c.timer, 2*c.env.Timeout(), func() {
		c.ask()
		if c.passed {
			c.term.Stir()
		}
	})
}

// confirmed reports whether a quorum of one neighbour's members knows no later key, or there is no neighbour.
// That can come true without a further answer, when the node learns of a neighbour's next key.
func (c *KeyCheck) confirmed() bool {
	neighbours := c.atlas.Neighbours()
	return len(neighbours) == 0 || slices.ContainsFunc(neighbours, func(neighbour atlas.Section) bool {
		count := 0
		for _, member := range neighbour.Roster {
			if c.agreeing[member] {
				count++
			}
		}
		return count >= neighbour.Roster.Quorum()
	})
}

// deadline is a twelfth of the renewal interval after the check began, since a section must outlive its neighbours.
// It comes no later than halfway to the expiry of the section's key, or of the last of its neighbours' keys.
// So a section neither expires while it waits, nor waits for neighbours that have long been down.
func (c *KeyCheck) deadline() time.Time {
	var last time.Time
	for _, neighbour := range c.atlas.Neighbours() {
		last = timer.Later(last, neighbour.Expiry(c.env.Net))
	}
	expiry := timer.Earlier(last, c.atlas.Own().Expiry(c.env.Net))
	wait := min(c.env.Net.Params.Renewal/12, expiry.Sub(c.began)/2)
	return c.began.Add(max(wait, StrandedAfter))
}

// Tell takes a neighbour's answer.
func (c *KeyCheck) Tell(from quorum.PublicKey, answer *peer.Tell) {
	if c.passed || answer.ID != c.id || c.atlas.Own().Ref != c.key {
		return
	}
	if !slices.ContainsFunc(c.atlas.Neighbours(), func(n atlas.Section) bool { return n.Roster.Has(from) }) {
		return
	}
	if answer.Key.Generation > c.key.Generation {
		c.trust.Await(answer.Key, from, func() {})
		return
	}
	c.agreeing[from] = true
	if c.confirmed() {
		c.passed = true
		c.term.Stir()
	}
}
