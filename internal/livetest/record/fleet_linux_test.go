package record

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

var (
	// These check the promises on real processes. They are off because they take about 20 minutes and six cores. Turn them on, by `make record`,
	// after any change of behaviour. No gain was measured, and the runs are in journal/audits.md.
	enabled = flag.Bool("record", false, "also run the scenarios that take many minutes")
	keep    = flag.String("keep", "", "keep each test's record and logs, and the disks of one that fails, under this `directory`")
)

const (
	// deadline is P4's.
	deadline = 30 * time.Second
	// patience is far more than anything should take.
	patience = 3 * time.Minute
)

// production builds the program, the first time that a test needs it.
var production func() string

func TestMain(m *testing.M) {
	if role := os.Getenv(roleVariable); role != "" {
		playRole(role, os.Args[1:])
		return
	}
	flag.Parse()
	bin := must(os.MkdirTemp("", "record"))
	defer os.RemoveAll(bin)
	production = sync.OnceValue(func() string {
		if built := os.Getenv(programVariable); built != "" {
			return built
		}
		if output, err := exec.Command("go", "build", "-o", bin, "../../../cmd/lanternet").CombinedOutput(); err != nil {
			panic(fmt.Sprintf("%v\n%s", err, output))
		}
		return filepath.Join(bin, "lanternet")
	})
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// fleet is a network of processes, which a test may signal and whose disks it may replace.
type fleet struct {
	*testing.T
	program   string
	dir       string
	network   *chain.Network
	transport *api.Transport
	began     time.Time
	peers     []*peer // the first is the anchor
	nodeFlags []string
}

type peer struct {
	localnet.Node
	dir     string
	cmd     *exec.Cmd
	exited  chan struct{}
	mayExit atomic.Bool
	damaged atomic.Bool // its store may be, so it may refuse that
}

func realParams() chain.Params {
	params := chain.DefaultParams()
	params.Batch = 0 // as in `lanternet up`
	return params
}

// long marks a scenario that only `make record` runs.
func long(t *testing.T) {
	if !*enabled {
		t.Skip("it takes many minutes, or depends on chance: run `make record`")
	}
	t.Parallel()
}

func emptyFleet(t *testing.T) *fleet {
	if testing.Short() {
		t.Skip("it starts processes")
	}
	f := &fleet{T: t, program: production(), dir: t.TempDir(), transport: api.NewTransport(), began: time.Now()}
	if *keep != "" {
		f.dir = filepath.Join(*keep, strings.ReplaceAll(t.Name(), "/", "-"))
		f.check(errors.Join(os.RemoveAll(f.dir), os.MkdirAll(f.dir, 0o700)))
	}
	t.Cleanup(func() {
		f.kill(f.peers...)
		for _, name := range must(filepath.Glob(filepath.Join(f.dir, "node-*.log"))) {
			if _, rest, found := strings.Cut(string(must(os.ReadFile(name))), "the protocol met a bug"); found {
				t.Errorf("%s shows a panic:%.3000s", filepath.Base(name), rest)
			}
		}
		if !t.Failed() {
			f.check(os.RemoveAll(filepath.Join(f.dir, "net"))) // Each node's disk takes tens of megabytes.
		}
	})
	return f
}

func newFleet(t *testing.T, nodes int, params chain.Params) *fleet {
	return emptyFleet(t).found(nodes, params)
}

func (f *fleet) found(nodes int, params chain.Params) *fleet {
	made, err := localnet.Start(localnet.Config{Dir: filepath.Join(f.dir, "net"), Program: f.program, Nodes: nodes, Params: params})
	f.check(err)
	_, err = made.Settle(f.within(patience), func(int, int) {})
	made.Close()
	f.check(err)
	f.network = made.Network
	for _, n := range made.Nodes() {
		f.peers = append(f.peers, &peer{Node: n, dir: string(made.Dir(n.ID))})
	}
	f.start(f.peers...)
	f.mustBeReady(f.peers...)
	f.began = time.Now()
	return f
}

func (f *fleet) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fleet) say(format string, args ...any) {
	f.Helper()
	f.Logf("%5.1f s: %s", time.Since(f.began).Seconds(), fmt.Sprintf(format, args...))
}

func (f *fleet) within(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.Context(), limit)
	f.Cleanup(cancel)
	return ctx
}

func (f *fleet) networkFile() string { return filepath.Join(f.dir, "net", "network.json") }

// command returns a command that dies with the test. It has a process group of its own, since the kernel
// hangs up on a whole group that loses its parent while one of its processes is paused.
func (f *fleet) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(name, args...)
	cmd.Dir, cmd.Env = f.dir, append(os.Environ(), "XDG_DATA_HOME="+f.dir, "LANTERNET_NETWORK="+f.networkFile())
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return cmd
}

// lanternet runs a command, for at most patience.
func (f *fleet) lanternet(args ...string) (code int, stdout, stderr string) {
	return finish(f.command(f.program, args...))
}

func finish(cmd *exec.Cmd) (code int, stdout, stderr string) {
	var out, errs bytes.Buffer
	cmd.Stdout, cmd.Stderr = &out, &errs
	if err := cmd.Start(); err != nil {
		return -1, "", err.Error()
	}
	defer time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }).Stop()
	_ = cmd.Wait()
	return cmd.ProcessState.ExitCode(), out.String(), errs.String()
}

func (f *fleet) succeed(args ...string) (stdout string) {
	f.Helper()
	code, stdout, stderr := f.lanternet(args...)
	if code != 0 {
		f.Fatalf("lanternet %s: exit code %d\n%s%s", strings.Join(args, " "), code, stdout, stderr)
	}
	return stdout
}

func (f *fleet) start(peers ...*peer) {
	for _, p := range peers {
		f.check(os.MkdirAll(p.dir, 0o700))
		log := must(os.OpenFile(filepath.Join(f.dir, fmt.Sprintf("node-%03d.log", p.ID)), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
		cmd := f.command(f.program, "node", "--dir", p.dir, "--network", f.networkFile(),
			"--listen", p.Endpoint, "--api", strings.TrimPrefix(p.API, "http://"), "--admin", "off")
		cmd.Args, cmd.Env = append(cmd.Args, f.nodeFlags...), append(cmd.Env, clockVariable+"="+f.clock(p))
		exited := make(chan struct{})
		cmd.Stderr, p.cmd, p.exited = log, cmd, exited
		p.mayExit.Store(false)
		f.check(errors.Join(cmd.Start(), log.Close()))
		go func() {
			defer close(exited)
			if err := cmd.Wait(); !p.mayExit.Load() && !p.damaged.Load() {
				text, _ := os.ReadFile(log.Name())
				f.Errorf("node %d ended by itself (%v):\n%s", p.ID, err, text[max(len(text)-3000, 0):])
			}
		}()
	}
}

func (p *peer) running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return p.cmd != nil
	}
}

func (f *fleet) signal(signal syscall.Signal, peers ...*peer) {
	for _, p := range peers {
		if p.running() {
			if signal != syscall.SIGSTOP && signal != syscall.SIGCONT {
				p.mayExit.Store(true)
			}
			_ = p.cmd.Process.Signal(signal)
		}
	}
}

// end signals nodes, and waits for them to exit.
func (f *fleet) end(signal syscall.Signal, peers ...*peer) {
	f.Helper()
	f.signal(signal, peers...)
	limit := time.After(patience)
	for _, p := range peers {
		if p.cmd == nil {
			continue
		}
		select {
		case <-p.exited:
		case <-limit:
			f.Fatalf("node %d has not exited %v after the signal %q", p.ID, patience, signal)
		}
		if signal != syscall.SIGKILL && !p.cmd.ProcessState.Success() {
			f.Errorf("after the signal %q node %d ended with %v", signal, p.ID, p.cmd.ProcessState)
		}
	}
}

func (f *fleet) kill(peers ...*peer) { f.end(syscall.SIGKILL, peers...) }

// add starts nodes that join as strangers do.
func (f *fleet) add(count int) (added []*peer) {
	host, _, _ := net.SplitHostPort(f.peers[0].Endpoint)
	for range count {
		id := len(f.peers)
		p := &peer{dir: filepath.Join(f.dir, "net", "nodes", fmt.Sprintf("%03d", id))}
		p.Node = localnet.Node{ID: id, Endpoint: fmt.Sprintf("%s:%d", host, 21000+2*id), API: fmt.Sprintf("http://%s:%d", host, 21001+2*id)}
		f.peers, added = append(f.peers, p), append(added, p)
	}
	f.start(added...)
	return added
}

func (f *fleet) copyDir(from, to string) {
	f.Helper()
	f.check(os.RemoveAll(to))
	if output, err := exec.Command("cp", "-a", from, to).CombinedOutput(); err != nil {
		f.Fatalf("%v: %s", err, output)
	}
}

func (p *peer) store() string { return filepath.Join(p.dir, "store") }

// backUp copies the stores of running nodes, as a snapshot of their disks would.
func (f *fleet) backUp(peers ...*peer) {
	for _, p := range peers {
		f.signal(syscall.SIGSTOP, p)
		time.Sleep(20 * time.Millisecond)
		f.copyDir(p.store(), p.store()+".old")
		f.signal(syscall.SIGCONT, p)
	}
}

func (f *fleet) rollBack(peers ...*peer) {
	for _, p := range peers {
		f.copyDir(p.store()+".old", p.store())
	}
}

// wipe is what operating.md prescribes for a corrupt store.
func (f *fleet) wipe(peers ...*peer) {
	for _, p := range peers {
		f.check(os.RemoveAll(p.store()))
	}
}

func (f *fleet) running() []*peer {
	return slices.DeleteFunc(slices.Clone(f.peers), func(p *peer) bool { return !p.running() })
}

// statuses has an entry for each node that answers within two seconds.
func (f *fleet) statuses(peers ...*peer) map[*peer]call.Status {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	var mu sync.Mutex
	var group sync.WaitGroup
	statuses := map[*peer]call.Status{}
	for _, p := range peers {
		group.Go(func() {
			if status, err := api.NewRemote(f.transport, p.API).Status(ctx); err == nil {
				mu.Lock()
				defer mu.Unlock()
				statuses[p] = status
			}
		})
	}
	group.Wait()
	return statuses
}

// unready waits for nodes to be ready, and describes those that are not in time.
func (f *fleet) unready(limit time.Duration, peers ...*peer) (left []string) {
	for end := time.Now().Add(limit); ; time.Sleep(500 * time.Millisecond) {
		statuses := f.statuses(peers...)
		left = nil
		for _, p := range peers {
			if s, ok := statuses[p]; !ok {
				left = append(left, fmt.Sprintf("%d: no answer", p.ID))
			} else if !s.Ready() {
				left = append(left, fmt.Sprintf("%d: %v at %v/%d", p.ID, s.Stage, s.Ref.Prefix, s.Ref.Generation))
			}
		}
		if len(left) == 0 || time.Now().After(end) {
			return left
		}
	}
}

func (f *fleet) mustBeReady(peers ...*peer) {
	f.Helper()
	if left := f.unready(patience, peers...); len(left) > 0 {
		f.Fatalf("after %v these nodes are not ready: %s", patience, strings.Join(left, "; "))
	}
}

// section returns the running members of the section at an address, without the anchor and with the leader first, and its number of seats.
func (f *fleet) section(at address.Address) (members []*peer, seats int) {
	var newest call.Status
	for end := time.Now().Add(patience); newest.Stage != call.Member; time.Sleep(100 * time.Millisecond) { // all may be in a handover
		if time.Now().After(end) {
			f.Fatalf("no member serves the address %v", at)
		}
		for _, s := range f.statuses(f.running()...) {
			if s.Stage == call.Member && s.Ref.Prefix.Contains(at) && s.Ref.Generation >= newest.Ref.Generation {
				newest = s
			}
		}
	}
	for _, member := range newest.Census.Members {
		i := slices.IndexFunc(f.peers, func(p *peer) bool { return p.API == member.API })
		switch p := f.peers[i]; {
		case i == 0 || !p.running():
		case member.Key == newest.Leader:
			members = slices.Insert(members, 0, p)
		default:
			members = append(members, p)
		}
	}
	return members, len(newest.Census.Members)
}

func (f *fleet) identityDir(name string) string {
	return filepath.Join(f.dir, "lanternet", "identities", name)
}

// identity makes a named identity under a prefix.
func (f *fleet) identity(name, under string) *quorum.Secret {
	prefix := must(address.ParsePrefix(under))
	for {
		if secret := quorum.GenerateSecret(); prefix.Contains(client.IdentityOf(secret).Address()) {
			if err := node.WriteKey(filepath.Join(f.identityDir(name), "identity.key"), secret); err != nil {
				f.Error(err)
			}
			return secret
		}
	}
}

func (f *fleet) open(config client.Config) *client.Client {
	config.Network = f.network
	c := must(client.Open(config))
	f.Cleanup(func() { c.Close() })
	return c
}

// peek drains a mailbox as a client with no state, and acknowledges nothing.
func (f *fleet) peek(secret *quorum.Secret) (texts []string, err error) {
	c := must(client.Open(client.Config{Network: f.network, Secret: secret, Reader: client.Onlooker}))
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 2*deadline)
	defer cancel()
	for letter, err := range c.Drain(ctx) {
		if err != nil {
			return texts, err
		}
		texts = append(texts, string(letter.Payload))
	}
	return texts, nil
}

// run is a subtest on the same nodes.
func (f *fleet) run(name string, test func(*fleet)) {
	f.Run(name, func(t *testing.T) {
		sub := *f
		sub.T = t
		test(&sub)
	})
}

func (f *fleet) holds(secret *quorum.Secret, want ...string) {
	f.Helper()
	if err := f.compare(secret, want...); err != nil {
		f.Error(err)
	}
}

// compare says how a mailbox differs from what it should hold.
func (f *fleet) compare(secret *quorum.Secret, want ...string) error {
	got, err := f.peek(secret)
	if err != nil {
		return fmt.Errorf("the drain failed after %q: %w", got, err)
	}
	if !slices.Equal(got, want) {
		return fmt.Errorf("the mailbox has %q, and should have %q", got, want)
	}
	return nil
}

func (f *fleet) deliver(c *client.Client, to *quorum.Secret, text string) {
	f.Helper()
	_, err := must(c.Send(f.Context(), client.IdentityOf(to), []byte(text))).Delivered(f.within(patience))
	f.check(err)
}

// post starts a gateway, has it deliver one message, and stops it.
func (f *fleet) post(name, key string, to *quorum.Secret, text string) (status int, answer string) {
	listen := freeAddress()
	cmd := f.command(f.program, "gateway", name, "--listen", listen)
	f.check(cmd.Start())
	for end := time.Now().Add(patience); status == 0 && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		status, answer = ask(http.MethodPost, fmt.Sprintf("http://%s/v1/messages?to=%v", listen, client.IdentityOf(to)), key, text)
	}
	f.check(cmd.Process.Signal(syscall.SIGINT))
	f.check(cmd.Wait())
	return status, answer
}

func numbers(n int) (texts []string) {
	for i := range n {
		texts = append(texts, strconv.Itoa(i+1))
	}
	return texts
}
