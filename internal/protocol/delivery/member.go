// Package delivery holds what the parts of the message path share: the node's standing as a member of its section,
// its signed endpoint, and the limits on which both ends of a stream must agree.
//
// The parts are packages outbox, inbox, mailbox and poll. None calls another, except that poll gives the mailbox
// the acknowledgements that come with a question. docs/peer-protocol.md describes the whole path.
package delivery

import (
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/leader"
	"github.com/lanternet/lanternet/internal/protocol/passes"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/restore"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Parts are the lower layers of a node that the message path uses.
type Parts struct {
	Env      *env.Env
	Atlas    *atlas.Atlas
	Leaders  *leader.Leaders
	Relay    *relay.Relay
	Trust    *trust.Trust
	Repair   *repair.Repair
	Rounds   *round.Rounds
	Ledger   *stream.Ledger
	Book     *allowance.Book
	Space    *space.Accounts
	Passes   *passes.Register
	Restores *restore.Record
}

// Member is a node as its outbox, inbox and mailbox see it. The three share one Member.
type Member struct {
	Parts
	// Refilling says that the inbox is fetching mail that a restore has lost, so the mailbox completes no drain.
	Refilling bool
	// Undrained is the work that waits for the end of a drain.
	Undrained env.Waitlist

	servedAs     quorum.Hash // the last key under which the node has served
	servedSince  time.Time
	contacts     contacts
	recertifying int // rounds that SignAgain has under way
	Quiet        Quiet
}

// Changed follows a change of the atlas. It reports false if the node still serves under the same key.
func (d *Member) Changed() bool {
	own, serving := d.Atlas.Serving()
	if serving && d.servedAs == own.Ref.ID {
		return false
	}
	if serving {
		d.servedAs, d.servedSince = own.Ref.ID, d.Env.Now
	}
	return true
}

// Serves returns nil if this node is the place to ask about an address.
func (d *Member) Serves(a address.Address) error {
	switch {
	case d.Atlas.Settled() && !d.Atlas.Own().Prefix.Contains(a):
		return mail.ErrElsewhere
	case !d.Atlas.Seated():
		return mail.ErrUnavailable
	}
	return nil
}

// Whole reports whether the node may tell a reader that it lacks no mail but what a known restore has lost for good.
func (d *Member) Whole() bool { return !d.Refilling && !d.Restores.InDoubt() }

// Paused reports whether a handover may be holding up rounds, or has only just stopped doing so.
func (d *Member) Paused() bool {
	own, serving := d.Atlas.Serving()
	return !serving || (d.Env.Now.Sub(d.servedSince) < d.Env.Timeout() && d.Atlas.Age(own.Key) < time.Minute)
}

// RetainedFor is how long a source keeps delivered mail. By then the destination has a later key, and a restore to before
// that is no longer silent.
func (d *Member) RetainedFor() time.Duration { return call.RestoredFor(d.Env.Net) }

// IsPeer reports whether a node is another member of the section.
func (d *Member) IsPeer(node quorum.PublicKey) bool {
	return node != d.Env.Self.Key && d.Atlas.Own().Roster.Has(node)
}

// Untroubled reports whether no handover has held up mail since some time.
func (d *Member) Untroubled(since time.Time) bool {
	_, serving := d.Atlas.Serving()
	return serving && d.servedSince.Before(since) && !d.Book.Throttle.Imposed()
}

// Prover returns whom to ask first for the key of something that a node has sent. A distant one could add no
// trail. But all the members that are known here of a neighbour may have gone, and then only that node can prove its key.
func (d *Member) Prover(key chain.Ref, from quorum.PublicKey) quorum.PublicKey {
	if own := d.Atlas.Own().Prefix; own.Neighbours(key.Prefix) || own.Overlaps(key.Prefix) {
		return from
	}
	return trust.Nobody
}
