package stream

import (
	"math"
	"testing"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
)

// rationed is a store that fails a test which writes without end.
type rationed struct {
	kv.Store
	t      *testing.T
	writes int
}

func (r *rationed) Put(key, value []byte) {
	if r.writes++; r.writes > 1000 {
		r.t.Fatal("the ledger writes without end")
	}
	r.Store.Put(key, value)
}

// A captured section can give a receipt for any number, and can name any in the state that it yields.
func TestABoxCanBeReleasedUpToTheLastNumber(t *testing.T) {
	ledger := Open(chaintest.New(chaintest.Config{Seats: 1}).Network, &rationed{Store: kv.NewMemory(), t: t})
	last := mail.Position{Number: math.MaxUint64}
	record := &Record{Summary: Summary{Head: last, Released: last}}
	if ledger.Set(record.Slot(), record); ledger.Get(record.Box, record.Stream).Summary != record.Summary {
		t.Error("the box is not what the record says")
	}
}
