package survey

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/quorum"
)

// Board is where the signatures of commands that wait meet. Each operator posts drafts at their own anchor, and reads
// those at all anchors.
type Board struct {
	Network *chain.Network
	Nodes   Nodes
	Anchors []chain.Anchor // with the APIs at which to call them
	Topic   order.Topic
}

// board returns the one for rescue orders, with the anchors where the survey has found them.
func (s *Survey) board() Board {
	anchors := slices.Clone(s.listed)
	for i := range anchors {
		anchors[i].API = s.apiOf(anchors[i])
	}
	return Board{s.net, s.nodes, anchors, order.Rescues}
}

// Post replaces the pages at the anchors whose keys are given.
func (b Board) Post(ctx context.Context, secrets []*quorum.Secret, now time.Time, bodies [][]byte) (err error) {
	for _, anchor := range b.Anchors {
		i := slices.IndexFunc(secrets, func(secret *quorum.Secret) bool { return secret.Public() == anchor.Signer })
		if i >= 0 {
			err = errors.Join(err, b.post(ctx, anchor.API, secrets[i], now, bodies))
		}
	}
	return err
}

func (b Board) post(ctx context.Context, api string, secret *quorum.Secret, now time.Time, bodies [][]byte) error {
	for number, body := range bodies[:min(len(bodies), order.MaxPages)] {
		name := order.PageName{Topic: b.Topic, Number: uint32(number)}
		page := order.Page{PageName: name, Posted: chain.Millis(now), Body: body}
		page.Signature = b.Network.Sign(secret, page.Digest(b.Network))
		if err := b.Nodes.Post(ctx, api, &page); err != nil {
			return fmt.Errorf("%s did not take your signatures: %w", api, err)
		}
	}
	return nil
}

// Read returns the bodies of the pages at the anchors that answer.
func (b Board) Read(ctx context.Context) [][]byte {
	return slices.Concat(each(b.Nodes, b.Anchors, func(anchor chain.Anchor) (bodies [][]byte) {
		for number := range uint32(order.MaxPages) {
			q := order.Question{Page: &order.PageName{Topic: b.Topic, Number: number}}
			answer, err := b.Nodes.Survey(ctx, anchor.API, q)
			page := answer.Page
			if err != nil || page == nil || !b.Network.Signed(anchor.Signer, page.Digest(b.Network), page.Signature) {
				break
			}
			bodies = append(bodies, page.Body)
		}
		return bodies
	})...)
}

// PollEvery is the pause between the surveys of a command that waits. It is ten minutes by default.
func PollEvery(n *chain.Network) time.Duration { return min(n.Params.Lifetime/36, n.Params.Renewal/6) }
