package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// withhold has some of the members say that they have caught up but for some streams.
func (w *world) withhold(members []*node, streams ...mail.Stream) {
	w.do(func() {
		for _, m := range members {
			m.conduct = altering(func(e call.CaughtUp) call.Event {
				e.Withheld = streams
				return e
			})
		}
	})
}

func streamOf(sender client.Identity, nonce byte) mail.Stream {
	return mail.Stream{Sender: [32]byte(sender), Recipient: mail.AddressOf(bob().Public()), Nonce: [8]byte{nonce}}
}

// Two of seven may be hostile. The first names another stream too, and names it three times.
func TestADrainIsCompleteButForTheStreamsThatAreWithheld(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1")
		members, stranger := w.members(bob()), client.IdentityOf(secretIn("010"))
		doubted, invented := streamOf(stranger, 1), streamOf(stranger, 2)
		w.withhold(members[:2], doubted)
		w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(5*time.Second)), "1")

		w.withhold(members[1:3], doubted)
		w.withhold(members[:1], doubted, invented, invented, invented)
		letters := 0
		var err error
		for _, err = range w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)) {
			if err == nil {
				letters++
			}
		}
		withheld, named := errors.AsType[*client.WithheldError](err)
		if letters != 1 || !named || !slices.Equal(withheld.Streams, []mail.Stream{doubted}) {
			w.Fatalf("after %d letters the drain ends with: %v", letters, err)
		}
		if !errors.Is(err, client.ErrIncomplete) {
			w.Error("an older program would take the drain for complete")
		}

		time.AfterFunc(10*time.Second, func() { w.withhold(members) })
		w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(15*time.Second)), "1")
	})
}

// Alice has several streams, so each waits for a drain that shows nothing of hers to be missing.
func TestAWithheldStreamHoldsUpOnlyItsOwnSender(t *testing.T) {
	for name, c := range map[string]struct {
		sender client.Identity
		want   int
	}{
		"a stranger's": {client.IdentityOf(secretIn("010")), 3},
		"her own":      {client.IdentityOf(alice()), 0},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				texts := w.inTurns(3)
				w.withhold(w.members(bob()), streamOf(c.sender, 1))
				time.AfterFunc(time.Minute, func() { w.withhold(w.members(bob())) })
				began, early := time.Now(), 0
				var got []string
				for letter, err := range w.open(client.Config{Secret: bob()}).Receive(w.within(2 * time.Minute)) {
					if err != nil || letter.Unchecked {
						w.Fatalf("after %q comes an unchecked letter, or: %v", got, err)
					}
					if time.Since(began) < 10*time.Second {
						early++
					}
					if got = append(got, string(letter.Payload)); len(got) == len(texts) {
						break
					}
				}
				if early != c.want || !slices.Equal(got, texts) {
					w.Errorf("the reader gets %q, and %d of those at once", got, early)
				}
			})
		})
	}
}
