package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

// fewUsers returns a quiet network of one section, with so many users that have no device yet.
func fewUsers(seed uint64, count int) *users {
	w := New(Setup{
		Seed: seed, Params: Small(), Sections: []Section{{Nodes: 5}}, Anchors: 1,
		Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Resend: true, Options: Options{Ranked: true},
	})
	us := &users{w: w, dice: newDice(seed, 8)}
	for range count {
		us.add()
	}
	return us
}

// A first reader that meets a rival withdraws its rule. The addition may come at any moment of that.
func TestADeviceThatIsAddedWhileItRacesARivalStaysListed(t *testing.T) {
	t.Parallel()
	for at := time.Duration(0); at < time.Second; at += 40 * time.Millisecond {
		us := fewUsers(1, 1)
		added, rival := us.all[0].addDevice(), us.all[0].addDevice()
		added.session.do(added.session.enrol)
		rival.session.do(rival.session.enrol)
		us.w.Run(at)
		added.session.do(added.session.addDevice)
		for range 20 {
			us.w.Run(200 * time.Millisecond)
			added.session.do(added.session.listDevices)
		}
		if us.w.Run(time.Second); us.w.failed() || !added.added {
			t.Fatalf("a device that is added after %v: %v", at, us.w.violation)
		}
	}
}

func TestSeedsOfUsers(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 32; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if result := Random(seed, Draw{Users: true}); result.Violation != nil {
				t.Fatalf("%v\n%s", result.Violation, result.Mix)
			}
		})
	}
}

func TestSeedsOfJobs(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 3, 4, 5, 6, 8} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if result := Random(seed, Draw{Users: true, Jobs: true}); result.Violation != nil {
				t.Fatalf("%v\n%s", result.Violation, result.Mix)
			}
		})
	}
}

func TestSeedsOfAQueueWithoutADeadList(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if result := Random(seed, Draw{Users: true, Jobs: true, Deathless: true}); result.Violation != nil {
				t.Fatalf("%v\n%s", result.Violation, result.Mix)
			}
		})
	}
}

func TestSeedsOfDevices(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 12; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if result := Random(seed, Draw{Users: true, Devices: true}); result.Violation != nil {
				t.Fatalf("%v\n%s", result.Violation, result.Mix)
			}
		})
	}
}

// A restore of every disk loses a device's addition, which is mail like any other (KN7). Later mail is then not kept
// for that device. The device must be told both that it was not listed, and what it has missed.
func TestADeviceWhoseAdditionWasRolledBackIsToldWhatItHasMissed(t *testing.T) {
	t.Parallel()
	us := fewUsers(1, 2)
	w, recipient := us.w, us.all[0]
	first, added, sender := recipient.addDevice(), recipient.addDevice(), us.all[1].addDevice()
	do := func(d *userDevice, job func()) {
		d.session.do(job)
		w.Run(10 * time.Second)
	}
	do(first, first.session.enrol)
	for _, n := range w.nodes {
		n.Backup()
	}
	do(added, added.session.addDevice)

	down := w.Kill(w.nodes...)
	for _, n := range w.nodes {
		n.RollBack()
		n.forgot = -1
	}
	down.Heal()
	us.disasters, us.ruined = 1, w.now
	w.Run(10 * time.Second)
	do(sender, func() { sender.session.sender.write(recipient, 8, false) })
	do(first, func() { first.session.reader.read(true, 1, 0) })
	if !first.acked[us.letters[0]] {
		t.Fatalf("the first device has not read the letter: %v", first.session.reader.failure)
	}

	reader := &added.session.reader
	do(added, func() { reader.read(true, 0, 0) }) // its user adds it again if it is refused
	if !errors.Is(reader.failure, clientcore.ErrUnlisted) {
		t.Errorf("the drain of the added device ends with %v", reader.failure)
	}
	do(added, func() { reader.read(true, 0, 0) })
	var missed uint64
	do(added, func() {
		s := added.session
		s.step(clientcore.CountMissed{Identity: &s.identity, Count: &missed, Task: s.succeeds("count", func() {})})
	})
	if !reader.drained || missed != 1 {
		t.Errorf("its next drain ends with %v, and it has missed %d", reader.failure, missed)
	}
	if w.failed() {
		t.Error(w.violation)
	}
}

// Members that have lost the whole list of devices refuse none of them, and have a cursor for none.
func TestAFlushEndsThoughTheListOfDevicesWasRolledBack(t *testing.T) {
	t.Parallel()
	us := fewUsers(1, 2)
	w, recipient := us.w, us.all[0]
	first, away, sender := recipient.addDevice(), recipient.addDevice(), us.all[1].addDevice()
	do := func(d *userDevice, job func()) {
		d.session.do(job)
		w.Run(10 * time.Second)
	}
	exchange := func() {
		do(sender, func() { sender.session.sender.write(recipient, 8, false) })
		do(first, func() { first.session.reader.read(true, 1, 0) })
	}
	w.Run(time.Second)
	for _, n := range w.nodes {
		n.Backup()
	}
	do(first, first.session.enrol)
	do(away, away.session.addDevice)
	exchange()

	down := w.Kill(w.nodes...)
	for _, n := range w.nodes {
		n.RollBack()
		n.forgot = -1
	}
	down.Heal()
	us.disasters, us.ruined = 1, w.now
	w.Run(10 * time.Second)
	exchange()
	s, flushed := first.session, false
	if !s.identity.Device.Shared() || !first.acked[us.letters[1]] {
		t.Fatalf("device %v has not read the letter under the lost list: %v", s.identity.Device, s.reader.failure)
	}
	s.do(func() {
		s.step(clientcore.Confirm{Identity: &s.identity, Task: s.succeeds("flush", func() { flushed = true })})
	})
	if w.Run(time.Minute); !flushed || w.failed() {
		t.Errorf("flushed: %v; %v", flushed, w.violation)
	}
}

func TestCopiesOfAGatewayGrantEachKeyOnce(t *testing.T) {
	t.Parallel()
	w := fewUsers(1, 0).w
	keys := &keyLogCopies{w: w, dice: newDice(1, 12)}
	keys.start(3 * time.Minute)
	w.Run(3 * time.Minute)
	if keys.settle(); w.failed() || len(keys.told) < 40 {
		t.Fatalf("%d keys have had a 200: %v", len(keys.told), w.violation)
	}
}
