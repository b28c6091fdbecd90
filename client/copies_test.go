package client_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// keptFromAFastClock returns a letter of alice's that only a liar has seen, with a rank that is some time ahead.
func (w *world) keptFromAFastClock(text string, lead time.Duration) mail.Message {
	w.watchSends(func(call.Send) error { return mail.ErrUnavailable })
	c := w.connected(client.Config{Secret: alice()})
	m := w.send(c, text).Message
	w.must(c.Close())
	w.watchSends(func(call.Send) error { return nil })
	m.SetRank(w.chain.Network, alice(), mail.RankAt(time.Now().Add(lead))+mail.GuessMark)
	return m
}

func TestARepeatGoesAboveTheRankThatALiarHasKept(t *testing.T) {
	for name, letter := range map[string]struct {
		lead  time.Duration
		given bool
	}{"Given": {time.Hour, true}, "Assumed": {4 * time.Minute, false}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				kept := w.keptFromAFastClock("1", letter.lead)
				told := kept
				if !letter.given {
					told.Rank = 0
				}
				w.must(w.repeat(told, "1", false))
				w.arrives(w.send(w.connected(client.Config{Secret: alice()}), "2"))
				w.do(func() { w.boxes[kept.Stream].messages[0] = kept })
				w.rawMailboxHas("1", "2")
			})
		})
	}
}

// A client asks for a rank, shows its letter to a liar alone, and is lost. A copy has the letter delivered.
func TestARankThatWasAskedForIsBelowLaterMail(t *testing.T) {
	for name, lead := range map[string]time.Duration{"AboveALiarsWord": time.Hour, "AboveAnOldRank": 0} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.hold(w.chainOf(1, mail.RankAt(time.Now().Add(-2*time.Hour)), nil, "1"), 0, 1)
				foreign := mail.Announce(w.chain.Network, alice(), mail.Position{}, mail.RankAt(time.Now().Add(lead)))
				liar := w.members(alice())[0]
				if lead > 0 {
					w.do(func() { liar.says = func(word *call.Word) bool { word.Past.Top = foreign; return true } })
				}
				var kept atomic.Pointer[mail.Message]
				w.watchSends(func(send call.Send) error { kept.Store(&send.Messages[0]); return mail.ErrUnavailable })
				c := w.connected(client.Config{Secret: alice(), Hold: true})
				w.send(c, "2").Release()
				time.Sleep(10 * time.Second)
				w.must(c.Close())
				if kept.Load() == nil || mail.FromClock(kept.Load().Rank) {
					w.Fatal("the client has shown no rank that it has asked for")
				}
				w.do(func() {
					if known := w.boxes[streamOf(client.IdentityOf(alice()), 1)].top().Rank; known < kept.Load().Rank {
						w.Errorf("a copy would follow the rank %d, and the liar has %d", known, kept.Load().Rank)
					}
				})
				w.do(func() { liar.says = nil })
				w.watchSends(func(call.Send) error { return nil })
				m := *kept.Load()
				m.Rank = mail.Unranked
				w.must(w.repeat(m, "2", true))
				w.arrives(w.send(w.connected(client.Config{Secret: alice()}), "3"))
				w.do(func() { w.boxes[m.Stream].messages[0] = *kept.Load() })
				w.rawMailboxHas("1", "2", "3")
			})
		})
	}
}

// A client with a fast clock has shown a file's last part to a liar alone, and a copy has had that part delivered.
func TestAFileIsReadByTheRankOfItsFirstPart(t *testing.T) {
	for name, firstIsRead := range map[string]bool{"Whole": false, "AfterItsFirstPart": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				now, texts := mail.RankAt(time.Now()), []string{strings.Repeat("1", mail.PartSize), "2"}
				parts := w.chainOf(1, now, nil, texts...)
				parts[0].Salt, parts[1].Salt, parts[1].Rank = 7, 7, mail.RankAt(time.Now().Add(time.Second))
				parts[1].After = parts[0].Sign(w.chain.Network, alice())
				parts[1].Sign(w.chain.Network, alice())
				reader := w.open(client.Config{Secret: bob(), Raw: true})
				if firstIsRead {
					w.hold(parts, 0, 1)
					w.marked(reader, texts[0])
					texts = texts[1:]
				}
				w.hold(parts, 0, 2)
				w.hold(w.chainOf(2, now+5*mail.RankStep, nil, "3"), 0, 1)
				w.marked(reader, append(texts, "3")...)
			})
		})
	}
}
