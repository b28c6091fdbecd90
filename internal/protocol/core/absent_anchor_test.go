package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// The anchor is down while a distant section hands over. Once it serves again,
// the superseded key's quorum shows it another successor.
func TestAnAnchorThatMissedAHandoverTakesNoFalseLink(t *testing.T) {
	t.Parallel()
	w := newAlteredNetwork(t, 2, shortKeys)
	anchor, far := w.nodes[0], w.nodes[3*seats:]
	old := w.genesis.Section(far[0].Address).Key
	w.run(old.Birth.Add(w.Params.Renewal).Sub(w.now) - 10*time.Second)
	stop(w.nodes[:1])
	for w.status(far[0]).Ref == old.Ref(w.Network) && w.now.Before(old.Birth.Add(w.Params.Lifetime)) {
		w.run(time.Second)
	}
	w.run(5 * time.Second)
	w.start(anchor)
	if w.run(20 * time.Second); w.status(anchor).Stage != call.Member {
		t.Fatal("the anchor is not back")
	}

	statement := chain.Statement{Parent: old.ID(w.Network), Birth: chain.Millis(w.now)}
	link := chain.Link{Statement: statement, Certificate: w.certify(w.genesis.Secrets(old), statement.Digest(w.Network))}
	fakes, err := link.Apply(w.Network, old)
	w.must("the false link", err)
	w.send(far[0].Key, anchor.Key, attack.Deposit(far[0].Contact, 0, anchor.Address, []chain.Link{link})...)
	w.run(time.Second)
	_, misled := w.reopen(anchor).Lookup(fakes[0].ID(w.Network))
	knownbug.Expect(t, "HO20", "the false key", knownbug.If(misled, "the anchor has accepted the false key"))
}
