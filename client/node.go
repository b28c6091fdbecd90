package client

import (
	"context"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/api/remote"
	"github.com/lanternet/lanternet/internal/call"
)

// Status is what a node says of itself.
type Status = call.Status

// Node is one node, for its operator. Unlike a Client, it believes what it is told.
type Node struct{ remote remote.Node }

// NewNode returns the node at a base URL. The transport may be nil.
func NewNode(url string, transport *Transport) *Node {
	if transport == nil {
		transport = NewTransport()
	}
	return &Node{transport.node(url)}
}

// Status asks how the node is.
func (n *Node) Status(ctx context.Context) (Status, error) { return n.remote.Status(ctx) }

// History returns a key and a page of the steps that led to it, newest first.
// The zero Ref means the node's own key.
func (n *Node) History(ctx context.Context, key chain.Ref) (chain.Key, []chain.Step, error) {
	page, err := n.remote.History(ctx, key)
	return page.Key, page.Steps, err
}

// Network returns the network file as the node has it, with its revisions checked. Compare its ID with one that you know.
func (n *Node) Network(ctx context.Context) (*chain.Network, error) { return n.remote.Network(ctx) }

// Revise hands the node a network's revisions, which it passes on to all the others.
func (n *Node) Revise(ctx context.Context, network *chain.Network) error {
	return n.remote.Revise(ctx, network.Revisions())
}
