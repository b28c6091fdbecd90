package checkpoint

import (
	"context"
	"net/http"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// Branch is the keys that an operator has chosen, and the later ones that have been signed on that word.
// The invariant: each later key descends from an earlier one, and no two are rivals.
type Branch struct {
	network *chain.Network
	chosen  []chain.Ref
	keys    []chain.Ref
}

// NewBranch starts at the keys that the operator has seen.
func NewBranch(n *chain.Network, drafts []*Draft) *Branch {
	b := &Branch{network: n}
	for _, d := range drafts {
		b.chosen = append(b.chosen, d.Key)
	}
	b.keys = slices.Clone(b.chosen)
	return b
}

// Extend adds a key that a trusted node reports, if that key continues the branch, and says whether the branch has it.
// The node itself may have changed branches, as by joining again through anchors that are misled.
func (b *Branch) Extend(ctx context.Context, transport http.RoundTripper, r Reports, url string, key chain.Ref) bool {
	if slices.Contains(b.keys, key) {
		return true
	}
	passed := func(k chain.Ref) bool { return k.Prefix.Overlaps(key.Prefix) && k.Generation >= key.Generation }
	if slices.ContainsFunc(b.keys, passed) {
		return false
	}
	ancestors := []chain.Ref{r[url].Ref}
	if !b.endsAmong(ancestors, key) {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		history, _ := api.NewRemote(transport, url).History(ctx, r[url].Ref) // Without it the key is not signed.
		for _, step := range history.Steps {
			ancestors = append(ancestors, step.Parent.Ref(b.network))
		}
	}
	if !b.endsAmong(ancestors, key) {
		return false
	}
	b.keys = append(b.keys, key)
	return true
}

// endsAmong reports whether the branch's last key over some key's addresses is among that key's ancestors.
func (b *Branch) endsAmong(ancestors []chain.Ref, key chain.Ref) bool {
	var last *chain.Ref
	for i, k := range b.keys {
		if k.Prefix.Overlaps(key.Prefix) && (last == nil || k.Generation > last.Generation) {
			last = &b.keys[i]
		}
	}
	return last != nil && slices.Contains(ancestors, *last)
}

// Confirmed reports whether each chosen key, or a later one of the branch, is among some that have their checkpoints.
func (b *Branch) Confirmed(whole []chain.Ref) bool {
	return !slices.ContainsFunc(b.chosen, func(chosen chain.Ref) bool {
		return !slices.ContainsFunc(whole, func(k chain.Ref) bool {
			return slices.Contains(b.keys, k) && k.Prefix.Overlaps(chosen.Prefix) && k.Generation >= chosen.Generation
		})
	})
}

// Live reports whether some nodes have all answered, and none of them holds an expired key.
func (r Reports) Live(urls []string) bool {
	return !slices.ContainsFunc(urls, func(url string) bool {
		status, answered := r[url]
		return !answered || status.Stage == call.Expired
	})
}
