// Package ending decides what becomes of streams after their closing times. A section forgets only what it will refuse for ever.
//
// Every rule is a function of the section's key and of the root that the key names, so all members judge alike, at any time.
//
// At the source, a stream is closed under a key that was born after its closing time, and its outbox takes nothing new.
// Soon after that, and once the root has all its receipts, it is settled: no member signs for it again. It is forgotten
// when its sender's mark says that the sender knows the outcome, or else after a week.
//
// Each link lists the section's debts: the recipients' prefixes for which closed streams are not settled, or were not until lately.
// So a key that lists no debt for a recipient says that only keys which are old by now have certified those streams.
//
// The destination finds that key in its table. It takes no old stream under an old key (mail.Horizon), so nothing
// can bring such a stream back, and it forgets it once the root has its recipient's acknowledgement. Unread mail is never forgotten.
//
// A record that may be forgotten is void. Members delete those from their own ledgers while they serve, and
// ignore them in each other's, so the next root lacks them and a handover has no more to do than before.
package ending

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/merkle"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/internal/table"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Keys has the keys that the table in a root names.
type Keys interface {
	Key(id quorum.Hash) (chain.Trusted, bool)
}

// Rules are those under one key. While its root is not on the disk, nothing is void and every old stream is settled.
type Rules struct {
	Net   *chain.Network
	Key   *chain.Key
	Trees merkle.Store
	Keys  Keys
}

// cutoff returns the time before which a stream must have closed to be settled under a key. Until then a sender that was away can
// still get its receipts. It moves in steps, so that debts need not be reckoned at every handover. Keys with one cutoff are born within mail.Life of it.
func (r *Rules) cutoff(birth time.Time) time.Time {
	step := mail.Life(r.Net) / 2
	return birth.Add(-step).Truncate(step)
}

// rooted returns what the root has of a box. It is empty if the root is not on the disk.
func (r *Rules) rooted(box mail.Box, s *mail.Stream) *stream.Record {
	key := stream.KeyOf(stream.SlotOf(box, *s))
	value, _ := r.Trees.Get(r.Key.Root, key)
	record, _ := stream.ParseRecord(key, value)
	return record
}

// Settled reports whether the section signs no more for a stream's outbox.
func (r *Rules) Settled(s *mail.Stream) bool {
	return s.ClosedAt(r.cutoff(r.Key.Birth)) && r.rooted(mail.Outbox, s).Finished()
}

// Unknown reports whether the section may have forgotten a closed stream. If not, an empty outbox shows that nothing was accepted.
func (r *Rules) Unknown(s *mail.Stream) bool { return r.unknown(s, r) }

func (r *Rules) unknown(s *mail.Stream, f facts) bool {
	marked := s.ClosedAt(r.cutoff(r.Key.Birth)) && uint64(s.Closes) < f.markOf(s.Sender)
	return marked || s.ClosedAt(r.Key.Birth.Add(-mail.Memory(r.Net)))
}

// Fits reports whether an honest member can hold a record. A closed outbox has the head that it has in the root.
func (r *Rules) Fits(record *stream.Record) bool {
	switch s := &record.Stream; {
	case record.Empty():
		return true
	case record.Box == mail.Inbox:
		return !s.IsMark() || record.Head == record.Released
	case !s.ClosedAt(r.Key.Birth):
		return true
	}
	root := r.rooted(mail.Outbox, &record.Stream)
	if root.Forked { // its messages count for nothing, and members drop them
		return record.Forked && record.Head.Number <= root.Head.Number
	}
	return record.Head == root.Head && !record.Forked
}

// Void reports whether a record's box may be forgotten.
func (r *Rules) Void(record *stream.Record) bool {
	return record.Stream.ClosedAt(r.Key.Birth) && r.void(record, r.rooted(record.Box, &record.Stream), r)
}

// facts are what the rules look up in the root, besides a box's own record.
type facts interface {
	markOf(sender quorum.PublicKey) uint64
	wordOf(sender address.Address) word
}

func (r *Rules) void(record, root *stream.Record, f facts) bool {
	switch s := &record.Stream; {
	case record.IsMark():
		return record.Head.Number <= uint64(mail.Seconds(r.Key.Birth.Add(-mail.Memory(r.Net))))
	case root.Empty():
		return false
	case record.Box == mail.Outbox:
		return root.Finished() && r.unknown(s, f)
	case root.Held() > 0:
		return false
	case !s.ClosedAt(mail.Horizon(r.Net, r.Key.Birth).Add(-mail.Life(r.Net))):
		return false // a key that is not old yet may have certified it, without any debt
	}
	source := f.wordOf(mail.AddressOf(record.Stream.Sender))
	owed := slices.ContainsFunc(source.debts, func(d chain.Debt) bool { return d.Prefix.Contains(record.Stream.Recipient) })
	return record.Stream.ClosedAt(source.cutoff) && !owed
}

func (r *Rules) markOf(sender quorum.PublicKey) uint64 {
	return r.rooted(mail.Inbox, new(mail.MarkOf(sender))).Head.Number
}

// word is what a source's key says: the streams that closed before a cutoff are settled, but for some debts. The zero word says nothing.
type word struct {
	cutoff time.Time
	debts  []chain.Debt
}

// wordOf returns that of the key which the root's table has for an address.
func (r *Rules) wordOf(sender address.Address) word {
	entry, _ := r.table().At(sender)
	return r.wordIn(entry)
}

// wordIn returns that of a key in the table. If it was reckoned after this section's key was born, a debt may have lapsed there that is not old here.
func (r *Rules) wordIn(entry chain.TableEntry) word {
	source, ok := r.Keys.Key(entry.ID)
	if !ok || merged(source.Key) || source.Reckoned.After(r.Key.Birth) {
		return word{}
	}
	return word{r.cutoff(source.Reckoned), source.Debts}
}

func (r *Rules) table() table.Tree { return table.Tree{Store: r.Trees, Root: r.Key.Root} }

// merged reports whether a merge made a key. Its debts are then only those of one side.
func merged(key *chain.Key) bool { return len(key.Origins) == 2 }
