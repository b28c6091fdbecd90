package client_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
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
			err := w.open(client.Config{Secret: bob()}).Enrol(w.within(time.Hour))
			knownbug.Expect(w, "HG64", "they are none", err)
		})
	})
}

func (w *world) atHalfOfTheMembers(change func(*node)) {
	members := w.members(bob())
	for _, m := range members[:len(members)/2] {
		w.do(func() { change(m) })
	}
}
