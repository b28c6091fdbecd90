package sim

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// The long run shows the same as the short one, for longer. It is off because it takes minutes. Turn it on, by
// `make closing`, after a change to how streams are closed. See journal/closing.md.
var closingDays = flag.Int("closing-days", 10, "how many days TestAFullSectionForgetsItsOldestStreams runs for")

// A section of the target opens 15,000 streams an hour on 8 GiB. These open streamsAnHour on as much less.
const (
	streamsAnHour = 3
	smallDisk     = 8 << 30 * streamsAnHour / 15000
)

// crowd is people who start their clients afresh for every message, so that each costs a stream.
type crowd struct {
	*ages
	devices []*device
}

func newCrowd(t *testing.T, disk int64, nodes int, prefixes ...string) *crowd {
	t.Helper()
	return &crowd{ages: newAgesOn(t, disk, nodes, prefixes...)}
}

// add returns the device of a new person under a prefix.
func (c *crowd) add(prefix string) *device {
	for {
		p := c.people.add(1)
		if Prefix(prefix).Contains(p.address) {
			c.devices = append(c.devices, p.devices[0])
			return p.devices[0]
		}
		p.devices[0].life.kill()
		c.people.all = c.people.all[:len(c.people.all)-1]
	}
}

// pass has each of some senders open so many streams an hour, to any of some readers, who read once in the hour.
func (c *crowd) pass(hours, rate int, senders, readers []*device) {
	for hour := 0; hour < hours && !c.failed(); hour++ {
		for range rate {
			for _, d := range senders {
				d.restart("killed", d.dir, false)
				d.life.write(pick(c.dice, readers).person, 100)
			}
			c.Run(c.hour / time.Duration(rate+1))
		}
		for _, d := range readers {
			d.life.peruse(true, 1, 0)
		}
		c.Run(c.hour / time.Duration(rate+1))
	}
}

// rooms returns those of the honest members of a section.
func (c *crowd) rooms(prefix string) (rooms []call.Room) {
	for _, n := range c.Members(Prefix(prefix).First()) {
		if status, ok := n.Status(); ok && !n.hostile {
			rooms = append(rooms, status.Room)
		}
	}
	c.must(len(rooms) > 0, "section %s has no honest member", prefix)
	return rooms
}

// backUpUnsent has a device write a note, and backs its directory up before that has a receipt.
func (c *crowd) backUpUnsent(d, to *device) mail.Stream {
	d.life.write(to.person, 100)
	c.Run(time.Millisecond)
	d.life.sync(len(d.life.unsynced))
	d.backup = d.dir.clone()
	return d.life.streams[to.address].core.Name()
}

// restoreClosed puts that backup back, and demands that the device be told that the note may have arrived.
// A recipient's section that still has the inbox gives the note's receipt instead. Either way its source must refuse it.
func (c *crowd) restoreClosed(d *device) {
	c.t.Helper()
	d.forgetful = true
	d.restart("restored", d.backup.clone(), false)
	flow := d.life.flows[0]
	c.must(len(flow.queue) == 1, "the backup has %d notes without a receipt", len(flow.queue))
	c.Run(Deadline)
	name := flow.core.Name()
	receipt := flow.ended == nil && len(flow.queue) == 0 && c.holders(mail.Inbox, name) > 0
	c.must(receipt || errors.Is(flow.ended, mail.ErrClosed), "a restored sender was told: %v", flow.ended)
	for _, n := range slices.DeleteFunc(c.Members(d.address), (*Node).Hostile) {
		ledger, _ := n.storedBoxes()
		c.must(ledger.Closure.Refuses(ledger.Get(mail.Outbox, name)) != nil, "%v would take the note again", n)
	}
}

func (c *crowd) settle() {
	c.t.Helper()
	if result := c.World.finish(c.people.settle); !result.Passed() {
		c.t.Fatal(result.Violation, result.Raised)
	}
}

func TestAFullSectionForgetsItsOldestStreams(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, smallDisk, 7, "0", "1")
	busy := []*device{c.add("0"), c.add("1")}
	restored, away := c.add("0"), c.add("1")
	for i, kind := range []attack.Kind{attack.LieInSync, attack.Forge, attack.Equivocate, attack.Withhold} {
		c.Attack(kind, c.ordinary([]string{"0", "1"}[i%2])[i/2])
	}
	first := c.backUpUnsent(restored, busy[1])
	busy[0].life.write(away.person, 100) // which lies unread until the end, and must then come first
	c.Run(Deadline)
	var level int
	for day := 1; day <= *closingDays && !c.failed(); day++ {
		boxes, disk := 0, 0
		for range 24 { // old versions of the tree come and go within a day
			c.pass(1, streamsAnHour, busy, busy)
			for _, n := range slices.DeleteFunc(c.Nodes(), (*Node).Hostile) {
				boxes, disk = max(boxes, len(n.boxes())), max(disk, n.disk.size()-n.disk.ancestry())
			}
		}
		rooms := append(c.rooms("0"), c.rooms("1")...)
		for _, room := range rooms {
			c.must(room.Refusal == "", "on day %d: %+v", day, room)
			c.must(c.Now().Sub(room.Remembers) >= 48*c.hour, "on day %d: %+v", day, room)
			c.must(room.Remembers.IsZero() || day > 2, "a section with room has closed streams: %+v", room)
		}
		t.Logf("day %d: %d notes, %d boxes, %d KiB apart from the chain, %+v", day, len(c.people.notes), boxes, disk>>10, rooms[0])
		if day <= 8 { // by when the inboxes are full too
			level = max(level, disk)
		}
		c.must(10*disk <= 12*level, "on day %d a disk holds %d bytes, and it held %d", day, disk, level)
		if day%8 == 0 {
			c.must(c.holders(mail.Outbox, first)+c.holders(mail.Inbox, first) == 0, "the first stream is still kept")
			c.restoreClosed(restored)
		}
	}
	busy[0].life.write(away.person, 100)
	c.settle()
}

// A source that has room fills the inboxes of another section.
func TestAFullInboxHasItsSourcesClose(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, smallDisk, 5, "0", "1")
	sender, reader, neighbour := c.add("0"), c.add("1"), c.add("0")
	for _, n := range c.Members(sender.address) {
		n.diskBytes = 100 * smallDisk
		c.Kill(n).Heal()
		c.Run(c.hour)
	}
	spared := c.backUpUnsent(sender, neighbour)
	c.pass(5*24, 2*streamsAnHour, []*device{sender}, []*device{reader})
	for _, room := range c.rooms("1") {
		c.must(room.Refusal == "" && !room.Remembers.IsZero(), "the destination has %+v", room)
	}
	c.must(c.holders(mail.Outbox, spared) == 5, "a source with room has closed a stream that nobody asked it to")
	c.settle()
}

// A stream stays closed through a split, and through a merge with a section that has closed nothing.
// Meanwhile a member comes back with a disk from when the stream was open and unread.
func TestAClosedStreamStaysClosed(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, smallDisk/2, 5, "0", "1")
	sender, restored := c.add("1"), c.add("1")
	name := c.backUpUnsent(restored, sender)
	c.Run(Deadline)
	old := c.ordinary("1")[0]
	old.Backup()
	c.pass(40, streamsAnHour+1, []*device{sender}, []*device{sender})
	c.Run(c.hour)
	status, _ := old.Status()
	c.must(!status.Ready() && status.Room.Refusal != "", "a full section passes: %+v", status.Room)
	c.must(status.Room.Remembers.IsZero(), "streams under 48 hours old were closed")
	c.Run(c.day)
	c.must(c.holders(mail.Outbox, name) == 0, "the stream was not closed")
	down := c.Kill(old)
	old.RollBack()
	down.Heal()
	c.Run(c.day)
	c.must(c.holders(mail.Outbox, name) == 0, "an old disk has brought the stream back")
	c.must(c.rooms("1")[0].Refusal == "", "the section still refuses mail")

	for _, n := range c.ordinary("1")[1:3] {
		n.Leave()
	}
	c.Await("a merge", restLimit, func() bool { return c.Result().Merges > 0 })
	c.Rest()
	c.restoreClosed(restored)
	for range 5 {
		c.JoinUnder(Prefix("0"))
		c.JoinUnder(Prefix("1"))
	}
	c.Await("a split", restLimit, func() bool { return c.Result().Splits > 0 })
	c.Rest()
	c.restoreClosed(restored)
	c.settle()
}

// A note is saved, and its device stays off while its section forgets that day's streams, and then merges.
func TestANoteThatNeverLeftArrivesAfterAMerge(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, smallDisk/2, 5, "0", "1")
	sender, off := c.add("1"), c.add("1")
	name := c.backUpUnsent(off, sender)
	off.life.kill()
	c.pass(40, streamsAnHour+1, []*device{sender}, []*device{sender})
	c.Run(c.day + c.hour)
	c.must(c.rooms("1")[0].Remembers.After(name.Epoch().Start(c.Network)), "no stream of that age was closed")
	for _, n := range c.ordinary("1")[1:3] {
		n.Leave()
	}
	c.Await("a merge", restLimit, func() bool { return c.Result().Merges > 0 })
	c.Rest()
	c.must(c.holders(mail.Inbox, name) == 0, "the note has left")
	off.restart("restarted", off.dir, false)
	c.Await("the note", Deadline, func() bool { return c.holders(mail.Inbox, name) > 0 })
	c.settle()
}

// A doubt needs no evidence, so one member's report can put all outboxes in doubt. No receipt will come to end that.
func TestOneMembersDoubtsKeepNoStreamOpen(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, smallDisk/2, 4, "")
	sender, restored := c.add(""), c.add("")
	name := c.backUpUnsent(restored, sender)
	c.pass(40, streamsAnHour+1, []*device{sender}, []*device{sender})
	doubter := c.ordinary("")[0]
	down := c.Kill(doubter)
	ledger := stream.Open(c.Network, doubter.disk.settled().Memory)
	for _, box := range doubter.boxes() {
		ledger.Suspect(box.Stream)
	}
	down.Heal()
	c.Run(3 * c.hour)
	doubted := func(box stream.Summary) bool { return box.Stream == name && box.Doubt != stream.Sure }
	c.must(slices.ContainsFunc(c.ordinary("")[1].boxes(), doubted), "the doubt has not spread")
	c.Run(c.day)
	c.must(c.holders(mail.Outbox, name) == 0, "the stream was not closed")
	c.must(c.rooms("")[0].Refusal == "", "the section still refuses mail")
	c.restoreClosed(restored)
	c.settle()
}

func TestMissedMailIsCountedInASectionThatForgets(t *testing.T) {
	t.Parallel()
	attempt(t, "Steady", func(t *testing.T) { missOneLetter(t, func(*crowd) {}) })
	attempt(t, "AfterASplit", func(t *testing.T) {
		missOneLetter(t, func(c *crowd) {
			for range 6 {
				c.JoinUnder(Prefix("0"))
				c.JoinUnder(Prefix("1"))
			}
			c.Await("a split", restLimit, func() bool { return c.Result().Splits > 0 })
			c.Rest()
		})
	})
}

// missOneLetter has a copy of a reader take a letter, in a section that has forgotten inboxes. Then something
// happens, and then the reader must be told of that letter.
func missOneLetter(t *testing.T, meanwhile func(*crowd)) {
	c := newCrowd(t, smallDisk/3, 4, "")
	sender, reader := []*device{c.add("")}, c.add("")
	c.pass(8*24, 1, sender, []*device{reader})
	flushed := reader.life.flush()
	c.Await("the flush", Deadline, func() bool { return *flushed })
	reader.life.sync(len(reader.life.unsynced))
	reader.backup, reader.forgetful = reader.dir.clone(), true
	c.pass(1, 1, sender, []*device{reader})
	meanwhile(c)
	reader.restart("restored", reader.backup, false)
	var missed uint64
	counted := false
	task := &clientcore.Task{Owner: connecting(func(error) { counted = true })}
	reader.life.input(clientcore.CountMissed{Identity: &reader.life.identity, Count: &missed, Task: task})
	c.Await("the count", Deadline, func() bool { return counted })
	c.settle()
	c.must(missed == 1, "a reader that has missed one letter is told of %d", missed)
}

// A member's disk is from when a message was unread, and both sections have forgotten its stream since.
func TestAnOldDiskStopsAskingAboutForgottenMail(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, smallDisk/3, 4, "")
	sender, reader := c.add(""), c.add("")
	name := c.backUpUnsent(sender, reader)
	c.Run(Deadline)
	old := c.ordinary("")[0]
	old.Backup()
	c.pass(8*24, 1, []*device{sender}, []*device{reader})
	c.must(c.holders(mail.Inbox, name) == 0, "the inbox was not forgotten")
	down := c.Kill(old)
	old.RollBack()
	down.Heal()
	c.staysRead(name, 12*c.hour)
	c.traffic = &traffic{since: c.now}
	c.Run(12 * c.hour)
	for _, frames := range c.traffic.seconds {
		c.must(frames["Disowned"] == 0, "the member still asks the source")
	}
	c.settle()
}
