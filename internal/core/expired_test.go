package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/kv"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The member stops just as it has accepted a link, before it has activated. Weeks later all the members of the parent lie to it.
func TestAFirstActivationUnderAnExpiredKeyBelievesNobody(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim, s := w.nodes[1], w.writer(0)
	parent := w.status(victim)
	link := w.link(victim, chain.Statement{Birth: w.now, Roots: [2]quorum.Hash{parent.Key.Root}})
	for _, n := range w.nodes {
		n.machine = nil
	}
	verifier, err := chain.NewVerifier(w.Network, victim.store)
	if err == nil {
		err = verifier.Adopt([]chain.Link{link.Link})
	}
	if err != nil {
		t.Fatal(err)
	}
	w.run(3 * 7 * 24 * time.Hour)
	s.at = mail.Position{Number: 1000}
	facade, shown := attack.NewFacade(kv.NewMemory()), false
	facade.Add(&stream.Record{Summary: stream.Summary{Stream: s.stream, Head: s.at, Released: s.at}},
		stream.Update{Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}})
	w.pass = func(_ *node, to quorum.PublicKey, message peer.Message) bool {
		switch m := message.(type) {
		case *peer.Compare:
			w.send(to, victim.Key, &peer.Contents{Session: m.Session, Root: facade.Over(quorum.Hash{})})
		case *peer.Fetch:
			shown = shown || len(m.Boxes) > 0
			w.send(to, victim.Key, facade.Answer(m))
		}
		return false
	}
	w.start(victim)
	w.run(3 * time.Minute)
	status, e := w.status(victim), stream.Open(w.Network, victim.store).Get(mail.Outbox, s.stream)
	if !shown || e.Released.Number != 0 || status.Stage != call.Expired || status.Ref == parent.Ref {
		t.Errorf("the member is %v at %v, and believes that %d messages were delivered (shown the receipt: %v)", status.Stage, status.Ref, e.Released.Number, shown)
	}
}

// The anchor is alone with whoever kept the newest key on its disk. That offers it a false successor, and asks for both to be signed.
func TestAnAnchorWithAnOldOrEmptyDiskSignsNoFalseOrExpiredKey(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		away          time.Duration
		empty, signed bool
	}{
		"control":    {away: time.Minute, signed: true},
		"old disk":   {away: 7 * time.Hour},
		"empty disk": {away: 7 * time.Hour, empty: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t, 1)
			anchor, liar := w.nodes[0], w.nodes[1]
			old := w.status(anchor).Key
			for _, n := range w.nodes {
				n.machine = nil
			}
			if w.run(c.away); c.empty {
				anchor.store, old = kv.NewMemory(), *w.Genesis()
			}
			link := chain.Link{Statement: chain.Statement{Parent: old.ID(w.Network), Birth: w.now}}
			link.Certificate = w.certify(w.genesis.Secrets(&old), link.Digest(w.Network))
			children, err := link.Apply(w.Network, &old)
			if err != nil {
				t.Fatal(err)
			}
			fake, votes, asked := children[0].Ref(w.Network), 0, false
			w.pass = func(_ *node, to quorum.PublicKey, message peer.Message) bool {
				switch m := message.(type) {
				case *peer.AnchorVote:
					votes++
				case *peer.Ask:
					asked = true
					w.send(to, anchor.Key, &peer.Tell{ID: m.ID, Key: fake, Proof: chain.Proof{Links: []chain.Link{link}}})
				}
				return false
			}
			w.start(anchor)
			for range 30 {
				w.send(liar.Key, anchor.Key, &peer.Linked{Link: link}, &peer.AskAnchor{For: fake}, &peer.AskAnchor{For: old.Ref(w.Network)})
				w.run(2 * time.Second)
			}
			if !asked || (votes > 0) != c.signed {
				t.Errorf("it signed %d times (it asked for links: %v)", votes, asked)
			}
		})
	}
}
