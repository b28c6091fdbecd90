package model

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A position is named by the branches that lead to it, so "aab" is a rival of the third message of the true chain.
const trueChain = "aaaa"

var branches = []string{trueChain, "aabb", "abb", "bbb", "cc", "ddddd"}

// doubted is one box at a handover at which all evidence has expired. The rule is the real one, on a real ledger.
type doubted struct {
	*rand.Rand
	repair.Scales
	box    mail.Box
	stream mail.Stream
	at     map[string]mail.Position
	names  map[mail.Position]string
}

func newDoubted(box mail.Box, seats int) *doubted {
	network, sender := chaintest.New(chaintest.Config{Seats: 1}).Network, quorum.NewSecret([32]byte{1})
	d := &doubted{Rand: rand.New(rand.NewPCG(1, uint64(seats))), box: box, stream: mail.Stream{Sender: sender.Public()}}
	d.at, d.names = map[string]mail.Position{}, map[mail.Position]string{}
	d.Scales = repair.Scales{
		Ledger: stream.Open(network, kv.NewMemory()), Roster: make(quorum.Roster, seats), Root: new(stream.Record),
		InDoubt: func(r *stream.Record) bool { return r.Attested().Number > 0 },
	}
	d.Lapsed = d.InDoubt
	for _, branch := range branches {
		for i := range branch {
			message, at := mail.NewMessage(network, sender, d.stream, d.at[branch[:i]], []byte{branch[i]})
			d.at[branch[:i+1]], d.names[at] = at, branch[:i+1]
			d.Ledger.Stage(d.record(branch[:i+1], 0), at, []mail.Message{message})
		}
	}
	return d
}

func (d *doubted) record(head string, released int) *stream.Record {
	if head == "" {
		return new(stream.Record)
	}
	r := &stream.Record{Summary: stream.Summary{Box: d.box, Stream: d.stream, Head: d.at[head], Released: d.at[head[:released]]}}
	if d.box == mail.Inbox && released > 0 {
		r.Ack = &mail.Ack{Stream: d.stream, Position: r.Released}
	}
	return r
}

func (d *doubted) between(least, most int) int { return least + d.IntN(most-least+1) }

// anything is what an expired key and a sender that signs rivals can make of a box. Only the true chain has the section's own certificates, up to a number.
func (d *doubted) anything(certified int) *stream.Record {
	branch := branches[d.IntN(len(branches))]
	head := branch[:d.between(0, len(branch))]
	r := d.record(head, d.between(0, len(head)))
	if d.box == mail.Outbox && head != "" {
		r.Forked = d.IntN(8) == 0
		d.mark(r, d.between(0, certified))
	}
	return r
}

func (d *doubted) mark(r *stream.Record, number int) {
	if at := d.at[trueChain[:number]]; at.Number > r.Released.Number && d.Ledger.Records.Passes(r, at) {
		r.Certified = at
	}
}

// honest returns the honest members' records. Over a third have signed for the true chain up to one
// number, and keep its certificate up to another. The far end has its receipts, or the reader has had it, up to a third.
func (d *doubted) honest(signed, kept, done int) (records []*stream.Record) {
	for i := range len(d.Roster) - len(d.Roster)/3 {
		signer, least := i < d.Roster.Witnesses(), 0
		if signer {
			least = signed
		}
		head := trueChain[:d.between(least, len(trueChain))]
		r := d.record(head, d.between(0, min(done, len(head))))
		switch unverified := d.anything(signed); {
		case d.box == mail.Inbox && d.IntN(2) == 0 && unverified.Head.Number > r.Head.Number && !d.Ledger.Records.Misses(unverified, r.Head):
			unverified.Unverified, unverified.Verified, r = true, r.Head, unverified
		case d.box == mail.Inbox:
		case signer:
			d.mark(r, d.between(kept, signed))
			r.Forked = !r.Empty() && d.IntN(8) == 0
		case d.IntN(2) == 0 && unverified.Released.Number > r.Released.Number && unverified.Held() > 0:
			unverified.Unverified, unverified.Verified, r = true, r.Released, unverified
		case d.IntN(3) == 0 && strings.HasPrefix(d.names[unverified.Head], d.names[r.Released]):
			r = d.record(d.names[unverified.Head], int(r.Released.Number)) // the sender has given it another branch
		}
		records = append(records, r)
	}
	return records
}

// loses reports whether a state lacks mail that is owed, or would let a rival of it be certified.
func (d *doubted) loses(state *stream.Record, signed, kept, done int) bool {
	holds := func(number int) bool { return d.Ledger.Records.Passes(state, d.at[trueChain[:number]]) }
	if d.box == mail.Inbox {
		return signed > 0 && !holds(signed) && int(state.Released.Number) <= signed // or the recipient has acknowledged something later
	}
	lost := kept > done && (!holds(done) || !holds(kept) || int(state.Certified.Number) < kept)
	return lost || signed > done && !state.Forked && (!holds(done) || !holds(signed))
}

func (d *doubted) show(records ...*stream.Record) (shown []string) {
	for _, r := range records {
		s := fmt.Sprintf("(%s,%s] certified %d forked %v", d.names[r.Released], d.names[r.Head], r.Certified.Number, r.Forked)
		if r.Unverified {
			s += " hearsay after " + d.names[r.Verified]
		}
		shown = append(shown, s+"\n")
	}
	return shown
}

func forEachDoubted(t *testing.T, play func(t *testing.T, d *doubted, signed, kept, done int)) {
	for name, box := range map[string]mail.Box{"outbox": mail.Outbox, "inbox": mail.Inbox} {
		for _, seats := range []int{4, 5, 6, 7, 9} {
			t.Run(fmt.Sprint(name, " of ", seats), func(t *testing.T) {
				t.Parallel()
				d := newDoubted(box, seats)
				for range 2000 {
					signed := d.between(0, len(trueChain))
					play(t, d, signed, d.between(0, signed), d.between(0, signed))
				}
			})
		}
	}
}

// The hostile third report anything, and the leader shows any quorum or more of the reports, and any state.
func TestNoStateThatSatisfiesAQuorumLosesMail(t *testing.T) {
	forEachDoubted(t, func(t *testing.T, d *doubted, signed, kept, done int) {
		reports := d.honest(signed, kept, done)
		for lie := d.anything(signed); len(reports) < len(d.Roster); {
			reports = append(reports, lie)
		}
		states := append(slices.Clone(reports), d.anything(signed), d.anything(signed))
		for _, state := range states {
			doubted := *state
			if doubted.Stream = d.stream; d.box == mail.Outbox {
				doubted.Doubt, states = stream.Unconfirmed, append(states, &doubted)
			}
		}
		d.Shuffle(len(reports), func(i, j int) { reports[i], reports[j] = reports[j], reports[i] })
		reports = reports[:d.between(d.Roster.Quorum(), len(reports))]
		for _, state := range states {
			if _, enough := d.Weigh(state, reports, 0); enough && d.loses(state, signed, kept, done) {
				t.Fatalf("signed %d, kept %d, done %d: %v is taken for\n%v", signed, kept, done, d.show(state), d.show(reports...))
			}
		}
	})
}

func allEmpty(records []*stream.Record) bool {
	return !slices.ContainsFunc(records, func(r *stream.Record) bool { return !r.Empty() })
}

func TestTheHonestReportsSufficeWhateverElseIsReported(t *testing.T) {
	forEachDoubted(t, func(t *testing.T, d *doubted, signed, kept, done int) {
		for reports := d.honest(signed, kept, done); len(reports) <= len(d.Roster); reports = append(reports, d.anything(signed)) {
			switch state := d.Choose(reports, 0); {
			case allEmpty(reports):
			case state == nil:
				t.Fatalf("signed %d, done %d: no state satisfies\n%v", signed, done, d.show(reports...))
			case d.Unfounded(state, reports):
				t.Fatalf("no member would vote for %v, given\n%v", d.show(state), d.show(reports...))
			}
		}
	})
}

// A captured section at the far end has given each member whatever it liked.
func TestAllTheReportsSufficeWhateverTheFarEndHasSigned(t *testing.T) {
	forEachDoubted(t, func(t *testing.T, d *doubted, signed, _, _ int) {
		var reports []*stream.Record
		for range d.Roster {
			reports = append(reports, d.anything(signed))
		}
		if !allEmpty(reports) && d.Choose(reports, 0) == nil {
			t.Fatalf("no state satisfies\n%v", d.show(reports...))
		}
	})
}
