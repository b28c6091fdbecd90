package livetest

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
)

// The nodes' mailboxes hold 1 MiB. More than that is written of keys that come and go, and then there are more keys than fit.
// At last they are all deleted, and copies from before that go on.
func gatewayOutgrowsItsMailbox(l *live) {
	const callers = 40
	g, others, keys := l.fickleGateway(), l.TempDir(), make([][]string, callers)
	secret, state := secretIn("10"), l.stateOf("me", "gateway")
	bob, to := client.IdentityOf(secret), client.IdentityOf(secretIn("11"))
	var refusals atomic.Int64
	each := func(do func(caller int, stem string)) {
		var group sync.WaitGroup
		for caller := range callers {
			group.Go(func() { do(caller, fmt.Sprint(strings.Repeat("k", 190), caller, "-")) })
		}
		group.Wait()
	}
	// add has each caller add keys until one is refused, and use and delete one more in each of some rounds.
	// Then the gateway's disk is lost.
	add := func(more, rounds int) {
		each(func(caller int, stem string) {
			for round := range rounds {
				key := fmt.Sprint(stem, rounds, "-", round)
				g.outcome(key, to, "")
				g.ask(http.MethodDelete, "/v1/messages/"+key, "", "")
			}
			for range more {
				key := fmt.Sprint(stem, len(keys[caller]))
				answer := g.post(key, to, "", 30)
				for answer.State == "pending" && !strings.Contains(answer.Reason, "no room") {
					answer = g.post(key, to, "", 30)
				}
				if answer.State != "delivered" {
					if strings.Contains(answer.Reason, "no room for more of the gateway's keys") {
						refusals.Add(1)
					}
					return
				}
				keys[caller] = append(keys[caller], key)
			}
		})
		g.restart(false, func() { l.check(os.RemoveAll(state)) })
		each(func(caller int, _ string) {
			for _, key := range keys[caller] {
				if status, _ := g.ask(http.MethodGet, "/v1/messages/"+key, "", ""); status != http.StatusOK {
					l.Errorf("of %d keys, %s is forgotten: %d", len(slices.Concat(keys...)), strings.TrimLeft(key, "k"), status)
					return
				}
			}
		})
	}

	for _, key := range []string{"on-disk", "in-memory"} {
		g.answers(http.StatusOK, http.MethodPost, key, bob)
	}
	secretKey, err := node.ReadKey(filepath.Join(filepath.Dir(state), "identity.key"))
	l.check(err)
	l.check(node.WriteKey(filepath.Join(others, "me", "identity.key"), secretKey))
	old := l.gateway("--identities", others)
	old.answers(http.StatusOK, http.MethodGet, "in-memory", bob)
	restore := g.backUpPending(bob, "unsent")
	for _, key := range []string{"on-disk", "in-memory", "unsent"} {
		g.answers(http.StatusNoContent, http.MethodDelete, key, bob)
	}

	add(2, 32)
	add(300, 1)
	if took := len(slices.Concat(keys...)); refusals.Load() == 0 || took < 1000 { // those fill about a third of the mailbox
		l.Fatalf("it took %d keys, and refused %d for lack of room", took, refusals.Load())
	}
	each(func(caller int, _ string) {
		for _, key := range keys[caller] {
			if status, _ := g.ask(http.MethodDelete, "/v1/messages/"+key, "", ""); status != http.StatusNoContent {
				l.Errorf("a deletion gives %d", status)
			}
		}
	})
	g.answers(http.StatusOK, http.MethodPost, "after", bob)

	g.restart(false, restore)
	g.answers(http.StatusUnprocessableEntity, http.MethodPost, "on-disk", bob)
	old.answers(http.StatusNotFound, http.MethodGet, "unsent", bob)
	old.answers(http.StatusUnprocessableEntity, http.MethodPost, "in-memory", bob)
	g.answers(http.StatusNotFound, http.MethodGet, "unsent", bob)
	l.holds(secret, "on-disk", "in-memory", "unsent", "after")
}

// Two copies write more than the mailbox holds, so each writes the log anew under the other. Each keeps a key of every round.
func twoGatewaysShareTheirKeys(l *live) {
	const callers, rounds = 16, 5
	others, bob := l.TempDir(), client.IdentityOf(secretIn("10"))
	l.check(node.WriteKey(filepath.Join(others, "me", "identity.key"), l.name("me", "01")))
	gateways := []*gatewayProcess{l.gateway(), l.gateway("--identities", others)}
	var group sync.WaitGroup
	for caller := range callers {
		group.Go(func() {
			own, other, stem := gateways[caller%2], gateways[1-caller%2], fmt.Sprint(strings.Repeat("k", 190), caller, "-")
			var ids []string
			for round := range rounds {
				ids = append(ids, own.outcome(fmt.Sprint(stem, round), bob, "").Receipt.ID)
				for i := range 12 {
					key := fmt.Sprint(stem, round, "-", i)
					own.outcome(key, bob, "")
					own.ask(http.MethodDelete, "/v1/messages/"+key, "", "")
				}
				for i, id := range ids {
					if again := other.outcome(fmt.Sprint(stem, i), bob, ""); id == "" || again.Receipt.ID != id {
						l.Errorf("key %d of caller %d was delivered as %q, and the other gateway says %+v", i, caller, id, again)
					}
				}
			}
		})
	}
	group.Wait()
}
