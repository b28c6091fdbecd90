package gateway

import (
	"net/http"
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

// No node answers, so the claim of "a" is repeated until the gateway closes.
func TestPostsWaitBehindAnEarlyOneWhoseClaimIsRepeated(t *testing.T) {
	config := offline(t)
	g := open(t, config)
	g.expect(t, http.StatusAccepted, "POST", "hello")
	first, claim := g.client.Pending()[0], claimOfA.Entries[0]
	claim.Salt, claim.Place = first.Message.Salt, placeOf(first, nil)
	g.hear(keylog.Contents{Entries: []keylog.Entry{claim}})
	check(t, g.sender.takeBack(&record{To: bob, early: true}, first))
	later := g.call("POST", "http://localhost/v1/messages?wait=0&to="+bob.String(), "later", "Idempotency-Key", "b")
	if signed := len(g.client.Pending()); later.Code != http.StatusAccepted || signed > 0 {
		t.Errorf("the later post gets %d, and %d messages are signed", later.Code, signed)
	}
	g.expect(t, http.StatusAccepted, "GET")
	check(t, g.Close())
	if signed := len(open(t, config).client.Pending()); signed != 2 {
		t.Errorf("after a restart %d messages are on their way", signed)
	}
}
