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
	"github.com/lanternet/lanternet/quorum"
)

// A stray is an answer to a message of which the journal has no receipt. The answer may have overtaken that receipt,
// or another copy of the gateway may have sent the message. The network drops an answer once it is acknowledged, so
// each stray is saved before the program gets it, and a record takes up its strays with its receipt.
//
// Anyone can send strays, so they are sorted now and then. Every message is in the key log before it leaves. So a
// reading of the log that begins after a stray has come shows every key that the stray can belong to.

// sortEvery is how many strays come between two sortings.
const sortEvery = 256

// strayBucket has the strays by answerKey and the name of their bucket. Each value starts with a serial number.
var strayBucket = []byte("strays")

// awaited stands in the place of an answer that has not come.
const awaited = "-"

func answerKey(id quorum.Hash, recipient client.Identity) []byte {
	return append(id[:], recipient[:]...)
}

// keepAnswer saves the first answer of a kind to a message: in its place if it has one, and otherwise as a stray.
func (j *journal) keepAnswer(kind, key, answer []byte) error {
	return j.change(func(tx *boltfile.Tx) error {
		strays, place := tx.Bucket(strayBucket), tx.Bucket(kind).Get(key)
		switch {
		case string(place) == awaited:
			return tx.Bucket(kind).Put(key, answer)
		case place != nil, strays.Get(slices.Concat(key, kind)) != nil:
			return errUnchanged
		}
		serial, err := strays.NextSequence()
		value := append(binary.BigEndian.AppendUint64(nil, serial), answer...)
		return errors.Join(err, strays.Put(slices.Concat(key, kind), value))
	})
}

// mayBeConfirmed reports whether a delivered message may have asked for a confirmation. The log does not say.
func (r *record) mayBeConfirmed() bool {
	return r.Dossier == nil || r.Envelope != nil && r.Envelope.Confirm
}

// missingPlaces returns the buckets that lack a place for a record's answers.
func missingPlaces(tx *boltfile.Tx, r *record) [][]byte {
	if r.Receipt == nil {
		return nil
	}
	kinds := [][]byte{replyBucket}
	if r.mayBeConfirmed() {
		kinds = append(kinds, confirmationBucket)
	}
	key := answerKey(r.Receipt.ID, r.To)
	return slices.DeleteFunc(kinds, func(kind []byte) bool { return tx.Bucket(kind).Get(key) != nil })
}

// awaitAnswers makes the places for a record's answers if it is delivered, and moves its strays there.
func awaitAnswers(tx *boltfile.Tx, r *record) (err error) {
	for _, kind := range missingPlaces(tx, r) {
		strays, key, answer := tx.Bucket(strayBucket), answerKey(r.Receipt.ID, r.To), []byte(awaited)
		if value := strays.Get(slices.Concat(key, kind)); value != nil {
			answer = bytes.Clone(value[8:])
			err = errors.Join(err, strays.Delete(slices.Concat(key, kind)))
		}
		err = errors.Join(err, tx.Bucket(kind).Put(key, answer))
	}
	return err
}

// adopt saves the record of a key whose receipt the log has, so that the key's answers have places.
func (j *journal) adopt(e *keylog.Entry) error {
	return j.change(func(tx *boltfile.Tx) error {
		_, key := keylog.SplitScope(e.Key)
		r, err := read(tx, []byte(key))
		switch {
		case isUnused(r, err):
			r = &record{Key: key}
			r.adopt(e)
		case errors.Is(err, errSpent):
			return errUnchanged
		case err != nil:
			return err
		case r.State == unknown:
			r.adopt(e)
		case len(missingPlaces(tx, r)) == 0:
			return errUnchanged
		}
		return errors.Join(awaitAnswers(tx, r), write(tx, r))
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

// endSorting drops some strays.
func (j *journal) endSorting(dropped []stray) error {
	return j.db.Update(func(tx *boltfile.Tx) error {
		strays := tx.Bucket(strayBucket)
		err := tx.Bucket(formatBucket).Put(sortedKey, binary.BigEndian.AppendUint64(nil, strays.Sequence()))
		for _, s := range dropped {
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
	return counts, ids, v.journal.db.View(func(tx *boltfile.Tx) error {
		return tx.Bucket(queueBucket).ForEach(func(place, _ []byte) error {
			counts[address.Address(place)]++
			return nil
		})
	})
}
