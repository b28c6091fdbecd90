package client_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

func TestChangesOfTheDevices(t *testing.T) {
	for name, test := range map[string]func(*world){
		"AddedBesideLiars": addedBesideLiars, "FlushedBeforeAnAddition": flushedBefore(addOne),
		"FlushedBeforeARemoval": flushedBefore(removeOne), "FirstReadersWithoutRoom": firstReadersWithoutRoom,
		"SecondReaderFindsRoom": secondReaderFindsRoom, "TooManyAtOnce": tooManyAtOnce,
		"RemindedBeforeLongMail": remindedBeforeLongMail, "RemovedBesideARunningReader": removedBesideARunningReader,
	} {
		t.Run(name, func(t *testing.T) { withDevices(t, test) })
	}
}

// nearestAreLax has the two members that bob's clients call first take any list.
func (w *world) nearestAreLax() {
	for i, m := range w.members(bob()) {
		w.do(func() {
			m.lax, m.roundTrip = i < 2, 200*time.Millisecond
			if m.lax {
				m.roundTrip = time.Millisecond
			}
		})
	}
}

// The phone only ever calls members that lag or lie.
func addedBesideLiars(w *world) {
	w.nearestAreLax()
	sender := w.post("before")
	phone := w.open(client.Config{Secret: bob()})
	var laptop *client.Client
	for letter, err := range phone.Receive(w.within(time.Minute)) {
		w.must(err)
		if laptop != nil {
			w.ack(phone, letter)
			break
		}
		laptop = w.added(client.Config{})
		w.delivered(w.send(sender, "after"), time.Minute)
		w.must(phone.Ack(letter))
	}
	w.takes(laptop, "before", "after")
	w.holds(0)
}

// An edit changes the list of the phone and the laptop, and returns the devices beside the phone.
type edit func(w *world, laptop *client.Client) []*client.Client

func addOne(w *world, laptop *client.Client) []*client.Client {
	return []*client.Client{laptop, w.added(client.Config{})}
}

func removeOne(w *world, laptop *client.Client) []*client.Client {
	w.must(laptop.RemoveDevice(w.within(time.Minute), laptop.DeviceKey()))
	return nil
}

// The backup has the old list, under which its nearest members serve it. The mail must still leave in the end.
func flushedBefore(change edit) func(*world) {
	return func(w *world) {
		config := client.Config{Secret: bob(), Dir: w.TempDir()}
		laptop := w.added(client.Config{})
		w.must(w.takes(w.added(config)).Close())
		backup := client.Config{Secret: bob(), Dir: w.copyOf(config.Dir)}
		w.post("1", "2", "3")
		w.must(w.takes(w.open(config), "1", "2", "3").Close())
		others := change(w, laptop)
		w.nearestAreLax()
		w.hasMissed(w.takes(w.open(backup)), 3)
		for _, other := range others {
			w.takes(other, "1", "2", "3")
		}
		w.holds(0)
	}
}

func firstReadersWithoutRoom(w *world) {
	w.post("1")
	w.do(func() { w.refusal = mail.ErrOverloaded })
	phone, laptop := w.open(client.Config{Secret: bob()}), w.open(client.Config{Secret: bob()})
	letters := w.expect(phone.Drain(w.within(time.Minute)), "1")
	w.isUnlisted(laptop)
	w.ack(phone, letters...)
	time.Sleep(time.Hour)
	w.isUnlisted(laptop)
}

// The first reader has made room, and has ended before its rule could be recorded.
func secondReaderFindsRoom(w *world) {
	sender, config := w.post("1"), client.Config{Secret: bob(), Dir: w.TempDir()}
	w.do(func() { w.refusal = mail.ErrOverloaded })
	w.must(w.takes(w.open(config), "1").Close())
	time.Sleep(time.Hour)
	w.do(func() { w.refusal = nil })
	w.delivered(w.send(sender, "2"), time.Minute)
	w.isUnlisted(w.open(client.Config{Secret: bob()}))
	w.takes(w.open(config), "2")
}

func tooManyAtOnce(w *world) {
	phone := w.takes(w.open(client.Config{Secret: bob()}))
	var group sync.WaitGroup
	var errs [mail.MaxDevices + 2]error
	start := time.Now().Add(time.Minute)
	for i := range errs {
		c := w.connected(client.Config{Secret: bob()})
		group.Go(func() {
			time.Sleep(time.Until(start))
			errs[i] = c.AddDevice(w.within(time.Hour), mail.DeviceKey{byte(i + 1)}, "")
		})
	}
	time.Sleep(time.Until(start))
	for time.Since(start) < 5*time.Second {
		w.takes(phone)
	}
	group.Wait()
	added := 0
	for _, err := range errs {
		if err == nil {
			added++
		} else if !errors.Is(err, client.ErrDeviceEdit) {
			w.Error(err)
		}
	}
	if listed := w.devices(phone); added == 0 || len(listed) != 1+added || len(listed) > mail.MaxDevices {
		w.Errorf("%d additions succeed, and the list is %v", added, listed)
	}
}

// The addition has the phone repeat an acknowledgement. What follows takes far longer than one member's turn.
func remindedBeforeLongMail(w *world) {
	w.added(client.Config{})
	sender := w.post("1")
	phone := w.takes(w.added(client.Config{}), "1")
	w.added(client.Config{})
	content := noise(80 * mail.PartSize)
	w.receiptOf(w.postFile(sender, mail.Envelope{}, content))
	for _, m := range w.members(bob()) {
		w.do(func() {
			m.conduct = altering(func(page call.Mail) call.Event {
				time.Sleep(900 * time.Millisecond)
				return page
			})
		})
	}
	w.expect(phone.Drain(w.within(time.Minute)), string(content))
}

func removedBesideARunningReader(w *world) {
	lost, phone := w.added(client.Config{}), w.added(client.Config{})
	go func() {
		for letter, err := range phone.Receive(w.Context()) {
			if err == nil && phone.Ack(letter) != nil {
				return
			}
		}
	}()
	w.receiptOf(w.postFile(w.post(), mail.Envelope{}, noise(3*mail.PartSize)))
	time.Sleep(time.Minute)
	w.holds(3)
	w.must(lost.RemoveDevice(w.within(time.Minute), lost.DeviceKey()))
	time.Sleep(time.Minute)
	w.holds(0)
}
