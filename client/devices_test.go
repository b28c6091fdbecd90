package client_test

import (
	"errors"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

func TestDevices(t *testing.T) {
	for name, test := range map[string]func(*world){
		"SecondReader": secondReader, "LostState": lostState, "FirstReadersRace": firstReadersRace,
		"RunningReader": runningReader, "RestoredBackup": restoredBackup, "CopiedDirectory": copiedDirectory,
		"HiddenList": hiddenList, "EditsAtOnce": editsAtOnce, "RemovedReader": removedReader, "Numbers": numbers,
		"Onlooker": onlooker, "BadEdits": badEdits, "SteadyReader": steadyReader, "NoRoom": noRoom,
		"ReserverReplaced": reserverReplaced, "RaisedCount": raisedCount,
	} {
		t.Run(name, func(t *testing.T) { withDevices(t, test) })
	}
}

func (w *world) must(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

// takes has a client drain exactly some letters, and flush their acknowledgements.
func (w *world) takes(c *client.Client, want ...string) *client.Client {
	w.Helper()
	w.ack(c, w.expect(c.Drain(w.within(time.Minute)), want...)...)
	return c
}

// isUnlisted checks that a client's drain fails before any letter.
func (w *world) isUnlisted(c *client.Client) *client.UnlistedError {
	w.Helper()
	for letter, err := range c.Drain(w.within(time.Minute)) {
		if unlisted, ok := errors.AsType[*client.UnlistedError](err); ok && unlisted.Key == c.DeviceKey() {
			return unlisted
		}
		w.Fatalf("a reader that is not listed gets %q, %v", letter.Payload, err)
	}
	w.Fatal("the drain of a reader that is not listed is complete")
	return nil
}

func (w *world) added(config client.Config) *client.Client {
	w.Helper()
	config.Secret = bob()
	c := w.open(config)
	w.must(c.AddDevice(w.within(time.Minute), c.DeviceKey(), "added"))
	return c
}

func (w *world) devices(c *client.Client) []mail.ListedDevice {
	w.Helper()
	devices, err := c.Devices(w.within(time.Minute))
	w.must(err)
	return devices
}

// holds checks how many letters bob's mailbox still has.
func (w *world) holds(want uint64) {
	w.Helper()
	var held uint64
	w.do(func() {
		for stream, b := range w.boxes {
			if !stream.IsRule() {
				held += uint64(b.delivered) - b.released()
			}
		}
	})
	if held != want {
		w.Fatalf("the mailbox holds %d letters, want %d", held, want)
	}
}

func (w *world) copyOf(dir string) string {
	copied := w.TempDir()
	w.must(os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

func secondReader(w *world) {
	sender := w.post("1")
	phone := w.takes(w.open(client.Config{Secret: bob(), DeviceName: "phone"}), "1")
	w.delivered(w.send(sender, "2"), time.Minute)
	laptop := w.open(client.Config{Secret: bob()})
	if listed := w.isUnlisted(laptop).Devices; len(listed) != 1 || listed[0].Name != "phone" {
		w.Errorf("the error names %v", listed)
	}
	w.must(laptop.AddDevice(w.within(time.Minute), laptop.DeviceKey(), "laptop"))
	w.takes(laptop, "2")
	joining := func(d mail.ListedDevice) bool { return d.Joining }
	if w.holds(1); !slices.ContainsFunc(w.devices(laptop), joining) {
		w.Error("the phone has not heard of the laptop, which is not said to be joining")
	}
	w.takes(phone, "2")
	time.Sleep(5 * time.Second)
	if w.holds(0); slices.ContainsFunc(w.devices(laptop), joining) {
		w.Error("the phone has heard of the laptop, which is still joining")
	}
}

func lostState(w *world) {
	sender := w.post("1")
	w.must(w.takes(w.open(client.Config{Secret: bob(), Dir: w.TempDir()}), "1").Close())
	w.delivered(w.send(sender, "2"), time.Minute)
	fresh := w.open(client.Config{Secret: bob(), Dir: w.TempDir()})
	unlisted := w.isUnlisted(fresh)
	w.must(fresh.AddDevice(w.within(time.Minute), unlisted.Key, "", unlisted.Devices[0].Key))
	w.takes(fresh, "2")
	w.holds(0)
}

// The device whose rule reserved a number is replaced before that number's holder has ever read.
func reserverReplaced(w *world) {
	numbered := func(number uint8) *client.Client {
		return w.open(client.Config{Secret: bob(), Device: mail.Device{Number: number, Of: 2}})
	}
	w.post("1")
	lost := w.takes(numbered(1), "1")
	w.must(lost.Close())
	fresh := numbered(1)
	w.must(fresh.AddDevice(w.within(time.Minute), fresh.DeviceKey(), "", lost.DeviceKey()))
	w.takes(fresh, "1")
	w.holds(1)
	w.takes(numbered(2), "1")
	w.holds(0)
}

// A listed reader is told of a further device, for which no mail is kept.
func raisedCount(w *world) {
	config := client.Config{Secret: bob(), Dir: w.TempDir()}
	phone := w.takes(w.open(config))
	w.post("1")
	config.Device = mail.Device{Number: 1, Of: 2}
	phone = w.reopen(phone, config)
	if err := phone.Enrol(w.within(time.Minute)); err == nil {
		w.Fatal("the first of two reads as the only device")
	}
	laptop := w.added(client.Config{})
	w.takes(phone, "1")
	w.takes(laptop, "1")
	w.holds(0)
}

func firstReadersRace(w *world) {
	w.post("1", "2")
	var group sync.WaitGroup
	var letters [4]int
	var errs [len(letters)]error
	for i := range letters {
		c := w.connected(client.Config{Secret: bob()})
		group.Go(func() {
			time.Sleep(time.Until(time.Now().Truncate(time.Hour).Add(time.Hour))) // all at the same instant
			for letter, err := range c.Drain(w.within(time.Minute)) {
				if errs[i] = err; err == nil {
					letters[i], errs[i] = letters[i]+1, c.Ack(letter)
				}
			}
		})
	}
	group.Wait()
	winners := 0
	for i, err := range errs {
		if err == nil && letters[i] == 2 {
			winners++
		} else if !errors.Is(err, client.ErrUnlisted) || letters[i] > 0 {
			w.Errorf("a reader ends with %d letters and %v", letters[i], err)
		}
	}
	if listed := w.devices(w.open(client.Config{Secret: bob()})); winners != 1 || len(listed) != 1 {
		w.Errorf("%d readers have read, and the list is %v", winners, listed)
	}
}

// The phone has a letter in hand when the laptop is added. All but its nearest member would take the old list.
func runningReader(w *world) {
	w.post("1")
	for _, m := range w.members(bob())[1:] {
		w.do(func() { m.roundTrip = 200 * time.Millisecond })
	}
	phone := w.open(client.Config{Secret: bob()})
	letters := w.expect(phone.Drain(w.within(time.Minute)), "1")
	laptop := w.added(client.Config{})
	for _, m := range w.members(bob())[1:] {
		w.do(func() { m.lax = true })
	}
	w.ack(phone, letters...)
	w.holds(1)
	w.takes(laptop, "1")
	w.holds(0)
}

// The backup is from when the phone was the only device, and no member would refuse that list.
func restoredBackup(w *world) {
	sender, config := w.post("1"), client.Config{Secret: bob(), Dir: w.TempDir()}
	w.must(w.takes(w.open(config), "1").Close())
	config.Dir = w.copyOf(config.Dir)
	laptop := w.added(client.Config{})
	w.delivered(w.send(sender, "2"), time.Minute)
	for _, m := range w.members(bob()) {
		w.do(func() { m.lax = true })
	}
	w.takes(w.open(config), "2")
	w.takes(laptop, "2")
	w.holds(0)
}

// A copy is the same device. It is told what the other has taken, even while that waits for a further device.
func copiedDirectory(w *world) {
	sender, config := w.post("1"), client.Config{Secret: bob(), Dir: w.TempDir()}
	w.must(w.takes(w.open(config), "1").Close())
	copied := client.Config{Secret: bob(), Dir: w.copyOf(config.Dir)}
	w.added(client.Config{})
	w.delivered(w.send(sender, "2"), time.Minute)
	w.takes(w.open(config), "2")
	w.hasMissed(w.takes(w.open(copied)), 1)
}

func hiddenList(w *world) {
	w.post("1")
	w.must(w.open(client.Config{Secret: bob()}).Enrol(w.within(time.Minute)))
	for i, m := range w.members(bob()) {
		w.do(func() {
			if m.roundTrip = 100 * time.Millisecond; i < 2 {
				m.roundTrip, m.lax, m.conduct = time.Millisecond, true, answering[call.List](call.Listed{})
			}
		})
	}
	w.isUnlisted(w.open(client.Config{Secret: bob()}))
	w.holds(1)
}

func editsAtOnce(w *world) {
	old := w.added(client.Config{}).DeviceKey()
	var group sync.WaitGroup
	var errs [3]error
	for i := range errs {
		c := w.connected(client.Config{Secret: bob()})
		group.Go(func() {
			if i == 0 {
				errs[i] = c.RemoveDevice(w.within(time.Minute), old)
			} else {
				errs[i] = c.AddDevice(w.within(time.Minute), mail.DeviceKey{byte(i)}, "")
			}
		})
	}
	group.Wait()
	w.must(errors.Join(errs[:]...))
	listed := w.devices(w.open(client.Config{Secret: bob()}))
	if len(listed) != 2 || listed[0].Key != (mail.DeviceKey{1}) || listed[1].Key != (mail.DeviceKey{2}) {
		w.Errorf("the list is %v", listed)
	}
}

func removedReader(w *world) {
	phone := w.takes(w.open(client.Config{Secret: bob()}))
	laptop := w.takes(w.added(client.Config{}))
	w.post("1")
	w.takes(phone, "1")
	w.must(phone.RemoveDevice(w.within(time.Minute), laptop.DeviceKey()))
	w.takes(phone)
	w.holds(0)
	w.isUnlisted(laptop)
}

func numbers(w *world) {
	numbered := func(number, of uint8) client.Config {
		return client.Config{Secret: bob(), Dir: w.TempDir(), Device: mail.Device{Number: number, Of: of}}
	}
	sender, config := w.post("1"), numbered(1, 2)
	phone := w.takes(w.open(config), "1")
	for _, stranger := range []client.Config{numbered(1, 2), numbered(1, 3), numbered(3, 3), numbered(0, 0)} {
		w.isUnlisted(w.open(stranger))
	}
	laptop := w.takes(w.open(numbered(2, 2)), "1")
	w.holds(0)

	w.delivered(w.send(sender, "2"), time.Minute)
	config.Device = mail.Device{} // its number is forgotten
	w.takes(w.reopen(phone, config), "2")
	w.holds(1)
	w.must(laptop.RemoveDevice(w.within(time.Minute), laptop.DeviceKey()))
	w.isUnlisted(w.open(numbered(2, 2)))
}

func onlooker(w *world) {
	w.post("1")
	c := w.open(client.Config{Secret: bob(), Reader: client.Onlooker})
	if letters := w.expect(c.Drain(w.within(time.Minute)), "1"); c.Ack(letters...) == nil || len(w.devices(c)) > 0 {
		w.Error("an onlooker may acknowledge, or is listed")
	}
	// With the state of a device it does not repeat that one's acknowledgements as its own, which would be for all.
	w.added(client.Config{})
	config := client.Config{Dir: w.TempDir()}
	phone := w.takes(w.added(config), "1")
	config.Secret, config.Reader = bob(), client.Onlooker
	w.expect(w.reopen(phone, config).Drain(w.within(time.Minute)))
	time.Sleep(time.Minute)
	w.holds(1)
}

func badEdits(w *world) {
	c, ctx := w.open(client.Config{Secret: bob()}), w.within(time.Minute)
	for i := range byte(mail.MaxDevices) {
		w.must(c.AddDevice(ctx, mail.DeviceKey{i + 1}, ""))
	}
	for what, err := range map[string]error{
		"a ninth":             c.AddDevice(ctx, mail.DeviceKey{9}, ""),
		"a name of 2 lines":   c.AddDevice(ctx, mail.DeviceKey{9}, "a\nb", mail.DeviceKey{1}),
		"a mistyped key":      c.AddDevice(ctx, mail.DeviceKey{9}, "", mail.DeviceKey{10}),
		"one of two mistyped": c.RemoveDevice(ctx, mail.DeviceKey{1}, mail.DeviceKey{10}),
	} {
		if !errors.Is(err, client.ErrDeviceEdit) {
			w.Errorf("%s: %v", what, err)
		}
	}
	w.must(c.AddDevice(ctx, mail.DeviceKey{9}, "", mail.DeviceKey{8}))
	if listed := w.devices(c); len(listed) != mail.MaxDevices || listed[0].Key != (mail.DeviceKey{1}) {
		w.Errorf("the list is %v", listed)
	}
}

func steadyReader(w *world) {
	sender := w.post("1")
	phone := w.takes(w.open(client.Config{Secret: bob()}), "1")
	for _, m := range w.members(bob()) {
		w.do(func() {
			m.conduct = altering(func(page call.Listed) call.Event {
				w.Error("a reader that is listed asks for the list again")
				return page
			})
		})
	}
	w.delivered(w.send(sender, "2"), time.Minute)
	w.takes(phone, "2")
}

func noRoom(w *world) {
	w.post("1")
	w.do(func() { w.refusal = mail.ErrOverloaded })
	phone := w.takes(w.open(client.Config{Secret: bob()}), "1")
	w.holds(0)
	w.do(func() { w.refusal = nil })
	time.Sleep(time.Minute)
	if listed := w.devices(phone); len(listed) != 1 {
		w.Errorf("once there is room, the list is %v", listed)
	}
}
