package livetest

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// One receipt is stamped before the heads are saved, and one after. Their stamps end once their keys have expired.
func TestAGatewayRenewsOnlyTheReceiptsThatNoRevisionSeals(t *testing.T) {
	slow.BesideIfRoom(t)
	if testing.Short() || localnet.Loopback() == "127.0.0.1" {
		t.Skip("it starts real processes, at several loopback addresses")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	l := &live{T: t, bin: build(t), dir: t.TempDir(), ctx: ctx}
	hosts, _ := l.foundByHand("a", "b", "c", "d")
	for _, host := range hosts {
		l.awaitStatus(host+":7421", "had a later key", func(s call.Status) bool { return s.Key.Generation > 0 })
	}
	l.word("keygen", "shop")
	g, bob := l.gateway("shop", "--network=founding.json"), client.IdentityOf(secretIn(""))
	dateOf := func(key string) time.Time {
		g.outcome(key, bob, key)
		by, err := g.proves(key, bob)
		if err != nil || by.IsZero() {
			t.Fatalf("the receipt of %s is dated %v: %v", key, by, err)
		}
		return by
	}
	sealed := dateOf("sealed")
	l.word("network", "stamps", "--network=founding.json", "--save", "heads.json")
	dateOf("unsealed")
	d, err := client.ParseDossier(g.fetch(http.StatusOK, "GET", "/v1/messages/unsealed/receipt", "", nil))
	l.check(err)
	signers := d.Stamp.Stamp.Signers() // of which too few are to be left
	change := []string{"--remove", signers[0].String(), "--threshold=3", "--overlap=0s", "--stamps=heads.json"}
	l.signed("draft.json", "founding.json", []string{"offline.key"}, change...)
	time.Sleep(keyLife)
	l.word("network", "publish", "draft.json", "--node", fmt.Sprintf("http://%s:7421", hosts[1]))
	for _, host := range hosts {
		l.awaitStatus(host+":7421", "had the revision", func(s call.Status) bool { return s.Revision.Number == 2 })
	}
	dateOf("unsealed")
	if by := dateOf("sealed"); !by.Equal(sealed) {
		t.Errorf("the sealed receipt was dated %v, and now is %v", sealed, by)
	}
}
