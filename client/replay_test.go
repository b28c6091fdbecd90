package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
)

func (w *world) replay() { w.do(func() { w.replayed = true }) }

// deceived reports whether a client takes a receipt from the world.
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

// The node that it is given answers at once, without their word, and the anchors never do.
func TestANewClientSaysThatItWaitsForTheAnchors(t *testing.T) {
	inWorld(t, func(w *world) {
		w.replay()
		w.do(func() {
			for _, anchor := range w.chain.Network.Latest().Anchors {
				w.node(anchor.API).frozen = true
			}
		})
		err := w.open(client.Config{Nodes: []string{"http://given"}}).Connect(w.within(time.Minute))
		if !errors.Is(err, client.ErrUntimed) || !strings.Contains(err.Error(), "the anchors have not confirmed") {
			w.Errorf("it says: %v", err)
		}
	})
}
