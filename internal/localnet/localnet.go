// Package localnet runs a whole network on one machine. Every node is a real
// process with its own sockets and its own directory.
//
// The network's directory holds network.json, offline.key, which renews that, nodes.json, which lists the
// nodes and their ports, and a directory under nodes/ for each, with its log.
package localnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
)

// MaxNodes bounds a local network, at about 10 GiB of memory.
const MaxNodes = 400

// anchor is the ID of the node that signs checkpoints.
const anchor = 0

// ErrRunning says that another process is running this network.
var ErrRunning = errors.New("this network is running already")

// ErrOrphans says that nodes of an earlier run have not stopped.
var ErrOrphans = errors.New("some nodes of this network's last run have not stopped yet")

// Config describes a local network.
type Config struct {
	Dir string
	// Program is the lanternet binary.
	Program string
	// Nodes, Params and Valid matter only when Dir holds no network yet. Zero Params are the defaults, with less work for joining.
	Nodes  int
	Params chain.Params
	// Valid is how long the first revision of the network file lasts. Zero means a year.
	Valid time.Duration
}

// Node is one node of a local network.
type Node struct {
	ID       int    `json:"id"`
	Endpoint string `json:"endpoint"`
	API      string `json:"api"` // base URL
	// Running says whether it has a process. It is not saved.
	Running bool `json:"-"`
}

// Net is a running local network. It is safe for concurrent use.
type Net struct {
	// Network is what its clients need.
	Network *chain.Network

	config Config
	// lock is on the network's directory, and ends with this process. The nodes inherit
	// nodesLock, which is on their directories' parent, so it lasts until they have all ended.
	lock, nodesLock *os.File
	transport       *api.Transport

	mu        sync.Mutex
	nodes     []Node
	processes map[int]*process
	closed    bool
}

// Start makes a network if there is none, and starts its nodes. Use Settle to wait for them.
func Start(config Config) (_ *Net, err error) {
	n := &Net{config: config, transport: api.NewTransport(), processes: map[int]*process{}}
	if n.lock, err = lock(config.Dir); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			n.Close()
		}
	}()
	if err := n.load(); err != nil {
		return nil, err
	}
	if err := n.awaitOrphans(); err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, member := range n.nodes {
		if err := n.spawn(member); err != nil {
			return nil, err
		}
	}
	return n, nil
}

func lock(dir string) (*os.File, error) {
	if err := rawio.MakeDir(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := rawio.TryLock(file, rawio.Exclusive); err != nil {
		return nil, errors.Join(ErrRunning, file.Close())
	}
	return file, nil
}

// awaitOrphans waits for the nodes of an earlier process that was killed. They stop by themselves, but until then they hold their stores and ports.
func (n *Net) awaitOrphans() (err error) {
	for deadline := time.Now().Add(orphanTimeout); time.Now().Before(deadline); time.Sleep(settlePoll) {
		if n.nodesLock, err = lock(filepath.Join(n.config.Dir, "nodes")); !errors.Is(err, ErrRunning) {
			return err
		}
	}
	return ErrOrphans
}

func (n *Net) load() error {
	file, err := os.ReadFile(n.manifest())
	if errors.Is(err, fs.ErrNotExist) {
		return n.create()
	}
	if err == nil {
		err = errors.Join(json.Unmarshal(file, &n.nodes), n.finished()) // a kill may have come just before that
	}
	if err != nil {
		return fmt.Errorf("%s: %w", n.manifest(), err)
	}
	n.Network, err = n.renew()
	return err
}

// save replaces the list of nodes. A directory that has one holds a whole network.
func (n *Net) save() error {
	file, err := json.MarshalIndent(n.nodes, "", "  ")
	if err != nil {
		return err
	}
	return node.ReplaceFile(n.manifest(), append(file, '\n'))
}

func (n *Net) manifest() string { return filepath.Join(n.config.Dir, "nodes.json") }

func (n *Net) offlineFile() string { return filepath.Join(n.config.Dir, "offline.key") }

// NetworkFile returns the path of the network file.
func (n *Net) NetworkFile() string { return filepath.Join(n.config.Dir, "network.json") }

// Made returns when the network was made, which is when its offline key was written. Its chain before then is invented.
func (n *Net) Made() time.Time {
	info, err := os.Stat(n.offlineFile())
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// Dir returns a node's data directory.
func (n *Net) Dir(id int) node.Dir {
	return node.Dir(filepath.Join(n.config.Dir, "nodes", fmt.Sprintf("%03d", id)))
}

// Nodes lists the nodes that have not left, by ID. The first is the anchor.
func (n *Net) Nodes() []Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	nodes := slices.Clone(n.nodes)
	for i := range nodes {
		nodes[i].Running = n.processes[nodes[i].ID].running()
	}
	return nodes
}

// Add starts a new node, which joins as any stranger would, at a random address.
func (n *Net) Add() (Node, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.nodes) >= MaxNodes {
		return Node{}, fmt.Errorf("a local network has at most %d nodes", MaxNodes)
	}
	added, err := n.allot(1)
	if err != nil {
		return Node{}, err
	}
	n.nodes = append(n.nodes, added...)
	if err := n.save(); err != nil {
		return Node{}, err
	}
	return added[0], n.spawn(added[0])
}

// Remove makes a node leave for good. It returns once the node has handed over
// and its directory is deleted. If it fails, the node stays listed.
func (n *Net) Remove(ctx context.Context, id int) error {
	if id == anchor {
		return errors.New("the anchor must stay, or nobody could join")
	}
	p, err := n.process(id)
	if err != nil {
		return err
	}
	if err := p.leave(ctx); err != nil {
		return fmt.Errorf("node %d did not leave: %w", id, err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.nodes = slices.DeleteFunc(n.nodes, func(member Node) bool { return member.ID == id })
	delete(n.processes, id)
	if err := n.save(); err != nil {
		return err
	}
	return os.RemoveAll(string(n.Dir(id)))
}

// Kill ends a node's process without warning. It keeps its directory, and Restart or the next Start brings it back.
func (n *Net) Kill(id int) error {
	p, err := n.process(id)
	if err == nil {
		p.kill()
	}
	return err
}

// Move gives a node other addresses, from its next start on.
func (n *Net) Move(id int, endpoint, api string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	i := slices.IndexFunc(n.nodes, func(member Node) bool { return member.ID == id })
	if i < 0 {
		return fmt.Errorf("there is no node %d", id)
	}
	n.nodes[i].Endpoint, n.nodes[i].API = endpoint, api
	return n.save()
}

// Restart starts a node that is not running.
func (n *Net) Restart(id int) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	i := slices.IndexFunc(n.nodes, func(member Node) bool { return member.ID == id })
	if i < 0 || n.processes[id].running() {
		return fmt.Errorf("there is no stopped node %d", id)
	}
	return n.spawn(n.nodes[i])
}

func (n *Net) process(id int) (*process, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if p := n.processes[id]; p.running() {
		return p, nil
	}
	return nil, fmt.Errorf("node %d is not running", id)
}

// Close stops all nodes and waits for them. None leaves, so the next Start finds the network as it was.
func (n *Net) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.closed = true
	n.transport.CloseIdleConnections()
	var group sync.WaitGroup
	for _, p := range n.processes {
		group.Go(p.stop)
	}
	group.Wait()
	n.unlock()
}

// unlock lets go of both locks. A child that is being started has a copy of every file for a moment, so closing would not free the first at once.
func (n *Net) unlock() {
	rawio.Unlock(n.lock)
	_, _ = n.nodesLock.Close(), n.lock.Close() // nothing was written through them
}
