package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
)

// A quorum of a key that was superseded a minute ago signs another successor. It shows that to a distant section and
// its anchor, with which no mail has been exchanged since.
func TestASupersededKeyLeadsNobodyOntoAFalseBranch(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	far := w.nodes[3*seats:]
	old := w.genesis.Section(far[0].Address).Key
	w.replace(far[0])
	w.run(time.Minute)

	statement := chain.Statement{Parent: old.ID(w.Network), Birth: chain.Millis(w.now)}
	link := chain.Link{Statement: statement, Certificate: w.certify(w.genesis.Secrets(old), statement.Digest(w.Network))}
	fakes, err := link.Apply(w.Network, old)
	w.must("the false link", err)
	for i, n := range w.nodes[:seats] {
		w.send(far[0].Key, n.Key, attack.Deposit(far[0].Contact, uint64(i), n.Address, []chain.Link{link})...)
	}
	w.run(time.Second)
	w.deliver(1)
	for i, n := range w.nodes[:seats] {
		if _, misled := w.reopen(n).Lookup(fakes[0].ID(w.Network)); misled {
			t.Errorf("node %d has accepted the false key", i)
		}
		if len(w.status(n).Forks) != 1 {
			t.Errorf("node %d does not report the fork", i)
		}
	}
}
