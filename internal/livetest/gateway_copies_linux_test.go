package livetest

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/gateway"
	"github.com/lanternet/lanternet/quorum"
)

// answers checks the status of a call about a key. A post is of the key's name, unless another text is given.
func (g *gatewayProcess) answers(want int, method, key string, to client.Identity, text ...string) sent {
	g.Helper()
	path := "/v1/messages/" + key
	if method == http.MethodPost {
		path = fmt.Sprint("/v1/messages?to=", to)
	}
	for {
		status, answer := g.ask(method, path, key, append(text, key)[0])
		if status == want {
			return answer
		} else if status != http.StatusAccepted {
			g.Fatalf("%s %s gives %d, want %d: %+v", method, key, status, want, answer)
		}
	}
}

// The copy is made while the gateway is cut off, with two messages saved, and it is cut off again when it is put back.
func restoredGatewayCatchesUp(l *live) {
	l.name("me", "00")
	secret := secretIn("11")
	bob, state := client.IdentityOf(secret), l.stateOf("me", "gateway")
	var cutOff atomic.Bool
	g := l.gateway("--via", l.meddler(l.net.Nodes()[0].API, &cutOff, nil))
	restart := func(offline bool, meanwhile func()) {
		g.kill()
		meanwhile()
		cutOff.Store(offline)
		g.start()
	}
	g.answers(http.StatusOK, http.MethodPost, "reused", bob)
	restart(true, func() {})
	g.post("saved", bob, "saved", 0)
	g.post("deleted", bob, "deleted", 0)
	var restore func()
	restart(false, func() { restore = l.backUp(state) })
	used := g.answers(http.StatusOK, http.MethodPost, "used", bob)
	g.answers(http.StatusOK, http.MethodPost, "contested", bob)
	g.answers(http.StatusNoContent, http.MethodDelete, "deleted", bob)
	g.answers(http.StatusNoContent, http.MethodDelete, "reused", bob)

	restart(true, restore)
	for _, post := range [][2]string{{"a", "a"}, {"used", "used"}, {"b", "b"}, {"contested", "other"}, {"c", "c"}} {
		if answer := g.post(post[0], bob, post[1], 0); answer.State != "pending" {
			l.Fatalf("%s: %+v", post[0], answer)
		}
	}
	restart(false, func() {})
	g.answers(http.StatusOK, http.MethodGet, "c", bob)
	if again := g.answers(http.StatusOK, http.MethodPost, "used", bob); again.Receipt != used.Receipt {
		l.Errorf("its receipt was %+v, and is %+v", used, again)
	}
	g.answers(http.StatusUnprocessableEntity, http.MethodGet, "contested", bob)
	g.answers(http.StatusOK, http.MethodPost, "contested", bob)
	g.answers(http.StatusOK, http.MethodGet, "saved", bob)
	g.answers(http.StatusUnprocessableEntity, http.MethodPost, "reused", bob)

	restart(false, func() { l.check(os.RemoveAll(state)) })
	g.answers(http.StatusOK, http.MethodGet, "used", bob)
	g.answers(http.StatusNotFound, http.MethodGet, "deleted", bob)
	g.answers(http.StatusOK, http.MethodPost, "b", bob)
	l.holds(secret, "reused", "saved", "deleted", "used", "contested", "a", "b", "c")
}

// ownGateway runs a gateway within the test's process, where bugs can be planted.
func (l *live) ownGateway(secret *quorum.Secret) *gatewayProcess {
	g, err := gateway.Open(gateway.Config{Client: client.Config{Network: l.net.Network, Secret: secret, Dir: l.TempDir(), Log: slog.New(slog.DiscardHandler)}})
	l.check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	l.check(err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = g.Serve(l.ctx, listener) })
	l.Cleanup(func() {
		_ = g.Close()
		serving.Wait()
	})
	process := &gatewayProcess{live: l}
	process.url.Store("http://" + listener.Addr().String())
	return process
}

// A gateway that runs on while another uses a key knows as little of that as one whose memory is put back.
func gatewayWithAnOldMemoryCatchesUp(l *live) {
	alice, secret := secretIn("01"), secretIn("10")
	bob, old := client.IdentityOf(secret), l.ownGateway(alice)
	old.answers(http.StatusOK, http.MethodPost, "1", bob)
	l.ownGateway(alice).answers(http.StatusOK, http.MethodPost, "2", bob)
	old.post("2", bob, "2", 0)
	old.answers(http.StatusOK, http.MethodPost, "3", bob)
	if read := slices.Sorted(slices.Values(l.drain(secret))); !slices.Equal(read, []string{"1", "2", "3"}) { // the two have no order between them
		l.Errorf("the mailbox has %d messages: %q", len(read), read)
	}
}

// The copy is asked at once, as if the original had been lost just after its answer.
func gatewaysCopyRepeatsADelivery(l *live) {
	alice, bob := secretIn("01"), client.IdentityOf(secretIn("10"))
	original, copied := l.ownGateway(alice), l.ownGateway(alice)
	for i := range 20 {
		key := fmt.Sprint(i)
		told := original.answers(http.StatusOK, http.MethodPost, key, bob)
		if again := copied.answers(http.StatusOK, http.MethodPost, key, bob); again.Receipt != told.Receipt {
			l.Errorf("its receipt was %+v, and is %+v", told, again)
		}
	}
}

// Each key is posted to both copies at the same moment. One may call it unknown while the other has it on its way.
func twoGatewaysSendAKeyOnce(l *live) {
	alice, secret := secretIn("01"), secretIn("10")
	bob, copies := client.IdentityOf(secret), []*gatewayProcess{l.ownGateway(alice), l.ownGateway(alice)}
	keys := numbers(30)
	for some := range slices.Chunk(keys, 3) {
		var group sync.WaitGroup
		for _, key := range some {
			for _, g := range copies {
				group.Go(func() { g.outcome(key, bob, key) })
			}
		}
		group.Wait()
	}
	for _, key := range keys {
		first, second := copies[0].outcome(key, bob, key), copies[1].outcome(key, bob, key)
		if first.State != "delivered" || first.Receipt != second.Receipt {
			l.Errorf("%s is %+v and %+v", key, first, second)
		}
	}
	if read := slices.Sorted(slices.Values(l.drain(secret))); !slices.Equal(read, slices.Sorted(slices.Values(keys))) {
		l.Errorf("the mailbox has %d messages: %q", len(read), read)
	}
}

// The files of a batch share the hashes of their runs. The state is lost before the log has the second's receipts.
func TestABatchsReceiptsVerifyAndOutlastTheGatewaysState(t *testing.T) {
	t.Parallel()
	l := fourNodesUnderLimit(t, 4096)
	secret := secretIn("0")
	bob, g := client.IdentityOf(secret), l.gateway()
	g.deliverBatch(bob, 0, 30)
	for n := range 30 {
		path := fmt.Sprint("/v1/messages/n-", n)
		if n%10 == 5 {
			d, err := client.ParseDossier(g.fetch(http.StatusOK, "GET", path+"/receipt", "", nil))
			l.check(err)
			_, err = d.Verify(l.net.Network)
			l.check(errors.Join(err, d.Shows(l.net.Network, bob, fmt.Append(nil, n))))
		}
		g.fetch(http.StatusNoContent, "DELETE", path, "", nil)
	}
	told := g.deliverBatch(bob, 30, 300)
	g.kill()
	l.check(os.RemoveAll(l.stateOf("me", "gateway")))
	g.start()
	if again := g.deliverBatch(bob, 30, 300); !slices.Equal(again, told) {
		t.Errorf("the IDs were %.4s, and are %.4s", told, again)
	}
	if read := l.drain(secret); len(read) != 330 {
		t.Errorf("the mailbox has %q", read)
	}
}
