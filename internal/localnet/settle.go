package localnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/checkpoint"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/stamplog"
)

const settlePoll = 250 * time.Millisecond

// Statuses asks every running node how it is. The reports are by Node.API.
func (n *Net) Statuses(ctx context.Context) checkpoint.Reports {
	return checkpoint.Ask(ctx, n.transport, n.urls())
}

func (n *Net) urls() (urls []string) {
	for _, member := range n.Nodes() {
		if member.Running {
			urls = append(urls, member.API)
		}
	}
	return urls
}

// Settle waits until every node is ready, reviving expired sections on the way,
// and tells progress how far it is. It fails if a node's process has ended.
func (n *Net) Settle(ctx context.Context, progress func(ready, all int)) (checkpoint.Reports, error) {
	for {
		nodes, reports, ready := n.Nodes(), n.Statuses(ctx), 0
		for _, member := range nodes {
			if !member.Running {
				return reports, n.obituary(member.ID)
			}
			if reports[member.API].Stage.Ready() {
				ready++
			}
		}
		progress(ready, len(nodes))
		if ready == len(nodes) {
			return reports, nil
		}
		refused := n.Revive(ctx, reports) // the next round may do better
		select {
		case <-ctx.Done():
			return reports, errors.Join(ctx.Err(), refused)
		case <-time.After(settlePoll):
		}
	}
}

// renew returns the network with the revisions that its anchor has been given, and with one more if they are
// about to expire.
func (n *Net) renew() (*chain.Network, error) {
	filed, err := node.ReadNetwork(n.NetworkFile())
	if err != nil {
		return nil, err
	}
	network, now := n.Dir(anchor).WithRevisions(filed), chain.Millis(time.Now())
	if network.Latest().Due(now) {
		offline, err := node.ReadKey(n.offlineFile())
		if err != nil {
			return nil, err
		}
		next := &chain.Revision{Terms: *network.Latest()}
		next.Number, next.Expires, next.Retires = next.Number+1, now.Add(chain.RevisionLifetime), now.Add(network.Params.Lifetime)
		if len(n.urls()) > 0 { // or else the next revision seals the stamps, which count meanwhile
			reports, _ := stamplog.Ask(context.Background(), network, next.Anchors)
			next.Logs, _ = reports.Heads(network, now)
		}
		next.Sign(network, offline)
		if network, err = network.Revise(next); err != nil {
			return nil, err
		}
	}
	if network == filed {
		return network, nil
	}
	return network, node.ReplaceFile(n.NetworkFile(), network.File())
}

// Revive renews the network file if that is due, and signs, with the anchor's key, a checkpoint for each section that waits for one.
func (n *Net) Revive(ctx context.Context, reports checkpoint.Reports) error {
	network, err := n.renew()
	if err != nil {
		return err
	}
	for url, status := range reports {
		if status.Revision.Number < network.Latest().Number {
			_ = api.NewRemote(n.transport, url).Revise(ctx, network.Revisions()) // its peers will tell it too
		}
	}
	drafts, err := reports.Agreed(n.urls())
	if err != nil || len(drafts) == 0 {
		return err
	}
	secret, err := node.ReadKey(n.Dir(anchor).AnchorFile())
	if err != nil {
		return err
	}
	var refusals []error
	for _, draft := range drafts {
		if err := draft.Sign(network, secret); err != nil {
			return err
		}
		point, _ := draft.Checkpoint(network) // there is only one anchor
		_, err := reports.Deliver(ctx, n.transport, point)
		refusals = append(refusals, err)
	}
	return errors.Join(refusals...)
}

// obituary says why a node is not running, as far as its log tells.
func (n *Net) obituary(id int) error {
	log, _ := os.ReadFile(n.logFile(id)) // the path is worth giving even so
	for line := range strings.Lines(string(log)) {
		if cause, ok := strings.CutPrefix(line, "lanternet: "); ok {
			return fmt.Errorf("node %d stopped: %s", id, strings.TrimSpace(cause))
		}
	}
	return fmt.Errorf("node %d stopped; see %s", id, n.logFile(id))
}
