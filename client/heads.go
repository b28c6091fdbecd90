package client

import (
	"context"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// HasMore reports whether the mailbox may hold a letter beyond the numbers that are known of each stream. If it says
// no, there is no such letter that had its receipt before the call and is still unacknowledged. Any member can make it
// say yes. It downloads no mail.
func (c *Client) HasMore(ctx context.Context, known map[mail.Stream]uint64) (more bool, err error) {
	known = maps.Clone(known) // the last members may answer after the call
	ask := func(ctx context.Context, v *visit) (more bool, err error) {
		err = c.list(ctx, v, call.List{}, func(page []call.Unread) error {
			more = more || slices.ContainsFunc(page, func(u call.Unread) bool {
				return !u.Stream.IsRule() && u.Head.Number > known[u.Stream]
			})
			return nil
		})
		return more, err
	}
	err = atMembers(ctx, c, ask, byQuorum(func(said bool) { more = more || said }))
	return more, err
}
