package sent

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/dossier"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var start = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

func inLedger(t *testing.T, test func(l *Ledger)) *kv.Memory {
	t.Helper()
	store := kv.NewMemory()
	if err := With(store, func(l *Ledger) error { test(l); return nil }); err != nil {
		t.Fatal(err)
	}
	return store
}

// begin makes a pending record with a number.
func begin(l *Ledger, to byte, count uint64, key string, at time.Time) Letter {
	letter := Letter{address.Address{to}, count}
	Begin{Record{Address: letter.To, Number: count, Key: key, Opening: new(Opening)}, at}.Apply(l)
	return letter
}

// deliver gives a letter a receipt from the run of its next multiple of four.
func deliver(l *Ledger, letter Letter, at time.Time) {
	receipt := &mail.Receipt{Message: mail.Position{Number: letter.Number, Hash: quorum.Hash{byte(letter.Number)}}}
	a := &receipt.Attestation
	a.Box, a.Stream.Recipient, a.Position.Number = mail.Inbox, letter.To, (letter.Number+3)/4*4
	for later := letter.Number + 1; later <= a.Position.Number; later++ {
		receipt.Later = append(receipt.Later, quorum.Hash{byte(later)})
	}
	Deliver{Letter: letter, Proof: &dossier.Dossier{Receipt: receipt, Made: at}}.Apply(l)
}

func all(l *Ledger) (records []*Record) { return l.under([]byte{indexState}, 1<<20) }

func serials(records []*Record) (all []uint64) {
	for _, r := range records {
		all = append(all, r.Serial)
	}
	return all
}

// Random changes are made, with a clock that may go back. Then random queries are held against a scan.
func TestPagesHaveExactlyWhatAQuerySelects(t *testing.T) {
	r, moment := rand.New(rand.NewPCG(1, 2)), func(n int) time.Time { return start.Add(time.Duration(n) * time.Minute) }
	store := inLedger(t, func(l *Ledger) {
		for count := range uint64(600) {
			at := moment(r.IntN(100))
			switch letter := begin(l, byte(r.IntN(3)), count+1, []string{"", "", "", fmt.Sprint(count % 50)}[r.IntN(4)], at); r.IntN(6) {
			case 0:
				GiveUp{letter, []error{mail.ErrConflict, mail.ErrSignature}[r.IntN(2)], at}.Apply(l)
			case 1:
				Withdraw{letter, at}.Apply(l)
			case 2, 3, 4:
				deliver(l, letter, at)
			}
		}
		records := all(l)
		slices.SortFunc(records, func(a, b *Record) int { return int(b.Serial) - int(a.Serial) })
		if len(records) != 600 {
			t.Fatalf("%d records are kept", len(records))
		}
		for range 300 {
			q := Query{Since: moment(r.IntN(100) - 40), Until: moment(r.IntN(100) + 40), Limit: 1 + r.IntN(40)}
			if to := r.IntN(5); to < 4 {
				q.To = &address.Address{byte(to)}
			}
			for range r.IntN(3) {
				q.States = append(q.States, State(r.IntN(int(states))))
			}
			want := slices.DeleteFunc(slices.Clone(records), func(r *Record) bool {
				other := q.To != nil && r.Address != *q.To || q.States != nil && !slices.Contains(q.States, r.State)
				return other || r.Time().Before(q.Since) || !r.Time().Before(q.Until)
			})
			var got []*Record
			for more := true; more; more = q.Before > 0 {
				var page []*Record
				page, q.Before = l.List(q)
				if got = append(got, page...); len(page) > q.Limit || len(page) < q.Limit && q.Before > 0 {
					t.Fatalf("a page has %d records of %d", len(page), q.Limit)
				}
			}
			if !slices.Equal(serials(got), serials(want)) {
				t.Fatalf("%+v selects %d records, want %d", q, len(got), len(want))
			}
		}
		for _, record := range records {
			l.Erase(record.Serial)
		}
		if l.totals.bytes != 0 {
			t.Errorf("%d bytes are counted, and nothing is kept", l.totals.bytes)
		}
	})
	store.Scan(nil, []byte{0xff}, func(key, _ []byte) bool {
		if key[0] != tableTotals {
			t.Errorf("%q is left", key)
		}
		return true
	})
}

func TestRetentionDropsTheOldestThatHaveEndedAndHaveNoKey(t *testing.T) {
	numbers := func(l *Ledger) (left []uint64) {
		for _, r := range all(l) {
			left = append(left, r.Number)
		}
		slices.Sort(left)
		return left
	}
	for name, c := range map[string]struct {
		keep  Keep
		later time.Duration
		want  []uint64
	}{
		"Default": {Keep{}, 29 * 24 * time.Hour, []uint64{1, 2, 3, 4, 5}},
		"Old":     {Keep{}, 31 * 24 * time.Hour, []uint64{1, 2}},
		"Time":    {Keep{For: 90 * time.Minute}, 5 * time.Hour, []uint64{1, 2, 4, 5}},
		"Size":    {Keep{Bytes: 1000}, 5 * time.Hour, []uint64{1, 2, 5}},
		"Never":   {Keep{For: -1}, 0, []uint64{1, 2}},
	} {
		inLedger(t, func(l *Ledger) {
			begin(l, 1, 1, "", start)
			deliver(l, begin(l, 1, 2, "owed", start), start)
			for count := uint64(3); count <= 5; count++ {
				deliver(l, begin(l, 1, count, "", start), start.Add(time.Duration(count)*time.Hour))
			}
			l.SetKeep(c.keep)
			overdue := l.IsOverdue(start.Add(c.later))
			if l.Trim(start.Add(c.later)); !slices.Equal(numbers(l), c.want) || overdue != (len(c.want) < 5) {
				t.Errorf("%s: %v are left, want %v", name, numbers(l), c.want)
			}
		})
	}
}

// Random records come, change their keys and go. In the middle the ledger becomes one of the release that counted all
// shared parts.
func TestOnlyWhatDroppingWouldFreeCountsAgainstTheSize(t *testing.T) {
	r, store := rand.New(rand.NewPCG(3, 4)), kv.NewMemory()
	for step := range uint64(300) {
		err := Commit(store, []Change{Func(func(l *Ledger) {
			if step == 150 {
				for _, record := range all(l) {
					l.pay(record.paidParts(), nil)
				}
				l.totals.bytes, l.totals.overcounts = 1<<40, true
			}
			key := []string{"", fmt.Sprint(r.IntN(40))}[r.IntN(2)]
			deliver(l, begin(l, byte(r.IntN(2)), step+1, key, start), start)
			switch records := all(l); r.IntN(4) {
			case 0:
				l.Erase(records[r.IntN(len(records))].Serial)
			case 1:
				record := records[r.IntN(len(records))]
				record.Key = key
				l.Put(record)
			}
		})}, start)
		err = errors.Join(err, With(store, func(l *Ledger) error {
			want, parts := uint64(0), map[quorum.Hash]bool{}
			for _, record := range all(l) {
				want += record.charge(record.encode())
				for _, name := range record.sharedParts() {
					if part, _ := store.Get(kv.Key(tableShared, name[:])); record.Key == "" && !parts[name] {
						want, parts[name] = want+uint64(len(part)), true
					}
				}
			}
			if l.totals.bytes != want || step > 100 && len(parts) < 10 {
				return fmt.Errorf("%d bytes are counted, and dropping would free %d in %d parts", l.totals.bytes, want, len(parts))
			}
			return nil
		}))
		if err != nil {
			t.Fatalf("step %d: %v", step, err)
		}
	}
}

func TestARunsHashesLastAsLongAsAnyOfItsRecords(t *testing.T) {
	inLedger(t, func(l *Ledger) {
		for _, count := range []uint64{2, 1, 3} {
			deliver(l, begin(l, 1, count, fmt.Sprint(count), start), start)
		}
		for i, key := range []string{"1", "2", "3"} {
			r := l.WithKey(key)
			if later := l.Proof(r).Receipt.Later; !slices.Equal(later, []quorum.Hash{{2}, {3}, {4}}[i:]) {
				t.Errorf("%s has %v", key, later)
			}
			l.Erase(r.Serial)
			l.Erase(r.Serial)
		}
	})
}

func TestADraftLastsUntilItsRecordEnds(t *testing.T) {
	inLedger(t, func(l *Ledger) {
		r := &Record{Key: "a", Address: address.Address{1}}
		l.Add(r, start)
		l.SetAnnex(r, Draft, []byte("content"))
		Withdraw{begin(l, 1, 7, "a", start), start}.Apply(l)
		if r = l.WithKey("a"); r.State != Pending || r.IsSigned() || l.Annex(r, Draft) == nil {
			t.Fatalf("after a withdrawal the record is %+v", r)
		}
		deliver(l, begin(l, 1, 8, "a", start), start)
		if now := l.WithKey("a"); now.Serial != r.Serial || now.State != Delivered || l.Annex(r, Draft) != nil {
			t.Errorf("after its delivery the record is %+v", now)
		}
	})
}

func TestAClockThatWasAheadDatesNoLaterRecord(t *testing.T) {
	inLedger(t, func(l *Ledger) {
		begin(l, 1, 1, "", start.AddDate(70, 0, 0))
		begin(l, 1, 2, "", start)
		if pending := l.Pending(nil); pending[1].Number != 2 || !pending[1].Time().Equal(start) {
			t.Errorf("the second is %+v", pending[1])
		}
	})
}

func TestARecordThatHasRottedIsNotListed(t *testing.T) {
	store := inLedger(t, func(l *Ledger) { begin(l, 1, 1, "", start) })
	key := kv.Key(tableRecord, number(uint64(start.UnixMicro())))
	value, _ := store.Get(key)
	value[10] ^= 1
	if err := With(store, func(l *Ledger) error { l.List(Query{}); return nil }); !errors.Is(err, ErrDamaged) {
		t.Errorf("the listing ends with %v", err)
	}
}

// A new receipt comes during each batch.
func TestAReviewCoversAllReceiptsAndHoldsUpNoNewOne(t *testing.T) {
	const batch, kept = 64, 3*64 + 7
	store, judged := kv.NewMemory(), map[string]bool{}
	for round := range 5 {
		_ = With(store, func(l *Ledger) error {
			for count := uint64(1); count <= kept && round == 0; count++ {
				deliver(l, begin(l, 1, count, fmt.Sprint("old-", count), start), start)
			}
			dequeue := func(records []*Record) {
				for _, r := range records {
					l.Enqueue(r, NotQueued)
					l.Put(r)
				}
			}
			if round == 0 {
				dequeue(all(l))
			}
			l.Review([]byte("mark"), batch)
			queued := l.Queued(ToStamp, batch)
			for _, r := range queued {
				judged[r.Key] = true
			}
			dequeue(queued)
			deliver(l, begin(l, 2, uint64(round+1), fmt.Sprint("new-", round), start), start)
			return nil
		})
		if round > 0 && !judged[fmt.Sprint("new-", round-1)] {
			t.Fatalf("batch %d lacks the receipt that came during the one before", round)
		}
	}
	if len(judged) != kept+4 {
		t.Errorf("%d receipts are judged, want %d", len(judged), kept+4)
	}
}
