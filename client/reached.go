package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// ReceiptFrom asks each member once for a receipt in a stream that any client of this identity has written, of the
// message with a number or a later one. It returns the first that is verified, under a key that has not expired.
// It sends no mail. The Delivery has no Message.
func (c *Client) ReceiptFrom(ctx context.Context, stream mail.Stream, number uint64) (found Delivery, err error) {
	key, census, err := c.census(ctx, c.Identity().Address())
	if err != nil {
		return found, err
	}
	ask := func(ctx context.Context, v *visit) (Delivery, error) {
		d, _, err := c.receiptAt(ctx, v.member, call.Receipt{Stream: stream, Number: number})
		if err != nil {
			return Delivery{}, err
		}
		return Delivery{Receipt: *d.Receipt, Key: d.Key, At: time.Now()}, nil
	}
	all := newErrands(ctx, key, ask, func(_ quorum.PublicKey, d Delivery) bool {
		found = d
		return true
	})
	defer all.stop()
	err = all.round(census, nil)
	return found, err
}

// receiptAt has a member prove its receipt as a file would, since the key may have retired.
// It also returns the hashes that the member has recounted, unchecked.
func (c *Client) receiptAt(
	ctx context.Context, member chain.Contact, request call.Receipt,
) (*Dossier, []quorum.Hash, error) {
	request.Pass = c.pass(member)
	node := c.driver.reach(c.driver.home, member)
	answer, err := node.Receipt(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	a := answer.Attestation
	if a.Box != mail.Inbox || a.Stream != request.Stream || a.Position.Number < request.Number {
		return nil, nil, fmt.Errorf("%w: the attestation is for something else", chain.ErrInvalid)
	}
	history, err := node.History(ctx, a.Key)
	if err != nil {
		return nil, nil, err
	}
	receipt := &mail.Receipt{Message: a.Position, Attestation: a}
	d := &Dossier{Network: c.config.Network.ID, Receipt: receipt, Key: &history.Key}
	if err := c.gathererAt(node).gather(ctx, d); err != nil {
		return nil, nil, err
	}
	finding, err := d.Verify(c.revised(nil))
	if err == nil && !time.Now().Before(finding.Expiry) {
		err = errors.New("its receipt has expired")
	}
	return d, answer.Recounted, err
}

// pass signs one for a call to a member.
func (c *Client) pass(member chain.Contact) mail.Pass {
	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	c.driver.turn() // so that the pass has the right time
	return c.driver.machine.Pass(&c.identity, member.Key)
}
