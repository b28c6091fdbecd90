package round

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// Whatever a device with a key of its own does needs a quorum. A removal has its receipt from a quorum too, so an honest
// voter knows of it, and objects. model/revoking_test.go has the rules.

// deviceChecks are a voter's checks of an identity's lists of keys. They store nothing.
type deviceChecks struct {
	net    *chain.Network
	ledger *stream.Ledger
	space  *space.Accounts
}

// shutsOut reports whether an outbox's position is a removed device's, and is not known to have had a certificate.
// Any member can put messages in an outbox, and so in a root. The certified mark needs evidence.
func (d deviceChecks) shutsOut(e *stream.Entry, position mail.Position) bool {
	certified := max(e.Certified.Number, e.Receipted())
	return e.Box == mail.Outbox && position.Number > certified && d.space.Removed(e.Stream.Grant)
}

// lock returns the one that a receipt for a stream must name.
func (d deviceChecks) lock(s *mail.Stream) mail.Lock {
	if s.Unlocks || s.IsRule() {
		return mail.Lock{}
	}
	return d.space.Keys(s.Recipient).Lock()
}

// mislocks reports whether an item of a round for receipts names another lock than this node would.
func (d deviceChecks) mislocks(item *peer.Item) bool {
	_, lost := item.Position.Lost()
	if item.Box == mail.Outbox || item.Position.Number == 0 || lost {
		return false
	}
	return item.Lock != d.lock(&item.Stream)
}

func aboutDevices(p mail.Position) bool { return p.IsListed() || p.IsDrop() }

// allows reports whether this node may sign a claim at a mail.ListedPosition or mail.DropPosition.
func (d deviceChecks) allows(key chain.Trusted, item *peer.Item) bool {
	plain := mail.Claim{Stream: item.Stream, Position: item.Position, Others: mail.Unsettled}
	if item.Position.IsDrop() {
		plain.Box, plain.Others = mail.Inbox, 0
	}
	if item.Claim() != plain || !key.Prefix.Contains(item.Stream.Owner(item.Box)) {
		return false
	}
	if item.Position.IsListed() {
		return !d.space.Removed(item.Stream.Grant)
	}
	drop := item.Drop
	if drop == nil || mail.DropPosition(drop.UpTo) != item.Position {
		return false
	}
	if drop.Discard != nil {
		return d.mayDiscard(item.Stream, drop)
	}
	return d.allHavePassed(item.Stream, drop)
}

// mayDiscard reports whether a present device has discarded some mail, or a rule that is not about devices.
func (d deviceChecks) mayDiscard(name mail.Stream, drop *peer.Drop) bool {
	ack := drop.Discard
	if !ack.Discards() || ack.Stream != name || ack.Position != drop.UpTo || d.space.Removed(ack.Grant) {
		return false
	}
	if e := d.ledger.Get(mail.Inbox, name); name.IsRule() && name.Grant.IsZero() && e.Released != drop.UpTo {
		rule := space.RuleIn(d.ledger, e)
		if rule == nil {
			return false
		}
		if _, aboutSender := mail.ParseRule(rule.Payload); !aboutSender {
			return false
		}
	}
	return ack.CheckDevice(d.net) == nil
}

// allHavePassed reports whether each of the recipient's devices has acknowledged some mail.
func (d deviceChecks) allHavePassed(name mail.Stream, drop *peer.Drop) bool {
	e, places := d.ledger.Get(mail.Inbox, name), d.space.KeyedPlaces(name.Recipient)
	for _, place := range places {
		i := slices.IndexFunc(drop.Cursors, func(cur stream.Cursor) bool { return cur.Place() == place })
		if e.Passed(place) >= drop.UpTo.Number {
			continue
		}
		if i < 0 || drop.Cursors[i].Position.Number < drop.UpTo.Number || !drop.Cursors[i].Signed(d.net, name) {
			return false
		}
	}
	return len(places) > 0 && !name.IsRule()
}

// item is itemFor for such a claim.
func (d deviceChecks) item(key chain.Trusted, request *Request) (item peer.Item, err error) {
	item.Box, item.Stream, item.Position, item.Drop = request.Box, request.Stream, request.Position, request.Drop
	if !d.allows(key, &item) {
		return item, mail.ErrDevices
	}
	return item, nil
}
