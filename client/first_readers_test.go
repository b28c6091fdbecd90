package client_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// loser is a first reader that has raced, and has stopped.
func loser() mail.Device { return mail.Device{Number: 1, Of: 1, List: quorum.Hash{1}} }

// Neither refusal comes from a quorum, and no other reader is left.
func TestAFirstReaderOutlastsARivalThatHasStopped(t *testing.T) {
	t.Run("MembersThatLag", func(t *testing.T) {
		withDevices(t, func(w *world) {
			w.post("1")
			phone := w.connected(client.Config{Secret: bob()})
			remember := func(ack *mail.Ack) {
				w.atHalfOfTheMembers(func(n *node) {
					for _, b := range n.boxes {
						b.ack = ack
					}
				})
			}
			remember(&mail.Ack{Device: loser()})
			time.AfterFunc(3*time.Second, func() { remember(nil) })
			w.must(phone.Enrol(w.within(time.Minute)))
			w.takes(phone, "1")
		})
	})
	t.Run("DividedGrants", func(t *testing.T) {
		withDevices(t, func(w *world) {
			w.post("1")
			w.do(func() { w.refusal = mail.ErrOverloaded })
			grant := func(to mail.Device) { w.atHalfOfTheMembers(func(n *node) { n.granted = to }) }
			grant(loser())
			time.AfterFunc(time.Minute, func() { grant(mail.Device{}) }) // as grants lapse
			w.must(w.open(client.Config{Secret: bob()}).Enrol(w.within(time.Hour)))
		})
	})
}

// Each reader's claim has come first to some of the members.
func TestOneOfTheFirstReadersThatDivideTheGrantsReads(t *testing.T) {
	for _, count := range []int{2, 3, 5} {
		t.Run(fmt.Sprint(count), func(t *testing.T) { withDevices(t, func(w *world) { divideGrants(w, count) }) })
	}
}

// A rule that has been accepted cannot be taken back, which is a limit: see docs/limits.md.
func TestARefusedFirstReaderThatIsListedLaterOnlyHasMailKeptForIt(t *testing.T) {
	withDevices(t, func(w *world) {
		w.post("1")
		winner, refused := w.takes(w.open(client.Config{Secret: bob()}), "1"), w.open(client.Config{Secret: bob()})
		w.isUnlisted(refused)
		stream := mail.Stream{Sender: bob().Public(), Recipient: mail.AddressOf(bob().Public())}
		copy(stream.Nonce[:], mail.RuleNonce)
		payload := mail.DeviceRule{Kind: mail.DeviceListed, Key: refused.DeviceKey()}.Payload()
		rule, head := mail.NewMessage(w.chain.Network, bob(), stream, mail.Position{}, payload)
		recorded := &box{messages: []mail.Message{rule}, positions: []mail.Position{head}, delivered: 1}
		w.do(func() { w.boxes[stream] = recorded })

		devices, err := winner.Devices(w.within(time.Minute))
		if w.must(err); len(devices) != 2 {
			w.Fatalf("the list shows %v", devices)
		}
		w.post("2")
		w.takes(winner, "2")
		w.takes(refused, "2")
	})
}

func divideGrants(w *world, count int) {
	w.post("1")
	w.do(func() { w.refusal = mail.ErrOverloaded })
	var readers []*client.Client
	for range count {
		readers = append(readers, w.connected(client.Config{Secret: bob()}))
	}
	for i, m := range w.members(bob()) {
		rule := mail.DeviceRule{Kind: mail.DeviceListed, Key: readers[i%count].DeviceKey()}
		alone := mail.ListDevices(w.chain.Network, []mail.DeviceRule{rule})
		w.do(func() { m.granted, _ = alone.Place(rule.Key) })
		time.AfterFunc(72*time.Second, func() { w.do(func() { m.granted = mail.Device{} }) }) // a minute after the claims
	}
	var group sync.WaitGroup
	var letters, refusals atomic.Int64
	for _, reader := range readers {
		group.Go(func() {
			for _, err := range reader.Drain(w.within(time.Hour)) {
				switch {
				case err == nil:
					letters.Add(1)
				case errors.Is(err, client.ErrUnlisted):
					refusals.Add(1)
				default:
					w.Error(err)
				}
			}
		})
	}
	group.Wait()
	if letters.Load() != 1 || int(refusals.Load()) != count-1 {
		w.Errorf("%d have read, and %d were refused", letters.Load(), refusals.Load())
	}
}

func (w *world) atHalfOfTheMembers(change func(*node)) {
	members := w.members(bob())
	for _, m := range members[:len(members)/2] {
		w.do(func() { change(m) })
	}
}
