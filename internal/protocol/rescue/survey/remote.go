package survey

import (
	"context"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/inward"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
)

const (
	callTimeout = 5 * time.Second
	// atOnce asks 200,000 nodes in a quarter of an hour, if two fifths of them let the call time out.
	atOnce = 512
)

// Remote reaches real nodes. It keeps a connection only to the trusted anchor, since it asks the others little.
type Remote struct {
	Network *chain.Network
	// URL is the anchor's, and the only one that is dialled even if it is private and the network is public.
	URL    string
	Anchor api.Remote
}

// AtOnce implements Nodes.
func (Remote) AtOnce() int { return atOnce }

// Pause implements Nodes.
func (Remote) Pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

func (r Remote) call(ctx context.Context, url string, do func(context.Context, api.Remote) error) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if url == r.URL {
		return do(ctx, r.Anchor)
	}
	transport := api.NewTransportDialing(inward.Refusing(r.Network).DialContext)
	transport.Plain.DisableKeepAlives, transport.Secure.DisableKeepAlives = true, true
	defer transport.CloseIdleConnections()
	return do(ctx, api.NewRemote(transport, url))
}

// Survey implements Nodes.
func (r Remote) Survey(ctx context.Context, url string, q order.Question) (answer order.Answer, err error) {
	err = r.call(ctx, url, func(ctx context.Context, node api.Remote) error {
		surveyed, err := node.Survey(ctx, call.Survey{Question: q})
		answer = surveyed.Answer
		return err
	})
	return answer, err
}

// Rescue implements Nodes.
func (r Remote) Rescue(ctx context.Context, url string, entries []order.Entry) error {
	return r.call(ctx, url, func(ctx context.Context, node api.Remote) error {
		return node.Rescue(ctx, call.Rescue{Entries: entries})
	})
}

// Post implements Nodes.
func (r Remote) Post(ctx context.Context, url string, page *order.Page) error {
	return r.call(ctx, url, func(ctx context.Context, node api.Remote) error {
		return node.Rescue(ctx, call.Rescue{Page: page})
	})
}
