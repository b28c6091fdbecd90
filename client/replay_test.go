package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
)

// replay makes the world what an attacker shows a client whose clock it has set back: the keys and checkpoints of that day, whose
// quorums it now holds. The real anchors' clocks are a month on, so all that it has from them is their answer to an old challenge.
func (w *world) replay() {
	w.do(func() {
		for _, anchor := range w.chain.Network.Latest().Contacts() {
			w.node(anchor.API)
		}
		for _, n := range w.nodes {
			n.conduct = func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
				prove, ok := request.(call.Prove)
				if !ok || prove.Challenge == nil {
					honest(request, emit)
					return
				}
				earlier, old := *prove.Challenge, call.Proved{}
				earlier.Nonce[0]++
				w.do(func() { old.Answer = w.chain.Checkpoint(earlier.Ref(w.chain.Network)) })
				emit(old)
			}
		}
	})
}

// deceived reports whether a client takes a receipt from that world.
func (w *world) deceived(c *client.Client) bool {
	sending, err := c.Send(w.within(time.Minute), client.IdentityOf(bob()), []byte("hello"))
	if err == nil {
		_, err = sending.Delivered(w.within(time.Minute))
	}
	return err == nil
}

func TestAReplayedCheckpointConvincesNoClientWhoseClockIsSetBack(t *testing.T) {
	for name, age := range map[string]time.Duration{"to a day after the founding": 24 * time.Hour, "to when the first key was live": 0} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				time.Sleep(age)
				w.grow((*chaintest.Builder).RenewAll)
				if !w.deceived(w.open(client.Config{})) {
					w.Fatal("a client whose clock is right gets no receipt, so the test would prove nothing")
				}
				if w.replay(); w.deceived(w.open(client.Config{})) {
					w.Error("a key that expired a month ago counts")
				}
			})
		})
	}
}

// The client has been away for a month, and its clock is set back to the hour at which it left.
func TestAClientWhoseClockIsSetBackToItsLastRunTakesNoReceipt(t *testing.T) {
	inWorld(t, func(w *world) {
		config := client.Config{Dir: w.TempDir()}
		first := w.open(config)
		if !w.deceived(first) || first.Close() != nil {
			w.Fatal("a client whose clock is right gets no receipt, so the test would prove nothing")
		}
		var failure error
		if w.replay(); w.deceived(w.open(config)) {
			failure = errors.New("a key that expired a month ago counts")
		}
		knownbug.Expect(w, "TU1", "expired a month ago counts", failure)
	})
}
