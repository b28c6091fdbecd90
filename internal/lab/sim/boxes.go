package sim

import (
	"fmt"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// Damage to one node's boxes shows in no answer for as long as its fellows make up for it, so this file looks at the disks themselves.

// tidyLimit allows for shedding the other half of a split, and for two sweeps.
const tidyLimit = 15 * time.Minute

func (n *Node) storedBoxes() (*stream.Ledger, []*stream.Entry) {
	var boxes []*stream.Entry
	ledger := stream.Open(n.w.Network, kv.ReadOnly(n.disk.settled().Memory))
	ledger.Each(address.Prefix{}, func(_ stream.Slot, e *stream.Entry) bool {
		boxes = append(boxes, e)
		return true
	})
	return ledger, boxes
}

func describeBox(e *stream.Entry) string {
	return fmt.Sprintf("box %d of #%x from %d to %d, certified %d, forked %v, hearsay %v, doubt %v, %d parts",
		e.Box, e.Stream.Nonce[6:], e.Released.Number, e.Head.Number, e.Certified.Number, e.Forked, e.Unverified, e.Doubt, len(e.Parts))
}

// checkBoxes checks that each of a node's boxes has the messages that it says it has.
func (h *holdings) checkBoxes(n *Node) {
	w := h.w
	if n.hostile || len(n.disk.open) > 0 {
		return
	}
	ledger, boxes := n.storedBoxes()
	pasts := map[mail.Stream]uint64{}
	for _, e := range boxes {
		at, size, certified := e.Released, 0, e.Certified == mail.Position{}
		for _, m := range ledger.First(e, 0, e.Head.Number, 1<<30) {
			if m.After == at && m.Stream == e.Stream {
				at, size = m.Position(w.Network), size+stream.Size(&m)
				certified = certified || at == e.Certified
			}
		}
		excused := e.Box == mail.Outbox || e.Released.Number == 0 || e.Ack != nil && e.Ack.Position == e.Released
		if e.Held() <= stream.MaxRun && (at != e.Head || int64(size) != e.Bytes || !certified || !excused) {
			w.fail(Durable, "%v has %s with %d bytes, but its messages reach %d with %d, or its marks are astray", n, describeBox(e), e.Bytes, at.Number, size)
		}
		if !e.Top.SignedBy(w.Network, e.Stream.Sender) || !e.Lift.SignedBy(w.Network, e.Stream.Sender) || !e.Lift.In(w.Network, e.Stream) {
			w.fail(Genuine, "%v has a rank in %s that its sender never signed", n, describeBox(e))
		}
		if e.Box == mail.Outbox && (e.Released.Number > 0 || e.Doubt == stream.Unconfirmed) && !e.Stream.IsRule() {
			pair := e.Stream
			pair.Nonce = [8]byte{}
			pasts[pair]++
		}
	}
	for pair, count := range pasts {
		if ledger.Past(&pair).Count != count {
			w.fail(Durable, "%v has miscounted the streams that have had a receipt", n)
		}
	}
}

// checkTidy checks that a network that is left alone, with all its mail acknowledged, comes to hold none.
func (h *holdings) checkTidy() {
	w := h.w
	for end := w.now + tidyLimit; !w.failed(); w.Run(30 * time.Second) {
		w.operator.attend()
		problem := ""
		for _, n := range w.Nodes() {
			if h.checkBoxes(n); problem == "" && !n.hostile {
				problem = h.untidy(n)
			}
		}
		if problem == "" {
			return
		}
		if w.now > end {
			w.fail(Bounded, "after %v of rest, %s", tidyLimit, problem)
		}
	}
}

func (h *holdings) untidy(n *Node) string {
	status, _ := n.Status()
	if !status.Key.Roster.Has(n.Contact.Key) {
		return ""
	}
	_, boxes := n.storedBoxes()
	for _, e := range boxes {
		_, unread := h.w.post.byName[e.Stream]
		switch {
		case e.Empty():
		case !status.Key.Prefix.Contains(e.Slot()):
			return fmt.Sprintf("%v of %v has another section's %s", n, status.Ref, describeBox(e))
		case e.Held() > 0 && (e.Box == mail.Outbox || !unread && h.acknowledged(n, e)):
			return fmt.Sprintf("%v of %v has %s", n, status.Ref, describeBox(e))
		}
	}
	return ""
}

// acknowledged reports whether all of a person's devices have acknowledged the first message in an inbox.
func (h *holdings) acknowledged(n *Node, e *stream.Entry) bool {
	ledger, _ := n.storedBoxes()
	first := ledger.First(e, 0, e.Head.Number, 1)[0]
	for _, p := range h.w.people.all {
		if p.address == e.Stream.Recipient {
			for _, d := range p.devices {
				if !d.flushed[h.w.people.noteIn(&first)] {
					return false
				}
			}
			return true
		}
	}
	return false
}

// checkHeld checks that the sections as they now stand hold all mail that was not acknowledged.
func (h *holdings) checkHeld() {
	w := h.w
	var missing *letter
	held := func() bool {
		for _, l := range w.post.letters {
			if missing = l; l.stream.cheat == nil && l.Number() > l.stream.acked && !h.recorded(l) {
				return false
			}
		}
		return true
	}
	if !w.runUntil(Deadline, held) {
		w.fail(Durable, "no quorum of %v holds message %d of %v", w.Section(missing.Stream.Recipient).Ref,
			missing.Number(), missing.stream)
	}
}

// recorded reports whether a quorum of the recipient's section, counting liars, has a letter in its inbox.
func (h *holdings) recorded(l *letter) bool {
	key := h.w.Section(l.Stream.Recipient)
	return 3*h.w.ledger.count(key.Key, func(n *Node) bool { return n.hostile || n.holds(l) }) > 2*len(key.Roster)
}
