package livetest

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// patience is far more than anything should take, even on a busy machine.
	patience = 3 * time.Minute
	// mailbox is small enough to fill.
	mailbox = "1MiB"
)

// live is four sections of seven, with the programs that use them.
type live struct {
	*testing.T
	net *localnet.Net // nil if the test starts its own
	bin string
	ctx context.Context
	dir string // a test's own
}

func TestLive(t *testing.T) {
	slow.BesideIfRoom(t)
	if testing.Short() {
		t.Skip("it starts 28 processes")
	}
	bin := build(t)
	net := start(t, bin)
	runIn := func(t *testing.T, net *localnet.Net, test func(*live)) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		test(&live{T: t, net: net, bin: bin, ctx: ctx, dir: t.TempDir()})
	}
	run := func(t *testing.T, test func(*live)) { runIn(t, net, test) }
	t.Run("healthy", func(t *testing.T) {
		for name, test := range map[string]func(*live){
			"bad input":                 badInput,
			"full window":               fullWindow,
			"full mailbox":              fullMailbox,
			"resend through other node": resendThroughAnother,
			"only the recipient":        onlyTheRecipient,
			"only the sender":           onlyTheSender,
			"kept receipt":              keptReceipt,
			"forwarded":                 forwarded,
			"second device":             secondDevice,
			"missed in silence":         missedInSilence,
			"one drain fails":           oneDrainFailsForMissedMail,
			"numbered devices":          numberedDevices,
			"a copied device":           copiedDevice,
			"a gateway as a device":     gatewayDevice,
			"several devices":           severalDevices,
			"a revoked device":          aDeviceIsRevoked,
			"a revoked gateway":         aGatewayIsRevoked,
			"a revoked worker":          aRemovedDeviceKeepsItsDeadJobs,
			"a device's leases":         aDevicesGatewayBuriesNothing,
			"a device's queue":          aDevicesQueueBuriesNothing,
			"jobs from two devices":     aJobOutlastsAnotherDevicesLaterOne,
			"no key for a letter":       aLetterWithoutItsSecretIsNotDelivered,
			"locked mail":               lockedMailWaitsForItsKey,
			"devices at once":           devicesAtOnce,
			"flooded mailbox":           floodedMailbox,
			"blocked senders":           blockedSendersAreNotShown,
			"recv's confirmations":      recvConfirmsOnlyToAllowedSenders,
			"a gateway's confirmations": gatewayConfirmsOnlyToAllowedSenders,
			"pipelined":                 pipelined,
			"commands":                  commands,
			"resumed stream":            resumedStream,
			"resumed command":           resumedCommand,
			"killed sender":             killedSender,
			"killed gateways":           killedGateways,
			"restored gateway":          restoredGateway,
			"python example":            pythonExample,
			"examples":                  examples,
		} {
			t.Run(name, func(t *testing.T) { t.Parallel(); run(t, test) })
		}
	})
	// These post keys for as long as the restarts take, and delete none. A small mailbox rightly refuses them after some 2,900.
	withRoom := func(t *testing.T, rests bool) {
		runIn(t, startWith(t, bin, "256MiB"), func(l *live) { killedGatewaysAndNodes(l, rests, anyKeys) })
	}
	// These kill nodes. Each starts with a whole network, however the one before has ended.
	inTurn := func(name string, test func(*live)) {
		t.Run(name, func(t *testing.T) { run(t, func(l *live) { l.heal(); test(l) }) })
	}
	inTurn("killed with small mailboxes", func(l *live) { killedGatewaysAndNodes(l, true, fewKeys) })
	inTurn("killed forwarder", killedForwarder)
	inTurn("devices come and go", devicesComeAndGo)
	inTurn("unlocks after an outage", unlocksAfterAnOutage)
	// The last two mostly wait for timeouts, so the tests with networks of their own use that time.
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() {
		t.Run("killed gateways and nodes", func(t *testing.T) { withRoom(t, true) })
		t.Run("killed without a rest", func(t *testing.T) { withRoom(t, false) })
	})
	if !slow.HasRoom() {
		beside.Wait()
	}
	inTurn("two survivors", twoSurvivors)
	inTurn("section down", sectionDown)
}

// heal starts the nodes that are not running, and waits until all have caught up.
func (l *live) heal() {
	l.Helper()
	for _, node := range l.net.Nodes() {
		if !node.Running {
			l.check(l.net.Restart(node.ID))
		}
	}
	_, err := l.net.Settle(l.ctx, func(int, int) {})
	l.check(err)
}

func build(t testing.TB) (bin string) {
	bin = t.TempDir()
	if output, err := exec.Command("go", "build", "-o", bin, "../../cmd/lanternet", "../../examples/...").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return bin
}

func start(t *testing.T, bin string) *localnet.Net { return startWith(t, bin, mailbox) }

// startWith starts a network whose mailboxes have some size.
func startWith(t *testing.T, bin, mailbox string) *localnet.Net {
	config := localnet.Config{Dir: t.TempDir(), Program: filepath.Join(bin, "lanternet"), Nodes: 28, Params: chain.DefaultParams()}
	config.Params.MinSeats, config.Params.SplitSeats, config.Params.MaxSeats = 4, 6, 8
	config.Params.Batch = 0
	config.Params.Silence = time.Hour // so that sections keep the members that a test stops
	net, err := localnet.Start(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(net.Close)
	for _, node := range net.Nodes() {
		settings := []byte("mailbox = \"" + mailbox + "\"\n")
		if err := errors.Join(os.WriteFile(net.Dir(node.ID).SettingsFile(), settings, 0o600), net.Kill(node.ID), net.Restart(node.ID)); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if _, err := net.Settle(ctx, func(int, int) {}); err != nil {
		t.Fatal(err)
	}
	return net
}

func (l *live) check(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

// secretIn returns a new identity in a section.
func secretIn(section string) *quorum.Secret {
	prefix, _ := address.ParsePrefix(section)
	for {
		if secret := quorum.GenerateSecret(); prefix.Contains(client.IdentityOf(secret).Address()) {
			return secret
		}
	}
}

func (l *live) open(config client.Config) *client.Client {
	l.Helper()
	config.Network = l.net.Network
	c, err := client.Open(config)
	l.check(err)
	l.Cleanup(func() { c.Close() })
	return c
}

// drain reads a mailbox as a client with no state, and acknowledges nothing.
func (l *live) drain(secret *quorum.Secret) (texts []string) {
	l.Helper()
	for letter, err := range l.open(client.Config{Secret: secret, Reader: client.Onlooker}).Drain(l.ctx) {
		l.check(err)
		texts = append(texts, string(letter.Payload))
	}
	return texts
}

func (l *live) command(program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(l.ctx, filepath.Join(l.bin, program), args...)
	cmd.Dir, cmd.Env = l.dir, append(os.Environ(), "XDG_DATA_HOME="+l.dir, "LANTERNET_NETWORK=")
	if l.net != nil {
		cmd.Env = append(cmd.Env, "LANTERNET_NETWORK="+l.net.NetworkFile())
	}
	return cmd
}

// lanternet runs a command that must end with an exit code, and returns its output.
func (l *live) lanternet(code int, stdin string, args ...string) (stdout, stderr string) {
	l.Helper()
	var out, errs bytes.Buffer
	cmd := l.command("lanternet", args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &out, &errs
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != code {
		l.Fatalf("lanternet %s: %v, want exit code %d\n%s%s", strings.Join(args, " "), err, code, &out, &errs)
	}
	return out.String(), errs.String()
}

func (l *live) contains(text string, wanted ...string) {
	l.Helper()
	for _, want := range wanted {
		if !strings.Contains(text, want) {
			l.Fatalf("no %q in:\n%s", want, text)
		}
	}
}
