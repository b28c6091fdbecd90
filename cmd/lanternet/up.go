package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/internal/web"
	"github.com/lanternet/lanternet/quorum"
)

const upHelp = `Run a whole network on this machine, and send a first message across it.

Each node is a process with its own sockets and its own directory. Ctrl-C stops
them all. Started again, even weeks later, the network still has its mail.
To start afresh, delete its directory.

It prints the address of a live map, where one can send messages, add and stop
nodes, and watch sections split and merge.`

const (
	// upTimeout allows for a small and busy machine.
	upTimeout = 5 * time.Minute
	// reviveEvery is how often up looks for keys that expired while the machine slept.
	reviveEvery = time.Minute
)

type upRun struct {
	*home
	config localnet.Config
	once   bool
	// alice and bob name the identities of the first message.
	alice, bob string
}

// upResult describes a network that is up.
type upResult struct {
	Network  string      `json:"network_file"`
	Nodes    []string    `json:"nodes"` // their APIs
	Sections int         `json:"sections"`
	Message  *sendResult `json:"message"`
	Map      string      `json:"map,omitempty"` // the page's URL
}

func (a *app) upCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "up", Short: "Run a whole network on this machine", Long: upHelp, Args: cobra.NoArgs}
	u := &upRun{home: a.newHome(cmd)}
	cmd.Flags().StringVar(&u.config.Dir, "dir", localDir, "`directory` of the network")
	cmd.Flags().IntVar(&u.config.Nodes, "nodes", 25, "how many nodes a new network has")
	// This makes up a check that ends by itself. It is off because people want the network to stay, so turn it on in scripts. No gain was
	// measured, and it has no journal entry.
	cmd.Flags().BoolVar(&u.once, "once", false, "stop after the first message")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, stop := signal.NotifyContext(cmd.Context(), append(stopSignals(), syscall.SIGTERM)...)
		defer stop()
		if err := u.run(ctx); ctx.Err() == nil {
			return err
		}
		return nil
	}
	return cmd
}

func (u *upRun) run(ctx context.Context) (err error) {
	if u.config.Program, err = os.Executable(); err != nil {
		return err
	}
	u.progress("starting a network in %s", u.config.Dir)
	done := u.meanwhile("still starting")
	net, err := localnet.Start(u.config)
	if done(); errors.Is(err, localnet.ErrRunning) {
		return fail(exitFailure, err, "use it from this terminal, or give another --dir")
	} else if errors.Is(err, localnet.ErrOrphans) {
		return fail(exitFailure, err, "try again once those `lanternet node` processes have ended; the mail is safe")
	} else if err != nil {
		return err
	}
	defer func() {
		net.Close()
		u.progress("all nodes have stopped; their mail stays in %s", u.config.Dir)
	}()
	u.networkFile = net.NetworkFile()
	result, err := u.greet(ctx, net)
	if err != nil {
		return fail(exitFailure, err, "the nodes' logs are under %s, and so is their mail; try again, or give another --dir to start afresh", u.config.Dir)
	}
	if !u.once {
		page, err := web.Serve(net)
		if err != nil {
			return err
		}
		defer page.Close()
		result.Map = page.URL
	}
	if err := u.print(result, func(w io.Writer) { u.write(w, result) }); err != nil || u.once {
		return err
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(reviveEvery):
			if err := net.Revive(ctx, net.Statuses(ctx)); err != nil {
				u.progress("reviving expired sections: %v", err)
			}
		}
	}
}

// greet waits for the nodes, and sends the first message.
func (u *upRun) greet(ctx context.Context, net *localnet.Net) (*upResult, error) {
	ctx, cancel := context.WithTimeout(ctx, upTimeout)
	defer cancel()
	told := time.Now()
	reports, err := net.Settle(ctx, func(ready, all int) {
		if time.Since(told) > 2*time.Second && ready < all {
			told = time.Now()
			u.progress("%d of %d nodes are ready", ready, all)
		}
	})
	if err != nil {
		return nil, err
	}
	result, sections := &upResult{Network: net.NetworkFile()}, map[address.Prefix]bool{}
	for _, member := range net.Nodes() {
		result.Nodes = append(result.Nodes, member.API)
		sections[reports[member.API].Ref.Prefix] = true
	}
	result.Sections = len(sections)
	result.Message, err = u.firstMessage(ctx)
	return result, err
}

func (u *upRun) firstMessage(ctx context.Context) (_ *sendResult, err error) {
	bob, err := u.couple()
	if err != nil {
		return nil, err
	}
	c, err := u.open(ctx, u.alice, "send", client.Config{})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	if err := u.connect(ctx, c); err != nil {
		return nil, err
	}
	defer u.meanwhile("waiting for the first receipt")()
	start := time.Now()
	sending, err := c.Send(ctx, bob, []byte("Hello, Bob. The network came up at "+start.Format(time.DateTime)+"."))
	if err != nil {
		return nil, err
	}
	delivery, err := sending.Delivered(ctx)
	if err != nil {
		return nil, err
	}
	acceptance, err := sending.Accepted(ctx)
	if err != nil {
		return nil, err
	}
	result := newSendResult(started{Sending: sending, at: start}, &acceptance)
	result.add(&delivery, start)
	return result, nil
}

// couple makes sure of alice and bob, and returns bob. A new bob lives at the far side of the network.
func (u *upRun) couple() (client.Identity, error) {
	const far = 3 // bits, enough for 8 sections
	u.alice, u.bob = u.freeOfPartners("alice"), u.freeOfPartners("bob")
	alice, _, err := u.secret(u.alice)
	if err != nil {
		return client.Identity{}, err
	}
	if bob, ok := u.identities()[u.bob]; ok {
		return bob, nil
	}
	here := client.IdentityOf(alice).Address().Prefix(far)
	for {
		secret := quorum.GenerateSecret()
		if bob := client.IdentityOf(secret); bits.OnesCount64(here.Distance(bob.Address().Prefix(far))) == far {
			return bob, node.WriteKey(u.keyFile(u.bob), secret)
		}
	}
}

func (u *upRun) write(w io.Writer, r *upResult) {
	fmt.Fprintf(w, "%s are up, in %s\n\n%s sent %s a message:\n",
		count(len(r.Nodes), "node"), count(r.Sections, "section"), u.alice, u.bob)
	r.Message.writeTrace(w)
	if u.once {
		return
	}
	program := os.Args[0]
	if strings.Contains(u.config.Program, "go-build") {
		program = "go run ./cmd/lanternet"
	}
	fmt.Fprintf(w, "\nWatch it live: %s\n", r.Map)
	fmt.Fprintf(w, "\nTry these in another terminal, in this directory:\n")
	if u.config.Dir != localDir || !findsLocalNetwork() {
		fmt.Fprintf(w, "  export LANTERNET_NETWORK=%s\n", r.Network)
	}
	for _, next := range []string{
		"recv " + u.bob, "send " + u.bob + " hello again", "trace " + u.bob + " --as " + u.alice, "status --node " + r.Nodes[0],
	} {
		fmt.Fprintf(w, "  %s %s\n", program, next)
	}
	fmt.Fprintln(w, "\nCtrl-C stops the network.")
}
