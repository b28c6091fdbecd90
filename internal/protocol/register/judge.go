package register

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/register/entry"
	"github.com/lanternet/lanternet/quorum"
)

// judge says which keys and successors fit all that an anchor knows: its book, and the links that it has accepted.
type judge struct {
	env   *env.Env
	atlas *atlas.Atlas
	book  book
}

// genuine returns a key that the anchor has accepted, or that a record makes. Otherwise it returns just the Ref.
//
// A record that is only held may still lose to another. But a quorum that holds it shares an honest anchor with any
// quorum that is the first to vote for another. So if a quorum takes a key for genuine, then it is.
func (j judge) genuine(ref chain.Ref) (chain.Trusted, bool) {
	if key, accepted := j.atlas.Lookup(ref.ID); accepted && key.Ref == ref {
		return key, true
	}
	if r := j.book.of(ref); r != nil && r.Parent.Ref(j.env.Net) == ref {
		return j.named(&r.Parent), true
	}
	_, key := j.book.maker(ref)
	return chain.Trusted{Key: key, Ref: ref}, key != nil
}

func (j judge) named(key *chain.Key) chain.Trusted {
	return chain.Trusted{Key: key, Ref: key.Ref(j.env.Net)}
}

// overtaken reports whether some other key has had a key's addresses since, or at the same time.
func (j judge) overtaken(key chain.Trusted) bool {
	later := func(head chain.Trusted) bool { return notBefore(head.Key, key) && head.Ref != key.Ref }
	return slices.ContainsFunc(j.atlas.Heads(key.Ref.Prefix), later) || j.book.later(key) != nil
}

// successor returns the digest of the statement that the anchor has for a key, or zero.
func (j judge) successor(key chain.Ref) quorum.Hash {
	if link, accepted := j.atlas.Successor(key.ID); accepted {
		return link.Digest(j.env.Net)
	}
	if r := j.book.of(key); r != nil {
		return r.Statement.Digest(j.env.Net)
	}
	return quorum.Hash{}
}

// allows reports whether a statement may succeed a genuine key.
func (j judge) allows(key chain.Trusted, statement *chain.Statement) bool {
	known := j.successor(key.Ref)
	free := known == quorum.Hash{} || known == statement.Digest(j.env.Net)
	return free && statement.Parent == key.Ref.ID && !j.overtaken(key)
}

// sound reports whether a quorum of a genuine key has decided a claim, and nothing stands against that.
func (j judge) sound(key chain.Trusted, claim *entry.Claim) bool {
	if !j.allows(key, &claim.Statement) {
		return false
	}
	if err := claim.Check(j.env.Net); err != nil {
		j.env.Reject("claim to the register", err)
		return false
	}
	return claim.Yield == nil || j.yielded(claim.Yield)
}

// yielded reports whether the other half of an absorption is the one successor of a genuine key. Otherwise a stalled
// section could take its sibling's addresses. A key that is not bound has no entry, so its link counts while it is live.
func (j judge) yielded(yield *chain.Step) bool {
	n := j.env.Net
	if _, err := yield.Link.Apply(n, &yield.Parent); err != nil || yield.Link.Kind != chain.Yield {
		return false
	}
	key, genuine := j.genuine(yield.Parent.Ref(n))
	if !genuine || !j.allows(key, &yield.Link.Statement) {
		return false
	}
	if j.successor(key.Ref) != (quorum.Hash{}) {
		return true
	}
	if yield.Link.Entered {
		return n.Bound(j.env.Now, key.Key) && yield.Link.Certified(n, key.Key) == nil
	}
	return j.atlas.Live(key.Key) && j.book.votes(key.Ref) == nil && yield.Link.Certified(n, key.Key) == nil
}

// keep writes a record. An absorption also settles the key that has yielded.
func (j judge) keep(r *record) {
	j.book.put(r)
	if r.Yield != nil {
		j.keepYield(r.Yield, r.stage)
	}
}

func (j judge) keepYield(step *chain.Step, reached stage) {
	yielder := j.named(&step.Parent)
	if known := j.book.of(yielder.Ref); j.book.later(yielder) == nil && (known == nil || known.stage < reached) {
		yield := entry.Succession{Parent: step.Parent, Statement: step.Link.Statement}
		j.book.put(&record{Claim: entry.Claim{Succession: yield}, stage: reached})
	}
}
