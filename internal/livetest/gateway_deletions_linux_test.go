package livetest

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/quorum"
)

// fickleGateway is one that can be cut off from the network.
type fickleGateway struct {
	*gatewayProcess
	cutOff atomic.Bool
}

func (l *live) fickleGateway() *fickleGateway {
	l.name("me", "00")
	g := new(fickleGateway)
	g.gatewayProcess = l.gateway("--via", l.meddler(l.net.Nodes()[0].API, &g.cutOff, nil))
	return g
}

func (g *fickleGateway) restart(offline bool, meanwhile func()) {
	g.kill()
	meanwhile()
	g.cutOff.Store(offline)
	g.start()
}

// backUpPending copies the state while some keys are pending.
func (g *fickleGateway) backUpPending(to client.Identity, keys ...string) (restore func()) {
	g.restart(true, func() {})
	for _, key := range slices.Repeat(keys, 2) { // the repeats must not pass for new uses
		g.post(key, to, key, 0)
	}
	g.restart(false, func() { restore = g.backUp(g.stateOf("me", "gateway")) })
	g.answers(http.StatusOK, http.MethodGet, keys[len(keys)-1], to)
	return restore
}

// The backup has three pending keys. The first and the last are deleted after it.
func restoredGatewayRepeatsNoDeletedKey(l *live) {
	secret, g := secretIn("11"), l.fickleGateway()
	bob := client.IdentityOf(secret)
	restore := g.backUpPending(bob, "a", "b", "c")
	for _, key := range []string{"a", "c"} {
		g.answers(http.StatusNoContent, http.MethodDelete, key, bob)
		g.answers(http.StatusUnprocessableEntity, http.MethodPost, key, bob, key+" anew")
	}
	g.restart(false, restore)
	g.answers(http.StatusOK, http.MethodPost, "d", bob)
	l.holds(secret, "a", "b", "c", "d")
	g.answers(http.StatusNotFound, http.MethodGet, "a", bob)
	g.answers(http.StatusOK, http.MethodGet, "b", bob)
	g.answers(http.StatusUnprocessableEntity, http.MethodPost, "c", bob)
}

// The key is pending in the backup, is deleted after it, and is posted again before the restored gateway can know that.
func restoredGatewayLosesNothingBehindADeletedKey(l *live) {
	secret, g := secretIn("11"), l.fickleGateway()
	bob := client.IdentityOf(secret)
	restore := g.backUpPending(bob, "ping")
	g.answers(http.StatusNoContent, http.MethodDelete, "ping", bob)
	g.restart(true, restore)
	for _, key := range []string{"between", "ping", "after"} {
		g.post(key, bob, key, 0)
	}
	g.restart(false, func() {})
	g.answers(http.StatusOK, http.MethodPost, "last", bob)
	l.holds(secret, "ping", "between", "after", "last")
}

// The key stays pending since the mailbox is full. Another copy can only call it unknown, and deletes it.
func keyThatACopyDeletesOnItsWayArrivesOnce(l *live) {
	me, secret, others := l.name("me", "01"), secretIn("10"), l.TempDir()
	bob := client.IdentityOf(secret)
	l.check(node.WriteKey(filepath.Join(others, "me", "identity.key"), me))
	l.check(l.fill(me, secret).Close())
	old, text := l.gateway(), "ping"+strings.Repeat(" ", client.MaxPlaintext-4)
	old.post("ping", bob, text, 0)
	original := l.gateway("--identities", others)
	for status := 0; status != http.StatusNoContent; time.Sleep(100 * time.Millisecond) {
		l.check(l.ctx.Err())
		if status, _ = original.ask(http.MethodDelete, "/v1/messages/ping", "", ""); status == http.StatusNotFound {
			original.kill() // it has read the log too early
			original.start()
		}
	}
	old.post("ping", bob, text, 0)
	reader := l.open(client.Config{Secret: secret})
	for letter, err := range reader.Drain(l.ctx) {
		if l.check(err); letter.Payload[0] == 0 {
			l.check(reader.Ack(letter))
		}
	}
	l.check(reader.Flush(l.ctx))
	for status := http.StatusAccepted; status == http.StatusAccepted; {
		status, _ = old.ask(http.MethodGet, "/v1/messages/ping", "", "")
	}
	old.answers(http.StatusOK, http.MethodPost, "last", bob)
	got := slices.DeleteFunc(l.drain(secret), func(text string) bool { return text[0] == 0 })
	if !slices.Equal(got, []string{text, "last"}) {
		l.Errorf("the mailbox has %.4q", got)
	}
}

// The backup has a post that the log never saw. The state is lost, the key is used and deleted, and only then is the backup put back.
func gatewayRestoredLateRepeatsNothing(l *live) {
	secret, g := secretIn("11"), l.fickleGateway()
	bob, state := client.IdentityOf(secret), l.stateOf("me", "gateway")
	g.restart(true, func() {})
	g.post("a", bob, "a", 0)
	var restore func()
	g.restart(false, func() {
		restore = l.backUp(state)
		l.check(os.RemoveAll(state))
	})
	g.answers(http.StatusOK, http.MethodPost, "a", bob)
	g.answers(http.StatusNoContent, http.MethodDelete, "a", bob)
	g.restart(false, restore)
	g.answers(http.StatusOK, http.MethodPost, "b", bob)
	l.holds(secret, "a", "b")
	g.answers(http.StatusNotFound, http.MethodGet, "a", bob)
	g.answers(http.StatusUnprocessableEntity, http.MethodPost, "a", bob, "a anew")
	l.holds(secret, "a", "b")
}

func gatewayWithAnOldMemoryKnowsOfDeletions(l *live) {
	secret := secretIn("10")
	bob, others := client.IdentityOf(secret), l.TempDir()
	l.check(node.WriteKey(filepath.Join(others, "me", "identity.key"), l.name("me", "01")))
	old := l.gateway()
	old.answers(http.StatusOK, http.MethodPost, "ping", bob)
	old.answers(http.StatusOK, http.MethodPost, "1", bob)
	original := l.gateway("--identities", others)
	original.answers(http.StatusNoContent, http.MethodDelete, "ping", bob)
	original.answers(http.StatusOK, http.MethodPost, "pong", bob)
	original.answers(http.StatusNoContent, http.MethodDelete, "pong", bob)
	original.kill()
	for _, key := range []string{"pong", "ping"} {
		old.answers(http.StatusUnprocessableEntity, http.MethodPost, key, bob)
	}
	l.holds(secret, "ping", "1", "pong")
}

// A backup of a running gateway takes its files one by one. Here the journal is the older, and lacks a key that the client has saved.
// Only a state of format 4 can be torn like that.
func gatewayIsRestoredFromATornBackup(l *live) {
	secrets, g := [2]*quorum.Secret{secretIn("11"), secretIn("10")}, l.fickleGateway()
	bob, carol, state := client.IdentityOf(secrets[0]), client.IdentityOf(secrets[1]), l.stateOf("me", "gateway")
	g.restart(true, func() {})
	g.post("a", bob, "a", 0)
	var restoreAll, restoreClient func()
	g.restart(true, func() { restoreAll = l.backUp(state) })
	g.post("b", bob, "b", 0)
	g.post("c", carol, "c", 0)
	g.restart(false, func() {
		journal := filepath.Join(state, "journal.db")
		l.check(os.Rename(journal, filepath.Join(state, "client", "client.db"))) // a client reads only its own buckets
		restoreClient = l.backUp(filepath.Join(state, "client"))
		restoreAll()
		restoreClient()
		l.toFormat4(journal)
	})
	g.answers(http.StatusOK, http.MethodPost, "c", carol)
	l.holds(secrets[1], "c")
	g.answers(http.StatusOK, http.MethodPost, "b", bob)
	l.holds(secrets[0], "a", "b")
}

// toFormat4 takes the client's records out of a gateway's journal.
func (l *live) toFormat4(journal string) {
	db, err := boltfile.Open(journal)
	l.check(err)
	err = db.Update(func(tx *boltfile.Tx) error {
		state, format := tx.Bucket([]byte("state")), tx.Bucket([]byte("format"))
		var keys [][]byte
		err := state.ForEach(func(key, _ []byte) error {
			keys = append(keys, slices.Clone(key))
			return nil
		})
		for _, key := range keys {
			err = errors.Join(err, state.Delete(key))
		}
		return errors.Join(err, format.Delete([]byte("united")), format.Put([]byte("format"), []byte("4")))
	})
	l.check(errors.Join(err, db.Close()))
}

// One caller's calls go to two gateways in turn, as behind a load balancer.
func eitherGatewayAnswersForAKey(l *live) {
	secret, others := secretIn("10"), l.TempDir()
	bob := client.IdentityOf(secret)
	l.check(node.WriteKey(filepath.Join(others, "me", "identity.key"), l.name("me", "01")))
	a, b := l.gateway(), l.gateway("--identities", others)
	b.answers(http.StatusOK, http.MethodPost, "tick", bob)
	a.answers(http.StatusOK, http.MethodPost, "tock", bob)
	b.answers(http.StatusOK, http.MethodGet, "tock", bob)
	a.answers(http.StatusNoContent, http.MethodDelete, "tick", bob)
	b.answers(http.StatusNoContent, http.MethodDelete, "tock", bob)
	a.answers(http.StatusNotFound, http.MethodGet, "tock", bob)
	b.answers(http.StatusOK, http.MethodPost, "next", bob)
	a.answers(http.StatusOK, http.MethodGet, "next", bob)
	for _, key := range []string{"tick", "tock"} { // both have read the log since
		a.answers(http.StatusNotFound, http.MethodGet, key, bob)
		b.answers(http.StatusUnprocessableEntity, http.MethodPost, key, bob)
	}
	if got := slices.Sorted(slices.Values(l.drain(secret))); !slices.Equal(got, []string{"next", "tick", "tock"}) {
		l.Errorf("the mailbox has %q", got)
	}
}
