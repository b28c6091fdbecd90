package ending

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/merkle"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Reckoning is a walk through a root, which finds its void records and the debts of the link that closes its key.
type Reckoning struct {
	rules *Rules
	index *index
	walk  *merkle.Walk // nil once it has ended
	until map[address.Prefix]time.Time
}

// Reckon starts one. If the cutoff has not moved since the last, it has nothing to do: the key's debts stand.
func (r *Rules) Reckon() *Reckoning {
	k := &Reckoning{rules: r, index: &index{Rules: r}, until: map[address.Prefix]time.Time{}}
	moved := merged(r.Key) || !r.cutoff(r.Key.Birth).Equal(r.cutoff(r.Key.Reckoned))
	if moved {
		k.walk = r.Trees.Walk(quorum.Hash{}, r.Key.Root, stream.Range(r.Key.Prefix), 0)
	}
	for _, debt := range r.Key.Debts {
		if !moved || debt.Until.After(mail.Horizon(r.Net, r.Key.Birth)) {
			note(k.until, debt.Prefix, debt.Until)
		}
	}
	if merged(r.Key) {
		note(k.until, address.Prefix{}, r.Key.Birth.Add(time.Millisecond))
	}
	return k
}

func note(until map[address.Prefix]time.Time, p address.Prefix, t time.Time) {
	if t.After(until[p]) {
		until[p] = t
	}
}

// Ended reports whether all of the root has been looked at.
func (k *Reckoning) Ended() bool { return k.walk == nil }

// Next looks at a few records, and returns those that are void.
func (k *Reckoning) Next() (void []*stream.Record, err error) {
	r := k.rules
	differences, err := k.walk.Next()
	if len(differences) == 0 {
		if err != nil || !k.walk.Ended() {
			return nil, merkle.ErrMissing
		}
		k.walk, k.index = nil, nil
	}
	cutoff := r.cutoff(r.Key.Birth)
	for _, d := range differences {
		switch record, _ := stream.ParseRecord(d.Key, d.To); {
		case record.Box == mail.Outbox && record.Stream.ClosedAt(cutoff) && !record.Finished():
			entry, _ := r.table().At(record.Stream.Recipient)
			note(k.until, entry.Prefix, chain.Millis(cutoff.Add(mail.Life(r.Net)+time.Millisecond)))
		case r.void(record, record, k.index):
			void = append(void, record)
		}
	}
	return void, nil
}

// Debts returns those of a reckoning that has ended. If there are too many, their prefixes are cut short until they fit.
func (k *Reckoning) Debts() (debts []chain.Debt) {
	until := k.until
	for depth := chain.MaxDepth; len(until) > chain.MaxDebts; depth-- {
		wider := map[address.Prefix]time.Time{}
		for p, t := range until {
			note(wider, p.Shorten(min(depth, p.Len())), t)
		}
		until = wider
	}
	for _, p := range slices.SortedFunc(maps.Keys(until), address.Prefix.Compare) {
		debts = append(debts, chain.Debt{Prefix: p, Until: until[p]})
	}
	return debts
}

// index has the facts at hand, since to look them up for each record would be most of a reckoning's work.
type index struct {
	*Rules
	entries map[address.Prefix]chain.TableEntry // nil until one is needed
	depth   int                                 // of the longest of those prefixes
	words   map[quorum.Hash]word
	// A sender's outboxes lie together, so only the last mark is kept.
	sender *quorum.PublicKey
	mark   uint64
}

func (x *index) markOf(sender quorum.PublicKey) uint64 {
	if x.sender == nil || *x.sender != sender {
		x.sender, x.mark = new(sender), x.Rules.markOf(sender)
	}
	return x.mark
}

func (x *index) wordOf(sender address.Address) word {
	if x.entries == nil {
		x.entries, x.words = map[address.Prefix]chain.TableEntry{}, map[quorum.Hash]word{}
		entries, _ := x.table().Under(address.Prefix{})
		for _, e := range entries {
			x.entries[e.Prefix], x.depth = e, max(x.depth, e.Prefix.Len())
		}
	}
	var latest chain.TableEntry
	for depth := range x.depth + 1 {
		if e, ok := x.entries[sender.Prefix(depth)]; ok && e.Compare(latest) > 0 {
			latest = e
		}
	}
	if _, ok := x.words[latest.ID]; !ok {
		x.words[latest.ID] = x.wordIn(latest)
	}
	return x.words[latest.ID]
}
