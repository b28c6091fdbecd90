package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var clockSeeds = flag.Uint64("clock-seeds", 2, "the seeds of TestBusyClientsWithWrongClocksKeepTheirOrder")

// understaters serve each letter with the lowest rank that any of them has seen it with, and may keep receipts back.
type understaters struct {
	w      *World
	lowest map[quorum.Hash]mail.Message
	muted  mail.Stream
	// keeps has each message kept from the section, and served in place of any other signature.
	keeps bool
	kept  map[quorum.Hash]mail.Message
}

type understater struct {
	core.Machine
	*understaters
}

// understate makes every running node one. A client must take nothing on a member's word.
func (c *crowd) understate() *understaters {
	all := &understaters{w: c.World, lowest: map[quorum.Hash]mail.Message{}, kept: map[quorum.Hash]mail.Message{}}
	for _, n := range c.Nodes() {
		n.machine = understater{n.machine, all}
	}
	return all
}

// mute keeps a stream's receipts from its sender for a while.
func (u *understaters) mute(l *life, to *device, span time.Duration) {
	if o := l.streams[to.address]; o != nil {
		u.muted = o.core.Name()
		u.w.after(span, func() { u.muted = mail.Stream{} })
	}
}

func (u understater) Step(now time.Time, in core.Input) {
	c, _ := in.(core.Call)
	send, _ := c.Request.(call.Send)
	for _, m := range send.Messages {
		hash := m.Position(u.w.Network).Hash
		if old, seen := u.lowest[hash]; !seen || m.Rank < old.Rank {
			u.lowest[hash] = m
		}
		if u.keeps {
			u.kept[hash] = m
		}
	}
	if !u.keeps || len(send.Messages) == 0 {
		u.Machine.Step(now, in)
	}
}

func (u understater) Flush(now time.Time) core.Effects {
	effects := u.Machine.Flush(now)
	effects.Replies = slices.DeleteFunc(effects.Replies, func(reply call.Reply) bool {
		delivered, ok := reply.Event.(call.Delivered)
		return ok && delivered.Attestation.Stream == u.muted
	})
	for i, reply := range effects.Replies {
		served, ok := reply.Event.(call.Mail)
		if !ok {
			continue
		}
		served.Runs = slices.Clone(served.Runs)
		for j := range served.Runs {
			messages := slices.Clone(served.Runs[j].Messages)
			for k := range messages {
				hash := messages[k].Position(u.w.Network).Hash
				for _, seen := range []map[quorum.Hash]mail.Message{u.lowest, u.kept} {
					if other, ok := seen[hash]; ok {
						messages[k].Rank, messages[k].Signature = other.Rank, other.Signature
					}
				}
			}
			served.Runs[j].Messages = messages
		}
		effects.Replies[i].Event = served
	}
	return effects
}

// clocks returns the devices of a sender whose clocks are ahead by some times, and a reader in the other section.
func (c *crowd) clocks(leads ...time.Duration) (senders []*device, reader *device) {
	sender, far := c.people.add(len(leads)), "0"
	if Prefix(far).Contains(sender.address) {
		far = "1"
	}
	for i, d := range sender.devices {
		d.lead = leads[i]
	}
	return sender.devices, c.add(far)
}

// awaitReceipts demands them before anyone reads. A note that a kill has kept from the disk needs none.
func (c *crowd) awaitReceipts() {
	c.Run(10 * time.Millisecond)
	for _, p := range c.people.all {
		c.people.demand(p.devices, (*device).unreceipted)
	}
}

// The faster clock's letter has its receipt between a guess and the guess that follows it.
func TestAFollowerIsReadAfterWhatHadAReceiptBeforeIt(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 0, 5, "0", "1")
	devices, reader := c.clocks(0, time.Minute)
	slow, fast := devices[0].life, devices[1].life
	liars := c.understate()
	c.Run(time.Second)
	slow.write(reader.person, 100)
	liars.mute(slow, reader, 3*time.Second)
	c.Run(time.Second)
	fast.write(reader.person, 100)
	c.Await("its receipt", time.Second, func() bool { return fast.unreceipted() == "" })
	for range 3 {
		slow.write(reader.person, 100)
	}
	c.awaitReceipts()
	fast.write(reader.person, 100)
	c.awaitReceipts()
	c.settle()
}

// A client wakes from a snapshot that was taken before its first guess was lifted, and goes on guessing.
func TestAGuessThatACopysLiftLeavesOutWaitsForItsReader(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 0, 5, "0", "1")
	devices, reader := c.clocks(0, time.Minute)
	slow, fast := devices[0], devices[1].life
	c.understate()
	fast.write(reader.person, 100)
	c.awaitReceipts()
	slow.life.write(reader.person, 100)
	c.Run(2 * time.Millisecond)
	slow.life.sync(len(slow.life.unsynced))
	snapshot := slow.dir.clone()
	c.awaitReceipts()
	fast.write(reader.person, 100)
	c.awaitReceipts()
	slow.restart("woken from a snapshot", snapshot, true)
	slow.life.write(reader.person, 100)
	c.Run(10 * time.Second)
	c.must(!c.people.notes[3].accepted, "the guess has passed")
	c.settle()
}

func TestBusyClientsWithWrongClocksKeepTheirOrder(t *testing.T) {
	t.Parallel()
	for seed := range *clockSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t, 0, 5, "0", "1")
			for range seed {
				c.dice.Uint64()
			}
			devices, reader := c.clocks(0, 300*time.Millisecond, time.Minute)
			liars := c.understate()
			for range 40 {
				d := pick(c.dice, devices)
				for range 1 + c.dice.IntN(5) {
					c.after(c.dice.between(0, time.Second), func() { d.life.write(reader.person, 100) })
				}
				switch c.dice.IntN(12) {
				case 0, 1, 2: // a stream that has a lift guesses no more
					c.after(c.dice.between(0, 2*time.Second), func() { d.restart("killed", d.dir, false) })
				case 3:
					c.after(c.dice.between(0, 3*time.Second), c.Partition(c.Members(reader.address)...).Heal)
				case 4, 5, 6:
					c.after(c.dice.between(0, time.Second), func() { liars.mute(d.life, reader, 2*time.Second) })
				case 7:
					c.after(time.Second, c.Pause(pick(c.dice, c.Members(d.address))).Heal)
				}
				c.Run(c.dice.between(0, 3*time.Second))
			}
			c.Run(3 * time.Second)
			c.awaitReceipts()
			c.settle()
		})
	}
}

// The reader's section loses a stream's first letter, so the lifted guesses behind that go into a sequel.
func TestASequelsReaderTakesNoBareGuess(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 0, 5, "0", "1")
	devices, reader := c.clocks(0, time.Minute)
	slow, fast, far := devices[0].life, devices[1].life, c.Members(reader.address)
	for _, n := range far {
		n.Backup()
	}
	slow.write(reader.person, 100)
	c.awaitReceipts()
	down := c.Kill(far...)
	for _, n := range far {
		n.RollBack()
		n.forgot = -1
	}
	down.Heal()
	c.Run(10 * time.Second)
	c.understate()
	fast.write(reader.person, 100)
	c.awaitReceipts()
	slow.write(reader.person, 100)
	slow.write(reader.person, 100)
	c.Await("the sequel", 5*time.Minute, func() bool { return slow.unreceipted() == "" })
	reader.acked[c.people.notes[0]] = true // so that the others need not follow it
	drain := reader.life.peruse(true, 1, 0)
	c.Await("the drain", Deadline, func() bool { return drain.over })
	c.must(!c.failed() && !slices.ContainsFunc(c.people.notes, reader.life.lacks), "%v", c.Result().Violation)
}

// repeat has a device sign another client's notes again, as client.Original does with a letter's parts.
func (l *life) repeat(parts []clientcore.Signed) {
	var notes []*note
	known := clientcore.Repeated{Rank: parts[0].Message.Rank, Guessed: true}
	for i := range parts {
		rank := mail.RankAt(time.Time{}) | 1
		if i == 0 {
			rank = mail.Unranked
		}
		parts[i].Message.SetRank(l.w.Network, l.secret, rank)
		notes = append(notes, l.w.people.noteIn(&parts[i].Message))
	}
	o := l.open(l.machine.RestoreSigned(&l.identity, parts, known, l.w.Now()))
	o.queue, o.restored = notes, true
	l.queueTurn()
}

// A client wakes from before its lift, and guesses. A liar has that guess when a third client repeats the letter.
func TestARepeatBehindALift(t *testing.T) {
	t.Parallel()
	for name, letter := range map[string]struct {
		parts   int
		allRead bool
	}{
		"FollowsUnreadMail": {1, false}, "FollowsUnreadMailInParts": {3, false}, "GoesIfAllIsRead": {1, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t, 0, 5, "0", "1")
			devices, reader := c.clocks(0, time.Minute, 0)
			slow, fast, third := devices[0], devices[1].life, devices[2].life
			c.understate()
			fast.write(reader.person, 100)
			c.awaitReceipts()
			slow.life.write(reader.person, 100)
			c.Run(2 * time.Millisecond)
			slow.life.sync(len(slow.life.unsynced))
			snapshot := slow.dir.clone()
			c.awaitReceipts()
			fast.write(reader.person, 100)
			c.awaitReceipts()
			if letter.allRead {
				reader.life.peruse(false, 1, 0)
				c.Run(time.Second)
			}
			slow.restart("woken from a snapshot", snapshot, true)
			for range letter.parts {
				slow.life.write(reader.person, 100)
			}
			c.Run(500 * time.Millisecond)
			pending := slices.Clone(slow.life.streams[reader.address].core.Pending())
			c.must(len(pending) == letter.parts && mail.IsGuess(pending[0].Message.Rank), "it has no guess waiting")
			third.repeat(pending)
			if c.Run(10 * time.Second); letter.allRead {
				c.awaitReceipts()
			}
			c.settle()
		})
	}
}

// A member keeps the only signature of a client with a fast clock, which is then lost. Another repeats the letter.
func TestARepeatedLetterIsReadBeforeLaterMail(t *testing.T) {
	t.Parallel()
	for name, earlier := range map[string]int{"TheRecipientsFirst": 0, "AfterOtherMail": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t, 0, 5, "0", "1")
			devices, reader := c.clocks(time.Minute, 0, 0)
			fast, repeater, third := devices[0], devices[1].life, devices[2].life
			liars := c.understate()
			for range earlier {
				third.write(reader.person, 100)
				c.awaitReceipts()
			}
			empty := fast.dir.clone()
			liars.keeps = true
			fast.life.write(reader.person, 100)
			c.Await("its signature", time.Second, func() bool { return len(liars.kept) > 0 })
			pending := fast.life.streams[reader.address].core.Pending()
			fast.restart("lost", empty, false)
			c.Run(time.Second)
			liars.keeps = false
			repeater.repeat(pending)
			c.awaitReceipts()
			third.write(reader.person, 100)
			c.awaitReceipts()
			c.settle()
		})
	}
}

// Senders that never send again do not guess, so this is the guess of one that is lost as soon as it is accepted.
// A faster clock then outranks it, and its section loses a member and changes keys, while the reader's is cut off.
func TestAnAcceptedGuessArrivesWithoutItsSender(t *testing.T) {
	t.Parallel()
	for seat := range 5 {
		t.Run(fmt.Sprint(seat), func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t, 0, 5, "0", "1")
			devices, reader := c.clocks(0, time.Minute)
			slow, fast, empty := devices[0], devices[1].life, devices[0].dir.clone()
			fast.write(reader.person, 100)
			c.awaitReceipts()
			slow.lead = time.Minute + time.Second
			cut := c.Partition(c.Members(reader.address)...)
			for range 3 {
				slow.life.write(reader.person, 100)
			}
			c.must(mail.IsGuess(slow.life.streams[reader.address].core.Last().Message.Rank), "it has not guessed")
			c.Await("the acceptance", Deadline, func() bool { return c.people.notes[3].accepted })
			slow.restart("lost", empty, false)
			devices[1].lead = 2 * time.Minute
			fast.write(reader.person, 100)
			key := c.Section(slow.address).Ref
			c.Run(5 * time.Second)
			down := c.Kill(c.Members(slow.address)[seat])
			c.Await("a handover", 5*time.Minute, func() bool { return c.Section(slow.address).Ref != key })
			cut.Heal()
			drain := func() bool { return !slices.ContainsFunc(c.people.notes, reader.life.lacks) }
			reader.life.peruse(false, 1, 0)
			c.Await("all the mail", Deadline, drain)
			down.Heal()
			c.settle()
		})
	}
}
