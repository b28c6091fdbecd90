package client_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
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

// The client has been away for a month, and its clock is set back to the hour at which it left. It cannot tell that
// from an outage of the anchors, so it takes a receipt. What it reports is true: the key that signed, and when that
// expires. With a right clock the same client, shown the same keys, takes none.
func TestAClockThatIsSetBackDeceivesAClientOnlyUntilItIsRight(t *testing.T) {
	inWorld(t, func(w *world) {
		network, config := w.chain.Network, client.Config{Dir: w.TempDir()}
		first := w.open(config)
		if !w.deceived(first) || first.Close() != nil {
			w.Fatal("a client whose clock is right gets no receipt, so the test would prove nothing")
		}
		left := time.Now()
		w.replay()
		setBack := w.open(config)
		delivery, err := w.send(setBack, "hello").Delivered(w.within(time.Minute))
		knownbug.Expect(w, "KN8", "expired a month ago counts", knownbug.If(err == nil, "a key that expired a month ago counts"))
		if err != nil {
			return
		}
		if expiry := delivery.Key.Expiry(network); expiry.After(left.Add(network.Params.Lifetime)) {
			w.Errorf("a key from before %v is said to count until %v", left, expiry)
		}

		time.Sleep(network.Params.Lifetime + network.Params.Skew) // the clock is let run
		if w.deceived(setBack) {
			w.Error("an expired key counts for the running client")
		}
		_ = setBack.Close()
		time.Sleep(30 * 24 * time.Hour) // and is put right
		if w.deceived(w.open(config)) {
			w.Error("a key that expired a month ago counts after a restart")
		}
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

func TestANewClientAsksForItsSectionWhileTheAnchorsAreAsked(t *testing.T) {
	inWorld(t, func(w *world) {
		start := time.Now()
		var asked atomic.Int64
		note := func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
			asked.CompareAndSwap(0, int64(time.Since(start))) // the question about the clock passes by
			honest(request, emit)
		}
		const trip = 100 * time.Millisecond
		w.do(func() {
			for _, anchor := range w.chain.Network.Latest().Anchors {
				n := w.node(anchor.API)
				n.conduct, n.roundTrip = note, trip
			}
		})
		if w.connected(client.Config{}); time.Duration(asked.Load()) > trip {
			w.Errorf("an anchor is asked after %v", time.Duration(asked.Load()))
		}
	})
}
