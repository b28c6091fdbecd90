package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternet/lanternet/internal/daemon/store"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// buggy is a parrot that panics on a frame that ends in "poison", after it has stored that and queued its answers.
// After "slow poison" it panics only at the end of the turn. To "list" it answers with what it has stored.
type buggy struct {
	parrot
	doomed bool
}

func (b *buggy) Step(now time.Time, in core.Input) {
	frame, _ := in.(core.Frame)
	if c, ok := in.(core.Call); ok && c.Request == (call.History{}) {
		panic("a bug")
	}
	if string(frame.Data) == "list" {
		var keys []string
		b.store.Scan([]byte("a"), []byte("z"), func(key, _ []byte) bool { keys = append(keys, string(key)); return true })
		b.send(quorum.PublicKey{}, fmt.Sprint(keys), false)
		return
	}
	b.parrot.Step(now, in)
	if string(frame.Data) == "slow poison" {
		b.doomed = true
	} else if string(frame.Data) == "poison" || slices.Equal(frame.Data, poisonedPacket) {
		b.store.Delete([]byte("before"))
		panic("a bug")
	}
}

func (b *buggy) Flush(now time.Time) core.Effects {
	if b.doomed {
		panic("a bug")
	}
	return b.parrot.Flush(now)
}

var poisonedPacket = peer.Encode(&peer.Packet{Cargo: peer.Cargo{Body: []byte("poison")}})

func TestAFrameThatCausesAPanicNeitherEndsTheNodeNorLeavesATrace(t *testing.T) {
	disk, dir := vfs.NewMem(), Dir(t.TempDir())
	for _, start := range []string{"the first", "the next"} {
		r := &rig{out: make(chan string, 100), leave: make(chan struct{}), result: make(chan error, 1)}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		receiver, made := make(chan transport.Receiver, 1), make(chan bool, 10)
		go func() {
			r.result <- Run(t.Context(), Config{Dir: dir, Network: testNetwork(t, "test"), Peers: listener, Leave: r.leave, Seams: Seams{
				FS: disk, Sender: func(transport.Sender) transport.Sender { return r },
				Receiver: func(in transport.Receiver) transport.Receiver { receiver <- in; return in },
				Machine: func(_ core.Config, store kv.Store, _ time.Time) (core.Machine, error) {
					made <- true
					store.Delete([]byte("left"))
					return &buggy{parrot: parrot{self: quorum.PublicKey{1}, store: store}}, nil
				},
			}})
		}()
		r.in = next(t, receiver)
		next(t, made)
		if start == "the first" {
			r.say("before")
			// A quick sync may overtake the frame that does not wait for it.
			if a, b := next(t, r.out), next(t, r.out); min(a, b) != "heard before" || max(a, b) != "kept before" {
				t.Fatalf("got %q and %q", a, b)
			}
			r.in.Receive(quorum.PublicKey{6}, []byte("poison"), time.Now(), 0)
			next(t, made)
			r.in.Receive(quorum.PublicKey{6}, []byte("more"), time.Now(), 0)
		}
		r.say("list")
		r.expect(t, "[before]")
		close(r.leave)
		must(t, next(t, r.result))
	}
}

// shielded is a shield on a real store, with the test for its driver.
type shielded struct {
	*shield
	now  time.Time
	made int
}

var member, fellow = quorum.PublicKey{1}, quorum.PublicKey{2}

func newShielded(t *testing.T, machine func(store kv.Store, now time.Time, wary bool) (core.Machine, error)) *shielded {
	disk, err := store.Open("store", vfs.NewMem())
	must(t, err)
	t.Cleanup(func() { must(t, disk.Close()) })
	s := &shielded{now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
	s.shield = &shield{
		self: quorum.PublicKey{255}, disk: disk, log: slog.New(slog.DiscardHandler),
		near: func(key quorum.PublicKey) bool { return key == member || key == fellow },
		make: func(now time.Time, wary bool) (core.Machine, error) {
			if s.made++; machine != nil {
				return machine(disk, now, wary)
			}
			return &buggy{parrot: parrot{store: disk}}, nil
		},
	}
	return s
}

func (s *shielded) turn(inputs ...core.Input) core.Effects {
	s.now = s.now.Add(time.Second)
	for _, in := range inputs {
		s.Step(s.now, in)
	}
	defer s.disk.Commit()
	return s.Flush(s.now)
}

func (s *shielded) hears(from quorum.PublicKey, host quota.Host, data []byte) bool {
	return len(s.turn(core.Frame{From: from, Host: host, Data: data}).Sends) > 0
}

func TestWhoeverCausesAPanicIsShutOutForAWhile(t *testing.T) {
	here, there, ping := quota.HostOf("192.0.2.1:1"), quota.HostOf("192.0.2.2:1"), peer.Encode(new(peer.Ping))
	begin := func(t *testing.T) *shielded {
		s := newShielded(t, nil)
		must(t, s.start(s.now))
		return s
	}
	t.Run("a stranger, under all its keys", func(t *testing.T) {
		s := begin(t)
		for key := range byte(10) {
			s.hears(quorum.PublicKey{9, key}, here, []byte("poison"))
		}
		if s.made != 2 || !s.hears(member, here, ping) || !s.hears(quorum.PublicKey{8}, there, ping) {
			t.Errorf("%d machines were made, or others are shut out too", s.made)
		}
		if s.now = s.now.Add(strangerBar); !s.hears(quorum.PublicKey{9}, here, ping) {
			t.Error("it is shut out for good")
		}
	})
	t.Run("one whose frame strikes at the end of the turn", func(t *testing.T) {
		s := begin(t)
		for range 10 {
			s.hears(member, here, []byte("slow poison"))
		}
		if s.made != 3 || !s.hears(fellow, here, ping) {
			t.Errorf("%d machines were made, or others are shut out too", s.made)
		}
	})
	t.Run("a relay, at first only for what it relays", func(t *testing.T) {
		s := begin(t)
		s.hears(member, here, poisonedPacket)
		if s.hears(member, here, poisonedPacket) || s.made != 2 || !s.hears(member, here, slices.Concat(poisonedPacket, ping)) {
			t.Errorf("%d machines were made, or its own messages are lost", s.made)
		}
	})
	t.Run("a client, and all open calls end", func(t *testing.T) {
		s := begin(t)
		s.turn(core.Call{ID: 1, Host: there, Request: call.Inspect{}})
		replies := s.turn(core.Call{ID: 2, Host: here, Request: call.History{}}).Replies
		replies = append(replies, s.turn(core.Call{ID: 3, Host: here, Request: call.History{}}).Replies...)
		for _, reply := range replies {
			if !reply.Last || !errors.Is(reply.Event.(call.Refused).Reason, mail.ErrUnavailable) {
				t.Errorf("%+v", reply)
			}
		}
		if len(replies) != 3 || s.made != 2 {
			t.Errorf("%d calls have ended, and %d machines were made", len(replies), s.made)
		}
	})
	t.Run("a notice to leave is not forgotten", func(t *testing.T) {
		if s := begin(t); !s.turn(core.Leave{}, core.Frame{From: member, Data: []byte("poison")}).Left {
			t.Error("the new machine stays")
		}
	})
}

// The real machine is made to panic at every start for as long as the store has some record.
func TestAPoisonedRecordDoesNotKeepANodeDown(t *testing.T) {
	network := testNetwork(t, "test")
	for name, table := range map[string]byte{"a move": kv.Moves, "a message": kv.Bodies} {
		t.Run(name, func(t *testing.T) {
			poison := kv.Key(table, make([]byte, 32))
			s := newShielded(t, func(store kv.Store, now time.Time, wary bool) (core.Machine, error) {
				machine, err := core.New(core.Config{Network: network, Secret: quorum.NewSecret([32]byte{7}), Wary: wary}, store, now)
				if _, poisoned := store.Get(poison); poisoned {
					panic("a bug")
				}
				return machine, err
			})
			s.disk.Put(poison, []byte("poison"))
			must(t, s.disk.Commit())
			must(t, s.start(s.now))
			for range 100 {
				s.turn()
			}
			var err error
			if refused, ok := s.turn(core.Call{ID: 1, Request: call.Inspect{}}).Replies[0].Event.(call.Refused); ok {
				err = refused.Reason
			}
			if _, kept := s.disk.Get(poison); table != kv.Bodies {
				must(t, err)
			} else if knownbug.Expect(t, "EG2", "met a bug", err); !kept || s.made > 20 {
				t.Errorf("after %d machines the message is kept: %v", s.made, kept)
			}
		})
	}
}
