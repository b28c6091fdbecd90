package record

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/slow"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/quorum"
)

// Eight members are down while a message is delivered. Then some of its 17 holders lose their disks, and the others are slow for a while.
func TestDeliveredMailSurvivesAMinorityThatComesBackWithoutIt(t *testing.T) {
	slow.BesideIfRoom(t)
	for _, c := range []struct {
		name string
		lose int
		how  func(*fleet, ...*peer)
	}{
		{"control: 8 empty stores", 8, (*fleet).wipe},
		{"9 empty stores", 9, (*fleet).wipe},
		{"9 old stores", 9, (*fleet).rollBack},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 25, realParams())
			to := f.identity("bob", "*")
			absent, losers, slow := f.peers[:8], f.peers[8:8+c.lose], f.peers[17:]
			f.backUp(losers...)
			f.kill(absent[1:]...)
			sender := f.open(client.Config{})
			f.check(sender.Connect(f.within(patience)))
			f.kill(absent[0])
			f.deliver(sender, to, "delivered")
			f.check(sender.Close())
			f.kill(losers...)
			c.how(f, losers...)
			f.signal(syscall.SIGSTOP, slow...)
			f.start(slices.Concat(absent, losers)...)
			f.say("not ready after 15 s: %v", f.unready(15*time.Second, slices.Concat(absent, losers)...))
			got, err := f.peek(to)
			var wrong error
			if f.say("while %d holders are paused, a drain gives %q and the error %v", len(slow), got, err); err == nil && len(got) == 0 {
				wrong = errors.New("a complete drain lacks a message that has a receipt")
			}
			if err == nil {
				time.Sleep(60 * time.Second)
			}
			f.signal(syscall.SIGCONT, slow...)
			f.mustBeReady(f.peers...)
			time.Sleep(10 * time.Second)
			f.say("all are ready, under key %d", f.statuses(f.peers[0])[f.peers[0]].Ref.Generation)
			if wrong = errors.Join(wrong, f.compare(to, "delivered")); wrong != nil {
				t.Error(wrong)
			}
		})
	}
}

// Just under half of some sections follow operating.md's advice for a corrupt store. They keep their keys and endpoints.
func TestASectionGoesOnWhenAMinorityComesBackWithEmptyStores(t *testing.T) {
	long(t) // A hundred nodes need cores of their own.
	small := realParams()
	small.MinSeats, small.SplitSeats, small.MaxSeats = 4, 6, 8
	for _, c := range []struct {
		name     string
		nodes    int
		params   chain.Params
		sections []string
		how      func(*fleet, ...*peer)
	}{
		{"control: 3 of 7 keep their stores", 56, small, []string{"001", "010", "100", "111"}, func(*fleet, ...*peer) {}},
		{"3 of 7", 56, small, []string{"001", "010", "100", "111"}, (*fleet).wipe},
		{"12 of 25", 100, realParams(), []string{"01", "10", "11"}, (*fleet).wipe},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newFleet(t, c.nodes, c.params)
			f.identity("me", "000")
			var losers []*peer
			mailboxes := map[string]*quorum.Secret{}
			for _, section := range c.sections {
				mailboxes[section] = f.identity(section, section)
				f.succeed("send", section, "delivered")
				members, seats := f.section(client.IdentityOf(mailboxes[section]).Address())
				losers = append(losers, members[:(seats-1)/2]...)
			}
			f.kill(losers...)
			c.how(f, losers...)
			for _, section := range c.sections {
				f.succeed("send", section, "accepted", "--accepted")
			}
			f.start(losers...)
			f.say("not ready: %v", f.unready(patience/2, f.peers...))
			time.Sleep(deadline)
			var readers sync.WaitGroup
			for section, to := range mailboxes {
				readers.Go(func() {
					if got, err := f.peek(to); err != nil || !slices.Equal(got, []string{"delivered", "accepted"}) {
						t.Errorf("with every process running, section %s has %q, and the drain's error is %v", section, got, err)
					}
				})
			}
			readers.Wait()
		})
	}
}
