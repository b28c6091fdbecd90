package localnet

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

// Name is that of every local network.
const Name = "local"

const (
	// Ports are in the chain, so they must be free again next time. These lie
	// below the range from which the system picks ports for outgoing connections.
	firstPort, portCount = 12000, 8000
	// seeders overlap their waits for the disk.
	seeders = 8
)

// create forms the sections at once, with a real chain behind them.
func (n *Net) create() (err error) {
	if n.config.Nodes < 1 || n.config.Nodes > MaxNodes {
		return fmt.Errorf("a local network has from 1 to %d nodes", MaxNodes)
	}
	if err := n.clear(); err != nil {
		return err
	}
	if n.nodes, err = n.allot(n.config.Nodes); err != nil {
		return err
	}
	if err := node.ReplaceFile(n.unfinishedFile(), nil); err != nil {
		return err
	}
	config := genesis.Config{Name: Name, Params: n.config.Params, Scheme: quorum.Ed25519(), Now: time.Now(), Valid: n.config.Valid}
	if config.Params == (chain.Params{}) {
		config.Params = chain.DefaultParams()
		config.Params.Batch = 0
	}
	rand.Read(config.Seed[:])
	for i, member := range n.nodes {
		config.Nodes = append(config.Nodes, genesis.Node{
			Secret: quorum.GenerateSecret(), Endpoint: member.Endpoint, API: member.API,
			Address: spread(i, len(n.nodes)), Anchor: member.ID == anchor,
		})
	}
	formed, err := genesis.New(config)
	if err != nil {
		return err
	}
	n.Network = formed.Network
	if err := node.ReplaceFile(n.NetworkFile(), n.Network.File()); err != nil {
		return err
	}
	signer := formed.Anchor(config.Nodes[anchor].Secret.Public())
	if err := errors.Join(node.WriteKey(n.offlineFile(), formed.Offline), node.WriteKey(n.Dir(anchor).AnchorFile(), signer)); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(seeders)
	for i, member := range n.nodes {
		group.Go(func() error {
			return n.Dir(member.ID).Seed(n.Network, config.Nodes[i].Secret, func(store kv.Store) error {
				return core.Settle(n.Network, store, formed.Settled(i))
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := n.save(); err != nil {
		return err
	}
	return n.finished()
}

func (n *Net) finished() error { return os.RemoveAll(n.unfinishedFile()) }

// unfinishedFile exists while a network is being created, and so has no mail.
func (n *Net) unfinishedFile() string { return filepath.Join(n.config.Dir, "unfinished") }

// clear removes what an interrupted create left, and refuses a directory that holds anything else.
func (n *Net) clear() error {
	if _, err := os.Stat(n.unfinishedFile()); err == nil {
		return errors.Join(os.RemoveAll(filepath.Join(n.config.Dir, "nodes")), os.RemoveAll(n.offlineFile()))
	}
	if found, err := node.ReadNetwork(n.NetworkFile()); err == nil && found.Name == Name {
		return fmt.Errorf("%s has a local network that has lost its nodes.json: put that back, or remove the directory with its mail", n.config.Dir)
	}
	entries, err := os.ReadDir(n.config.Dir)
	if err == nil && len(entries) > 0 {
		err = fmt.Errorf("%s is neither empty nor a local network", n.config.Dir)
	}
	return err
}

// spread returns a random address in the middle of the ith of n equal ranges, so that sections come out even.
func spread(i, n int) (a address.Address) {
	rand.Read(a[:])
	width := math.MaxUint64 / uint64(n)
	binary.BigEndian.PutUint64(a[:], uint64(i)*width+width/2)
	return a
}

// allot finds IDs and free ports for further nodes.
func (n *Net) allot(count int) ([]Node, error) {
	id, taken := 0, map[string]bool{}
	for _, member := range n.nodes {
		id, taken[member.Endpoint] = member.ID+1, true
	}
	var nodes []Node
	host, start := Loopback(), mathrand.IntN(portCount/2)
	for i := 0; i < portCount/2 && len(nodes) < count; i++ {
		port := firstPort + 2*((start+i)%(portCount/2))
		peers, api := fmt.Sprintf("%s:%d", host, port), fmt.Sprintf("%s:%d", host, port+1)
		if !taken[peers] && free(peers) && free(api) {
			nodes = append(nodes, Node{ID: id + len(nodes), Endpoint: peers, API: "http://" + api})
		}
	}
	if len(nodes) < count {
		return nil, errors.New("there are not enough free ports")
	}
	return nodes, nil
}

// Loopback returns a random loopback address, so that no other program will take a
// port there before its node starts, or while it is stopped. macOS has only the one.
func Loopback() string {
	host := fmt.Sprintf("127.%d.%d.%d", 1+mathrand.IntN(254), mathrand.IntN(256), 1+mathrand.IntN(254))
	if free(host + ":0") {
		return host
	}
	return "127.0.0.1"
}

func free(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}
