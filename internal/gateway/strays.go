package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A stray is an answer to a message of which the journal has no receipt. The answer may have overtaken that receipt,
// or another copy of the gateway may have sent the message. The network drops an answer once it is acknowledged, so
// each stray is saved before the program gets it, and counts as its record's once that has its receipt.
//
// Anyone can send strays, so they are sorted now and then. Every message is in the key log before it leaves. So a
// reading of the log that begins after a stray has come shows every key that the stray can belong to.

// sortEvery is how many strays come between two sortings.
const sortEvery = 256

// strayBucket has the strays by answerKey and the name of their kind. Each value starts with a serial number.
var strayBucket = []byte("strays")

const answerKinds = 2

func nameOf(kind keylog.AnswerKind) []byte {
	return [answerKinds][]byte{replyBucket, confirmationBucket}[kind]
}

func answerKey(id quorum.Hash, recipient client.Identity) []byte {
	return append(id[:], recipient[:]...)
}

func strayKey(id quorum.Hash, from client.Identity, kind keylog.AnswerKind) []byte {
	return append(answerKey(id, from), nameOf(kind)...)
}

// answer returns the first answer of a kind to a message, or nil. A reply is an Event, which for a file has no payload.
func (b books) answer(id quorum.Hash, from client.Identity, kind keylog.AnswerKind) []byte {
	if value := b.Bucket(strayBucket).Get(strayKey(id, from, kind)); value != nil {
		return bytes.Clone(value[8:])
	}
	switch kept := b.WithID(id, from.Address()); {
	case kept == nil:
	case kind == keylog.ReplyKind:
		return b.Annex(kept, sent.Reply)
	case kept.Confirmation != nil:
		return wire.Encode(kept.Confirmation)
	}
	return nil
}

// setAnswer gives a record an answer. The record must then be saved.
func (b books) setAnswer(kept *sent.Record, kind keylog.AnswerKind, answer []byte) {
	if kind == keylog.ReplyKind {
		b.SetAnnex(kept, sent.Reply, answer)
	} else if f := new(mail.Confirmation); wire.Decode(answer, f) == nil { // it always is one
		kept.Confirmation = f
	}
}

// keepAnswer saves the first answer of a kind to a message: with its record if it has one, and otherwise as a stray.
func (j *journal) keepAnswer(id quorum.Hash, from client.Identity, kind keylog.AnswerKind, answer []byte) error {
	return j.change(func(b books) error {
		if b.answer(id, from, kind) != nil {
			return errUnchanged
		}
		if kept := b.WithID(id, from.Address()); kept != nil {
			b.setAnswer(kept, kind, answer)
			b.Put(kept)
			return nil
		}
		strays := b.Bucket(strayBucket)
		serial, err := strays.NextSequence()
		value := append(binary.BigEndian.AppendUint64(nil, serial), answer...)
		return errors.Join(err, strays.Put(strayKey(id, from, kind), value))
	})
}

// takeUpStrays moves a record's strays into it, and reports whether it has had any.
func (b books) takeUpStrays(kept *sent.Record) (taken bool) {
	for kind := keylog.AnswerKind(0); kind < answerKinds && kept.Receipt != nil; kind++ {
		strays, key := b.Store(strayBucket), strayKey(kept.Receipt.ID, client.Identity(kept.To), kind)
		if value, found := strays.Get(key); found {
			b.setAnswer(kept, kind, value[8:])
			b.Put(kept)
			strays.Delete(key)
			taken = true
		}
	}
	return taken
}

// adopt saves the record of a key whose receipt the log has, so that the key's answers have their place.
func (j *journal) adopt(e *keylog.Entry) error {
	return j.change(func(b books) error {
		_, key := keylog.SplitScope(e.Key)
		r, err := b.read(key)
		switch {
		case isUnused(r, err):
			r = &record{Key: key}
		case errors.Is(err, errSpent):
			return errUnchanged
		case err != nil:
			return err
		case r.State != unknown && b.takeUpStrays(r.kept):
			return nil
		case r.State != unknown:
			return errUnchanged
		}
		r.adopt(e)
		err = b.write(r)
		b.takeUpStrays(b.WithKey(key))
		return err
	})
}

// stray describes an element of the strayBucket.
type stray struct {
	key     []byte
	serial  uint64
	answers quorum.Hash
	from    client.Identity
}

// strays lists the strays, the newest first.
func (j *journal) strays() (all []stray, err error) {
	err = j.db.View(func(tx *boltfile.Tx) error {
		return tx.Bucket(strayBucket).ForEach(func(key, value []byte) error {
			s := stray{key: bytes.Clone(key), serial: binary.BigEndian.Uint64(value), answers: quorum.Hash(key)}
			s.from = client.Identity(key[len(s.answers):])
			all = append(all, s)
			return nil
		})
	})
	slices.SortFunc(all, func(a, b stray) int { return cmp.Compare(b.serial, a.serial) })
	return all, err
}

// sortedKey is in the formatBucket, and has the serial number of the last stray that has been sorted.
var sortedKey = []byte("sorted")

// unsorted counts the strays that have come since the last sorting.
func (j *journal) unsorted() (count uint64, err error) {
	err = j.db.View(func(tx *boltfile.Tx) error {
		count = tx.Bucket(strayBucket).Sequence()
		if sorted := tx.Bucket(formatBucket).Get(sortedKey); sorted != nil {
			count -= binary.BigEndian.Uint64(sorted)
		}
		return nil
	})
	return count, err
}

// endSorting drops some strays, but for those that records take up.
func (j *journal) endSorting(dropped []stray) error {
	return j.change(func(b books) error {
		strays := b.Bucket(strayBucket)
		err := b.Bucket(formatBucket).Put(sortedKey, binary.BigEndian.AppendUint64(nil, strays.Sequence()))
		for _, s := range dropped {
			if kept := b.WithID(s.answers, s.from.Address()); kept != nil {
				b.takeUpStrays(kept)
			}
			err = errors.Join(err, strays.Delete(s.key))
		}
		return err
	})
}

// keepAnswer saves a letter that is an answer, has the log mark that, and sorts the strays if that is due.
func (v *keyView) keepAnswer(ctx context.Context, letter *client.Letter) error {
	if letter.Answers == (quorum.Hash{}) {
		return nil
	}
	if err := errors.Join(v.journal.keepConfirmation(letter.Confirmation), v.journal.keepReply(letter)); err != nil {
		return err
	}
	if a, isAnswer := answerIn(letter, v.scope); isAnswer {
		v.noteAnswer(a)
	}
	if count, err := v.journal.unsorted(); err != nil || count < sortEvery {
		return err
	}
	if v.salvages { // the reading must go on without a quorum, and the log needs one
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, siftTime, errLogUnread)
		defer cancel()
	}
	dropped, err := v.sortStrays(ctx)
	if err != nil && !errors.Is(err, errLogUnread) {
		return err
	}
	return v.journal.endSorting(dropped)
}

// sortStrays gives their strays to the keys whose receipts the log has, and returns the strays that can be dropped.
//
// A message without a receipt has no certain ID: it may be a file, or move to another stream. So its recipient's
// newest strays stay: two for each such message, and sortEvery more.
func (v *keyView) sortStrays(ctx context.Context) (dropped []stray, err error) {
	strays, err := v.journal.strays()
	if err != nil || len(strays) == 0 {
		return nil, err
	}
	if err := v.reread(ctx); err != nil {
		return nil, err
	}
	open, signed, err := v.unreceipted() // before the receipts, into which these turn
	if err != nil {
		return nil, err
	}
	kept := map[client.Identity]int{}
	for _, s := range strays {
		count := open[s.from.Address()]
		e, receipted := v.keyLog.keys.WithReceipt(s.answers)
		scope, key := keylog.SplitScope(e.Key)
		own := receipted && scope == v.scope && e.To == s.from
		if own {
			if err := v.journal.adopt(&e); err != nil {
				return nil, err
			}
			v.reconciler.add(key)
		}
		switch {
		case own, signed[s.answers]: // its record may be pending
		case count > 0 && kept[s.from] < 2*count+sortEvery:
			kept[s.from]++
		default:
			dropped = append(dropped, s)
		}
	}
	return dropped, nil
}

// unreceipted counts the claims and the pending records by recipient, and returns the IDs that the claims name.
func (v *keyView) unreceipted() (counts map[address.Address]int, ids map[quorum.Hash]bool, err error) {
	counts, ids = map[address.Address]int{}, map[quorum.Hash]bool{}
	for _, e := range v.keyLog.keys.ClaimsUpTo(math.MaxUint64).Entries {
		if scope, _ := keylog.SplitScope(e.Key); scope != v.scope {
			continue
		}
		counts[client.Identity(e.To).Address()]++
		if e.Place != nil {
			ids[e.Place.Position.Hash] = true
		}
	}
	return counts, ids, v.journal.view(func(b books) error {
		for _, kept := range b.Pending(nil) {
			counts[kept.Address]++
		}
		return nil
	})
}
