package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/clientcore"
	"github.com/lanternet/lanternet/internal/kv"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// These are the lives of streams. Every time in their rules is a multiple of a key's, so by default an hour
// passes in 20 s. The simulator's own checks see to it that nothing is lost, repeated or out of order.

var (
	realHours  = flag.Bool("real-hours", false, "run the tests of closing times with the real lifetimes of keys")
	endingSeed = flag.Uint64("ending-seed", 1, "their seed")
	endingDays = flag.Int("ending-days", 3, "for how many days a node's disk and memory are watched")
)

type ages struct {
	*World
	t         *testing.T
	hour, day time.Duration
}

func newAges(t *testing.T, nodes int, prefixes ...string) *ages {
	t.Helper()
	params := Small()
	params.Silence = 100 * time.Second // so that a member can miss several handovers, and keep its seat
	if !*realHours {
		params.Renewal, params.Lifetime, params.Grace, params.Skew = 20*time.Second, 2*time.Minute, 10*time.Second, 2*time.Second
	}
	setup := Setup{Seed: *endingSeed, Params: params, Anchors: 1, Latency: 30 * time.Millisecond, Sync: time.Millisecond, Resend: true}
	for _, prefix := range prefixes {
		setup.Sections = append(setup.Sections, Section{Prefix(prefix), nodes})
	}
	a := &ages{New(setup), t, params.Renewal, 24 * params.Renewal}
	a.Run(2 * time.Second)
	return a
}

func (a *ages) finish() Result {
	a.t.Helper()
	result := a.Finish()
	if !result.Passed() {
		a.t.Fatal(result.Violation, result.Raised)
	}
	a.t.Logf("%v: %d messages, %d signed again, %d without a receipt; %d handovers, %d splits, %d merges",
		result.Simulated, result.Messages, result.Resigned, result.Recorded, result.Handovers, result.Splits, result.Merges)
	return result
}

func (a *ages) must(ok bool, format string, args ...any) {
	a.t.Helper()
	if a.failed() {
		a.t.Fatal(a.violation)
	} else if !ok {
		a.t.Fatalf(format, args...)
	}
}

// pair opens a stream to a recipient that acknowledges all that it gets, and never forgets what it has had.
func (a *ages) pair(from, to string) *Stream {
	s := a.NewApp(Prefix(from)).Open(a.NewApp(Prefix(to)))
	s.to.startReading(&reading{acknowledges: 1}, false)
	return s
}

// chat sends on some streams a few times in each hour.
func (a *ages) chat(span time.Duration, streams ...*Stream) {
	for end := a.now + span; a.now < end && !a.failed(); a.Run(a.dice.between(0, a.hour/2)) {
		for _, s := range streams {
			s.Send(1, 100)
		}
	}
}

func (n *Node) boxes() (boxes []stream.Summary) {
	n.disk.Scan(kv.Key(kv.Entries), kv.Beyond(kv.Key(kv.Entries)), func(_, value []byte) bool {
		var e stream.Entry
		if wire.Decode(slices.Clone(value), &e) == nil && e.Head.Number > 0 {
			boxes = append(boxes, e.Summary)
		}
		return true
	})
	return boxes
}

// holders counts the honest nodes that have a box of a stream.
func (a *ages) holders(box mail.Box, name mail.Stream) (count int) {
	for _, n := range a.Nodes() {
		if !n.hostile && slices.ContainsFunc(n.boxes(), func(s stream.Summary) bool { return s.Box == box && s.Stream == name }) {
			count++
		}
	}
	return count
}

// reaches reports whether some honest node's outbox of a stream goes up to a number.
func (a *ages) reaches(name mail.Stream, number uint64) bool {
	return slices.ContainsFunc(a.Nodes(), func(n *Node) bool {
		return !n.hostile && slices.ContainsFunc(n.boxes(), func(s stream.Summary) bool {
			return s.Box == mail.Outbox && s.Stream == name && s.Head.Number >= number
		})
	})
}

func (a *ages) awaitForgotten(box mail.Box, name mail.Stream, limit time.Duration) {
	a.t.Helper()
	for end := a.now + limit; a.holders(box, name) > 0 && a.now < end && !a.failed(); {
		a.Run(a.hour / 8)
	}
	a.must(a.holders(box, name) == 0, "%d nodes have not forgotten box %d", a.holders(box, name), box)
}

func (a *ages) ordinary(prefix string) []*Node {
	return slices.DeleteFunc(a.Members(Prefix(prefix).First()), func(n *Node) bool { return n.anchor || !n.Up() || n.leaving })
}

// staysForgotten fails the run if an inbox of a stream comes back once the section has forgotten it.
func (a *ages) staysForgotten(name mail.Stream, span time.Duration) {
	a.t.Helper()
	for end := a.now + span; a.now < end && !a.failed(); a.Run(a.hour / 40) {
		for _, n := range a.Nodes() {
			back := slices.ContainsFunc(n.boxes(), func(s stream.Summary) bool { return s.Box == mail.Inbox && s.Stream == name && s.Held() > 0 })
			status, _ := n.Status()
			a.must(!back || n.hostile || status.Stage != call.Member, "%v has recorded a forgotten stream again", n)
		}
	}
}

func TestABusyStreamGoesOnAcrossItsClosingTime(t *testing.T) {
	t.Parallel()
	a := newAges(t, 6, "0", "1")
	s := a.pair("0", "1")
	s.Send(1, 100)
	first := s.name
	a.Run(time.Unix(int64(first.Closes), 0).Sub(a.Now()) - a.hour/3)
	for end := a.now + 2*a.hour; a.now < end && !a.failed(); a.Run(50 * time.Millisecond) {
		s.Send(1, 100)
		if s.name != first {
			end = min(end, a.now+2*time.Second)
		}
	}
	slowest := s.Slowest()
	result := a.finish()
	t.Logf("the longest wait to be accepted was %v", slowest)
	a.must(result.Resigned > 0 && result.Recorded == 0 && s.name.Closes > first.Closes, "the stream did not end, or some messages have no receipt")
}

func TestAQuietSenderChangesStreamsAtNoCost(t *testing.T) {
	t.Parallel()
	a := newAges(t, 5, "0", "1")
	s := a.pair("0", "1")
	streams := map[mail.Stream]bool{}
	for range 12 {
		s.Send(1, 100)
		streams[s.name] = true
		a.Run(a.hour / 2)
	}
	result := a.finish()
	a.must(len(streams) >= 6 && result.Resigned == 0, "%d streams, and %d messages signed again", len(streams), result.Resigned)
}

// The sender goes away with three streams in doubt: all of one was accepted, a part of another, and nothing of the third.
func TestASenderThatReturnsLearnsWhatWasAccepted(t *testing.T) {
	t.Parallel()
	for _, days := range []time.Duration{6, 8} {
		t.Run(fmt.Sprint(int(days), " days"), func(t *testing.T) {
			t.Parallel()
			a := newAges(t, 5, "0", "1")
			all := a.pair("0", "1")
			sender := all.from
			part, none := sender.Open(all.to), sender.Open(all.to)
			a.chat(a.hour/4, all, part)
			a.Drain()
			known := all.delivered
			cut := a.Partition(a.Members(all.to.Address)...)
			all.Send(3, 100)
			part.Send(3, 100)
			a.Run(2 * time.Second)
			away := sender.Away()
			cut.Heal()
			part.Send(2, 100)
			none.Send(2, 100)
			name := all.name
			a.awaitForgotten(mail.Inbox, name, a.day)
			a.Run(days*a.day - (a.now - all.letters[known].posted))
			away.Heal()
			a.Run(Deadline)
			if days > 7 {
				a.must(all.abandoned && part.abandoned && none.abandoned, "it claims to know")
				a.must(a.holders(mail.Outbox, name) == 0 && a.figures.Resigned == 0, "the outbox is kept, or a message was signed again")
				a.must(all.read == known+3 && part.read == known+3 && none.read == 0, "the wrong messages were read")
				return
			}
			result := a.finish()
			a.must(result.Recorded == 6 && result.Resigned == 4, "%d were recorded, and %d signed again", result.Recorded, result.Resigned)
			a.awaitForgotten(mail.Outbox, name, 6*a.hour)
		})
	}
}

// A copy of a client from before its receipts must not take a forgotten stream for one that was never accepted.
func TestAnOldCopyOfASenderIsToldThatTheOutcomeIsUnknown(t *testing.T) {
	t.Parallel()
	a := newAges(t, 5, "0", "1")
	s := a.pair("0", "1")
	s.Send(1, 100)
	a.Run(time.Second)
	a.awaitForgotten(mail.Outbox, s.name, 6*a.hour)
	var answers []call.Event
	for _, n := range a.Members(s.from.Address) {
		s.from.call(n, call.Send{Messages: []mail.Message{s.letters[0].Message}}, func(event call.Event) { answers = append(answers, event) })
	}
	a.Run(5 * time.Second)
	a.must(slices.Contains(answers, call.Event(call.Refused{Reason: mail.ErrForgotten})), "no member says that it has forgotten: %v", answers)
	a.must(!slices.Contains(answers, call.Event(call.Ended{Settled: true})) && !slices.Contains(answers, call.Event(call.Ended{})), "a member says that nothing was accepted")
	a.finish()
}

// One member alone has a message when its stream closes. The sender signs it again, so the first copy must never be carried.
func TestOldDisksBringNothingBack(t *testing.T) {
	t.Parallel()
	a := newAges(t, 7, "0", "1")
	s := a.pair("0", "1")
	s.Send(1, 100)
	a.Run(2 * time.Second)
	name, source, destination := s.name, a.ordinary("0")[0], a.ordinary("1")[0]
	away := s.from.Away()
	s.Send(1, 100)
	cut := a.Partition(source)
	s.from.call(source, call.Send{Messages: []mail.Message{s.letters[1].Message}}, func(call.Event) {})
	a.Run(4 * time.Second)
	a.must(slices.ContainsFunc(source.boxes(), func(box stream.Summary) bool { return box.Head == s.letters[1].position }), "the member did not take the message")
	source.Backup()
	destination.Backup()
	down := a.Kill(source)
	cut.Heal()
	a.Run(3 * a.hour)
	down.Heal()
	a.Run(a.hour)
	a.must(!a.reaches(name, 2), "a member has kept a message that its stream closed without")
	away.Heal()
	a.awaitForgotten(mail.Inbox, name, a.day)
	a.awaitForgotten(mail.Outbox, name, a.day)
	for _, n := range []*Node{source, destination} {
		down := a.Kill(n)
		n.RollBack()
		down.Heal()
		a.staysForgotten(name, 3*a.hour)
	}
	a.chat(2*a.hour, s)
	a.must(a.finish().Resigned == 1, "the message was not signed again")
}

// Mail for the half that asks is owed when the halves merge, at the source and at the destination.
func TestAMergeAcrossAClosingTime(t *testing.T) {
	t.Parallel()
	for _, c := range [][2]string{{"01", "1"}, {"1", "01"}} {
		t.Run(c[0]+" to "+c[1], func(t *testing.T) {
			t.Parallel()
			a := newAges(t, 5, "00", "01", "1")
			done, owed, other := a.pair(c[0], c[1]), a.pair(c[0], c[1]), a.pair(c[0], c[1])
			done.Send(1, 100)
			first, e := done.name, a.echo(done, a.ordinary(c[0])[0])
			a.chat(a.hour, other)
			a.Drain()
			done.from.Away()
			cut := a.Partition(a.Members(Prefix("1").First())...)
			owed.Send(2, 100)
			a.Run(2 * a.hour)
			for _, n := range slices.DeleteFunc(a.ordinary("01"), func(n *Node) bool { return n == e.node })[:2] {
				n.Leave()
			}
			a.Await("the merge", 2*time.Minute, func() bool { return len(a.Sections()) == 2 })
			cut.Heal()
			a.Drain()
			a.Run(5 * time.Second)
			for range 48 {
				other.Send(1, 100)
				a.staysForgotten(first, a.hour/4)
			}
			a.awaitForgotten(mail.Inbox, first, a.day)
			a.awaitForgotten(mail.Inbox, owed.name, a.day)
			a.finish()
		})
	}
}

// The sections hear each other's links, and so the destination has the source's newest key, but no receipt gets through.
func TestAStreamIsKeptWhileItsReceiptsAreLost(t *testing.T) {
	t.Parallel()
	a := newAges(t, 5, "0", "1")
	s, losing := a.pair("0", "1"), true
	for _, n := range a.Members(s.from.Address) {
		z := newMole(a.World, n)
		n.hostile = false
		z.swallow = func(_ quorum.PublicKey, m peer.Message) bool {
			_, receipt := m.(*peer.Receipt)
			return receipt && losing
		}
	}
	s.Send(1, 100)
	a.Await("reading", Deadline, func() bool { return s.acked == 1 })
	s.from.Away()
	a.Run(5 * time.Second)
	a.staysForgotten(s.name, 16*a.hour)
	a.must(a.holders(mail.Inbox, s.name) > 0 && s.Pending() == 1, "the inbox is not kept, or a receipt got through")
	losing = false
	a.awaitForgotten(mail.Inbox, s.name, a.day)
	a.finish()
}

// Of two streams, one is recorded just before the cut and has no receipt, and the other is not recorded.
func TestAPartitionOfThreeWeeks(t *testing.T) {
	t.Parallel()
	a := newAges(t, 5, "0", "1")
	recorded, waiting := a.pair("0", "1"), a.pair("0", "1")
	a.chat(a.hour/4, recorded, waiting)
	a.Drain()
	recorded.Send(1, 100)
	last := recorded.letters[len(recorded.letters)-1]
	for !a.recorded(last) && !a.failed() {
		a.Run(time.Millisecond)
	}
	cut := a.Partition(a.Members(recorded.to.Address)...)
	waiting.Send(2, 100)
	a.Run(3 * a.hour)
	waiting.Send(2, 100)
	a.Run(21 * a.day)
	a.must(recorded.Pending() == 1 && recorded.Unread() == 0 && waiting.Unread() == 4, "the cut came at the wrong moment")
	cut.Heal()
	a.Heal()
	a.Drain()
	a.chat(a.hour, recorded, waiting)
	a.awaitForgotten(mail.Inbox, last.Stream, a.day)
	result := a.finish()
	a.must(result.Resigned == 2, "%d messages were signed again", result.Resigned)
}

func TestADeadSectionStopsNobodyElseFromForgetting(t *testing.T) {
	t.Parallel()
	a := newAges(t, 5, "00", "01", "10", "11")
	anchor := a.Nodes()[slices.IndexFunc(a.Nodes(), (*Node).Anchor)]
	status, _ := anchor.Status()
	home := status.Ref.Prefix
	dead, alive := home.Parent().Sibling().Child(1-chain.Side(home)), home.Parent().Sibling().Child(chain.Side(home))
	lost, s := a.pair(home.String(), dead.String()), a.pair(home.String(), alive.String())
	down := a.PowerOff(a.Members(dead.First())...)
	lost.Send(1, 100)
	a.chat(a.day, s)
	debts := a.Section(home.First()).Debts
	a.must(len(debts) == 1 && debts[0].Prefix == dead, "the debts are %v", debts)
	for _, n := range a.Nodes() {
		a.must(len(n.boxes()) <= 16, "%v holds %d boxes", n, len(n.boxes()))
	}
	a.must(a.holders(mail.Inbox, s.letters[len(s.letters)/2].Stream) == 0, "a stream of half a day ago is kept")
	down.Heal()
	a.finish()
}

// Twelve pairs write to each other in every hour, and a node is replaced in every six. Each day a sender vanishes, and a new one comes.
func TestDiskAndMemoryStayFlat(t *testing.T) {
	t.Parallel()
	a := newAges(t, 5, "0", "1")
	streams := make([]*Stream, 12)
	for i := range streams {
		streams[i] = a.pair(fmt.Sprint(i%2), fmt.Sprint(i/2%2))
	}
	type holdings struct{ boxes, disk, memory int }
	var days []holdings
	for day := 0; day < *endingDays && !a.failed(); day++ {
		var most holdings
		for quarter := range 4 {
			side := fmt.Sprint(quarter % 2)
			a.JoinUnder(Prefix(side))
			a.chat(3*a.hour, streams...)
			pick(a.dice, a.ordinary(side)).Leave()
			a.chat(3*a.hour, streams...)
			for _, n := range a.Nodes() {
				most = holdings{max(most.boxes, len(n.boxes())), max(most.disk, n.disk.size()-n.disk.ancestry()), max(most.memory, footprint(n.machine))}
			}
		}
		a.Drain()
		gone := streams[day%len(streams)]
		gone.from.input(clientcore.Close{Identity: &gone.from.identity, Streams: []*clientcore.Stream{gone.core}})
		streams[day%len(streams)] = a.NewApp(gone.from.Address.Prefix(1)).Open(gone.to)
		days = append(days, most)
		t.Logf("day %d: at most %d boxes, %d KiB on disk apart from the chain, %d KiB in memory", day+1, most.boxes, most.disk>>10, most.memory>>10)
	}
	a.finish()
	// What a vanished sender leaves stays for a week, so the level is reached by the eighth day.
	var level holdings
	for _, h := range days[:min(8, len(days))] {
		level = holdings{max(level.boxes, h.boxes), max(level.disk, h.disk), max(level.memory, h.memory)}
	}
	a.must(level.boxes < 150, "a node holds %d boxes, and a day brings 300", level.boxes)
	for day, h := range days {
		a.must(4*h.boxes <= 5*level.boxes && 2*h.disk <= 3*level.disk && 2*h.memory <= 3*level.memory, "on day %d a node holds %+v, and in the first eight %+v", day+1, h, level)
	}
}

// ancestry is the size of the chain's archive.
func (d *disk) ancestry() (size int) {
	d.Scan([]byte{'c'}, []byte{'c' + 1}, func(key, value []byte) bool {
		size += len(key) + len(value)
		return true
	})
	return size
}
