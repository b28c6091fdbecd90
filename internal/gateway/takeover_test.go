package gateway

import (
	"context"
	"net/http"
	"testing"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// The lost copy had signed a message and a file in one stream, and then a message in another.
func TestLostClaimsAreNextInTheOrderInWhichTheyWereMade(t *testing.T) {
	withUser(t, LeastMailbox, func(u *user) {
		offers := []offer{
			{entry{Key: "z", Place: &place{Stream: [8]byte{2}, Position: mail.Position{Number: 1}}}},
			{entry{Key: "y", Place: &place{Stream: [8]byte{2}, origin: origin{First: 2}}}},
			{entry{Key: "x", Place: &place{Stream: [8]byte{1}, Position: mail.Position{Number: 1}}}},
		}
		u.settle(offers[:1])
		u.settle(offers[1:])
		for i, want := range offers {
			u.restart()
			u.use(randomKeys(1)...) // which restates the claims
			s := &sender{keys: &keyView{keeper: &keeper{keyLog: u.log}}}
			for _, o := range offers[i:] {
				claim, _ := s.keys.inLog(o.Key)
				if key, found := s.firstBefore(&claim); found == (o.Key == want.Key) || found && key != want.Key {
					t.Fatalf("%s waits for %q, while %s is next", o.Key, key, want.Key)
				}
			}
			u.live = []string{want.Key}
			u.forget(1)
		}
	})
}

func TestAClaimOfFormat4KeepsItsPlace(t *testing.T) {
	at := place{Stream: [8]byte{1}, Position: mail.Position{Number: 7}}
	old := &page{Edition: 3, Kind: whole, contents: contents{Entries: []entry{{Key: "a", Place: &at}}}}
	read, err := decodePage(wire.Join([]byte{0, 4}, old))
	check(t, err)
	restated, err := decodePage(read.encode())
	if check(t, err); *restated.Entries[0].Place != at || at.first() != 7 {
		t.Errorf("the place is %+v", restated.Entries[0].Place)
	}
}

// Otherwise the post would get a 202 that is taken back, and the new keys behind it would leave first.
func TestTheFirstPostWaitsForTheLog(t *testing.T) {
	g := open(t, offline(t))
	g.keys.reread = func(context.Context) error { g.hear(claimOfA); return nil }
	g.expect(t, http.StatusGone, "POST", "hello")
}
