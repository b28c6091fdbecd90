package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api/remote"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

// countTime is how long a member has to answer before it counts as down.
const countTime = 2 * time.Second

// Headcount says how many of a section's members answer, and how many it needs in order to sign.
type Headcount struct {
	Up      int `json:"up"`
	Members int `json:"members"`
	Needed  int `json:"needed"`
	// Stalled are those of Up that say that they hear no quorum that signs.
	Stalled int `json:"stalled,omitempty"`
}

// Short reports whether members are down or stalled, and too many for a quorum.
func (h Headcount) Short() bool { return h.count().Short() }

func (h Headcount) String() string { return h.count().String() }

func (h Headcount) count() call.Headcount {
	return call.Headcount{Up: h.Up, Members: h.Members, Needed: h.Needed, Recovering: h.Stalled}
}

// Headcount pings every member of the section that holds an address. A member that offers no API counts as up.
// If a quorum is up, Headcount also asks whether the members hear each other.
func (c *Client) Headcount(ctx context.Context, a address.Address) (Headcount, error) {
	count, up, err := pingSection(ctx, c, a)
	if err != nil || count.Short() {
		return count, err
	}
	ctx, cancel := context.WithTimeout(ctx, countTime)
	defer cancel()
	// A status is large, so all are asked only if the quickest member is stalled.
	if len(up) > 0 && countStalled(ctx, up[:1]) > 0 {
		count.Stalled = 1 + countStalled(ctx, up[1:])
	}
	return count, nil
}

func countStalled(ctx context.Context, members []remote.Node) int {
	var group sync.WaitGroup
	var stalled atomic.Int32
	for _, member := range members {
		group.Go(func() {
			if status, err := member.Status(ctx); err == nil && status.Headcount().Short() {
				stalled.Add(1)
			}
		})
	}
	group.Wait()
	return int(stalled.Load())
}

// pingSection also returns the members that have answered, the quickest first.
func pingSection(ctx context.Context, c *Client, a address.Address) (count Headcount, up []remote.Node, err error) {
	_, census, err := c.Census(ctx, a)
	if err != nil {
		return Headcount{}, nil, err
	}
	pinging, cancel := context.WithTimeout(ctx, countTime)
	defer cancel()
	var group sync.WaitGroup
	var mu sync.Mutex
	count = Headcount{Up: len(census.Members), Members: len(census.Members), Needed: census.Roster().Quorum()}
	for _, node := range census.Members {
		group.Go(func() {
			member := c.driver.reach(a, node.Contact)
			_, err := member.Ping(pinging)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				up = append(up, member)
			} else if node.API != "" {
				count.Up--
			}
		})
	}
	group.Wait()
	return count, up, context.Cause(ctx)
}

// Census returns the key and the verified members of the section that holds an address, each where it has moved to.
func (c *Client) Census(ctx context.Context, a address.Address) (chain.Trusted, *chain.Census, error) {
	t, found := c.newTask(), new(clientcore.Members)
	err := t.run(ctx, clientcore.FindMembers{Task: &t.Task, Address: a, Found: found})
	return found.Key, found.Census, err
}

// Diagnose looks for the reason why a message to an address is late. It returns an error that says how many
// members are up if the sender's or the recipient's section is short of a quorum, and otherwise nil. It takes a few seconds at most.
func (c *Client) Diagnose(ctx context.Context, to address.Address) error {
	ctx, cancel := context.WithTimeout(ctx, 3*countTime)
	defer cancel()
	for i, a := range []address.Address{c.Identity().Address(), to} {
		if count, _, err := pingSection(ctx, c, a); err == nil && count.Short() {
			return fmt.Errorf("the %s section has no quorum: %v", []string{"sender's", "recipient's"}[i], count)
		}
	}
	return nil
}
