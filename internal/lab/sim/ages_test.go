package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// These follow streams through days and weeks. Every long time in the rules is a multiple of a key's, so an hour
// passes in 20 s. The simulator's own checks see to it that nothing is lost, repeated or out of order.

type ages struct {
	*World
	t         *testing.T
	hour, day time.Duration
}

func newAges(t *testing.T, nodes int, prefixes ...string) *ages {
	t.Helper()
	return newAgesOn(t, 0, nodes, prefixes...)
}

func newAgesOn(t *testing.T, disk int64, nodes int, prefixes ...string) *ages {
	t.Helper()
	params := Small()
	params.Silence = 100 * time.Second // so that a member can miss several handovers, and keep its seat
	params.Renewal, params.Lifetime, params.Grace, params.Skew = 20*time.Second, 2*time.Minute, 10*time.Second, 2*time.Second
	setup := Setup{Seed: 1, Params: params, Anchors: 1, Latency: 30 * time.Millisecond, Sync: time.Millisecond, Resend: true}
	setup.DiskBytes = disk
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
	a.t.Logf("%v: %d messages; %d handovers, %d splits, %d merges", result.Simulated, result.Messages, result.Handovers, result.Splits, result.Merges)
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

func (a *ages) ordinary(prefix string) []*Node {
	return slices.DeleteFunc(a.Members(Prefix(prefix).First()), func(n *Node) bool { return n.anchor || !n.Up() || n.leaving })
}

// staysRead fails the run if an inbox holds mail of a stream again, all of which has been acknowledged.
func (a *ages) staysRead(name mail.Stream, span time.Duration) {
	a.t.Helper()
	for end := a.now + span; a.now < end && !a.failed(); a.Run(a.hour / 40) {
		for _, n := range a.Nodes() {
			back := slices.ContainsFunc(n.boxes(), func(s stream.Summary) bool { return s.Box == mail.Inbox && s.Stream == name && s.Held() > 0 })
			status, _ := n.Status()
			a.must(!back || n.hostile || status.Stage != call.Member, "%v has recorded an acknowledged message again", n)
		}
	}
}

// The sender goes away with three streams in doubt: all of one was accepted, a part of another, and nothing of the third.
func TestASenderThatReturnsHasItsReceipts(t *testing.T) {
	t.Parallel()
	for _, days := range []time.Duration{1, 8} {
		t.Run(fmt.Sprint(int(days), " days"), func(t *testing.T) {
			t.Parallel()
			a := newAges(t, 5, "0", "1")
			all := a.pair("0", "1")
			sender := all.from
			part, none := sender.Open(all.to), sender.Open(all.to)
			a.chat(a.hour/4, all, part)
			a.Drain()
			cut := a.Partition(a.Members(all.to.Address)...)
			all.Send(3, 100)
			part.Send(3, 100)
			a.Run(2 * time.Second)
			away := sender.Away()
			cut.Heal()
			part.Send(2, 100)
			none.Send(2, 100)
			a.Run(days * a.day)
			a.must(all.acked == all.sent() && all.Pending() == 3, "the mail was not read while its sender was away")
			away.Heal()
			a.Run(Deadline)
			a.must(a.figures.Receipts == a.figures.Messages, "%d of %d messages have a receipt", a.figures.Receipts, a.figures.Messages)
			a.finish()
		})
	}
}

// A copy of a client from before its receipts asks long after the original has had them.
func TestAnOldCopyOfASenderHasItsReceiptToo(t *testing.T) {
	t.Parallel()
	a := newAges(t, 5, "0", "1")
	s := a.pair("0", "1")
	s.Send(1, 100)
	a.Run(12 * a.hour)
	receipts, members := 0, a.Members(s.from.Address)
	for _, n := range members {
		s.from.call(n, call.Send{Messages: []mail.Message{s.letters[0].Message}}, func(event call.Event) {
			if e, ok := event.(call.Delivered); ok && e.Attestation.Position == s.letters[0].position && !a.expired(a.ledger.keys[e.Attestation.Key.ID].Key) {
				receipts++
			}
		})
	}
	a.Run(10 * time.Second)
	a.must(receipts == len(members), "%d of %d members gave a receipt under a live key", receipts, len(members))
	a.finish()
}

// The disks are from before the message was acknowledged.
func TestOldDisksBringNothingBack(t *testing.T) {
	t.Parallel()
	a := newAges(t, 7, "0", "1")
	s := a.NewApp(Prefix("0")).Open(a.NewApp(Prefix("1")))
	s.Send(1, 100)
	a.Run(2 * time.Second)
	source, destination := a.ordinary("0")[0], a.ordinary("1")[0]
	source.Backup()
	destination.Backup()
	s.to.startReading(&reading{acknowledges: 1}, false)
	a.Run(8 * a.hour)
	for _, n := range []*Node{source, destination} {
		down := a.Kill(n)
		n.RollBack()
		down.Heal()
		a.staysRead(s.name, 3*a.hour)
	}
	a.chat(2*a.hour, s)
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
	for !a.holdings.recorded(last) && !a.failed() {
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
	result := a.finish()
	a.must(result.Receipts == result.Messages, "%d of %d messages have a receipt", result.Receipts, result.Messages)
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
	for day := 0; day < 3 && !a.failed(); day++ {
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
	var level holdings
	for _, h := range days[:2] {
		level = holdings{max(level.boxes, h.boxes), max(level.disk, h.disk), max(level.memory, h.memory)}
	}
	a.must(level.boxes < 150, "a node holds %d boxes", level.boxes)
	for day, h := range days {
		a.must(4*h.boxes <= 5*level.boxes && 2*h.disk <= 3*level.disk && 2*h.memory <= 3*level.memory, "on day %d a node holds %+v, and in the first two %+v", day+1, h, level)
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
