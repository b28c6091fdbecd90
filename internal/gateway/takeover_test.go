package gateway

import (
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/mail"
)

// The lost copy had signed a message and a file in one stream, and then a message in another.
func TestLostClaimsAreNextInTheOrderInWhichTheyWereMade(t *testing.T) {
	withUser(t, LeastMailbox, func(u *user) {
		offers := []keylog.Offer{
			{
				Entry: keylog.Entry{Key: "z", Place: &keylog.Place{Stream: [8]byte{2}, Position: mail.Position{Number: 1}}},
			},
			{Entry: keylog.Entry{Key: "y", Place: &keylog.Place{Stream: [8]byte{2}, Origin: keylog.Origin{First: 2}}}},
			{
				Entry: keylog.Entry{Key: "x", Place: &keylog.Place{Stream: [8]byte{1}, Position: mail.Position{Number: 1}}},
			},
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
