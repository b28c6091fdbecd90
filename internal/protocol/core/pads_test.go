package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// listsIn sends twenty messages through a coordinator, and returns how many of its rounds were not joint.
func (w *network) listsIn(nonce byte, each func()) uint64 {
	s, before := w.writer(nonce), w.status(w.nodes[0]).Counters
	for range 20 {
		id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
		if w.run(time.Second); w.outcome(id) != nil {
			w.Fatal(w.outcome(id))
		}
		each()
	}
	after := w.status(w.nodes[0]).Counters
	if after.Rounds-before.Rounds < 20 {
		w.Fatal("another member coordinates")
	}
	return after.Rounds - before.Rounds - (after.JointRounds - before.JointRounds)
}

// padsAgree reports whether each two members would add and take away the same mask, which their keys alone do not give.
func (w *network) padsAgree() bool {
	cosigner, _ := w.Cosigner()
	_, commitment := cosigner.NewNonce(w.nodes[0].secret)
	session := &quorum.Session{Signers: keysOf(w.nodes), Combined: commitment}
	for i, a := range w.nodes {
		masks, bare := cosigner.Masks(a.secret, session), cosigner.Masks(quorum.NewSecret(a.secret.Seed()), session)
		for j, b := range w.nodes {
			if i != j && (masks[j] == bare[j] || masks[j] != cosigner.Masks(b.secret, session)[i]) {
				return false
			}
		}
	}
	return true
}

func TestMembersAgreeOnPadsAfterARestart(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		w := newNetwork(t, 0)
		if !w.padsAgree() {
			t.Fatal("the founders have no pads in common")
		}
		member := w.nodes[1]
		member.secret = quorum.NewSecret(member.secret.Seed()) // as in a new process
		w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !lost || !is[*peer.Padded](m) }
		w.start(member)
		if w.run(time.Second); lost {
			w.pass = nil
			w.run(w.Params.Silence / 3)
		}
		if !w.padsAgree() {
			t.Errorf("a member has restarted, and has no pads in common with the others (the first were lost: %v)", lost)
		}
		if lists := w.listsIn(0, func() {}); lists > 4 {
			t.Errorf("%d rounds were not joint", lists)
		}
	}
}

// Whoever gets a member's key later can ask in its name.
func TestPadsAreNotHandedOutOnceTheirKeyIsOver(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*network){
		"it has a successor": func(w *network) {
			for _, n := range w.nodes {
				w.send(w.nodes[2].Key, n.Key, w.plea(w.nodes[2]))
			}
			w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Padded](m) }
			if w.run(10 * time.Second); !w.padsAgree() {
				t.Error("after a change of key the members have no pads in common")
			}
		},
		"it has expired": func(w *network) {
			stop(w.nodes[1:])
			w.run(w.Params.Lifetime + time.Hour)
		},
	} {
		w := newNetwork(t, 0)
		ask := func(from quorum.PublicKey) (pad [32]byte) {
			own, _, _ := w.Pads(w.nodes[1].secret).For(w.nodes[0].Key)
			for _, m := range w.tell(w.nodes[0], from, &peer.Padded{Pad: own, Wanted: true}) {
				if padded, ok := m.(*peer.Padded); ok {
					pad = padded.Pad.Value
				}
			}
			return pad
		}
		if ask(secret("stranger", 0).Public()) != [32]byte{} {
			t.Error("a stranger is given a pad")
		}
		before := ask(w.nodes[1].Key)
		if end(w); ask(w.nodes[1].Key) == before {
			t.Errorf("a key's pad is still handed out when %s", name)
		}
	}
}

// It hands out new pads after each round, so that the masks which the others would now use are not those of their shares.
func TestAMemberThatChangesItsPadsDoesNotHaveTheOthersBlamed(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 7)
	for _, liar := range w.nodes[1:3] {
		draws := byte(0)
		change := func() {
			draws++
			for _, n := range w.nodes {
				w.tell(n, liar.Key, &peer.Padded{Pad: quorum.Pad{Epoch: 1 << 20, Value: [32]byte{draws}}})
			}
		}
		change()
		if lists := w.listsIn(liar.Address[1], change); lists > 6 {
			t.Errorf("%d rounds were not joint", lists)
		}
		w.start(liar)
		w.run(15 * time.Minute)
	}
}
