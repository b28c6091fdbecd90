package livetest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// ownNetwork starts two small sections for a test that changes the whole network.
func ownNetwork(t *testing.T) *live {
	if testing.Short() {
		t.Skip("it starts real processes")
	}
	l := &live{T: t, bin: build(t), dir: t.TempDir()}
	config := localnet.Config{Dir: t.TempDir(), Program: filepath.Join(l.bin, "lanternet"), Nodes: 14, Params: chain.DefaultParams()}
	config.Params.MinSeats, config.Params.SplitSeats, config.Params.MaxSeats, config.Params.Batch = 4, 7, 12, 0
	var cancel context.CancelFunc
	var err error
	l.ctx, cancel = context.WithTimeout(t.Context(), 2*patience)
	t.Cleanup(cancel)
	l.net, err = localnet.Start(config)
	l.check(err)
	t.Cleanup(l.net.Close)
	_, err = l.net.Settle(l.ctx, func(int, int) {})
	l.check(err)
	return l
}

// load keeps some senders busy. Its end demands a receipt for each message, and all of them in the mailbox, once and in order.
func (l *live) load() (end func()) {
	const senders = 4
	var group sync.WaitGroup
	var stop atomic.Bool
	bob, sent, slowest := secretIn("1"), make([]int, senders), make([]time.Duration, senders)
	for i := range senders {
		c := l.open(client.Config{Secret: secretIn(fmt.Sprint(i % 2))})
		l.check(c.Connect(l.ctx))
		group.Go(func() {
			for ; !stop.Load(); time.Sleep(20 * time.Millisecond) {
				start := time.Now()
				sending, err := c.Send(l.ctx, client.IdentityOf(bob), fmt.Append(nil, i, sent[i]))
				if err == nil {
					_, err = sending.Delivered(l.ctx)
				}
				if err != nil {
					l.Errorf("message %d of sender %d: %v", sent[i], i, err)
					return
				}
				sent[i], slowest[i] = sent[i]+1, max(slowest[i], time.Since(start))
			}
		})
	}
	finish := func() { stop.Store(true); group.Wait() }
	l.Cleanup(finish)
	return func() {
		finish()
		read := make([]int, senders)
		for letter, err := range l.open(client.Config{Secret: bob, Nodes: []string{l.net.Nodes()[1].API}}).Drain(l.ctx) {
			l.check(err)
			i := int(letter.Payload[0] - '0')
			if want := fmt.Sprint(i, read[i]); string(letter.Payload) != want {
				l.Fatalf("read %q, want %q", letter.Payload, want)
			}
			read[i]++
		}
		if !slices.Equal(read, sent) {
			l.Errorf("read %v messages of %v", read, sent)
		}
		l.Logf("sent %v messages, and the slowest receipt took %v", sent, slices.Max(slowest))
	}
}

func (l *live) awaitStatus(url, what string, test func(call.Status) bool) call.Status {
	l.Helper()
	transport := api.NewTransport()
	defer transport.CloseIdleConnections()
	for ; ; time.Sleep(100 * time.Millisecond) {
		status, err := api.NewRemote(transport, url).Status(l.ctx)
		if err == nil && test(status) {
			return status
		}
		if l.ctx.Err() != nil {
			l.Fatalf("%s never %s: %s, %v", url, what, status.Stage, err)
		}
	}
}

// volunteer starts a node as its operator would, at port 7420 of a host, and waits for its place. It returns its API.
func (l *live) volunteer(dir, host string, flags ...string) string {
	cmd := l.command("lanternet", append([]string{"node", "--dir", dir, "--listen", host + ":7420", "--api", host + ":7421", "--admin", "off"}, flags...)...)
	l.check(cmd.Start())
	l.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return l.awaitStatus(host+":7421", "joined", func(s call.Status) bool { return s.Stage.Ready() }).Node.API
}

func (l *live) word(args ...string) string {
	out, _ := l.lanternet(0, "", args...)
	return strings.TrimSpace(out)
}

// statusOutsideHandovers runs `status`, which must pass. It asks again only while the node hands over, and so signs nothing.
func (l *live) statusOutsideHandovers(url string) string {
	l.Helper()
	for ; ; time.Sleep(100 * time.Millisecond) {
		out, err := l.command("lanternet", "status", "--node", url).Output()
		if err == nil {
			return string(out)
		}
		if !strings.Contains(string(out), "is handing over") || l.ctx.Err() != nil {
			l.Fatalf("lanternet status: %v\n%s", err, out)
		}
	}
}

// signed drafts a revision of a network file, and has some offline keys sign it.
func (l *live) signed(draft, from string, keys []string, flags ...string) string {
	l.lanternet(0, "", append([]string{"network", "revise", "--network", from, "--file", draft}, flags...)...)
	for _, key := range keys {
		l.lanternet(0, "y\n", "network", "sign", draft, "--key", key)
	}
	return draft
}

func TestTheAnchorsAreReplacedUnderLoad(t *testing.T) {
	slow.BesideIfRoom(t)
	if localnet.Loopback() == "127.0.0.1" {
		t.Skip("it needs several loopback addresses")
	}
	l := ownNetwork(t)
	founding, nodes, end := l.net.NetworkFile(), l.net.Nodes(), l.load()
	oldKey, door, revised := filepath.Join(filepath.Dir(founding), "offline.key"), nodes[1].API, l.net.Dir(1).NetworkFile()
	for _, name := range []string{"bob", "carol", "dave"} {
		l.word("keygen", name)
	}
	l.word("send", "bob", "before", "--receipt", "before.json")

	// Three anchors and two offline keys take the place of one of each. Two nodes are down when that is published.
	flags := []string{"--remove", nodes[0].Endpoint, "--remove", l.word("network", "keygen", oldKey), "--overlap", "0s"}
	flags = append(flags, "--offline", l.word("network", "keygen", "a.key"), "--offline", l.word("network", "keygen", "b.key"))
	var apis []string
	for _, dir := range []string{"one", "two", "three"} {
		host := localnet.Loopback()
		flags = append(flags, "--anchor", l.word("network", "contact", "--anchor", "--dir", dir, "--endpoint", host+":7420"))
		apis = append(apis, l.volunteer(dir, host, "--network", founding))
	}
	second := l.signed("second.json", founding, []string{oldKey, "a.key"}, flags...)
	l.lanternet(5, "", "network", "publish", second, "--node", door)
	l.word("network", "sign", second, "--key", "b.key", "--yes")
	l.check(errors.Join(l.net.Kill(3), l.net.Kill(10)))
	l.word("network", "publish", second, "--node", door)
	l.check(errors.Join(l.net.Restart(3), l.net.Restart(10)))
	for _, n := range nodes {
		apis = append(apis, n.API)
	}
	for _, url := range apis {
		l.awaitStatus(url, "got the revision", func(s call.Status) bool { return s.Revision.Number == 2 && s.Stage.Ready() })
	}
	l.check(l.net.Kill(0))

	// Strangers start on the new anchors' word, from the new file, or from the founding file and any node.
	l.word("send", "bob", "new file", "--as", "carol", "--network", revised)
	l.word("send", "bob", "old file", "--as", "dave", "--node", door, "--receipt", "after.json")
	l.word("verify", "after.json", "--network", founding)
	l.word("verify", "after.json", "--network", revised)
	l.word("verify", "before.json", "--network", founding)
	l.lanternet(9, "", "verify", "before.json", "--network", revised) // the retired anchors could have backdated it
	seed := l.awaitStatus(door, "answered", func(call.Status) bool { return true }).Node
	l.volunteer("four", localnet.Loopback(), "--network", founding, "--seed", fmt.Sprint(seed.Key, "@", seed.Endpoint))

	// The retired key makes a rival, which is reported. The next revision is taken all the same, and cannot be taken back.
	l.lanternet(5, "", "network", "publish", l.signed("rival.json", founding, []string{oldKey}), "--node", door)
	l.contains(l.statusOutsideHandovers(door), "a second revision 2", "revision 2, until")
	l.word("network", "publish", l.signed("third.json", revised, []string{"a.key", "b.key"}), "--node", door)
	l.lanternet(4, "", "network", "publish", second, "--node", door)
	l.skipsNothing(door, revised)

	// Nor does a node go back when it loses its store and is started with the founding file.
	l.awaitStatus(nodes[5].API, "got the third", func(s call.Status) bool { return s.Revision.Number == 3 })
	l.check(errors.Join(l.net.Kill(5), os.RemoveAll(filepath.Join(string(l.net.Dir(5)), "store")), l.net.Restart(5)))
	if first := l.awaitStatus(nodes[5].API, "restarted", func(call.Status) bool { return true }); first.Revision.Number != 3 {
		t.Errorf("it is back at revision %d", first.Revision.Number)
	}
	l.awaitStatus(nodes[5].API, "joined again", func(s call.Status) bool { return s.Stage.Ready() })
	end()
}

// skipsNothing offers a node the revision after the next, which no command would draft.
func (l *live) skipsNothing(url, file string) {
	network, err := node.ReadNetwork(file)
	l.check(err)
	skipping := chain.Revision{Terms: *network.Latest()}
	skipping.Number += 2
	for _, name := range []string{"a.key", "b.key"} {
		var secret *quorum.Secret
		secret, err = node.ReadKey(filepath.Join(l.dir, name))
		l.check(err)
		skipping.Sign(network, secret)
	}
	transport := api.NewTransport()
	defer transport.CloseIdleConnections()
	if err := api.NewRemote(transport, url).Revise(l.ctx, []chain.Revision{skipping}); !errors.Is(err, mail.ErrSignature) {
		l.Errorf("a skipped number gets %v", err)
	}
}
