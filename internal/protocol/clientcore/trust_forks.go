package clientcore

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// known returns what a fetch tells the node. Only a base can replace an expired head with its rival, and no node sends
// a base to a client that names a tip near its key. So the tips are left out if the client has such a rival.
func (f *fetch) known() chain.Known {
	known := f.verifier.Known(f.section)
	if f.request.Start && slices.ContainsFunc(known.Tips, f.verifier.Contests) {
		known.Tips = nil
	}
	return known
}

// skippedBranch reports whether a base has taken the client past candidates that it has not compared with the chain.
func (f *fetch) skippedBranch() bool {
	_, offered := f.verifier.Candidate(f.held.ID)
	if !offered || f.verifier.Head(f.request.Address).Ref == f.held {
		return false
	}
	return !slices.ContainsFunc(f.verifier.Forks(), func(fork *chain.Fork) bool {
		return fork.Key.Prefix.Overlaps(f.held.Prefix) && fork.Key.Generation >= f.held.Generation
	})
}

// compareBranches ends a fetch that has proved its key. A skipped branch may be a fork, which only the real links can
// show. So it first asks for those, until they meet the base or part from the branch. No failure here is the fetch's.
func (f *fetch) compareBranches(asked []chain.Ref) {
	if !f.skippedBranch() {
		f.then(nil)
		return
	}
	known := chain.Known{Heads: []chain.Ref{f.held}, Tips: f.verifier.Known(address.Prefix{}).Tips}
	if slices.Equal(known.Tips, asked) || f.pages == MaxPages || f.m.now.Sub(f.began) > fetchTime {
		f.then(nil)
		return
	}
	f.pages++
	request := call.Prove{Address: f.request.Address, Known: known, Revision: f.verifier.Network().LatestID()}
	ask(f.m, f.scope, f.from, request, PageTime, func(page call.Proved, _ error) {
		f.spent.count(&page.Proof)
		_, _ = f.offer(f.from, &page.Proof, page.Key) // which reports a fork
		f.compareBranches(known.Tips)
	})
}
