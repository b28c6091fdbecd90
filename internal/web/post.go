package web

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/quorum"
)

// maxDepth is deeper than a local network's sections get. It bounds the
// number of residents, and the search for a key that falls under a prefix.
const maxDepth = 8

// route names the sections between which the page wants a message sent.
type route struct {
	From address.Prefix `json:"from"`
	To   address.Prefix `json:"to"`
}

// trace is what became of a message. Times are in milliseconds from its sending.
type trace struct {
	Delivered float64        `json:"delivered"`
	Path      []hopView      `json:"path"`    // on the relays' word
	Section   address.Prefix `json:"section"` // that signed the receipt
	Signers   int            `json:"signers"`
	Members   int            `json:"members"`
	Links     int            `json:"links"` // that the sender lacked to verify it
}

type hopView struct {
	Prefix address.Prefix   `json:"prefix"`
	Node   quorum.PublicKey `json:"node"`
}

// post sends the page's messages, between residents: ordinary clients, each
// made when a section that has none is first asked for.
type post struct {
	local     *localnet.Net
	transport *client.Transport

	mu        sync.Mutex
	residents []*client.Client
	closed    bool
}

func (p *post) send(ctx context.Context, r route) (trace, error) {
	sender, err := p.resident(r.From)
	if err != nil {
		return trace{}, err
	}
	recipient, err := p.resident(r.To)
	if err != nil {
		return trace{}, err
	}
	start := time.Now()
	sending, err := sender.Send(ctx, recipient.Identity(), []byte("Hello from the map."))
	if err != nil {
		return trace{}, err
	}
	delivery, err := sending.Delivered(ctx)
	if err != nil {
		return trace{}, fmt.Errorf("no receipt yet from section %v: %w", r.To, err)
	}
	t := trace{
		Delivered: delivery.At.Sub(start).Seconds() * 1000,
		Path:      []hopView{}, Section: delivery.Key.Prefix, Links: delivery.Links,
		Signers: delivery.Receipt.Attestation.Certificate.Signers.Len(), Members: len(delivery.Key.Roster),
	}
	for _, hop := range delivery.Path {
		t.Path = append(t.Path, hopView{hop.Prefix, hop.Node})
	}
	return t, nil
}

func (p *post) resident(prefix address.Prefix) (*client.Client, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.closed:
		return nil, client.ErrClosed
	case prefix.Len() > maxDepth:
		return nil, fmt.Errorf("no local section is as deep as %v", prefix)
	}
	for _, resident := range p.residents {
		if prefix.Contains(resident.Identity().Address()) {
			return resident, nil
		}
	}
	config := client.Config{Network: p.local.Network, Transport: p.transport, Reader: client.Sole}
	for config.Secret == nil || !prefix.Contains(client.IdentityOf(config.Secret).Address()) {
		config.Secret = quorum.GenerateSecret()
	}
	for _, node := range p.local.Nodes() {
		config.Nodes = append(config.Nodes, node.API)
	}
	resident, err := client.Open(config)
	if err != nil {
		return nil, err
	}
	p.residents = append(p.residents, resident)
	go discardMail(resident)
	return resident, nil
}

// discardMail keeps a resident's mailbox from filling, until the resident is closed.
func discardMail(resident *client.Client) {
	for letter, err := range resident.Receive(context.Background()) {
		if err != nil || resident.Ack(letter) != nil {
			return
		}
	}
}

func (p *post) close() (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for _, resident := range p.residents {
		err = errors.Join(err, resident.Close())
	}
	return err
}
