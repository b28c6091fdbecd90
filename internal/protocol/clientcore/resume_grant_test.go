package clientcore

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/mail"
)

func TestOnlyAStreamOfThePresentGrantIsResumed(t *testing.T) {
	n := chaintest.New(chaintest.Config{Seats: 1}).Network
	now, id := n.Founded.Add(time.Hour), &Identity{Grant: grantedStream(2).Grant}
	for since, want := range map[uint32]bool{1: false, 2: true} {
		s := (&Machine{network: n}).NewStream(id, grantedStream(since))
		s.name.Nonce, s.givenUp = mail.Dated([8]byte{}, mail.EpochAt(n, now)), true
		if s.Resumable(now) != want {
			t.Errorf("a stream of grant %d is resumable: %t", since, !want)
		}
	}
}
