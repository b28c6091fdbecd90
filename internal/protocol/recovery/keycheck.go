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
	"github.com/lanternet/lanternet/quorum"
)

// lateStartWait is how long a section with no neighbour waits for its missing members, after most of it has restarted.
// A member that boots just after the others may be the only one that was not restored. The wait spans three polls of
// the catch-up's survey.
const lateStartWait = 4 * time.Second

// KeyCheck tells a power cut of most of a section from its restore. The members cannot, but their neighbours hold the
// section's latest key, and the members' Deposits.
//
// A node that has restarted votes in no handover, and needs every member to catch up, until one of these holds:
//
//   - over a third of the members that it has copied had passed this check, or never needed it;
//   - a quorum of one neighbour's members knows no later key for the section;
//   - the section has no neighbour, and the missing members have had lateStartWait to start;
//   - the section has made a key since the check began;
//   - the operator has told the node to go on without itself, or the anchors' operators have ordered a rescue.
//
// No timer ends the wait for a neighbour. If a keeper shows that the disk is an old one, the neighbours' word counts
// only once the node has caught up with all the members. A network's only member first waits for a founderCall.
//
// Passing does not rule out a restore: the vouchers may have been restored too, and a new key may have been made from
// old disks. So the check ends only once the keepers have been heard, or over a third of the members have ruled that
// out. Until then the node goes on asking, and completes no drain unless an operator has told it to go on.
//
// A neighbour's members answer as soon as they run, so sections that restart together do not wait for each other.
// Each member starts with a different neighbour, so between them they ask all.
type KeyCheck struct {
	term.Parts
	disk     *Disk
	deposits *Deposits
	catchUp  *CatchUp

	passed bool
	began  time.Time
	timer  env.Timer
	turn   int // the index of the neighbour to ask next
	warned bool
	question
}

// question is the check under one key.
type question struct {
	key    chain.Ref
	id     uint64    // zero until it has been asked
	synced bool      // the node has caught up under that key
	heard  time.Time // the first answer
	// agreeing are the members of neighbours that know no later key.
	agreeing map[quorum.PublicKey]bool
}

// Passed reports whether the node may vote in a handover.
// The successor of an expired key counts only by the anchors' operators' word, so it may be agreed on in any case.
func (c *KeyCheck) Passed() bool { return c.passed || !c.Atlas.Live(c.Atlas.Own().Key) }

// Unconfirmed reports whether the node has waited for a neighbour's quorum since StrandedAfter ago, or longer.
func (c *KeyCheck) Unconfirmed() bool { return c.warned && !c.Passed() && !c.answered() }

// ended reports whether the node has passed, and has found a restore or ruled one out.
func (c *KeyCheck) ended() bool { return c.deposits.counters.gaps.checked }

// doubt returns what the node cannot vouch for.
func (c *KeyCheck) doubt() peer.Doubt {
	switch {
	case !c.passed:
		return peer.KeyInDoubt
	case !c.ended() || !c.deposits.restores.Latest(c.Atlas.Own().Prefix).IsZero():
		return peer.RestoreInDoubt
	}
	return peer.NoDoubt
}

// clears reports whether a node may catch up without some members, if so many others have passed the check.
func (c *KeyCheck) clears(unheard quorum.Seats, vouchers int) bool {
	if c.Passed() || vouchers >= c.Term.Roster.Witnesses() || c.overruled() {
		return true
	}
	return unheard == 0 && !c.awaitsCall()
}

// prepare is for a member that is catching up. It begins to ask if it has copied enough, and is still not cleared.
func (c *KeyCheck) prepare() {
	if c.passed || !c.Term.Member || c.Term.Phase != term.CatchingUp {
		return
	}
	c.Env.Set(&c.timer, c.Env.Timeout()/2, func() {
		if c.Term.Phase != term.CatchingUp || !c.catchUp.copiedEnough() {
			c.prepare()
			return
		}
		c.turnToKey()
		c.ask()
	})
}

// caughtUp is for a node that has caught up.
func (c *KeyCheck) caughtUp(v vouchers) {
	c.passed = c.passed || v.key >= c.Term.Roster.Witnesses()
	if c.ended() || v.disks >= c.Term.Roster.Witnesses() {
		c.end()
		return
	}
	c.turnToKey()
	c.synced = true
	c.ask()
}

func (c *KeyCheck) turnToKey() {
	own := c.Atlas.Own()
	if c.began.IsZero() {
		c.began, c.turn = c.Env.Now, max(own.Roster.Seat(c.Env.Self.Key), 0)
		c.deposits.restores.Doubt(c.began)
	}
	if c.key != own.Ref {
		c.question = question{key: own.Ref, agreeing: map[quorum.PublicKey]bool{}}
	}
}

// ask ends the check if it can, and otherwise asks the keepers and the next neighbour.
func (c *KeyCheck) ask() {
	own, neighbours := c.Atlas.Own(), c.Atlas.Neighbours()
	if c.ended() || own.Ref != c.key {
		return // it begins again under the new key
	}
	if c.id == 0 {
		c.id = c.Env.Rand.Uint64()
	}
	renewed := c.deposits.counters.outlived || own.Birth.After(c.began.Add(c.Env.Net.Params.Skew))
	if c.overruled() {
		c.deposits.restores.Doubt(time.Time{})
	}
	c.conclude(c.confirmed() || c.overruled() || renewed)
	if c.ended() {
		return
	}
	if !c.passed && c.Passed() {
		c.wake()
	}
	if !c.warned && c.Env.Now.Sub(c.began) >= StrandedAfter && !c.answered() {
		c.warned = true
		c.Env.Log.Warn("most of the section has restarted, so it waits until a neighbouring section confirms its key")
	}
	check := &peer.CheckKey{Ask: peer.Ask{
		ID: c.id, Address: c.Atlas.Home(), Known: c.Atlas.Known(own.Prefix), Revision: c.Env.Net.LatestID(),
	}}
	for i := range neighbours {
		for _, member := range c.toAsk(&neighbours[i], i == c.turn%len(neighbours)) {
			c.Env.Send(member, check)
		}
	}
	c.turn++
	c.Env.Set(&c.timer, 2*c.Env.Timeout(), c.ask)
}

// toAsk returns the keeper in a neighbour, or all its members, as far as they have yet to agree.
func (c *KeyCheck) toAsk(neighbour *atlas.Section, all bool) (members []chain.Contact) {
	if len(neighbour.Members) == 0 {
		return nil
	}
	keeper := c.Trust.Partner(neighbour)
	for _, member := range neighbour.Members {
		if !c.agreeing[member.Key] && (all || member.Key == keeper.Key) {
			members = append(members, member.Contact)
		}
	}
	return members
}

// conclude passes the node if it may pass, and ends the check once there is nothing more to learn.
func (c *KeyCheck) conclude(passes bool) {
	news := passes && !c.passed
	c.passed = c.passed || passes
	if c.passed && (c.deposits.Restored() || c.keepersHeard()) {
		c.end()
	}
	if news {
		c.wake()
	}
}

func (c *KeyCheck) end() {
	c.deposits.counters.gaps.noteChecked()
	c.deposits.restores.Doubt(time.Time{})
}

// keepersHeard reports whether all keepers have answered, or have had their time since a neighbour's quorum has.
// One that is down must not hold up the section.
func (c *KeyCheck) keepersHeard() bool {
	silent := slices.ContainsFunc(c.Atlas.Neighbours(), func(n atlas.Section) bool {
		return len(n.Members) == 0 || len(c.toAsk(&n, false)) > 0
	})
	return !silent || c.answered() && c.Env.Now.Sub(c.heard).Abs() >= c.Env.Timeout()
}

func (c *KeyCheck) wake() {
	c.Term.Stir()
	c.Repair.Recount()
}

func (c *KeyCheck) overruled() bool {
	return c.disk.waived(c.Env.Self.Key) || c.disk.lost == c.Term.Ref
}

// confirmed reports whether the network's word ends the check.
// That can come true without a further answer, when the node learns of a neighbour's next key.
func (c *KeyCheck) confirmed() bool {
	neighbours := c.Atlas.Neighbours()
	if len(neighbours) == 0 {
		waited := c.synced || c.Env.Now.Sub(c.began).Abs() >= lateStartWait
		return waited && !c.awaitsCall()
	}
	if c.synced {
		return c.answered()
	}
	return c.answered() && c.keepersHeard() && !c.deposits.Restored()
}

// answered reports whether a quorum of one neighbour's members knows no later key.
func (c *KeyCheck) answered() bool {
	return slices.ContainsFunc(c.Atlas.Neighbours(), func(neighbour atlas.Section) bool {
		count := 0
		for _, member := range neighbour.Roster {
			if c.agreeing[member] {
				count++
			}
		}
		return count >= neighbour.Roster.Quorum()
	})
}

// awaitsCall reports whether the node is a network's only member, and has just started from a disk so old that the
// network may have grown and evicted it since.
func (c *KeyCheck) awaitsCall() bool {
	own, started := c.Atlas.Own(), c.disk.started
	written := timer.Later(time.UnixMilli(c.deposits.counters.started), own.Birth)
	alone := len(own.Roster) == 1 && own.Prefix.Len() == 0
	return alone && started.Sub(written) > c.Env.Net.Params.Silence && c.Env.Now.Sub(started).Abs() < callWait
}

// Tell takes a neighbour's answer.
func (c *KeyCheck) Tell(from quorum.PublicKey, answer *peer.Tell) {
	if c.ended() || answer.ID != c.id || c.Atlas.Own().Ref != c.key {
		return
	}
	if c.id == 0 || !c.deposits.neighbour(from) {
		return
	}
	if answer.Key.Generation > c.key.Generation {
		c.Trust.Await(answer.Key, from, func() {})
		return
	}
	if len(c.agreeing) == 0 {
		c.heard = c.Env.Now
	}
	c.agreeing[from] = true
	c.conclude(c.confirmed())
}
