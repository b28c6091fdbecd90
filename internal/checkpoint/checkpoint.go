// Package checkpoint revives sections whose keys have expired.
//
// Such a section still agrees on a renewal, but an expired key proves nothing,
// so the renewal counts only once the anchors have signed a checkpoint for it.
package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

const (
	askTimeout = 10 * time.Second
	atOnce     = 32
)

// Reports are the answers of the nodes that answered, by the URL that was asked.
type Reports map[string]call.Status

// Ask gets the status of each node that answers.
func Ask(ctx context.Context, transport http.RoundTripper, urls []string) Reports {
	reports := Reports{}
	var mu sync.Mutex
	each(ctx, urls, func(ctx context.Context, url string) {
		if status, err := api.NewRemote(transport, url).Status(ctx); err == nil && !status.Bare() {
			mu.Lock()
			defer mu.Unlock()
			reports[url] = status
		}
	})
	return reports
}

// Survey asks the given nodes, and the other nodes of their sections. The
// operator vouches for the given nodes: they are believed about who those others are.
func Survey(ctx context.Context, transport http.RoundTripper, urls []string) Reports {
	reports := Ask(ctx, transport, urls)
	others := map[string]bool{}
	for _, status := range reports {
		for _, node := range status.Moves.Apply(status.Census.Nodes()) {
			if _, asked := reports[node.API]; !asked && node.API != "" {
				others[node.API] = true
			}
		}
	}
	maps.Copy(reports, Ask(ctx, transport, slices.Collect(maps.Keys(others))))
	return reports
}

// Agreed returns a draft for each renewal that a trusted node reports of its own section. It adds those
// nodes' present keys where some node lags behind them: one that was away for longer than a key's
// lifetime needs a checkpoint too, and may be the anchor that would sign it.
//
// Nobody else can propose a key. The others are the members of a roster that may have expired, and
// their reports are not signed. But they can stop one, since a trusted node that was away may be out of date
// or misled: over a third of its section must report the same key, and it is an error if as many contradict it.
func (r Reports) Agreed(trusted []string) ([]*Draft, error) { return r.agreed(trusted, false) }

// AgreedByFew is like Agreed, but members that are only behind a trusted node count for its present key. Of the quorum
// that made that key, a third or fewer may remember it if the others have old disks. So that node's word may be all there is.
func (r Reports) AgreedByFew(trusted []string) ([]*Draft, error) { return r.agreed(trusted, true) }

func (r Reports) agreed(trusted []string, few bool) ([]*Draft, error) {
	renewals, present := r.witnessed(trusted, renewalOf, false), r.witnessed(trusted, keyOf, few)
	views := r.only(trusted)
	held := slices.Clone(present)
	for _, view := range views {
		held = append(held, view.Ref)
	}
	if a, b, found := overlapping(renewals, func(a, b chain.Ref) bool { return a != b }); found {
		return nil, fmt.Errorf("members report rival renewals, %v and %v", a, b)
	}
	if a, b, found := overlapping(held, func(a, b chain.Ref) bool { return a != b && a.Generation == b.Generation }); found {
		return nil, fmt.Errorf("members report rival keys, %v and %v", a, b)
	}
	var keys []chain.Ref
	for _, view := range views {
		if view.Renewal == nil || !slices.Contains(renewals, *view.Renewal) {
			continue
		}
		later := slices.DeleteFunc(slices.Clone(held), func(key chain.Ref) bool { return !outdates(key, &view) })
		if ahead := r.ahead(&view); len(ahead) >= view.Census.Roster().Witnesses() {
			later = append(later, ahead...)
		}
		if len(later) == 0 {
			keys = append(keys, *view.Renewal)
		} else if !slices.ContainsFunc(later, views.hold) {
			return nil, fmt.Errorf("a node reports the renewal %v, but its peers have moved on to %v", view.Renewal, later[0])
		}
	}
	slices.SortStableFunc(keys, inTreeOrder)
	var drafts []*Draft
	for _, key := range append(keys, slices.DeleteFunc(present, func(key chain.Ref) bool { return !views.hold(key) })...) {
		if len(r.Lagging(key)) > 0 && !slices.ContainsFunc(drafts, func(d *Draft) bool { return d.Key == key }) {
			drafts = append(drafts, &Draft{Key: key, Signatures: map[quorum.PublicKey][]byte{}})
		}
	}
	return drafts, nil
}

func renewalOf(status *call.Status) *chain.Ref { return status.Renewal }
func keyOf(status *call.Status) *chain.Ref     { return &status.Ref }
func inTreeOrder(a, b chain.Ref) int           { return a.Prefix.Compare(b.Prefix) }

// statuses are the reports of the trusted nodes.
type statuses []call.Status

func (r Reports) only(urls []string) (found statuses) {
	for _, url := range urls {
		if status, ok := r[url]; ok {
			found = append(found, status)
		}
	}
	return found
}

func (s statuses) hold(key chain.Ref) bool {
	return slices.ContainsFunc(s, func(status call.Status) bool { return status.Ref == key })
}

// outdates reports whether a key shows that the one which a node would renew already has another successor.
func outdates(key chain.Ref, view *call.Status) bool {
	later := key.Prefix.Overlaps(view.Ref.Prefix) && key.Generation > view.Ref.Generation
	return later && key.Prefix.Overlaps(view.Renewal.Prefix) && key != *view.Renewal
}

// ahead returns the keys, one for each fellow, that outdate a node's renewal. They need not be the same, since the section may have split.
func (r Reports) ahead(view *call.Status) (keys []chain.Ref) {
	for _, member := range view.Members() {
		if report, ok := r[member.API]; ok && report.Node.Key == member.Key && outdates(report.Ref, view) {
			keys = append(keys, report.Ref)
		}
	}
	return keys
}

// overlapping finds two keys that overlap and clash.
func overlapping(keys []chain.Ref, clash func(a, b chain.Ref) bool) (a, b chain.Ref, found bool) {
	for i, a := range keys {
		for _, b := range keys[:i] {
			if a.Prefix.Overlaps(b.Prefix) && clash(a, b) {
				return a, b, true
			}
		}
	}
	return a, b, false
}

// witnessed returns, in tree order, the keys that some member names, and that more than a third of its section name or would renew to.
// A link made as its parent expires is taken by some members and not by others. Each speaks only at the URL that a trusted node gives for it.
func (r Reports) witnessed(trusted []string, named func(*call.Status) *chain.Ref, few bool) (keys []chain.Ref) {
	for _, view := range r.only(trusted) {
		var members statuses
		for _, member := range view.Members() {
			if member.Key == view.Node.Key {
				members = append(members, view)
			} else if report, ok := r[member.API]; ok && report.Node.Key == member.Key {
				members = append(members, report)
			}
		}
		for i := range members {
			key, votes := named(&members[i]), 0
			if key == nil || !key.Prefix.Overlaps(view.Ref.Prefix) || slices.Contains(keys, *key) {
				continue
			}
			is := func(other *chain.Ref) bool { return other != nil && *other == *key }
			for j := range members {
				if is(named(&members[j])) || is(members[j].Renewal) || few && *key == view.Ref && behind(&members[j], &view) {
					votes++
				}
			}
			if votes >= view.Census.Roster().Witnesses() {
				keys = append(keys, *key)
			}
		}
	}
	slices.SortStableFunc(keys, inTreeOrder)
	return keys
}

// behind reports whether a member's key may be an ancestor of another node's, and it has agreed on no successor and knows of no fork.
func behind(member, view *call.Status) bool {
	earlier := member.Ref.Prefix.Overlaps(view.Ref.Prefix) && member.Ref.Generation < view.Ref.Generation && !member.Key.Birth.After(view.Key.Birth)
	return earlier && member.Renewal == nil && len(member.Forks) == 0
}

// Source returns the first trusted node that reports a key, and whether it does so as a renewal.
func (r Reports) Source(trusted []string, key chain.Ref) (url string, renewal bool) {
	for _, url := range trusted {
		if status, ok := r[url]; ok && (status.Ref == key || (status.Renewal != nil && *status.Renewal == key)) {
			return url, status.Ref != key
		}
	}
	return "", false
}

// Expired returns a key of those delivered that a node holds and cannot use, unless its renewal was delivered too.
// The reports must be from after the delivery, since a node does not tell how old a renewal is until it holds that key.
func (r Reports) Expired(delivered []chain.Ref) (chain.Ref, bool) {
	for _, url := range slices.Sorted(maps.Keys(r)) {
		status := r[url]
		renewed := status.Renewal != nil && slices.Contains(delivered, *status.Renewal)
		if status.Stage == call.Expired && slices.Contains(delivered, status.Ref) && !renewed {
			return status.Ref, true
		}
	}
	return chain.Ref{}, false
}

// Private reports whether nobody on the way to a node can answer in its stead: it is on this machine, or behind TLS.
func Private(node string) bool {
	if !strings.Contains(node, "://") {
		node = "http://" + node
	}
	u, err := url.Parse(node)
	return err == nil && (u.Scheme == "https" || u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback())
}

// Lagging returns the nodes that hold something older than a key, for their own section or a neighbour, and those of its members that are in another section.
// If any reports a fork, it adds the key's own nodes. Whoever has taken the false branch asks those for a checkpoint, and misled anchors would give them none.
func (r Reports) Lagging(key chain.Ref) (urls []string) {
	older := func(held chain.Ref) bool { return held.Prefix.Overlaps(key.Prefix) && held.Generation < key.Generation }
	forked := slices.ContainsFunc(slices.Collect(maps.Values(r)), func(s call.Status) bool { return len(s.Forks) > 0 || s.Counters.Rivals > 0 })
	var roster quorum.Roster
	for _, status := range r {
		if status.Ref == key {
			roster = append(roster, status.Key.Roster...)
		}
	}
	for url, status := range r {
		strayed := roster.Has(status.Node.Key) && !status.Ref.Prefix.Overlaps(key.Prefix) && !slices.Contains(status.Neighbours, key)
		if older(status.Ref) || slices.ContainsFunc(status.Neighbours, older) || strayed || forked && status.Ref == key {
			urls = append(urls, url)
		}
	}
	slices.Sort(urls)
	return urls
}

// Draft is a checkpoint that is gathering signatures. As JSON it can go from one anchor's machine to the next.
type Draft struct {
	Key        chain.Ref
	Signatures map[quorum.PublicKey][]byte
}

// Sign adds an anchor's signature.
func (d *Draft) Sign(n *chain.Network, anchor *quorum.Secret) error {
	if !n.Latest().Signers().Has(anchor.Public()) {
		return fmt.Errorf("key %.8s is not an anchor of network %q", anchor.Public(), n.Name)
	}
	signature := n.Sign(anchor, chain.CheckpointDigest(n, d.Key))
	d.Signatures[anchor.Public()] = signature[:]
	return nil
}

// Adopt takes the signatures that earlier drafts of the same checkpoint have.
func (d *Draft) Adopt(earlier []Draft) {
	for _, other := range earlier {
		if other.Key == d.Key {
			maps.Copy(d.Signatures, other.Signatures)
		}
	}
}

// AdoptGenuine is Adopt for a draft from another machine, whose false signatures must not displace true ones.
func (d *Draft) AdoptGenuine(n *chain.Network, other *Draft) {
	if other.Key != d.Key {
		return
	}
	for _, anchor := range n.Latest().Signers() {
		if s := other.Signatures[anchor]; !bytes.Equal(s, d.Signatures[anchor]) && other.signedBy(n, anchor) {
			d.Signatures[anchor] = s
		}
	}
}

func (d *Draft) signedBy(n *chain.Network, anchor quorum.PublicKey) bool {
	s := d.Signatures[anchor]
	return len(s) == len(quorum.Signature{}) && n.Signed(anchor, chain.CheckpointDigest(n, d.Key), quorum.Signature(s))
}

// Checkpoint returns the checkpoint, and how many more anchors must sign before it counts.
func (d *Draft) Checkpoint(n *chain.Network) (checkpoint chain.Checkpoint, missing int) {
	checkpoint.For, checkpoint.Under = d.Key, n.LatestID()
	cert := &checkpoint.Certificate
	for seat, anchor := range n.Latest().Signers() {
		if s := d.Signatures[anchor]; d.signedBy(n, anchor) {
			cert.Signers, cert.Signatures = cert.Signers.With(seat), append(cert.Signatures, quorum.Signature(s))
		}
	}
	return checkpoint, max(n.Latest().Threshold-len(cert.Signatures), 0)
}

// Deliver hands a checkpoint to the nodes that lack its key, and returns how many took it.
// It fails only if none did.
func (r Reports) Deliver(ctx context.Context, transport http.RoundTripper, checkpoint chain.Checkpoint) (int, error) {
	var mu sync.Mutex
	taken, refusal := map[quorum.PublicKey]bool{}, errors.New("no node of its section answers")
	each(ctx, r.Lagging(checkpoint.For), func(ctx context.Context, url string) {
		err := api.NewRemote(transport, url).Revive(ctx, checkpoint)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			refusal = err
		} else {
			taken[r[url].Node.Key] = true // a node may have been asked under two names
		}
	})
	if len(taken) == 0 {
		return 0, fmt.Errorf("checkpoint for %v: %w", checkpoint.For, refusal)
	}
	return len(taken), nil
}

func each(ctx context.Context, urls []string, ask func(context.Context, string)) {
	var group sync.WaitGroup
	slots := make(chan struct{}, atOnce)
	for _, url := range urls {
		slots <- struct{}{}
		group.Go(func() {
			defer func() { <-slots }()
			ctx, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			ask(ctx, url)
		})
	}
	group.Wait()
}
