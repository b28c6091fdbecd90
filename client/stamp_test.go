package client_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func (n *node) stamp(r call.Stamp) call.Stamped {
	n.chain.Now = time.Now()
	return call.Stamped{Stamp: n.chain.Stamp(r.Digest), Revisions: n.chain.Network.RevisionsAfter(r.Revision)}
}

// seal knows only logs of one stamp.
func (n *node) seal(r call.Seal) call.Sealing {
	network := n.chain.Network
	answer := call.Sealing{Timestamp: chain.Timestamp{Stamp: r.Stamp}, Revisions: network.RevisionsAfter(r.Revision)}
	for _, revision := range network.Revisions() {
		if len(revision.Logs) > 0 && revision.Logs[0].Root == r.Stamp.ID(network, r.Digest) {
			answer.Timestamp.Seal = new(chain.Path)
		}
	}
	return answer
}

// editAnswers has every node pass its answers through a function.
func (w *world) editAnswers(edit func(call.Request, call.Event) call.Event) {
	w.do(func() {
		for _, n := range w.nodes {
			n.conduct = func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
				honest(request, func(event call.Event) { emit(edit(request, event)) })
			}
		}
	})
}

func (w *world) receipt(c *client.Client, text string) *client.Dossier {
	delivery := w.delivered(w.send(c, text), time.Minute)
	return &client.Dossier{Receipt: &delivery.Receipt, Key: delivery.Key}
}

// finding is what an auditor learns from the file.
func (w *world) finding(d *client.Dossier, network *chain.Network) client.Finding {
	w.Helper()
	read, err := client.ParseDossier(d.File())
	w.check(err)
	finding, err := read.Verify(network)
	w.check(err)
	return finding
}

func TestReceiptsShareAStampAndOutlastTheirAnchors(t *testing.T) {
	inWorld(t, func(w *world) {
		c, founding := w.open(client.Config{Secret: alice()}), w.chain.Network
		var all []*client.Dossier
		for i := range 5 {
			all = append(all, w.receipt(c, fmt.Sprint(i)))
		}
		ids, seals := make(chan quorum.Hash, len(all)), new(atomic.Int32)
		w.editAnswers(func(request call.Request, event call.Event) call.Event {
			switch e := event.(type) {
			case call.Stamped:
				ids <- e.Stamp.ID(founding, request.(call.Stamp).Digest)
			case call.Sealing:
				if seals.Add(1) == 1 { // the first member withholds it
					e.Timestamp.Seal = nil
				}
				return e
			}
			return event
		})
		w.check(c.Stamp(w.within(time.Minute), all...))
		recorded := w.finding(all[0], founding).Recorded
		if len(ids) != 1 || time.Since(recorded) > time.Second {
			w.Fatalf("%d stamps were asked for, and the date is %v", len(ids), recorded)
		}
		time.Sleep(time.Second) // a stamp must be strictly older than its anchors' retirement
		w.grow(func(b *chaintest.Builder) { b.Revise(b.NewAnchors, chaintest.Sealing(<-ids)) })
		w.check(c.Stamp(w.within(time.Minute), all...))
		for _, d := range all {
			if got := w.finding(d, founding); !got.Sealed || got.Recorded != recorded || seals.Load() != 2 {
				w.Errorf("after %d answers: %+v", seals.Load(), got)
			}
		}
	})
}

func TestAClientTakesNoStampThatMightNotLast(t *testing.T) {
	for name, spoil := range map[string]func(*chain.LoggedStamp){
		"that was not logged": func(s *chain.LoggedStamp) { s.Logged = nil },
		"of something else":   func(s *chain.LoggedStamp) { s.Path = chain.Path{{1}} },
	} {
		test := func(w *world) {
			c, answers := w.open(client.Config{Secret: alice()}), new(atomic.Int32)
			d := w.receipt(c, "hello")
			w.editAnswers(func(_ call.Request, event call.Event) call.Event {
				if e, ok := event.(call.Stamped); ok && answers.Add(1) == 1 {
					spoil(&e.Stamp)
					return e
				}
				return event
			})
			w.check(c.Complete(w.within(time.Minute), d))
			if answers.Load() != 2 || w.finding(d, w.chain.Network).Recorded.IsZero() {
				w.Errorf("after a stamp %s, %d members were asked", name, answers.Load())
			}
		}
		t.Run(name, func(t *testing.T) { inWorld(t, test) })
	}
}

func TestAFileWithoutAStampGetsOneOnlyWhileItsKeyLives(t *testing.T) {
	inWorld(t, func(w *world) {
		c, back := w.open(client.Config{Secret: alice()}), new(atomic.Bool)
		soon, late := w.receipt(c, "soon"), w.receipt(c, "late")
		w.editAnswers(func(_ call.Request, event call.Event) call.Event {
			if _, ok := event.(call.Stamped); ok && !back.Load() {
				return call.Refused{Reason: mail.ErrUnavailable}
			}
			return event
		})
		w.check(errors.Join(c.Complete(w.within(time.Minute), soon), c.Complete(w.within(time.Minute), late)))
		network := w.chain.Network
		if got := w.finding(soon, network); !got.Recorded.IsZero() || got.Expiry != got.Key.Expiry(network) {
			w.Fatalf("without a stamp: %+v", got)
		}
		back.Store(true)
		w.check(c.Stamp(w.within(time.Minute), soon))
		if got := w.finding(soon, network); got.Recorded.IsZero() || !got.Expiry.Equal(network.Latest().Expires) {
			w.Errorf("with a stamp: %+v", got)
		}
		time.Sleep(network.Params.Lifetime)
		if err := c.Stamp(w.within(time.Minute), late); !errors.Is(err, client.ErrTooLate) || late.Stamp != nil {
			w.Errorf("once the key has expired: %v", err)
		}
	})
}
