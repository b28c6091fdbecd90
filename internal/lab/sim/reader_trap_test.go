package sim

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/mail"
)

// readerTrap is a member that may answer a reader in its own way. It is honest in all else.
type readerTrap struct {
	core.Machine
	answer func(call.ID, call.Read) bool
}

func (r *readerTrap) Step(now time.Time, in core.Input) {
	if c, ok := in.(core.Call); ok {
		if read, ok := c.Request.(call.Read); ok && r.answer(c.ID, read) {
			return
		}
	}
	r.Machine.Step(now, in)
}

// feeder serves a reader an accomplice's messages, one at a time, with the certificate that the accomplice's section gives for each.
type feeder struct {
	w      *World
	node   *Node
	stream *Stream
	every  time.Duration
	next   int
}

func (f *feeder) feed(id call.ID) {
	w := f.w
	if f.node.calls[id] == nil || f.next == len(f.stream.letters) {
		return
	}
	l, key := f.stream.letters[f.next], w.Section(f.stream.from.Address)
	f.next++
	a := mail.Attestation{Claim: mail.Claim{Box: mail.Outbox, Stream: f.stream.name, Position: l.position}, Key: key.Ref}
	for seat, n := range w.ledger.members(key.Key) {
		a.Certificate.Signers = a.Certificate.Signers.With(seat)
		a.Certificate.Signatures = append(a.Certificate.Signatures, w.Network.Sign(n.secret, a.Digest(w.Network)))
	}
	f.node.reply(call.Reply{Call: id, Event: call.Mail{Runs: []call.Run{{Messages: []mail.Message{l.Message}, Attestation: a}}}})
	w.after(f.every, func() { f.feed(id) })
}

// trapReader makes the first of some members that a reader turns to a feeder.
func trapReader(w *World, members []*Node, f *feeder) {
	for _, n := range members {
		n.machine = &readerTrap{n.machine, func(id call.ID, read call.Read) bool {
			if f.node == nil {
				f.node, n.hostile = n, true
			}
			if f.node == n && !read.Salvage {
				w.after(0, func() { f.feed(id) })
			}
			return f.node == n
		}}
	}
}

// Twelve of 25 are gone, and the rest have sealed. One of those gives the reader a message of an accomplice every 20 s.
func TestAMemberCannotPutOffASalvage(t *testing.T) {
	t.Parallel()
	script := func(hostile bool) func(*testing.T) {
		return func(t *testing.T) {
			w, s := losses["sealed"](t)
			junk := w.NewApp(Prefix("0")).Open(s.to)
			junk.Send(100, 100)
			if w.Run(5 * time.Second); hostile {
				var survivors []*Node
				for _, n := range w.ordinary("1") {
					if n.Up() {
						survivors = append(survivors, n)
					}
				}
				trapReader(w, survivors, &feeder{w: w, stream: junk, every: 20 * time.Second})
			}
			began := w.now
			s.to.startReading(&reading{salvage: true}, true)
			w.runUntil(20*time.Minute, func() bool { return max(s.read, s.salvaged) == 50 })
			if t.Log((w.now - began).Round(time.Second)); max(s.read, s.salvaged) < 50 || w.failed() {
				t.Errorf("after 20 minutes the reader has %d of the 50 messages with receipts, and %d of the accomplice's; the checks say %v", max(s.read, s.salvaged), junk.read, w.violation)
			}
		}
	}
	attempt(t, "control", script(false))
	attempt(t, "one hostile member", script(true))
}

// The section is whole. The member that the reader asks first serves only an accomplice's mail, at 40 KB a second.
func TestAMemberCannotKeepAReaderToItself(t *testing.T) {
	t.Parallel()
	script := func(size int, drain bool) func(*testing.T) {
		return func(t *testing.T) {
			w, s := sectionsOf25(1, 50, "0", "1", "0", "1")
			junk := w.NewApp(Prefix("0")).Open(s.to)
			junk.Send(200, size)
			w.Await("the accomplice's receipts", time.Minute, func() bool { return junk.Pending() == 0 })
			trapReader(w, w.Members(s.to.Address), &feeder{w: w, stream: junk, every: 800 * time.Millisecond})
			began := w.now
			s.to.startReading(&reading{salvage: true}, drain) // as `lanternet recv` does
			w.runUntil(2*time.Minute, func() bool { return s.Unread() == 0 })
			if t.Log((w.now - began).Round(time.Second)); s.Unread() > 0 || s.salvaged > 0 || w.failed() {
				t.Errorf("after two minutes the reader has %d of the 50 messages with receipts, and %d of the accomplice's; the checks say %v", s.read, junk.read, w.violation)
			}
		}
	}
	attempt(t, "control", script(100, true))
	attempt(t, "a drain", script(32<<10, true))
	attempt(t, "a reader that follows", script(32<<10, false))
}

// Twelve of 25 are gone, and eight never had the mail. One of the other five says that there is none.
func TestAReaderThatFollowsSalvagesWhatFewHold(t *testing.T) {
	t.Parallel()
	script := func(hostile bool) func(*testing.T) {
		return func(t *testing.T) {
			w, s := losses["five of thirteen hold it"](t)
			if liar := w.ordinary("1")[20]; hostile {
				liar.hostile = true
				liar.machine = &readerTrap{liar.machine, func(id call.ID, _ call.Read) bool {
					w.after(0, func() { liar.reply(call.Reply{Call: id, Event: call.CaughtUp{Serving: w.Section(s.to.Address).Ref}}) })
					return true
				}}
			}
			began := w.now
			s.to.startReading(&reading{salvage: true}, false)
			w.runUntil(10*time.Minute, func() bool { return max(s.read, s.salvaged) == 50 })
			if t.Log((w.now - began).Round(time.Second)); max(s.read, s.salvaged) < 50 || w.failed() {
				t.Errorf("after ten minutes the reader has %d of the 50 messages with receipts; the checks say %v", max(s.read, s.salvaged), w.violation)
			}
		}
	}
	attempt(t, "control", script(false))
	attempt(t, "one hostile member", script(true))
}
