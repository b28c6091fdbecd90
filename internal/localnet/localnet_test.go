package localnet

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/quorum"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestLocalNetwork(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts real processes")
	}
	program := filepath.Join(t.TempDir(), "lanternet")
	if output, err := exec.Command("go", "build", "-o", program, "../../cmd/lanternet").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for name, test := range map[string]func(context.Context, *testing.T, Config){
		"revives with its mail": revives, "revives after its file has expired": revivesExpired, "grows and shrinks": growsAndShrinks,
		"waits for the nodes of a killed run": outlivesAKill,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
			defer cancel()
			config := Config{Dir: t.TempDir(), Program: program, Nodes: 20, Params: chain.DefaultParams()}
			config.Params.MinSeats, config.Params.SplitSeats, config.Params.MaxSeats = 4, 5, 8
			config.Params.Batch = 0
			test(ctx, t, config)
		})
	}
}

func up(ctx context.Context, t *testing.T, config Config) *Net {
	t.Helper()
	net, err := Start(config)
	must(t, err)
	t.Cleanup(net.Close)
	settle(ctx, t, net)
	return net
}

func settle(ctx context.Context, t *testing.T, net *Net) {
	t.Helper()
	reports, err := net.Settle(ctx, func(int, int) {})
	if err != nil {
		for url, status := range reports {
			t.Log(url, status.Stage, status.Ref, status.Renewal)
		}
		t.Fatal(err)
	}
}

func send(ctx context.Context, t *testing.T, net *Net, to *quorum.Secret, text string) {
	t.Helper()
	c, err := client.Open(client.Config{Network: net.Network, Secret: quorum.NewSecret([32]byte{3})})
	must(t, err)
	defer c.Close()
	sending, err := c.Send(ctx, client.IdentityOf(to), []byte(text))
	must(t, err)
	_, err = sending.Delivered(ctx)
	must(t, err)
}

func revives(ctx context.Context, t *testing.T, config Config) {
	config.Params.Lifetime, config.Params.Renewal, config.Params.Grace, config.Params.Skew = 30*time.Second, 10*time.Second, 5*time.Second, 5*time.Second
	net, bob := up(ctx, t, config), quorum.NewSecret([32]byte{1})
	send(ctx, t, net, bob, "before")
	if _, err := Start(config); !errors.Is(err, ErrRunning) {
		t.Fatalf("a second start gives %v", err)
	}
	net.Close()
	time.Sleep(config.Params.Lifetime + config.Params.Skew)

	net = up(ctx, t, config)
	send(ctx, t, net, bob, "after")
	expectBeforeAndAfter(ctx, t, net, bob)
}

func expectBeforeAndAfter(ctx context.Context, t *testing.T, net *Net, bob *quorum.Secret) {
	t.Helper()
	c, err := client.Open(client.Config{Network: net.Network, Secret: bob})
	must(t, err)
	defer c.Close()
	got := map[string]int{}
	for letter, err := range c.Drain(ctx) {
		must(t, err)
		got[string(letter.Payload)]++
	}
	if len(got) != 2 || got["before"] != 1 || got["after"] != 1 {
		t.Errorf("bob has %v", got)
	}
}

// revivesExpired sleeps past the end of the network file, as it would in a year.
func revivesExpired(ctx context.Context, t *testing.T, config Config) {
	config.Nodes, config.Valid = 10, 30*time.Second
	config.Params.Lifetime, config.Params.Renewal, config.Params.Grace, config.Params.Skew = 30*time.Second, 10*time.Second, 5*time.Second, 5*time.Second
	net, err := Start(config) // Settle would renew the file at once
	must(t, err)
	t.Cleanup(net.Close)
	founding, bob := net.Network, quorum.NewSecret([32]byte{1})
	send(ctx, t, net, bob, "before")
	net.Close()
	time.Sleep(config.Params.Lifetime + config.Params.Skew)

	net = up(ctx, t, config)
	if !founding.Latest().Expired(time.Now()) || net.Network.Latest().Number != 2 {
		t.Errorf("the file has not expired, or is at revision %d", net.Network.Latest().Number)
	}
	net.Network = founding // clients learn the rest
	send(ctx, t, net, bob, "after")
	expectBeforeAndAfter(ctx, t, net, bob)
}

func growsAndShrinks(ctx context.Context, t *testing.T, config Config) {
	net := up(ctx, t, config)
	added, err := net.Add()
	must(t, err)
	settle(ctx, t, net)
	must(t, errors.Join(net.Kill(3), net.Restart(3)))
	settle(ctx, t, net)
	must(t, errors.Join(net.Kill(4), os.RemoveAll(filepath.Join(string(net.Dir(4)), "store")), net.Restart(4)))
	settle(ctx, t, net)
	must(t, net.Remove(ctx, added.ID))
	if _, err := os.Stat(string(net.Dir(added.ID))); err == nil || len(net.Nodes()) != config.Nodes {
		t.Error("the node that left is still there")
	}
	send(ctx, t, net, quorum.GenerateSecret(), "still working")
}

// outlivesAKill closes what a kill of the supervisor would, while one node is slow to notice.
func outlivesAKill(ctx context.Context, t *testing.T, config Config) {
	config.Nodes = 5
	killed, bob := up(ctx, t, config), quorum.NewSecret([32]byte{1})
	send(ctx, t, killed, bob, "before")
	slow := killed.processes[1].cmd.Process
	must(t, slow.Signal(syscall.SIGSTOP))
	for _, p := range killed.processes {
		must(t, p.leash.Close())
	}
	killed.unlock()
	time.AfterFunc(3*time.Second, func() { _ = slow.Signal(syscall.SIGCONT) })

	net := up(ctx, t, config)
	send(ctx, t, net, bob, "after")
	expectBeforeAndAfter(ctx, t, net, bob)
}

func TestRefusesSomebodyElsesDirectory(t *testing.T) {
	dir := t.TempDir()
	must(t, os.Mkdir(filepath.Join(dir, "nodes"), 0o700))
	if _, err := Start(Config{Dir: dir, Nodes: 1}); err == nil {
		t.Error("it started")
	}
	_, err := os.Stat(filepath.Join(dir, "nodes"))
	must(t, err)
}

func TestOnlyAnUnfinishedNetworkIsCleared(t *testing.T) {
	n := &Net{config: Config{Dir: t.TempDir(), Nodes: 1}}
	must(t, n.create())
	first := n.Network.ID
	must(t, os.Remove(n.manifest()))
	n = &Net{config: n.config}
	if err := n.create(); err == nil {
		t.Fatal("a network that has lost its list of nodes has been replaced")
	}
	_, err := os.Stat(n.offlineFile())
	must(t, err)

	must(t, os.WriteFile(n.unfinishedFile(), nil, 0o600))
	if must(t, n.create()); n.Network.ID == first {
		t.Error("an unfinished one has not")
	}
}
