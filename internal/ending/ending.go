package ending

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/merkle"
	"github.com/lanternet/lanternet/internal/stream"
)

// A reckoning goes through turnLeaves leaves of the root at a time, and then rests, so that mail goes on.
const (
	turnLeaves = 32
	rest       = 10 * time.Millisecond
)

// Ending is one node's part. It follows the rules of its section's present key, and forgets what those make void.
type Ending struct {
	Rules
	env       *env.Env
	ledger    *stream.Ledger
	reckoning *Reckoning // nil until the key's root is adopted
	timer     env.Timer
}

// New returns the part.
func New(e *env.Env, keys Keys, ledger *stream.Ledger) *Ending {
	return &Ending{Rules: Rules{Net: e.Net, Key: e.Net.Genesis(), Trees: ledger.Trees(), Keys: keys}, env: e, ledger: ledger}
}

// TurnTo says which is the section's key, and whether the ledger has grown from its root.
func (n *Ending) TurnTo(key *chain.Key, adopted bool) {
	n.env.Stop(&n.timer)
	n.Key, n.reckoning = key, nil
	n.ledger.TurnTo(key.Birth)
	if adopted {
		n.reckoning = n.Reckon()
		n.goOn()
	}
}

func (n *Ending) goOn() {
	if n.reckoning.Ended() {
		return
	}
	n.env.Set(&n.timer, rest, func() {
		for i := 0; i < turnLeaves && !n.reckoning.Ended(); i++ {
			if n.step() != nil {
				return
			}
		}
		n.goOn()
	})
}

func (n *Ending) step() error {
	void, err := n.reckoning.Next()
	for _, record := range void {
		// A mark may have been followed by another.
		if live, ok := n.ledger.At(record.Slot()); ok && (!live.IsMark() || live.Head == record.Head) {
			n.ledger.Set(record.Slot(), new(stream.Record))
		}
	}
	return err
}

// Debts returns those of the link that closes the key. It finishes the reckoning if it must, and fails only if the disk has.
func (n *Ending) Debts() ([]chain.Debt, error) {
	if n.reckoning == nil {
		return nil, merkle.ErrMissing
	}
	for !n.reckoning.Ended() {
		if err := n.step(); err != nil {
			return nil, err
		}
	}
	return n.reckoning.Debts(), nil
}
