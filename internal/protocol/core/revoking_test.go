package core_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// keyedHousehold is a household whose phone and laptop have keys of their own.
type keyedHousehold struct {
	*household
	section       []*node
	phone, laptop *quorum.Secret
	lists         []*writer
}

func newKeyedHousehold(t *testing.T) *keyedHousehold {
	h := &keyedHousehold{household: newHousehold(t), phone: secret("phone"), laptop: secret("laptop")}
	h.section = h.nodes[seats:]
	h.list(h.phone, h.laptop)
	return h
}

func (h *keyedHousehold) lock(list int) mail.Lock {
	return mail.NewLock(h.Network, h.erin, [32]byte{byte(list)})
}

// list has the identity's next list of keys delivered.
func (h *keyedHousehold) list(devices ...*quorum.Secret) {
	s := h.from(h.erin, h.erin, fmt.Sprint(mail.RuleNonce, len(h.lists)))
	h.lists = append(h.lists, s)
	list := &mail.KeyList{Number: uint32(len(h.lists)), Lock: h.lock(len(h.lists))}
	for i, device := range devices {
		list.Devices = append(list.Devices, mail.KeyedDevice{Key: device.Public(), Since: 1, Name: fmt.Sprint("d", i)})
	}
	var m mail.Message
	m, s.at = mail.NewMessage(h.Network, h.erin, s.stream, s.at, wire.Encode(list))
	h.must("a list of keys", h.try([]mail.Message{m}))
}

func (h *keyedHousehold) grant(device *quorum.Secret) mail.Grant {
	return mail.NewGrant(h.Network, h.erin, device.Public(), 1)
}

func (h *keyedHousehold) passOf(device *quorum.Secret) mail.Pass {
	pass := mail.NewPass(h.Network, device, h.section[0].Key, h.now)
	pass.Grant = h.grant(device)
	return pass
}

// cursor returns a device's word that it has read so many letters.
func (h *keyedHousehold) cursor(device *quorum.Secret, letters int) stream.Cursor {
	grant := h.grant(device)
	ack := grant.Ack(h.Network, device, mail.Device{Number: 1, Of: 2}, h.stream, h.at[letters])
	cursor := stream.Cursor{Position: mail.Position{Number: uint64(letters)}, Signature: ack.Signature}
	cursor.Recipient, cursor.Keyed = h.erin.Public(), grant.Terms()
	cursor.Keyed.Identity = quorum.PublicKey{}
	return cursor
}

func (h *keyedHousehold) discard(device *quorum.Secret, name mail.Stream, upTo mail.Position) *peer.Drop {
	return &peer.Drop{UpTo: upTo, Discard: new(h.grant(device).Ack(h.Network, device, mail.Device{}, name, upTo))}
}

func dropItem(name mail.Stream, drop *peer.Drop) peer.Item {
	update := stream.Update{Box: mail.Inbox, Stream: name}
	return peer.Item{Update: update, Position: mail.DropPosition(drop.UpTo), Drop: drop}
}

// demandVotes checks that all the voters sign for one item, and that none signs for another.
func (h *keyedHousehold) demandVotes(good, bad peer.Item) {
	h.Helper()
	if votes := h.votesAmong(h.section, bad); votes > 0 {
		h.Errorf("%d members vote for what they must refuse", votes)
	}
	if votes := h.votesAmong(h.section, good); votes != seats-1 {
		h.Errorf("only %d members vote for what is in order", votes)
	}
}

// In each of these a hostile member asks its fellows directly.
func TestVotersOfAnIdentityWithKeyedDevices(t *testing.T) {
	t.Parallel()
	t.Run("ConfirmNoRemovedDevice", func(t *testing.T) {
		h := newKeyedHousehold(t)
		h.list(h.phone)
		listed := func(device *quorum.Secret) peer.Item {
			update := stream.Update{Stream: mail.Stream{Sender: device.Public(), Grant: h.grant(device)}}
			return peer.Item{Update: update, Position: mail.ListedPosition(1)}
		}
		h.demandVotes(listed(h.phone), listed(h.laptop))
	})
	t.Run("NameOnlyTheLatestLock", func(t *testing.T) {
		h := newKeyedHousehold(t)
		h.list(h.phone)
		receipt := func(lock mail.Lock) peer.Item {
			update := stream.Update{Box: mail.Inbox, Stream: h.stream}
			return peer.Item{Update: update, Position: h.at[3], Full: true, Lock: lock}
		}
		h.demandVotes(receipt(h.lock(2)), receipt(h.lock(1)))
	})
	t.Run("TakeNoForgedDiscard", func(t *testing.T) {
		h := newKeyedHousehold(t)
		forged := h.discard(h.phone, h.stream, h.at[3])
		forged.Discard.Signature[0]++
		h.demandVotes(dropItem(h.stream, h.discard(h.phone, h.stream, h.at[3])), dropItem(h.stream, forged))
	})
	t.Run("TakeNoDiscardFromARemovedDevice", func(t *testing.T) {
		h := newKeyedHousehold(t)
		h.list(h.phone)
		good, bad := h.discard(h.phone, h.stream, h.at[3]), h.discard(h.laptop, h.stream, h.at[3])
		h.demandVotes(dropItem(h.stream, good), dropItem(h.stream, bad))
	})
	t.Run("LetNoDeviceDiscardAList", func(t *testing.T) {
		h := newKeyedHousehold(t)
		list := h.lists[0]
		good, bad := h.discard(h.phone, h.stream, h.at[3]), h.discard(h.phone, list.stream, list.at)
		h.demandVotes(dropItem(h.stream, good), dropItem(list.stream, bad))
	})
	for name, spoil := range map[string]func(*keyedHousehold, *stream.Cursor){
		"OnAForgedCursor":         func(_ *keyedHousehold, c *stream.Cursor) { c.Signature[0]++ },
		"ThatOneDeviceHasNotRead": func(h *keyedHousehold, c *stream.Cursor) { *c = h.cursor(h.laptop, 2) },
	} {
		t.Run("DropNoMail"+name, func(t *testing.T) {
			h := newKeyedHousehold(t)
			passed := func(laptop stream.Cursor) peer.Item {
				cursors := stream.Cursors{h.cursor(h.phone, 3), laptop}
				slices.SortFunc(cursors, func(a, b stream.Cursor) int {
					first, second := a.Place(), b.Place()
					return slices.Compare(first[:], second[:])
				})
				return dropItem(h.stream, &peer.Drop{UpTo: h.at[3], Cursors: cursors})
			}
			good, bad := h.cursor(h.laptop, 3), h.cursor(h.laptop, 3)
			spoil(h, &bad)
			h.demandVotes(passed(good), passed(bad))
		})
	}
}

func TestADeviceWithAKeyOfItsOwn(t *testing.T) {
	t.Parallel()
	t.Run("IsRefusedOnceItIsRemoved", func(t *testing.T) {
		h := newKeyedHousehold(t)
		h.list(h.phone)
		for name, request := range map[string]func() call.Request{
			"list": func() call.Request { return call.List{Pass: h.passOf(h.laptop)} },
			"read": func() call.Request { return call.Read{Pass: h.passOf(h.laptop)} },
			"discard": func() call.Request {
				return call.Acknowledge{Acks: []mail.Ack{*h.discard(h.laptop, h.stream, h.at[3]).Discard}}
			},
		} {
			id := h.call(h.section[0], request())
			if h.run(time.Second); !errors.Is(h.outcome(id), mail.ErrRemoved) {
				t.Errorf("a call to %s gets %v", name, h.events[id])
			}
		}
		h.holds(3)
	})
	// The member might have missed a removal.
	for name, confirms := range map[string]bool{"IsServedOnceAQuorumConfirmsIt": true, "IsNotServedBefore": false} {
		t.Run(name, func(t *testing.T) {
			h := newKeyedHousehold(t)
			id := h.call(h.section[0], call.Read{Pass: h.passOf(h.laptop), Seen: call.Seen{call.CursorAt(h.stream, 3)}})
			h.run(time.Second)
			asks := func(item peer.Item) bool { return item.Position.IsListed() }
			h.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
				proposal, ok := m.(*peer.Propose)
				return confirms || !ok || !slices.ContainsFunc(proposal.Items, asks)
			}
			h.call(h.nodes[0], call.Send{Messages: h.from(application("friend", 0), h.erin, "later").write(1, 10)})
			if h.run(10 * time.Second); has[call.Mail](h.network, id) != confirms {
				t.Errorf("the device is served: %v", !confirms)
			}
		})
	}
}
