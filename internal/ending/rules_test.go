package ending

import (
	"encoding/binary"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/kv"
	"github.com/lanternet/lanternet/internal/merkle"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var long = flag.Bool("long", false, "count a section's heads at the target's full rate, and not at an eightieth")

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

// section is the roots and keys of one section, which holds every address, with no nodes.
type section struct {
	Rules
	t       *testing.T
	keys    map[quorum.Hash]chain.Trusted
	changes map[merkle.Key][]byte // for the next root
}

func newSection(t *testing.T) *section {
	s := &section{t: t, keys: map[quorum.Hash]chain.Trusted{}, changes: map[merkle.Key][]byte{}}
	n := &chain.Network{Charter: chain.Charter{Params: chain.DefaultParams()}}
	s.Rules = Rules{Net: n, Key: &chain.Key{Birth: noon, Reckoned: noon}, Trees: merkle.Open(kv.NewMemory()), Keys: shelf(s.keys)}
	return s
}

type shelf map[quorum.Hash]chain.Trusted

func (s shelf) Key(id quorum.Hash) (chain.Trusted, bool) {
	key, ok := s[id]
	return key, ok
}

// trust puts a key in the table of the next root.
func (s *section) trust(key chain.Key) {
	trusted := chain.Trusted{Key: &key, Ref: key.Ref(s.Net)}
	s.keys[trusted.Ref.ID], s.changes[chain.TablePlace(key.Prefix)] = trusted, wire.Encode(new(trusted.Entry()))
}

// put adds a box to the next root. Its messages up to a number have been released.
func (s *section) put(box mail.Box, name mail.Stream, head, released uint64) *stream.Record {
	r := &stream.Record{Summary: stream.Summary{Box: box, Stream: name, Head: mail.Position{Number: head}, Released: mail.Position{Number: released}}}
	if box == mail.Inbox && released > 0 {
		r.Ack = new(mail.Ack)
	}
	s.changes[stream.KeyOf(r.Slot())] = wire.Encode(r)
	return r
}

func (s *section) mark(sender quorum.PublicKey, at time.Time) {
	s.put(mail.Inbox, mail.MarkOf(sender), uint64(mail.Seconds(at)), uint64(mail.Seconds(at)))
}

// handOver closes the key as members do, and returns how many records were void.
func (s *section) handOver(birth time.Time) (forgotten int) {
	s.t.Helper()
	k := s.Reckon()
	for !k.Ended() {
		void, err := k.Next()
		if err != nil {
			s.t.Fatal(err)
		}
		for _, r := range void {
			if key := stream.KeyOf(r.Slot()); s.changes[key] == nil {
				s.changes[key], forgotten = nil, forgotten+1
			}
		}
	}
	var changes []merkle.Record
	for _, key := range slices.SortedFunc(maps.Keys(s.changes), merkle.Key.Compare) {
		changes = append(changes, merkle.Record{Key: key, Value: s.changes[key]})
	}
	root, err := s.Trees.Update(s.Key.Root, changes)
	if err != nil {
		s.t.Fatal(err)
	}
	clear(s.changes)
	s.Key = &chain.Key{Birth: birth, Root: root, Reckoned: s.Key.Birth, Debts: k.Debts()}
	return forgotten
}

func prefix(text string) address.Prefix {
	p, _ := address.ParsePrefix(text)
	return p
}

func closing(at time.Time, recipient string) mail.Stream {
	return mail.Stream{Sender: quorum.PublicKey{1}, Recipient: prefix(recipient).Last(), Closes: mail.Seconds(at)}
}

func TestWhenAnInboxIsVoid(t *testing.T) {
	const late = 4 * time.Hour
	home := mail.AddressOf(quorum.PublicKey{1}).Prefix(1)
	for name, c := range map[string]struct {
		age, reckoned time.Duration // of the stream at the birth of the section's key, and of the source's parent
		released      uint64
		change        func(*chain.Key)
		void          bool
	}{
		"read, and not owed":           {late, late, 2, nil, true},
		"unread":                       {late, late, 1, nil, false},
		"a young key may certify it":   {150 * time.Minute, 150 * time.Minute, 2, nil, false},
		"the source has not reckoned":  {late, 10 * time.Minute, 2, nil, false},
		"the source's word is too new": {late, late + time.Second, 2, nil, false},
		"owed":                         {late, late, 2, func(k *chain.Key) { k.Debts = []chain.Debt{{Prefix: prefix("01")}} }, false},
		"another section is owed":      {late, late, 2, func(k *chain.Key) { k.Debts = []chain.Debt{{Prefix: prefix("00")}} }, true},
		"the source has just merged":   {late, late, 2, func(k *chain.Key) { k.Origins = make([]quorum.Hash, 2) }, false},
		"only its sibling has spoken":  {late, late, 2, func(k *chain.Key) { k.Prefix = home.Sibling() }, false},
	} {
		s := newSection(t)
		source := chain.Key{Prefix: home, Birth: noon.Add(c.reckoned), Reckoned: noon.Add(c.reckoned)}
		if c.change != nil {
			c.change(&source)
		}
		s.trust(source)
		record := s.put(mail.Inbox, closing(noon, "01"), 2, c.released)
		s.handOver(noon.Add(c.age))
		if s.Void(record) != c.void || (s.handOver(noon.Add(24*time.Hour)) == 1) != c.void {
			t.Errorf("%s: void is %v", name, !c.void)
		}
	}
}

func TestWhenAnOutboxIsVoid(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for name, c := range map[string]struct {
		age, mark     time.Duration
		released      uint64
		settled, void bool
	}{
		"just closed, and marked":   {10 * time.Minute, time.Minute, 2, false, false},
		"marked":                    {2 * time.Hour, time.Second, 2, true, true},
		"marked up to its closing":  {2 * time.Hour, 0, 2, true, false},
		"not marked for six days":   {week - 24*time.Hour, -time.Hour, 2, true, false},
		"not marked for a week":     {week + time.Second, -time.Hour, 2, true, true},
		"undelivered, for all that": {4 * week, time.Hour, 1, false, false},
	} {
		s := newSection(t)
		record := s.put(mail.Outbox, closing(noon, "01"), 2, c.released)
		s.mark(record.Stream.Sender, noon.Add(c.mark))
		s.handOver(noon.Add(c.age))
		if s.Settled(&record.Stream) != c.settled || s.Void(record) != c.void || c.void && !s.Unknown(&record.Stream) {
			t.Errorf("%s: settled is %v, and void is %v", name, s.Settled(&record.Stream), s.Void(record))
		}
	}
}

func TestAClosedOutboxFitsOnlyWithTheRootsHead(t *testing.T) {
	s := newSection(t)
	name := closing(noon, "01")
	s.put(mail.Outbox, name, 2, 0)
	s.handOver(noon.Add(time.Second))
	forked := s.put(mail.Outbox, name, 2, 0)
	forked.Forked = true
	for what, c := range map[string]struct {
		record *stream.Record
		fits   bool
	}{
		"with a receipt": {s.put(mail.Outbox, name, 2, 1), true},
		"longer":         {s.put(mail.Outbox, name, 3, 0), false},
		"forked":         {forked, false},
		"another":        {s.put(mail.Outbox, closing(noon, "00"), 1, 1), false},
		"an open one":    {s.put(mail.Outbox, closing(noon.Add(time.Second), "00"), 1, 0), true},
	} {
		if s.Fits(c.record) != c.fits {
			t.Errorf("%s: it fits: %v", what, !c.fits)
		}
	}
}

// A destination may forget by any key that lists no debt, so all keys that have certified the stream must be old by then.
func TestADebtIsListedUntilTheKeysThatOfferedItAreOld(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		s := newSection(t)
		s.trust(chain.Key{Prefix: prefix("01")})
		name, offered, merges := closing(noon.Add(time.Hour), "01"), noon, random.IntN(3) == 0
		s.put(mail.Outbox, name, 1, 0)
		for paid := noon.Add(time.Duration(random.Int64N(int64(8 * time.Hour)))); s.Key.Birth.Before(noon.Add(16 * time.Hour)); {
			birth := chain.Millis(s.Key.Birth.Add(time.Duration(random.Int64N(int64(time.Hour)))))
			if birth.After(paid) {
				s.put(mail.Outbox, name, 1, 1)
			}
			s.handOver(birth)
			if merges && birth.After(paid) { // the side that owed has yielded, and the other knew nothing of it
				s.Key.Origins, s.Key.Debts, merges = make([]quorum.Hash, 2), nil, false
			}
			if !s.Settled(&name) {
				offered = birth
			}
			speaks := !merged(s.Key) && name.ClosedAt(s.cutoff(s.Key.Reckoned))
			if speaks && len(s.Key.Debts) == 0 && !offered.Before(mail.Horizon(s.Net, s.Key.Reckoned)) && name.ClosedAt(offered.Add(-mail.Life(s.Net))) {
				t.Fatalf("the key of %v lists no debt, and that of %v has offered the stream", birth, offered)
			}
		}
		if len(s.Key.Debts) > 0 {
			t.Fatalf("debts are listed for ever: %v", s.Key.Debts)
		}
	}
}

func TestTooManyDebtsAreWidened(t *testing.T) {
	s, random := newSection(t), rand.New(rand.NewPCG(1, 1))
	var recipients []address.Address
	for range 3 * chain.MaxDebts {
		name := mail.Stream{Recipient: anywhere(random), Closes: mail.Seconds(noon)}
		s.trust(chain.Key{Prefix: name.Recipient.Prefix(13)})
		s.put(mail.Outbox, name, 1, 0)
		recipients = append(recipients, name.Recipient)
	}
	s.handOver(noon.Add(2 * time.Hour))
	s.handOver(noon.Add(3 * time.Hour))
	for _, recipient := range recipients {
		if len(s.Key.Debts) > chain.MaxDebts || !slices.ContainsFunc(s.Key.Debts, func(d chain.Debt) bool { return d.Prefix.Contains(recipient) }) {
			t.Fatalf("%v is not among %d debts", recipient, len(s.Key.Debts))
		}
	}
}

func anywhere(random *rand.Rand) (a address.Address) {
	binary.BigEndian.PutUint64(a[:], random.Uint64())
	return a
}

// The target is 50,000 messages a second from 500,000 identities in 6,170 sections. Half of the messages open a stream.
// Here the real rules run on real trees, with the clients' and the table's real timing. One sender in a hundred vanishes.
func TestHeadsAtTheTargetsRate(t *testing.T) {
	for name, term := range map[string]func(*rand.Rand) time.Duration{
		"with churn": func(r *rand.Rand) time.Duration {
			return min(time.Duration(r.ExpFloat64()*float64(45*time.Minute)), time.Hour)
		},
		"with none": func(*rand.Rand) time.Duration { return time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scale, depth := 80, 6
			if *long {
				scale, depth = 1, 13
			}
			heads := countHeads(newSection(t), 15_000/scale, 80/scale, depth, term) * scale
			if t.Logf("at most %d heads", heads); heads > 150_000 {
				t.Error("that is too many")
			}
		})
	}
}

func countHeads(s *section, anHour, senders, depth int, term func(*rand.Rand) time.Duration) (most int) {
	random, life, params := rand.New(rand.NewPCG(1, 1)), mail.Life(s.Net), &s.Net.Params
	due := make([]time.Time, 1<<depth) // when each entry of the table is refreshed
	for i := range due {
		due[i] = noon.Add(time.Duration(random.Int64N(int64(4 * time.Hour))))
	}
	marks := make([]time.Time, senders)
	for i := range marks {
		marks[i] = noon.Add(time.Duration(random.Int64N(int64(life))))
	}
	for s.Key.Birth.Before(noon.Add(8 * 24 * time.Hour)) {
		span := term(random).Truncate(time.Second) + time.Second
		birth := s.Key.Birth.Add(span)
		for range int(float64(anHour)*span.Hours() + random.Float64()) {
			closes := mail.Seconds(birth.Add(life - time.Duration(random.Int64N(int64(span)))))
			sender := quorum.PublicKey{byte(random.IntN(senders))}
			if random.IntN(100) == 0 {
				sender = quorum.PublicKey(anywhere(random))
			}
			s.put(mail.Outbox, mail.Stream{Sender: sender, Recipient: anywhere(random), Closes: closes}, 2, 2)
			s.put(mail.Inbox, mail.Stream{Sender: quorum.PublicKey(anywhere(random)), Recipient: anywhere(random), Closes: closes}, 2, 2)
		}
		for i := range marks {
			for ; marks[i].Before(birth); marks[i] = marks[i].Add(life + life/8) {
				s.mark(quorum.PublicKey{byte(i)}, marks[i])
			}
		}
		for i := range due {
			if due[i].Before(birth) {
				var a address.Address
				binary.BigEndian.PutUint32(a[:], uint32(i)<<(32-depth))
				born := chain.Millis(due[i].Add(-time.Duration(random.Int64N(int64(term(random) + 1)))))
				s.trust(chain.Key{Prefix: a.Prefix(depth), Birth: born, Reckoned: chain.Millis(born.Add(-term(random)))})
				due[i] = born.Add(params.Lifetime - 2*params.Renewal + 10*time.Minute)
			}
		}
		s.handOver(birth)
		most = max(most, s.Trees.Count(s.Key.Root)-len(due))
		if random.IntN(8) == 0 {
			s.sweep()
		}
	}
	return most
}

// sweep keeps only the present root in memory.
func (s *section) sweep() {
	old, fresh := s.Trees, merkle.Open(kv.NewMemory())
	for w := fresh.Walk(quorum.Hash{}, s.Key.Root, merkle.Everything, 0); !w.Ended(); {
		if differences, _ := w.Next(); len(differences) == 0 {
			for _, hash := range w.Missing() {
				node, _ := old.Node(hash)
				fresh.Add(node)
			}
			w.Resume()
		}
	}
	s.Trees = fresh
}
