package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// Five of seven signed the receipt, and two of those may be hostile. The other two members never got the mail.
func TestMembersThatLackMailCannotCompleteADrain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1")
		members, reader := w.members(bob()), w.connected(client.Config{Secret: bob()})
		w.do(func() {
			for _, m := range members[:4] {
				m.conduct = altering(func(call.Mail) call.Event { return nil })
			}
			for _, m := range members[4:] {
				m.roundTrip = 3 * time.Second
			}
		})
		w.expect(reader.Drain(w.within(time.Minute)), "1")
	})
}

// incomplete demands that a new client's drain yields these letters within 10 s, attested, and then says that there may be more.
func (w *world) incomplete(want ...string) {
	w.Helper()
	w.incompleteWithin(10*time.Second, false, want...)
}

func (w *world) incompleteWithin(limit time.Duration, unchecked bool, want ...string) {
	w.Helper()
	var got []string
	var err error
	began := time.Now()
	for letter, failure := range w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)) {
		if err = failure; err != nil {
			break
		}
		if got = append(got, string(letter.Payload)); letter.Proof != client.BySection || letter.Unchecked != unchecked || time.Since(began) > limit {
			w.Errorf("%q came after %v, proved by its %v", letter.Payload, time.Since(began), letter.Proof)
		}
	}
	if !slices.Equal(got, want) || !errors.Is(err, client.ErrIncomplete) {
		w.Errorf("after %q the drain ended with: %v", got, err)
	}
}

func TestWithoutAQuorumADrainYieldsAllAndIsIncomplete(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1", "2", "3")
		members := w.members(bob())
		w.do(func() { members[0].dead, members[1].frozen = true, true })
		w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(10*time.Second)), "1", "2", "3")
		for _, lose := range []*bool{&members[2].dead, &members[3].frozen, &members[4].dead} {
			w.do(func() { *lose = true })
			w.incompleteWithin(31*time.Second, true, "1", "2", "3") // it first waits for a quorum to say what is acknowledged
		}
	})
}

func TestOnlyMembersThatServeUnderOneKeyCompleteADrain(t *testing.T) {
	for name, change := range map[string]func(*chain.Ref){
		"paused":        func(key *chain.Ref) { *key = chain.Ref{} },
		"an older key":  func(key *chain.Ref) { key.Generation, key.ID[0] = key.Generation-1, ^key.ID[0] },
		"a made-up key": func(key *chain.Ref) { key.Generation, key.ID[0] = key.Generation+1, ^key.ID[0] },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.post("1")
				members := w.members(bob())
				other := altering(func(e call.CaughtUp) call.Event {
					change(&e.Serving)
					return e
				})
				w.do(func() { members[0].conduct, members[1].conduct = other, other })
				w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(5*time.Second)), "1")
				w.do(func() { members[2].conduct = other })
				w.incomplete("1")
				time.AfterFunc(10*time.Second, func() { w.do(func() { members[2].conduct = nil }) })
				w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(12*time.Second)), "1")
			})
		})
	}
}

// The mailbox is empty, so no attestation shows the reader the new key. The nearest members keep it back.
func TestADrainLearnsOfAHandover(t *testing.T) {
	inWorld(t, func(w *world) {
		members, reader := w.members(bob()), w.connected(client.Config{Secret: bob()})
		w.grow(func(b *chaintest.Builder) { b.Replace(b.At("11"), 6) })
		w.do(func() {
			members[0].conduct, members[1].conduct = answering[call.Prove](nil), answering[call.Prove](nil)
		})
		w.expect(reader.Drain(w.within(5 * time.Second)))
	})
}

func TestSilentMembersHoldUpOnlyOneDrain(t *testing.T) {
	inWorld(t, func(w *world) {
		members, reader := w.members(bob()), w.connected(client.Config{Secret: bob()})
		w.do(func() { members[0].frozen, members[2].frozen = true, true })
		w.expect(reader.Drain(w.within(time.Minute)))
		for range 5 {
			w.expect(reader.Drain(w.within(500 * time.Millisecond)))
		}
	})
}
