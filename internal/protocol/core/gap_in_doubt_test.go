package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// doubtful is a network of two sections of seven, after an outage that has put an outbox in doubt. The outbox holds a
// stream's second letter. The destination has none.
type doubtful struct {
	*network
	home, far []*node
	letters   []mail.Message
	s         writer
}

// newDoubtful gives so many of the source's members the second letter, and a receipt for the first that then expires.
func newDoubtful(t *testing.T, holders int) *doubtful {
	w := &doubtful{network: restoringNetwork(t, 1, 7)}
	w.home, w.far, w.s = w.nodes[:7], w.nodes[7:], w.writer(0)
	w.letters = w.s.write(2, 1)
	w.run(10 * time.Second)
	stop(w.nodes)
	for _, n := range w.home[:holders] {
		w.keep(n, w.s, w.letters, 1, 0, 2)
	}
	w.run(7 * time.Hour)
	w.revive()
	w.run(2 * time.Minute)
	w.reviveAll()
	if e := w.box(w.home[6], mail.Outbox, &w.s); e.Doubt != stream.Unconfirmed || e.Released.Number != 1 {
		t.Fatalf("the outbox is %+v", e.Summary)
	}
	return w
}

func (w *doubtful) passesTheGap() bool {
	w.run(10 * time.Minute)
	return w.recordedAt(w.far, inSequel(w.s, w.letters[1].After)) > 0
}

func TestAnOutboxInDoubtPassesAGap(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(w *network){
		"AtOnce":        func(*network) {},
		"AfterARestart": func(w *network) { w.startAll(w.nodes[:seats]) },
		"AfterAHandover": func(w *network) {
			for _, n := range w.nodes[:seats] {
				w.send(w.nodes[1].Key, n.Key, w.plea(w.nodes[1]))
			}
			if took := w.untilNewKey(); took > time.Minute {
				w.Fatal("there was no handover")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, s := losingALetter(t)
			for _, n := range w.nodes[:seats] {
				core.Suspect(n.machine, s.stream)
			}
			base := s.at
			w.pass = losing[*peer.Recertified]
			w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
			w.run(5 * time.Second)
			meanwhile(w)
			w.pass = nil
			if w.run(5 * time.Minute); w.recordedAt(w.nodes[seats:], inSequel(s, base)) < seats {
				t.Error("the letter is not recorded")
			}
			if e := w.box(w.nodes[0], mail.Outbox, &s); e.Released != s.at || e.Doubt != stream.Sure {
				t.Errorf("the outbox is %+v", e.Summary)
			}
		})
	}
	t.Run("MostMembersAreNew", func(t *testing.T) {
		t.Parallel()
		w, s := losingALetter(t)
		for _, n := range w.nodes[:seats] {
			core.Suspect(n.machine, s.stream)
		}
		for _, n := range w.nodes[1:seats] {
			w.startUnder(w.add(address.Address{}), address.Prefix{}.Child(0))
			w.run(time.Minute)
			w.turn(n, core.Leave{})
			if w.run(time.Minute); w.status(w.nodes[0]).Key.Roster.Has(n.Key) {
				t.Fatal("a member has not left")
			}
		}
		id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
		w.run(5 * time.Minute)
		w.answeredAt(id, s.at)
	})
	t.Run("MostDisksAreOld", func(t *testing.T) {
		t.Parallel()
		if !newDoubtful(t, 3).passesTheGap() {
			t.Error("the letter is not recorded")
		}
	})
}

// The two that have the receipt are honest, and the first letter is lost.
func TestAGapIsPassedThoughFewRememberTheReceipt(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "RB9", "not recorded", knownbug.If(!newDoubtful(t, 2).passesTheGap(), "the letter is not recorded"))
}

// The disks are the same, but the two have forged the receipt. The sender still has the first letter.
func TestAForgedReceiptOpensNoSequel(t *testing.T) {
	t.Parallel()
	w := newDoubtful(t, 2)
	if w.passesTheGap() {
		t.Fatal("the destination has passed over a letter that never had a receipt")
	}
	voter, status := w.home[6], w.status(w.home[6])
	for _, c := range []struct {
		signers int
		number  uint64
		votes   bool
	}{{2, 1, false}, {3, 2, false}, {3, 1, true}} {
		item := peer.Item{Update: stream.Update{Stream: w.s.stream}, Position: mail.ReleasedPosition(c.number)}
		digest, paths := (&peer.Propose{Key: status.Ref, Items: []peer.Item{item}, Reader: true}).Batch(w.Network)
		word := &mail.Attestation{Claim: item.Claim(), Key: status.Ref, Path: paths[0]}
		var secrets []*quorum.Secret
		for _, member := range status.Key.Roster[:c.signers] {
			secrets = append(secrets, w.node(member).secret)
		}
		word.Certificate = w.certify(secrets, digest)
		item.Position, item.Certificate = mail.ReleasedPosition(1), word
		m, _ := w.attempt(status.Ref, len(w.home), item)
		if votes := len(only[*peer.Vote](w.tell(voter, w.home[0].Key, m))) > 0; votes != c.votes {
			t.Errorf("on the word of %d for letter %d, a member vouches for the first: %v", c.signers, c.number, votes)
		}
	}
	w.call(voter, call.Send{Messages: w.letters})
	if w.run(time.Minute); w.recordedAt(w.far, &w.s) < len(w.far) {
		t.Error("the two letters do not arrive in order")
	}
}
