package sent

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A section renews only the receipts of a stream's last messages. The runs of later records lead there from earlier ones.

// lengthenRun adds the hash of a receipt's own message to its run, which then begins where the run before it ends.
func (l *Ledger) lengthenRun(r *Record, receipt *mail.Receipt, content quorum.Hash) {
	run := mail.Receipt{Attestation: receipt.Attestation, Later: slices.Concat([]quorum.Hash{content}, receipt.Later)}
	l.share(r.proof.run, wire.Encode(codeRun(&run)))
}

// Bridge returns for each of some records with proofs a receipt with the latest attestation to which the ledger has all
// hashes, as far as a receipt has room for those. It does not check them.
func (l *Ledger) Bridge(records []*Record) []*mail.Receipt {
	byAddress := map[address.Address][]*Record{}
	for _, r := range records {
		byAddress[r.Address] = append(byAddress[r.Address], r)
	}
	runs := map[mail.Stream][]*mail.Receipt{}
	for _, to := range slices.SortedFunc(maps.Keys(byAddress), func(a, b address.Address) int { return slices.Compare(a[:], b[:]) }) {
		for _, run := range l.runsFrom(byAddress[to]) {
			runs[run.Attestation.Stream] = append(runs[run.Attestation.Stream], run)
		}
	}
	receipts := make([]*mail.Receipt, len(records))
	for i, r := range records {
		if d := l.Proof(r); d != nil {
			receipts[i] = extend(d.Receipt, runs[d.Receipt.Attestation.Stream])
		}
	}
	return receipts
}

// runsFrom returns the runs of one recipient's records, and of the mail.Window messages after those, by their ends.
func (l *Ledger) runsFrom(records []*Record) (runs []*mail.Receipt) {
	bySerial := func(a, b *Record) int { return cmp.Compare(a.Serial, b.Serial) }
	first, last := slices.MinFunc(records, bySerial), slices.MaxFunc(records, bySerial)
	q := Query{To: &first.Address, States: []State{Delivered}, Since: first.Time(), Limit: 1}
	// A list begins with the newest, so its start is searched for.
	reach := sort.Search(63, func(bits int) bool {
		q.Before = last.Serial + 1<<bits
		page, _ := l.List(q)
		return len(page) > 0 && page[0].Number > last.Number+mail.Window
	})
	seen := map[quorum.Hash]bool{}
	for q.Before, q.Limit = min(last.Serial+1<<reach, math.MaxInt64), MaxPage; q.Before > 0; {
		var page []*Record
		page, q.Before = l.List(q)
		for _, r := range page {
			if r.proof == nil || seen[r.proof.run] || r.Number > last.Number+mail.Window {
				continue
			}
			run := new(mail.Receipt)
			if encoded, _ := l.store.Get(kv.Key(tableShared, r.proof.run[:])); wire.Decode(encoded, codeRun(run)) == nil {
				seen[r.proof.run], runs = true, append(runs, run)
			}
		}
	}
	slices.SortStableFunc(runs, func(a, b *mail.Receipt) int {
		return cmp.Compare(a.Attestation.Position.Number, b.Attestation.Position.Number)
	})
	return runs
}

// extend takes a receipt through each run that reaches back to it. They are in the order of their ends.
func extend(r *mail.Receipt, runs []*mail.Receipt) *mail.Receipt {
	far := *r
	far.Later = slices.Clone(r.Later)
	for _, run := range runs {
		from, to := far.Attestation.Position.Number, run.Attestation.Position.Number
		if to <= from || to-from > uint64(len(run.Later)) {
			continue
		}
		more := run.Later[uint64(len(run.Later))-(to-from):]
		if len(far.Later)+len(more) > mail.Window {
			break
		}
		far.Attestation, far.Later = run.Attestation, append(far.Later, more...)
	}
	return &far
}
