package client

import (
	"context"
	"maps"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// HasMore reports whether the mailbox may hold a letter beyond the numbers that are known of each stream. If it says
// no, there is no such letter that had its receipt before the call and is still unacknowledged. Any member can make it
// say yes. It downloads no mail.
func (c *Client) HasMore(ctx context.Context, known map[mail.Stream]uint64) (more bool, err error) {
	t := c.newTask()
	known = maps.Clone(known) // the last members' listings may be read after the call
	err = t.run(ctx, clientcore.HasMore{Task: &t.Task, Identity: &c.identity, Known: known, More: &more})
	return more, err
}
