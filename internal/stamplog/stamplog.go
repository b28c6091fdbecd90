// Package stamplog asks the anchors about their logs of stamps, for those who revise the network file.
package stamplog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/stamp"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const askTimeout = 5 * time.Second

// Reports are checked, and have one author each.
type Reports []call.LogReport

// Code implements the canonical encoding.
func (rs *Reports) Code(c *wire.Coder) { wire.List(c, (*[]call.LogReport)(rs), 2*quorum.MaxSeats) }

// Of returns an anchor's report, or nil.
func (rs Reports) Of(anchor chain.Anchor) *call.LogReport {
	i := slices.IndexFunc(rs, func(r call.LogReport) bool { return r.Anchor.Key == anchor.Signer })
	if i < 0 {
		return nil
	}
	return &rs[i]
}

// Ask returns the reports of those of some anchors that give one, and an error for each of the rest.
func Ask(ctx context.Context, n *chain.Network, anchors []chain.Anchor) (Reports, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	transport := api.NewTransport()
	defer transport.CloseIdleConnections()
	var asking sync.WaitGroup
	answers, errs := make(Reports, len(anchors)), make([]error, len(anchors))
	for i, anchor := range anchors {
		asking.Go(func() { answers[i], errs[i] = api.NewRemote(transport, anchor.API).StampLog(ctx) })
	}
	asking.Wait()
	var reports Reports
	for i, anchor := range anchors {
		switch r := &answers[i]; {
		case errs[i] != nil:
			errs[i] = fmt.Errorf("the anchor at %s: %w", anchor.API, errs[i])
		case r.Anchor.Key != anchor.Signer || !signed(n, r):
			errs[i] = fmt.Errorf("the node at %s lacks the anchor's key", anchor.API)
		case time.Since(r.Time).Abs() > n.Params.Skew+askTimeout:
			errs[i] = fmt.Errorf("the anchor at %s says that it is %v: check both clocks", anchor.API, r.Time)
		default:
			reports = append(reports, *r)
		}
	}
	return reports, errors.Join(errs...)
}

// Newest returns the latest successor of a network that an anchor shows, or else that network.
// It asks the anchors that claim to have one. A claim alone is not enough, or a stolen anchor could stop its own removal.
func (rs Reports) Newest(ctx context.Context, n *chain.Network) *chain.Network {
	transport := api.NewTransport()
	defer transport.CloseIdleConnections()
	newest := n
	for _, anchor := range n.Latest().Anchors {
		if r := rs.Of(anchor); r == nil || r.Revision <= newest.Latest().Number {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		held, err := api.NewRemote(transport, anchor.API).Network(ctx)
		cancel()
		if err == nil && Follows(held, newest) {
			newest = held
		}
	}
	return newest
}

// Follows reports whether a network has a signed revision that follows an earlier one's latest.
func Follows(n, earlier *chain.Network) bool {
	return n.ID == earlier.ID && n.Knows(earlier.LatestID()) && n.LatestID() != earlier.LatestID()
}

func signed(n *chain.Network, r *call.LogReport) bool {
	return n.Signed(r.Anchor.Key, r.Digest(n), r.Anchor.Signature)
}

// Decode reads encoded reports, and checks their signatures.
func Decode(n *chain.Network, encoded []byte) (reports Reports, err error) {
	if err := wire.Decode(encoded, &reports); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(reports, func(r call.LogReport) bool { return !signed(n, &r) }) {
		return nil, errors.New("it has been altered, or is from another network")
	}
	return reports, nil
}

// incomplete are the states of a log that may lack its owner's stamps, or the restamps of the former anchors' logs.
var incomplete = []call.LogState{call.LogRestoring, call.LogClosing, call.LogAwaitingClosed}

// Heads returns what the next revision is to seal, and how many more anchors must report before that is every stamp.
// A threshold of anchors has logged each stamp, so fewer than a threshold may be missing.
// A report from before the latest revision is missing too, since it lacks all that was logged under that revision.
// Equal heads are all listed, which shows how many anchors are covered if another head is lost.
func (rs Reports) Heads(n *chain.Network, now time.Time) (heads []chain.LogHead, short int) {
	terms, missing := n.Latest(), 0
	for _, anchor := range terms.Anchors {
		r := rs.Of(anchor)
		sound := r != nil && r.Revision >= terms.Number && stamp.Plausible(n, terms, r.Head, now)
		if !sound || slices.Contains(incomplete, r.State) {
			missing++
		}
		if sound && r.Head.Size > 0 {
			heads = append(heads, r.Head)
		}
	}
	return heads, max(missing-terms.Threshold+1, 0)
}

// Uncopied counts the logs that an anchor lacks, and either needs or can get from another.
func (rs Reports) Uncopied(by *call.LogReport) int {
	lacking := map[chain.LogHead]bool{}
	for _, r := range rs {
		for _, head := range slices.Concat(r.Held, by.Lacking) {
			if !slices.Contains(by.Held, head) {
				lacking[head] = true
			}
		}
	}
	return len(lacking)
}
