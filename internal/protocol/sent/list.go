package sent

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// A page has UsualPage records unless it is asked for another number, and MaxPage at most.
const (
	UsualPage = 100
	MaxPage   = 1000
)

// Query selects records. A field that is zero selects all.
type Query struct {
	Since, Until time.Time // Until itself is left out
	To           *address.Address
	States       []State
	Before       uint64 // a serial, such as the Next of the page before
	Limit        int
}

// List returns a page, the newest first, and the Before of the next, or zero if there is none.
// It reads one range of an index for each state, so its time does not depend on how many records there are.
func (l *Ledger) List(q Query) (page []*Record, next uint64) {
	limit := min(cmp.Or(max(q.Limit, 0), UsualPage), MaxPage)
	least, beyond := uint64(max(q.Since.UnixMicro(), 1)), cmp.Or(q.Before, math.MaxUint64)
	if !q.Until.IsZero() {
		beyond = min(beyond, uint64(max(q.Until.UnixMicro(), 1)))
	}
	for s := range states {
		if least >= beyond || len(q.States) > 0 && !slices.Contains(q.States, s) {
			continue
		}
		prefix := kv.Key(indexState, []byte{byte(s)})
		if q.To != nil {
			prefix = recipientPrefix(*q.To, s)
		}
		lo, hi := slices.Concat(prefix, number(^(beyond-1))), slices.Concat(prefix, number(^(least-1)))
		page = append(page, l.between(lo, hi, limit+1)...)
	}
	slices.SortFunc(page, func(a, b *Record) int { return cmp.Compare(b.Serial, a.Serial) })
	if len(page) > limit {
		return page[:limit], page[limit-1].Serial
	}
	return page, 0
}
