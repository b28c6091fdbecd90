package client

import (
	"context"
	"errors"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

// Ancestry has the client's verifier hold every link from the network's first key to a section's newest. Even with Config.Walk it
// otherwise keeps only the last thousand or so of those that it has checked. The links come from the section, which keeps them for good.
func (c *Client) Ancestry(ctx context.Context, head chain.Ref) error {
	gap := func() (at chain.Ref, found bool) {
		c.Verifier(func(v *chain.Verifier) { at, found = v.Gap(head) })
		return at, found
	}
	if _, found := gap(); !found {
		return nil
	}
	_, census, err := c.Census(ctx, head.Prefix.First())
	if err != nil {
		return err
	}
	for _, member := range census.Members {
		var last chain.Ref
		for at, found := gap(); found && at != last; at, found = gap() {
			asking, cancel := context.WithTimeout(ctx, clientcore.PageTime)
			page, err := c.driver.reach(head.Prefix.First(), member.Contact).History(asking, at)
			if cancel(); err == nil {
				c.Verifier(func(v *chain.Verifier) { _ = v.Backfill(page.Steps) }) // after a bad page the gap stays, and the next member is asked
			}
			last = at
		}
	}
	if _, found := gap(); found {
		return errors.Join(context.Cause(ctx), errors.New("no member gives the section's early links"))
	}
	return nil
}
