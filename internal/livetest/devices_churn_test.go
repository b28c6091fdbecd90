package livetest

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// follow has a device read and acknowledge one sender's letters, up to a number. It must miss none after another.
func follow(ctx context.Context, device *client.Client, owedAfter uint64, last *atomic.Uint64) error {
	for letter, err := range device.Receive(ctx) {
		if err != nil {
			return err
		}
		number := letter.Message.Number()
		if number > owedAfter+1 {
			return fmt.Errorf("device %v is owed all after letter %d, and gets %d", device.DeviceKey(), owedAfter, number)
		}
		owedAfter = max(owedAfter, number)
		if err := device.Ack(letter); err != nil || number >= last.Load() {
			return err
		}
	}
	return nil
}

// One device reads all the time, while others are added and removed, and members of its section are killed in turn.
func devicesComeAndGo(l *live) {
	bob := l.name("bob", "11")
	phone, sender, members := l.open(client.Config{Secret: bob}), l.open(client.Config{Secret: secretIn("01")}), l.members(bob)
	l.check(phone.Enrol(l.ctx))
	var sent, last atomic.Uint64
	last.Store(1 << 62)
	group, ctx := errgroup.WithContext(l.ctx)
	group.Go(func() error { return follow(ctx, phone, 0, &last) })
	group.Go(func() error {
		for ; sent.Load() < last.Load(); time.Sleep(5 * time.Millisecond) {
			if ctx.Err() == nil && len(sender.Pending()) >= mail.Window {
				continue // What piled up during an outage could rightly fill the small mailbox.
			}
			sent.Add(1)
			if _, err := sender.Send(ctx, client.IdentityOf(bob), nil); err != nil {
				return err
			}
		}
		return nil
	})
	for round := range 6 {
		l.heal() // A member that has yet to catch up rightly waits for two that are dead, and leaves no quorum.
		restart, guest := l.stop(members[round:][:2]), l.open(client.Config{Secret: bob})
		l.check(guest.AddDevice(ctx, guest.DeviceKey(), "guest"))
		for joining := true; joining; time.Sleep(50 * time.Millisecond) {
			devices, err := guest.Devices(ctx)
			l.check(err)
			joining = slices.ContainsFunc(devices, func(d mail.ListedDevice) bool { return d.Joining })
		}
		owedAfter, enough := sent.Load(), new(atomic.Uint64)
		enough.Store(owedAfter + 100)
		if round%3 == 1 {
			l.stop(members[round+2:][:1])() // The section has no quorum until one of the three has caught up.
		}
		restart()
		l.check(follow(ctx, guest, owedAfter, enough))
		l.check(guest.RemoveDevice(ctx, guest.DeviceKey()))
		l.check(guest.Close())
	}
	last.Store(sent.Load() + 10)
	l.check(group.Wait())
	l.check(phone.Flush(l.ctx))
	l.listed("bob", "no mail is waiting\n")
}
