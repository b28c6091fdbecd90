package stream_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The section no longer knows the ranks of the outboxes that it has closed, and any of those may be the sender's.
func TestAGuessMustClearTheStreamsThatAreForgotten(t *testing.T) {
	const since = mail.Epoch(100)
	n, sender := chaintest.New(chaintest.Config{}).Network, quorum.NewSecret([32]byte{1})
	latest := (since + mail.WritableEpochs).Start(n)
	for off, refuted := range map[time.Duration]bool{-time.Second: true, time.Second: false} {
		ledger := stream.Open(n, kv.NewMemory())
		ledger.Closure.SetHorizon(stream.Horizon{Since: [2]mail.Epoch{mail.Outbox: since}}, quorum.Hash{})
		name := mail.Stream{Sender: sender.Public(), Nonce: mail.Dated([8]byte{}, since+mail.WritableEpochs)}
		guess, _ := mail.NewMessage(n, sender, name, mail.Position{}, nil)
		guess.SetRank(n, sender, mail.RankAt(latest.Add(off))+mail.GuessMark)
		outbox := ledger.Get(mail.Outbox, name)
		if got := ledger.Guesses.RefutesRun(outbox, []mail.Message{guess}, time.Time{}); got != refuted {
			t.Errorf("a guess that is %v from the latest forgotten rank is refuted: %v", off, got)
		}
	}
}

func TestAbandonedGuessesAreClearedHoweverManyTheyAre(t *testing.T) {
	n, sender := chaintest.New(chaintest.Config{}).Network, quorum.NewSecret([32]byte{1})
	ledger := stream.Open(n, kv.NewMemory())
	var outboxes []*stream.Entry
	for i := range 300 {
		name := mail.Stream{Sender: sender.Public(), Nonce: [8]byte{6: byte(i >> 8), 7: byte(i)}}
		m, _ := mail.NewMessage(n, sender, name, mail.Position{}, nil)
		outbox, err := ledger.Apply(&stream.Update{Stream: name, Messages: []mail.Message{m}}, mail.Position{})
		if err != nil {
			t.Fatal(err)
		}
		outboxes = append(outboxes, outbox)
	}
	guess, other := outboxes[0], outboxes[1].Record()
	check := func(state string, want bool) {
		ledger.Set(other.Slot(), other)
		if _, settled := ledger.Guesses.Drained(guess, 1, guess.Head); settled != want {
			t.Errorf("with another stream %s, the guess is settled: %v", state, settled)
		}
	}
	check("abandoned", true)
	other.Certified = other.Head
	check("certified", false)
	other.Released = other.Head
	check("delivered", true)
}
