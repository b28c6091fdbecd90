package sim

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// Five years are 1,825 days. By default the readers that stop in them do so in far fewer, since the cost of a run grows
// with the square of its handovers. Give more days after a change to package space. See journal/room-follows-readers.md.
var abandonedDays = flag.Int("abandoned-days", 80, "how many days stand for five years in TestRoomFollowsReaders")

// A section of the target takes a twelfth of its disk in a day. So does this one, in lettersAStep for each of a day's steps.
const (
	townDisk, townLetter    = 8 << 20, 28 << 10
	stepsADay, lettersAStep = 8, 3
)

// town is section 1, whose mailboxes are written to from section 0.
type town struct {
	*ages
	senders []*App
}

func newTown(t *testing.T) *town {
	params := Small()
	params.Silence = 100 * time.Second
	params.Renewal, params.Lifetime, params.Grace, params.Skew = 45*time.Second, time.Minute, 5*time.Second, 2*time.Second
	setup := Setup{
		Seed: 1, Params: params, Anchors: 1, Latency: 10 * time.Millisecond, Sync: time.Millisecond, DiskBytes: townDisk,
		Sections: []Section{{Prefix("0"), 5}, {Prefix("1"), 5}}, untimed: true,
	}
	hour := params.Lifetime / 6
	w := &town{ages: &ages{New(setup), t, hour, time.Duration(stream.EpochsADay) * hour}}
	for range 64 {
		w.senders = append(w.senders, w.NewApp(Prefix("0")))
	}
	w.Run(2 * time.Second)
	w.must(w.Section(w.senders[0].Address).Prefix.Len() == 1, "there is only one section")
	return w
}

func (w *town) mailbox() *App { return w.NewApp(Prefix("1")) }

// write has a letter delivered in a new stream, or returns why three members in turn have refused it.
func (w *town) write(from, to *App, size int) (err error) {
	s := from.Open(to)
	delete(w.post.byName, s.name)
	s.name.Nonce = mail.Dated(s.name.Nonce, mail.EpochAt(w.Network, w.Now()))
	w.post.byName[s.name] = s
	s.letters = append(s.letters, w.post.write(s, mail.Position{}, size))
	for refusals, end := 0, w.now+Deadline; refusals < 3 && w.now < end && s.delivered == 0; {
		err = nil
		x := from.call(pick(w.dice, w.Members(from.Address)), call.Send{Messages: []mail.Message{s.letters[0].Message}},
			func(event call.Event) {
				switch event := event.(type) {
				case call.Refused:
					err = event.Reason
				case call.Accepted:
					s.accepted = 1
				case call.Delivered:
					s.accepted, s.delivered = 1, 1
				}
			})
		w.runUntil(patience, func() bool { return err != nil || s.delivered > 0 })
		x.hangUp()
		if w.failed() {
			break
		}
		if errors.Is(err, mail.ErrMailboxFull) {
			refusals++
		}
	}
	w.must(s.delivered > 0 || s.accepted == 0 && errors.Is(err, mail.ErrMailboxFull), "%v has no receipt: %v", s, err)
	if s.delivered == 0 {
		to.incoming = to.incoming[:len(to.incoming)-1]
	}
	return err
}

func (w *town) stranger() *App { return w.NewApp(Prefix("0")) }

// read drains and acknowledges a mailbox, and demands all that has a receipt.
func (w *town) read(a *App) {
	w.t.Helper()
	ended := false
	a.startReading(&reading{acknowledges: 1, done: func(error) { ended = true }}, true)
	w.Await("a drain", 2*time.Minute, func() bool { return ended })
	a.incoming = slices.DeleteFunc(a.incoming, func(s *Stream) bool { return s.Unread() == 0 })
	w.must(len(a.incoming) == 0, "%v has not read %v", a, a.incoming)
}

// rooms returns those of the members that serve an address.
func (w *town) rooms(a *App) (rooms []call.Room) {
	for _, n := range w.Members(a.Address) {
		if status, ok := n.Status(); ok {
			rooms = append(rooms, status.Room)
		}
	}
	return rooms
}

// abandon fills a third of the open part of the inboxes with mail for a reader that has stopped, and lets days pass in which
// another reads. So mailboxes must be read every two days.
func (w *town) abandon(gone, reader *App) {
	for w.rooms(gone)[0].Unread < 2*townDisk/16+townLetter {
		w.must(w.write(w.senders[0], gone, townLetter) == nil, "mail is refused while there is room")
	}
	for range 3 {
		w.read(reader)
		w.Run(w.day)
	}
	w.must(w.write(w.stranger(), reader, 100) == nil, "a stranger cannot write to a reader")
	w.read(reader)
}

// demand has strangers write to some mailboxes, and demands that only one is idle, by the word of every member.
func (w *town) demand(when string, idle *App, read ...*App) {
	w.t.Helper()
	for _, room := range w.rooms(idle) {
		w.must(!room.IdleBefore.IsZero() && room.Refusal == "", "%s, a member's room is %+v", when, room)
	}
	for range 8 {
		for _, a := range read {
			err := w.write(w.stranger(), a, 100)
			w.must(err == nil, "%s, mail for %v is refused: %v", when, a, err)
		}
	}
	for range 3 {
		err := w.write(w.stranger(), idle, 100)
		w.must(errors.Is(err, mail.ErrNotRead), "%s, mail for an idle mailbox gets: %v", when, err)
	}
}

func TestRoomFollowsReaders(t *testing.T) {
	t.Parallel()
	attempt(t, "ForYears", func(t *testing.T) { newTown(t).live(*abandonedDays) })
	attempt(t, "ToANewMailboxAndBackToAnOldOne", func(t *testing.T) {
		w := newTown(t)
		gone, reader, newcomer := w.mailbox(), w.mailbox(), w.mailbox()
		w.abandon(gone, reader)
		w.demand("before its first read", newcomer, reader)
		patient := w.stranger().Open(newcomer)
		patient.Send(1, 100)
		w.Await("the refusal", Deadline, func() bool { return errors.Is(patient.core.Refusal(), mail.ErrNotRead) })
		newcomer.incoming = nil
		w.read(newcomer)
		newcomer.incoming = []*Stream{patient}
		w.Await("the receipt", Deadline, func() bool { return patient.Pending() == 0 })
		w.demand("after its first read", gone, reader, newcomer)
		w.read(gone)
		w.Run(3 * time.Second)
		w.must(w.write(w.stranger(), gone, townLetter) == nil, "mail is refused for a reader that is back")
	})
	attempt(t, "ThroughRestartsAndNewMembers", func(t *testing.T) {
		w := newTown(t)
		gone, reader := w.mailbox(), w.mailbox()
		w.abandon(gone, reader)
		founders := w.Members(gone.Address)
		w.Kill(founders...).For(time.Second)
		w.Run(2 * w.hour)
		w.demand("after a restart", gone, reader)
		for _, n := range founders {
			joiner := w.JoinUnder(Prefix("1"))
			w.Await("a seat", w.day, func() bool { return slices.Contains(w.Members(gone.Address), joiner) })
			w.Run(2 * w.hour)
			if !n.anchor {
				n.Leave()
			}
		}
		w.Run(2 * w.hour)
		w.demand("with new members", gone, reader)
	})
	attempt(t, "ThroughASplit", func(t *testing.T) {
		w := newTown(t)
		gone, reader := w.NewApp(Prefix("10")), w.NewApp(Prefix("10"))
		w.abandon(gone, reader)
		for range 5 {
			w.JoinUnder(Prefix("10"))
			w.JoinUnder(Prefix("11"))
		}
		w.Await("a split", w.day, func() bool { return w.Section(gone.Address).Prefix.Len() == 2 })
		w.Run(6 * w.hour)
		w.must(w.write(w.stranger(), reader, 100) == nil, "a letter is refused") // Its receipt tells of the room.
		w.demand("after a split", gone, reader)
	})
}

// live runs the target's load. A twentieth of the mail is for mailboxes that nobody reads, and half of that is for a
// new one each time. Besides, half of the readers stop for good in each of five years, and are still written to.
func (w *town) live(days int) {
	const readers, stops = 16, 5 * 16 / 2
	var active, stopped []*App
	for range readers {
		active = append(active, w.mailbox())
	}
	unread, sent, refused := []*App{w.mailbox()}, 0, 0
	write := func(to *App, read bool) {
		err := w.write(pick(w.dice, w.senders), to, townLetter)
		w.must(err == nil || !read && errors.Is(err, mail.ErrNotRead), "letter %d: %v; %+v", sent, err, w.rooms(to)[0])
		if sent++; err != nil {
			refused++
		}
	}
	for day := range days {
		if len(stopped) < stops*(day+1)/days {
			i := w.dice.IntN(readers)
			stopped, active[i] = append(stopped, active[i]), w.mailbox()
			w.read(active[i])
		}
		for step := range stepsADay {
			end := w.now + w.day/stepsADay
			written := slices.Concat(active, stopped[max(len(stopped)-2, 0):])
			for range lettersAStep {
				switch i := w.dice.IntN(readers); {
				case w.dice.chance(1.0 / 40):
					unread = append(unread, w.mailbox())
					write(unread[len(unread)-1], false)
				case w.dice.chance(1.0 / 40):
					write(pick(w.dice, unread), false)
				default:
					write(written[i], true)
					if readers+i < len(written) {
						write(written[readers+i], false)
					}
				}
			}
			for i := step; i < readers; i += stepsADay {
				w.read(active[i])
			}
			w.Run(max(end-w.now, 0))
		}
		if room := w.rooms(active[0])[0]; (day+1)%(days/10) == 0 {
			w.t.Logf("day %d, year %.1f: %d KiB unread, %d used of %d; %d of %d letters refused", day+1,
				float64(len(stopped))/(stops/5), room.Unread>>10, room.Inboxes.Used>>10, room.Inboxes.Limit>>10, refused, sent)
		}
	}
	w.must(w.write(w.stranger(), active[0], townLetter) == nil, "a stranger cannot write to a reader")
	for _, a := range slices.Concat(unread, stopped) {
		if len(a.incoming) > 0 {
			w.read(a)
		}
	}
}
