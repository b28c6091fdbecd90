// Package register is an anchor's part in a network that keeps a register of each key's one successor.
// Package registrant is a member's part.
//
//	members                                anchors
//	decide, and sign their intents
//	Register(a quorum's intents)     ->    live key: each holds the first claim that it is shown
//	                                       expired key: they agree on a claim or a refounding, in a hearing
//	                                 <-    Registered, with checkpoints if the key has expired
//	Entered(enough signatures)       ->    keep the entry
//	sign the link
//
// The invariant: a key has at most one entry, while under a third of its anchors are hostile or have old disks.
// A live key's members decide only one statement, so the anchors need no round of their own for that. An anchor that
// holds a statement prevotes for no new rival, and one that has voted comes to hold none. So if a quorum holds a
// statement, no hearing decides another.
//
// No link is signed without an entry. So a key without one has no successor, however old it is, and can be given one.
package register

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/register/entry"
	"github.com/lanternet/lanternet/quorum"
)

// Keeper answers requests to the register. It does nothing unless the node is an anchor.
type Keeper struct {
	judge
	// hearings are those of genuine keys that are not overtaken, so there is at most one for each section.
	hearings map[chain.Ref]*hearing
	copier   copier
}

// New returns the part. All that it must remember is on the disk.
func New(e *env.Env, a *atlas.Atlas) *Keeper {
	return &Keeper{
		judge: judge{env: e, atlas: a, book: book{e}}, hearings: map[chain.Ref]*hearing{},
		copier: copier{started: e.Now, copied: map[quorum.PublicKey]time.Time{}},
	}
}

// Fellow reports whether this node and another are anchors of a network that may have bound keys. Keys stay bound for
// a while after the register has been turned off, and a rival revision may have turned it on.
func (k *Keeper) Fellow(node quorum.PublicKey) bool {
	n := k.env.Net
	some := func(test func(*chain.Terms) bool) bool {
		return test(&n.First) || slices.ContainsFunc(n.Revisions(), func(r chain.Revision) bool { return test(&r.Terms) })
	}
	names := func(terms *chain.Terms) bool {
		_, listed := terms.AnchorAt(node)
		return listed && k.env.Now.Before(n.StampsEnd(terms))
	}
	keeps := func(terms *chain.Terms) bool { return terms.Register }
	return k.atlas.Anchor() && (some(keeps) || len(k.atlas.RivalRevisions()) > 0) && some(names)
}

// registrar returns the terms of a key's anchors, or nil unless this node is one of them.
func (j judge) registrar(key *chain.Key) *chain.Terms {
	terms, _ := j.env.Net.Registrar(j.env.Now, key)
	if terms == nil || !j.atlas.Anchor() || !terms.Signers().Has(j.env.Anchor.Public()) {
		return nil
	}
	return terms
}

// Register takes a request. It returns the keys that the anchor must fetch before it can answer a repeat.
func (k *Keeper) Register(from quorum.PublicKey, m *peer.Register) (lacking []chain.Ref) {
	if !k.atlas.Anchor() || m.Key.Prefix.Len() > chain.MaxDepth {
		return nil
	}
	if m.Yield != nil {
		return k.holdYield(from, m)
	}
	key, genuine := k.genuine(m.Key)
	if !genuine && !k.Fellow(from) { // An invented key with a short prefix would have the whole book read.
		k.showLater(from, m.Key, m.Home)
		return []chain.Ref{m.Key}
	}
	r, overtaken := k.book.of(m.Key), k.overtaken(key)
	switch {
	case genuine && k.registrar(key.Key) == nil:
	case genuine && r != nil && r.stage == final:
		k.showEntry(from, r)
		k.answer(from, r)
	case overtaken:
		k.showEntry(from, k.book.later(key))
	case !genuine:
		return []chain.Ref{m.Key}
	case k.expired(key):
		k.hearing(key).request(from, m)
	case m.Claim == nil:
		word := entry.NewWord(k.env.Net, k.env.Anchor, entry.Ready, key.Ref.ID, k.env.Now)
		k.env.Send(chain.Contact{Key: from}, &peer.Reachable{Key: key.Ref, Words: []entry.Word{word}})
	default:
		return k.hold(from, key, m.Claim)
	}
	if overtaken {
		k.showLater(from, m.Key, m.Home)
	}
	return nil
}

// expired reports whether a key's successor takes a hearing. A clock that is set back does not undo that.
func (k *Keeper) expired(key chain.Trusted) bool {
	return !k.env.Now.Before(key.Expiry(k.env.Net)) || k.hearings[key.Ref] != nil || k.book.votes(key.Ref) != nil
}

// hold signs for a live key's successor, unless the anchor has signed for another.
func (k *Keeper) hold(from quorum.PublicKey, key chain.Trusted, claim *entry.Claim) (lacking []chain.Ref) {
	r := k.book.of(key.Ref)
	if r == nil && k.sound(key, claim) {
		r = &record{Claim: *claim, stage: held}
		k.keep(r)
	}
	if r != nil {
		k.answer(from, r)
	} else if claim.Yield != nil {
		lacking = append(lacking, claim.Yield.Parent.Ref(k.env.Net))
	}
	return lacking
}

// holdYield records a yield for the section that is to absorb it. That section must not seal for a statement which the
// anchors would refuse.
func (k *Keeper) holdYield(from quorum.PublicKey, m *peer.Register) (lacking []chain.Ref) {
	n := k.env.Net
	key, genuine := k.genuine(m.Key)
	switch {
	case !genuine:
		return []chain.Ref{m.Key}
	case k.registrar(key.Key) == nil || !key.Absorbs || m.Yield.Parent.Prefix != key.Prefix.Sibling():
		return nil
	case !k.yielded(m.Yield):
		return []chain.Ref{m.Yield.Parent.Ref(n)}
	}
	k.keepYield(m.Yield, held)
	word := entry.NewWord(n, k.env.Anchor, entry.Yielded, m.Yield.Link.Digest(n), k.env.Now)
	k.env.Promise(chain.Contact{Key: from}, &peer.Reachable{Key: m.Key, Yield: true, Words: []entry.Word{word}})
	return nil
}

// answer signs a record. The checkpoints let a link from an expired key count, so they are only for a final one.
func (j judge) answer(to quorum.PublicKey, r *record) {
	e, n := j.env, j.env.Net
	signed := &peer.Registered{Succession: r.Succession}
	signed.Signature = n.Sign(e.Anchor, chain.EntryDigest(n, r.Statement.Digest(n)))
	if r.stage == final && !e.Now.Before(r.Parent.Expiry(n)) && !j.outdated(r) {
		for _, target := range r.Targets(n) {
			signed.Checkpoints = append(signed.Checkpoints, n.Sign(e.Anchor, chain.CheckpointDigest(n, target)))
		}
	}
	e.Promise(chain.Contact{Key: to}, signed)
}

// outdated reports whether some key that a record makes has been replaced. It then gets no new checkpoint.
func (j judge) outdated(r *record) bool {
	children, _ := r.Children(j.env.Net)
	return slices.ContainsFunc(children, func(child *chain.Key) bool { return j.overtaken(j.named(child)) })
}

// showEntry gives another anchor the last entry of a record, if there is one, so that an old disk learns of it.
func (k *Keeper) showEntry(to quorum.PublicKey, r *record) {
	if last := r.lastEntry(); last != nil && k.Fellow(to) {
		k.env.Send(chain.Contact{Key: to}, &peer.Entered{Entry: *last})
	}
}

// showLater tells a node of the latest key at its address, if that has expired and so cannot be proved otherwise.
// The section may need the node for a quorum under that key.
func (k *Keeper) showLater(to quorum.PublicKey, behind chain.Ref, home address.Address) {
	if !behind.Prefix.Contains(home) {
		return
	}
	n, latest := k.env.Net, k.atlas.Head(home).Key
	if recorded := k.book.newest(home); recorded != nil && latest.Before(recorded) {
		latest = recorded
	}
	if latest.Generation <= behind.Generation || k.env.Now.Before(latest.Expiry(n)) || !n.Bound(k.env.Now, latest) {
		return
	}
	signature := n.Sign(k.env.Anchor, chain.CheckpointDigest(n, latest.Ref(n)))
	k.env.Promise(chain.Contact{Key: to}, &peer.Overtaken{Key: *latest, Signature: signature})
}

// Entered keeps an entry. An anchor thereby learns of keys whose making it has missed.
func (k *Keeper) Entered(m *peer.Entered) {
	if !k.atlas.Anchor() || m.Parent.Prefix.Len() > chain.MaxDepth {
		return
	}
	key := m.Parent.Ref(k.env.Net)
	if r := k.book.of(key); r != nil && r.certificate != nil {
		return
	}
	if err := m.Check(k.env.Net, k.env.Now); err != nil {
		k.env.Reject("entry of the register", err)
		return
	}
	if k.book.later(k.named(&m.Parent)) != nil {
		return
	}
	r := &record{Claim: entry.Claim{Succession: m.Succession}, stage: final, certificate: &m.Certificate}
	k.keep(r)
	if h := k.hearings[key]; h != nil {
		h.conclude(r)
		h.close()
	}
	// An anchor that was away holds only expired keys of the section, and can sign no checkpoint for it.
	if k.atlas.Live(&m.Parent) {
		k.atlas.TakeOrdered(new(m.Parent))
	}
}

// Ballot takes a step of a hearing from another anchor.
func (k *Keeper) Ballot(from quorum.PublicKey, m *peer.RegisterBallot) {
	if !k.Fellow(from) || m.Key.Prefix.Len() > chain.MaxDepth {
		return
	}
	key, genuine := k.genuine(m.Key)
	switch r := k.book.of(m.Key); {
	case r != nil && r.certificate != nil:
		k.showEntry(from, r)
	case r == nil && k.overtaken(key), k.book.later(key) != nil:
		k.showEntry(from, k.book.later(key))
	case genuine && k.registrar(key.Key) != nil && k.expired(key):
		k.hearing(key).ballot(from, &m.Message)
	}
}

// Permits reports whether the register lets the anchor sign for the successor that a rescue order gives a key.
// It puts an ordered refounding to a hearing, so the answer may change.
func (k *Keeper) Permits(key chain.Trusted, next *chain.Statement) bool {
	n := k.env.Net
	if !n.Bound(k.env.Now, key.Key) {
		return true
	}
	if r := k.book.of(key.Ref); r != nil && r.stage == final {
		return r.Statement.Digest(n) == next.Digest(n)
	}
	if next.Kind == chain.Refound && k.registrar(key.Key) != nil && k.expired(key) && !k.overtaken(key) {
		k.hearing(key).order(next)
	}
	return false
}

// Stopped takes the operators' word, given since a key's expiry, that it has no successor. The anchor then refounds the
// key if its members ask, though it has restarted. The order itself may be no cure, since liars answer a survey.
func (k *Keeper) Stopped(ref chain.Ref) {
	if h := k.hearings[ref]; h != nil && !h.vouched {
		h.vouched = true
		h.drive()
	}
}

// hearing returns the hearing of an expired key that this anchor serves, which it opens or resumes if need be.
func (k *Keeper) hearing(key chain.Trusted) *hearing {
	if k.hearings[key.Ref] == nil {
		k.hearings[key.Ref] = openHearing(k.judge, key, k.hearings, &k.copier)
	}
	return k.hearings[key.Ref]
}
