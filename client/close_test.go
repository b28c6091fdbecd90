package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// No member takes a rule, so each call is still waiting when its client is closed.
func TestCloseEndsTheCallsThatWaitForARule(t *testing.T) {
	sender := client.IdentityOf(alice())
	for name, edit := range map[string]func(context.Context, *client.Client) error{
		"Allow":     func(ctx context.Context, c *client.Client) error { return c.Allow(ctx, sender) },
		"Block":     func(ctx context.Context, c *client.Client) error { return c.Block(ctx, sender) },
		"AddDevice": func(ctx context.Context, c *client.Client) error { return c.AddDevice(ctx, mail.DeviceKey{1}, "") },
		"RemoveDevice": func(ctx context.Context, c *client.Client) error {
			return c.RemoveDevice(ctx, mail.PlaceKey(2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				config := client.Config{Secret: bob(), Dir: w.TempDir(), Device: mail.Device{Number: 1, Of: 2}}
				c := w.takes(w.open(config))
				for _, n := range w.members(bob()) {
					w.do(func() { n.conduct = answering[call.Send](nil) })
				}
				time.AfterFunc(3*time.Second, func() { _ = c.Close() })
				ctx := w.within(5 * time.Second)
				if err := edit(ctx, c); !errors.Is(err, client.ErrClosed) || ctx.Err() != nil {
					w.Errorf("it ends with %v", err)
				}
			})
		})
	}
}
