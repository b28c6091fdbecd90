package client

import (
	"context"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/dossier"
	"github.com/lanternet/lanternet/mail"
)

// ReceiptFrom asks each member once for a receipt in a stream that any client of this identity has written, of the
// message with a number or a later one. It returns the first that is verified, under a key that has not expired.
// It sends no mail. The Delivery has no Message.
func (c *Client) ReceiptFrom(ctx context.Context, stream mail.Stream, number uint64) (Delivery, error) {
	t, found := c.newTask(), new(dossier.Dossier)
	find := clientcore.FindReceipt{Task: &t.Task, Identity: &c.identity, Stream: stream, Number: number, Found: found}
	if err := t.run(ctx, find); err != nil {
		return Delivery{}, err
	}
	return Delivery{Receipt: *found.Receipt, Key: found.Key, At: time.Now()}, nil
}
