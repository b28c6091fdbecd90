package gateway

import (
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
)

// refoundedReader reads in a section that has been founded again, where drains are incomplete for some time.
type refoundedReader struct {
	pageReader
	until time.Time
}

func (r refoundedReader) Drain(ctx context.Context) iter.Seq2[client.Letter, error] {
	return func(yield func(client.Letter, error) bool) {
		for letter, err := range r.pageReader.Drain(ctx) {
			if !yield(letter, err) {
				return
			}
		}
		if time.Now().Before(r.until) {
			yield(client.Letter{}, &client.RefoundedError{Until: r.until})
		}
	}
}

func TestARunningGatewayGoesOnAfterARefounding(t *testing.T) {
	withUser(t, 16*LeastMailbox, func(u *user) {
		u.use(randomKeys(10)...)
		until := time.Now().Add(12 * time.Hour)
		u.log.reader = refoundedReader{u.log.reader, until}
		for len(u.acked) == 0 { // until the log has been cleaned
			if granted := u.use(randomKeys(50)...); granted != 50 {
				t.Fatalf("the log grants %d of 50 keys", granted)
			}
			u.forget(50)
		}
		if time.Now().After(until) {
			t.Error("the gateway has waited until drains were complete")
		}
		u.isWhole()
	})
}

// The refounding may have lost a claim that only a lost member and another copy, or an earlier run, have seen.
func TestAGatewayThatMayLackClaimsWaitsAfterARefoundingAndIsNotReady(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		withUser(t, LeastMailbox, func(u *user) {
			other, until := u.newLog(), time.Now().Add(time.Hour)
			if !restarts {
				u.check(other.read(u.ctx))
			}
			u.use("key")
			other.reader = refoundedReader{other.reader, until}
			done := make(chan error)
			go func() { done <- other.refresh(u.ctx) }()
			time.Sleep(time.Minute)
			g := &Gateway{keys: &keyView{keeper: &keeper{keyLog: other}}}
			if err := g.checkReady(); !errors.Is(err, errLogUnread) {
				t.Errorf("its readiness is %v", err)
			}
			if u.check(<-done); time.Now().Before(until) || other.unreadable.Load() != nil {
				t.Error("it has not waited, or still says that it does")
			}
		})
	}
}

// losePages has the mailbox lose its later half, as a rollback does. Its writers go on in new streams.
func (u *user) losePages() {
	u.locked(func() {
		for _, letter := range u.letters[len(u.letters)/2:] {
			u.sizes[letter.From] -= len(letter.Payload) + letterRoom
			stream := letter.Message.Stream
			u.heads[stream] = min(u.heads[stream], letter.Position.Number-1)
		}
		u.letters = u.letters[:len(u.letters)/2]
	})
}

func TestALogThatIsRolledBackIsWrittenAgain(t *testing.T) {
	for _, rounds := range []int{2, 40} {
		withUser(t, 16*LeastMailbox, func(u *user) {
			for range rounds {
				u.use(randomKeys(100)...)
				u.forget(20)
			}
			claim := []keylog.Offer{{Entry: keylog.Entry{Key: "claimed", Salt: 1}}}
			u.settle(claim)
			u.losePages()
			u.log.noteRollback(client.Rollback{})
			// A reading would wait for the lost letters, and the gateway could be stopped meanwhile.
			fresh, _ := u.log.newReader()
			began := time.Now()
			u.log.reader = refoundedReader{u.log.reader, began.Add(time.Hour)}
			u.log.wasRead.Store(false)
			u.log.newReader = func() (pageReader, error) { return refoundedReader{fresh, began.Add(time.Hour)}, nil }
			for again := true; again && (u.log.rolledBack.Load() || !u.log.keys.UpTo(keylog.LostEdition).IsEmpty()); {
				var err error
				again, err = u.log.tidy(u.ctx)
				u.check(err)
			}
			if time.Since(began) >= time.Hour {
				t.Error("the log is restored only after a reading")
			}
			u.isWhole()
			if _, stage := u.log.keys.Get("claimed"); stage != keylog.Claimed {
				t.Errorf("a claim has the stage %d", stage)
			}
		})
	}
}

// The gateway stops before it has written again, so no client of its has noticed. A key that only the lost
// pages had then looks new, if the journal is lost too. All other keys must still be refused.
func TestARollbackThatNoWriterHasNoticedFreesOnlyTheKeysOfTheLostPages(t *testing.T) {
	withUser(t, LeastMailbox, func(u *user) {
		u.use("early")
		u.use("late")
		u.losePages()
		u.restart()
		u.use("next")
		u.restart()
		_, stage := u.log.keys.Get("late")
		knownbug.Expect(t, "LO74", "is free", knownbug.If(stage == keylog.Free, "the key of the lost page is free"))
		for _, key := range []string{"early", "next"} {
			if _, stage := u.log.keys.Get(key); stage == keylog.Free {
				t.Errorf("the key %s has the stage %d", key, stage)
			}
		}
	})
}
