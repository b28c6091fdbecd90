package client_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// hadEarly returns a reader that has acknowledged a letter of three days ago. Only its two nearest members hold that.
func (w *world) hadEarly(config client.Config) *client.Client {
	w.must(w.post("late").Close())
	for range 14 {
		w.outlastKeys()
	}
	w.allButTwoLack(true)
	reader := w.open(config)
	w.must(reader.Ack(w.expect(reader.Drain(w.within(time.Minute)), "late")...))
	return reader
}

// outlastKeys lets five hours pass, and then gives each section a new key.
func (w *world) outlastKeys() {
	time.Sleep(5 * time.Hour)
	w.grow((*chaintest.Builder).RenewAll)
}

func (w *world) allButTwoLack(lack bool) {
	for _, m := range w.members(bob())[2:] {
		w.do(func() { m.pastHorizon = lack })
	}
}

func TestNoFlushIsConfirmedBeforeItsLetterHasArrived(t *testing.T) {
	inWorld(t, func(w *world) {
		config := client.Config{Secret: bob(), Dir: w.TempDir()}
		reader := w.hadEarly(config)
		for range 2 {
			if reader.Flush(w.within(2*time.Minute)) == nil {
				w.Fatal("a quorum confirms what it has not stored")
			}
			reader = w.reopen(reader, config)
		}
		w.allButTwoLack(false)
		w.ack(reader)
	})
}

func TestAReaderThatReturnsLateFlushesAForgottenStream(t *testing.T) {
	inWorld(t, func(w *world) {
		config := client.Config{Secret: bob(), Dir: w.TempDir()}
		w.must(w.hadEarly(config).Close())
		w.outlastKeys()
		time.Sleep(time.Hour - 30*time.Second)
		w.ack(w.open(config))
	})
}

// The members name no earlier rank, as they would if they had forgotten the sender's streams.
func TestAMessageIsRankedAboveAnyStreamThatMayBeForgotten(t *testing.T) {
	for _, lifetime := range []time.Duration{20 * time.Second, 4 * time.Minute, 6 * time.Hour} {
		t.Run(lifetime.String(), func(t *testing.T) {
			params := chain.DefaultParams()
			params.Lifetime, params.Renewal, params.Skew = lifetime, lifetime/4, lifetime/10
			inWorldWith(t, params, func(w *world) {
				w.post("next")
				n := w.chain.Network
				forgotten := mail.RankAt(time.Now().Add(-(1 + mail.KeptEpochs).Start(n).Sub(n.Founded) + n.Params.Skew))
				w.do(func() {
					for _, b := range w.boxes {
						if rank := b.messages[0].Rank; rank <= forgotten {
							w.Errorf("the rank is %d, and a forgotten stream may have %d", rank, forgotten)
						}
					}
				})
			})
		})
	}
}

// The section knows of no higher rank. But it may have forgotten one, of mail that is still unread.
func TestAMessageThatLeavesDaysLateIsRankedAnew(t *testing.T) {
	inWorld(t, func(w *world) {
		config := client.Config{Secret: alice(), Dir: w.TempDir()}
		sender := w.connected(config)
		w.arrives(w.send(sender, "early"))
		w.do(func() { w.refusal = mail.ErrOverloaded })
		w.send(sender, "late")
		time.Sleep(time.Second)
		_ = sender.Close() // with a message unsent
		for range 10 {
			w.outlastKeys()
		}
		w.do(func() { w.refusal = nil })
		w.open(config)
		time.Sleep(time.Minute)
		w.do(func() {
			for _, b := range w.boxes {
				if rank := b.messages[len(b.messages)-1].Rank; rank <= mail.RankAt(time.Now().Add(-48*time.Hour)) {
					w.Errorf("a forgotten stream may have a rank above %d", rank)
				}
			}
		})
		w.mailboxHas("early", "late")
	})
}
