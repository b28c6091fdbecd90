package sent

import (
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
)

// IsIn reports whether a ledger has ever written to a store.
func IsIn(store kv.Store) bool {
	value, found := store.Get([]byte{tableTotals})
	return found && wire.Decode(value, new(totals)) == nil
}
