package record

import (
	"bufio"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// shortKeys has keys expire after a minute, and not six hours.
func shortKeys() chain.Params {
	params := realParams()
	params.Lifetime, params.Renewal, params.Grace, params.Skew = time.Minute, 15*time.Second, 5*time.Second, 10*time.Second
	return params
}

// The network is older than one key's lifetime, as every real one is.
func TestTheProceduresForOneNodeWork(t *testing.T) {
	long(t)
	f := newFleet(t, 25, shortKeys())
	to := f.identity("bob", "*")
	f.succeed("send", "bob", "1")
	away, moved, left, interrupted, corrupt := f.peers[1], f.peers[2], f.peers[3], f.peers[4], f.peers[5]
	f.end(syscall.SIGINT, away, moved)
	f.check(os.Rename(moved.dir, moved.dir+"-moved"))
	moved.dir += "-moved"
	f.start(moved)
	f.end(syscall.SIGUSR1, left)
	f.signal(syscall.SIGUSR1, interrupted)
	time.Sleep(20 * time.Millisecond)
	f.kill(interrupted)
	f.start(interrupted)
	interrupted.mayExit.Store(true) // it may finish its leave
	time.Sleep(80 * time.Second)
	comesBack := func(name string, p *peer) {
		f.run(name, func(f *fleet) {
			began := time.Now()
			if !p.running() {
				f.start(p)
			}
			f.mustBeReady(p)
			f.Logf("it was ready after %.1f s", time.Since(began).Seconds())
		})
	}
	comesBack("moved", moved)
	comesBack("away for longer than a key lives", away)
	comesBack("started again after its leave", left)
	comesBack("killed during its leave", interrupted)
	f.kill(corrupt)
	f.wipe(corrupt)
	comesBack("store deleted", corrupt)
	f.kill(f.peers[0])
	f.wipe(f.peers[0])
	comesBack("the anchor's store deleted", f.peers[0])
	f.identity("newcomer", "*")
	if code, _, stderr := f.lanternet("send", "bob", "2", "--as", "newcomer", "--timeout", deadline.String()); code != 0 {
		t.Errorf("a new client's send ended with %d: %s", code, stderr)
	}
	if got, err := f.peek(to); err != nil || len(got) != 2 {
		t.Errorf("the mailbox has %q, and the drain's error is %v", got, err)
	}
}

func TestACheckpointEndsALongOutageAndNoMailIsLost(t *testing.T) {
	long(t)
	f := newFleet(t, 50, shortKeys())
	f.identity("me", "0")
	to := f.identity("bob", "1")
	f.succeed("send", "bob", "1")
	senders, _ := f.section(sides[0])
	recipients, _ := f.section(sides[1])
	f.kill(recipients...)
	f.succeed("send", "bob", "2", "--accepted")
	f.kill(f.peers...)
	time.Sleep(80 * time.Second)
	f.start(f.peers...)
	expired := func() bool {
		for _, s := range f.statuses(f.peers...) {
			if s.Stage == call.Expired {
				return true
			}
		}
		return false
	}
	time.Sleep(10 * time.Second)
	for i := 0; i < 8 && expired(); i++ {
		code, stdout, stderr := f.lanternet("checkpoint", "--yes", "--dir", f.peers[0].dir, "--node", senders[0].API, "--node", recipients[0].API)
		f.say("checkpoint ended with %d: %s%s", code, stdout, stderr)
		time.Sleep(5 * time.Second)
	}
	f.mustBeReady(f.peers...)
	time.Sleep(deadline)
	f.holds(to, "1", "2")
	f.succeed("send", "bob", "3", "--receipt", "receipt.json")
	f.succeed("verify", "receipt.json", "--to", "bob")
	f.holds(to, "1", "2", "3")
}

func TestUpKeepsItsMailHoweverItIsStopped(t *testing.T) {
	long(t)
	f := emptyFleet(t)
	var want []string
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGKILL, syscall.SIGINT} {
		var stderr strings.Builder
		up := f.command(f.program, "up", "--nodes", "50", "--dir", filepath.Join(f.dir, "net"), "--json")
		up.Stderr = &stderr
		lines := bufio.NewReader(must(up.StdoutPipe()))
		f.check(up.Start())
		if _, err := lines.ReadString('\n'); err != nil {
			t.Errorf("up did not start: %v\n%s", up.Wait(), &stderr)
			time.Sleep(5 * time.Second)
			continue
		}
		f.network = must(node.ReadNetwork(f.networkFile()))
		if len(want) == 0 {
			f.succeed("keygen", "carol")
		}
		for _, flag := range []string{"--timeout=30s", "--accepted"} {
			want = append(want, numbers(len(want) + 1)[len(want)])
			f.succeed("send", "carol", want[len(want)-1], flag)
			if flag != "--accepted" {
				f.holds(must(node.ReadKey(filepath.Join(f.identityDir("carol"), "identity.key"))), want...)
			}
		}
		f.check(up.Process.Signal(signal))
		f.say("up was sent %q, and ended with %v", signal, up.Wait())
	}
}
