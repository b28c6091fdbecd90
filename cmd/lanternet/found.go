package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

const networkFoundHelp = `Take up this node's seat in a new network whose file lists it as a founder.

Run it once, before the node's first start. A node cannot do this by itself, since
it cannot tell a first start from a lost disk. Never run it again after a lost disk,
which would hide that loss from the node. Just start it.`

func (a *app) networkFoundCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use: "found FILE", Short: "Take up a founder's seat in a new network", Long: networkFoundHelp, Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			network, err := node.ReadNetwork(args[0])
			if err == nil {
				err = seatFounder(node.Dir(dir), network)
			}
			if err != nil {
				return err
			}
			return a.print(map[string]any{"network": network.ID}, func(w io.Writer) {
				fmt.Fprintf(w, "this node is a founder of %q (%.8s). Start it now:\n  lanternet node --dir %s\n", network.Name, network.ID, dir)
			})
		},
	}
	dirFlag(cmd, &dir)
	return cmd
}

func unclaimed(dir node.Dir) error {
	if _, err := dir.Network(); err == nil {
		return fail(exitFailure, errors.New(string(dir)+" already belongs to a network"), "give another --dir")
	}
	return nil
}

// seatFounder gives a fresh directory the state of a member of the first key.
func seatFounder(dir node.Dir, network *chain.Network) error {
	if err := unclaimed(dir); err != nil {
		return err
	}
	if least := network.Params.MinSeats; least < chain.LeastMembers {
		err := fmt.Errorf("the network file lets a section shrink to %s", count(least, "member"))
		return fail(exitUsage, err, "min_seats must be at least %d", chain.LeastMembers)
	}
	secret, err := node.ReadKey(dir.KeyFile())
	if err != nil {
		return fail(exitFailure, err, "give the --dir in which `lanternet network contact` made this node's key")
	}
	i := slices.IndexFunc(network.Founders, func(founder chain.Node) bool { return founder.Key == secret.Public() })
	if i < 0 || time.Now().After(network.Genesis().Expiry(network)) {
		return fail(exitFailure, errors.New("this node is not a founder, or the network's first key has expired"), "join with `lanternet node --network FILE`")
	}
	return dir.Settle(network, func(store kv.Store) error {
		return core.Settle(network, store, core.Settled{Address: network.Founders[i].Address})
	})
}
