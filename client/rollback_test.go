package client_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/mail"
)

// backUp returns what puts every box back to how it is now.
func (w *world) backUp() (restore func()) {
	saved := map[mail.Stream]*box{}
	w.do(func() {
		for stream, b := range w.boxes {
			copied := *b
			copied.messages, copied.positions, copied.parts = slices.Clone(b.messages), slices.Clone(b.positions), maps.Clone(b.parts)
			saved[stream] = &copied
		}
	})
	return func() { w.do(func() { w.boxes = saved }) }
}

// reports gathers what a client says of rollbacks.
type reports struct {
	mu  sync.Mutex
	all []client.Rollback
}

func (r *reports) add(rollback client.Rollback) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.all = append(r.all, rollback)
}

// expect demands one report that has each of some texts, and no other.
func (r *reports) expect(w *world, texts ...string) {
	w.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.EqualFunc(r.all, texts, func(got client.Rollback, text string) bool { return strings.Contains(got.String(), text) }) {
		w.Errorf("it has reported %q, want %q", r.all, texts)
	}
}

// rolledBackSender returns a client that has receipts for three messages, and what makes its section lose the last two.
func (w *world) rolledBackSender(config client.Config) (c *client.Client, restore func()) {
	c = w.connected(config)
	w.delivered(w.send(c, "1"), time.Minute)
	restore = w.backUp()
	w.send(c, "2")
	w.delivered(w.send(c, "3"), time.Minute)
	return c, restore
}

func (w *world) arrives(s *client.Sending) {
	w.Helper()
	if _, err := s.Delivered(w.within(30 * time.Second)); err != nil {
		w.Fatalf("message %d: %v", s.Number, err)
	}
}

func (w *world) isInDoubt(s *client.Sending) {
	w.Helper()
	if _, err := s.Delivered(w.within(30 * time.Second)); !errors.Is(err, client.ErrRolledBack) || !errors.Is(err, mail.ErrConflict) {
		w.Fatalf("message %d: %v", s.Number, err)
	}
}

func (w *world) mailboxHas(texts ...string) {
	w.Helper()
	w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)), texts...)
}

func TestRollback(t *testing.T) {
	run := func(name string, test func(*world, client.Config, *reports)) {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				told := new(reports)
				test(w, client.Config{Secret: alice(), Dir: w.TempDir(), RolledBack: told.add}, told)
			})
		})
	}
	setDead := func(w *world, dead bool) {
		members := w.members(alice())
		w.do(func() {
			for _, n := range members {
				n.dead = dead
			}
		})
	}
	run("AnIdleSender", func(w *world, config client.Config, told *reports) {
		c, restore := w.rolledBackSender(config)
		for _, n := range w.members(alice())[:2] {
			w.do(func() { n.says = func(word *call.Word) bool { word.Heads = []call.Number{0}; return true } })
		}
		restore()
		w.send(c, "4")
		last := w.send(c, "5")
		w.arrives(last)
		if told.expect(w, "messages 2 to 3 "); last.Number != 5 || c.Sent(client.IdentityOf(bob())) != 5 {
			w.Errorf("the fifth has the number %d", last.Number)
		}
		w.mailboxHas("1", "4", "5")
	})
	run("ABusySender", func(w *world, config client.Config, told *reports) {
		c, restore := w.rolledBackSender(config)
		members := w.members(alice())
		calls, seen := w.sendsTo(members...), w.send(c, "4")
		for w.sendsTo(members...) == calls {
			time.Sleep(time.Millisecond)
		}
		setDead(w, true)
		time.Sleep(10 * time.Second)
		unseen := w.send(c, "5")
		time.Sleep(10 * time.Second)
		restore()
		setDead(w, false)
		w.isInDoubt(seen)
		w.arrives(unseen)
		w.arrives(w.send(c, "6"))
		told.expect(w, "messages 2 to 3 ")
		w.mailboxHas("1", "5", "6")
	})
	run("ASenderThatStartsAfterwards", func(w *world, config client.Config, told *reports) {
		c, restore := w.rolledBackSender(config)
		restore()
		for _, text := range []string{"4", "5"} {
			_ = c.Close()
			c = w.open(config)
			w.arrives(w.send(c, text))
		}
		told.expect(w, "messages 2 to 3 ")
		w.mailboxHas("1", "4", "5")
	})
	run("ASenderThatRestoresAMessage", func(w *world, config client.Config, told *reports) {
		c, restore := w.rolledBackSender(config)
		w.send(c, "4")
		_ = c.Close()
		restore()
		c = w.open(config)
		restored, next := c.Pending()[0], w.send(c, "5")
		w.isInDoubt(restored)
		w.arrives(next)
		told.expect(w, "messages 2 to 3 ")
		w.mailboxHas("1", "5")
	})
	// Two liars and two members that lag are one short of a quorum.
	run("IsNotFeignedByLessThanAQuorum", func(w *world, config client.Config, told *reports) {
		c, _ := w.rolledBackSender(config)
		for _, n := range w.members(alice())[:4] {
			w.do(func() {
				n.says = func(word *call.Word) bool { clear(word.Heads); return true }
				n.conduct = answering[call.Send](call.Refused{Reason: mail.ErrGap})
			})
		}
		w.delivered(w.send(c, "4"), time.Minute)
		told.expect(w)
		w.mailboxHas("1", "2", "3", "4")
	})
}
