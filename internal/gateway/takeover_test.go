package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"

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
		none := func(string) bool { return false }
		for i, want := range offers {
			u.restart()
			u.use(randomKeys(1)...) // which restates the claims
			s := &sender{keys: &keyView{keeper: &keeper{keyLog: u.log}}}
			for _, o := range offers[i:] {
				claim, _ := s.keys.inLog(o.Key)
				if key, found := s.firstBefore(&claim, none); found == (o.Key == want.Key) || found && key != want.Key {
					t.Fatalf("%s waits for %q, while %s is next", o.Key, key, want.Key)
				}
			}
			u.live = []string{want.Key}
			u.forget(1)
		}
	})
}

func TestAClaimHasTheRankWithWhichItsLetterWasSaved(t *testing.T) {
	for _, size := range []int{1, 3 * mail.PartSize} {
		g, before := open(t, offline(t)), mail.RankAt(time.Now())
		target := "http://localhost/v1/messages?wait=0&name=f&to=" + bob.String()
		g.call("POST", target, strings.Repeat("a", size), "Idempotency-Key", "a")
		if rank := placeOf(g.client.Pending()[0], nil).Rank; rank < before || !mail.FromClock(rank) {
			t.Errorf("the claim of %d bytes has the rank %d", size, rank)
		}
	}
}

// No node answers, so the claim of "a" is repeated until the gateway closes.
func TestPostsWaitBehindAnEarlyOneWhoseClaimIsRepeated(t *testing.T) {
	config := offline(t)
	g := open(t, config)
	g.expect(t, http.StatusAccepted, "POST", "hello")
	first, claim := g.client.Pending()[0], claimOfA.Entries[0]
	claim.Salt, claim.Place = first.Message.Salt, placeOf(first, nil)
	g.hear(keylog.Contents{Entries: []keylog.Entry{claim}})
	check(t, g.sender.takeBack(&record{To: bob}, first))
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

// No node answers, so a post that repeated its claim itself would take recoveryTime, and end as unknown.
func TestAPostOfAClaimedKeyIsSavedAndKeepsToItsWait(t *testing.T) {
	g := open(t, offline(t))
	var claims keylog.Contents
	for i, key := range []string{"a", "b", "c"} {
		claim := claimOfA.Entries[0]
		claim.Key, claim.Place = key, &keylog.Place{Position: mail.Position{Number: uint64(i + 1)}}
		claims.Entries = append(claims.Entries, claim)
	}
	g.hear(claims)
	target := "http://localhost/v1/messages?wait=0&to=" + bob.String()
	post := func(key string, status int) {
		t.Helper()
		if got := g.call("POST", target, "hello", "Idempotency-Key", key); got.Code != status {
			t.Fatalf("%s gets %d, want %d: %s", key, got.Code, status, got.Body)
		}
	}
	post("a", http.StatusAccepted)
	post("b", http.StatusAccepted) // its turn has come, since the one before is on its way
	claim, _ := g.keys.inLog("c")
	if reason := g.sender.outOfTurn(&claim, func(key string) bool { return key == "a" }); !strings.Contains(reason, "key b;") {
		t.Errorf("the reason is %q", reason)
	}
}
