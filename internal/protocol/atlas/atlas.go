// Package atlas is what one node knows of the network: which keys it trusts,
// who is in its own and its neighbouring sections, and what it can prove to
// others. It sends nothing; package trust keeps it current.
package atlas

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Section is a trusted key with the means to reach its nodes.
type Section struct {
	chain.Trusted
	// Census is nil until it has been fetched.
	Census *chain.Census
	// Members are the census's, or until then those of the roster that older censuses list.
	Members []chain.Node
}

// Nodes returns the members and, if they are known, the reserves.
func (s *Section) Nodes() []chain.Node {
	if s.Census == nil {
		return s.Members
	}
	return s.Census.Nodes()
}

// Find returns a member or reserve.
func (s *Section) Find(key quorum.PublicKey) (chain.Node, bool) {
	if s.Census != nil {
		return s.Census.Find(key)
	}
	return (&chain.Census{Members: s.Members}).Find(key)
}

// Atlas is one node's knowledge.
type Atlas struct {
	*chain.Verifier
	// Table is the keys that the node's section has agreed on.
	Table *table.Table
	Leaps *Leaps
	env   *env.Env

	home       address.Address
	own        Section
	neighbours []Section
	followed   []chain.Trusted
	censuses   map[quorum.Hash]*chain.Census // those in use

	seat
	evidence
	*anchorsWord

	changed bool
	listed  bool
	forks   int
	latest  []*chain.Fork // see LatestForks; nil until it is asked for
	news    []*chain.Fork
	// strays are the rivals that have been met without evidence, and not yet passed on.
	strays []chain.Rival
	// refused are the rival revisions, which every greeting sums up.
	refused []chain.Revision
	// passedOn are the parents of the latest links that News has returned.
	passedOn []quorum.Hash
}

// Open restores an atlas from the node's store.
func Open(e *env.Env) (*Atlas, error) {
	verifier, err := chain.NewVerifier(e.Net, e.Store)
	if err != nil {
		return nil, err
	}
	e.Net = verifier.Network()
	if e.Anchor != nil {
		verifier.TrackPasts()
	}
	a := &Atlas{Verifier: verifier, Table: table.Open(e.Net, e.Store, verifier), env: e, forks: verifier.CountForks()}
	e.Counters.Rivals, a.refused = uint64(len(verifier.Rivals())), verifier.RivalRevisions()
	a.censuses = map[quorum.Hash]*chain.Census{e.Net.Genesis().Census: e.Net.GenesisCensus()}
	a.evidence = evidence{vouches: map[quorum.Hash]*chain.Vouch{}, checked: map[quorum.Hash]bool{}}
	a.anchorsWord = openWord(a)
	a.Leaps = &Leaps{atlas: a, env: e}
	return a, nil
}

// Move sets the node's address.
func (a *Atlas) Move(home address.Address, reach chain.Reach) {
	a.home = home
	a.Follow(home, reach)
	a.refresh()
}

// Home returns the node's address.
func (a *Atlas) Home() address.Address { return a.home }

// Own returns the newest trusted section that holds the node's address.
func (a *Atlas) Own() *Section { return &a.own }

// Neighbours returns the sections whose prefixes differ from the node's own in one bit.
func (a *Atlas) Neighbours() []Section { return a.neighbours }

// InReach reports whether the node takes the links of some section under a prefix on their certificates alone.
func (a *Atlas) InReach(p address.Prefix) bool {
	return slices.ContainsFunc(a.Followed(), func(key chain.Trusted) bool { return key.Prefix.Overlaps(p) })
}

// Settled reports whether the node is a member or reserve of its section.
func (a *Atlas) Settled() bool {
	_, ok := a.own.Find(a.env.Self.Key)
	return ok || a.own.Roster.Has(a.env.Self.Key)
}

// Changed reports, once, that the network file or something about the followed sections has changed.
func (a *Atlas) Changed() bool {
	changed := a.changed
	a.changed = false
	return changed
}

func (a *Atlas) refresh() {
	a.followed = a.Followed()
	a.own = a.Section(a.Head(a.home))
	a.Table.TurnTo(a.Continued(a.own.Trusted))
	if _, sealed := a.Successor(a.own.Ref.ID); sealed || a.signing != a.own.Ref.ID {
		a.signing = quorum.Hash{}
	}
	var neighbours []Section
	for _, key := range a.followed {
		if key.Prefix.Neighbours(a.own.Prefix) {
			neighbours = append(neighbours, a.Section(key))
		}
	}
	a.neighbours, a.changed = neighbours, true
	for hash := range a.censuses {
		if !slices.ContainsFunc(a.followed, func(key chain.Trusted) bool { return key.Census == hash }) {
			delete(a.censuses, hash)
		}
	}
}

// Section looks up the nodes of a key.
func (a *Atlas) Section(key chain.Trusted) Section {
	if census := a.CensusOf(key.Key); census != nil {
		return Section{key, census, census.Members}
	}
	known := append([]Section{a.own}, a.neighbours...)
	parents, _ := a.Parents(key.Key)
	for _, parent := range parents {
		known = append(known, Section{Census: a.CensusOf(parent.Key)})
	}
	section := Section{Trusted: key}
	for _, member := range key.Roster {
		for i := range known {
			if node, ok := known[i].Find(member); ok {
				section.Members = append(section.Members, node)
				break
			}
		}
	}
	return section
}

// CensusOf returns a key's census, or nil. One that does not list just the key's roster is never used, since seats index both.
func (a *Atlas) CensusOf(key *chain.Key) *chain.Census {
	if census := a.storedCensus(key); census != nil && census.Lists(key.Roster) {
		return census
	}
	return nil
}

func (a *Atlas) storedCensus(key *chain.Key) *chain.Census {
	if census, ok := a.censuses[key.Census]; ok {
		return census
	}
	if data, ok := a.env.Store.Get(kv.Key(kv.Censuses, key.Census[:])); ok {
		if census := kv.Shared[chain.Census](a.env.Store, data); census != nil {
			a.censuses[key.Census] = census
			return census
		}
	}
	if key.Census == a.env.Net.Genesis().Census {
		return a.env.Net.GenesisCensus()
	}
	return nil
}

// PutCensus stores a census, and returns its hash.
func PutCensus(n *chain.Network, store kv.Store, census *chain.Census) quorum.Hash {
	hash := census.Hash(n)
	store.Put(kv.Key(kv.Censuses, hash[:]), wire.Encode(census))
	return hash
}

// OfferCensus keeps a census if a followed key lacks it.
func (a *Atlas) OfferCensus(census *chain.Census) (news bool) {
	hash := census.Hash(a.env.Net)
	for _, key := range a.followed {
		if key.Census == hash && census.Lists(key.Roster) && a.CensusOf(key.Key) == nil {
			PutCensus(a.env.Net, a.env.Store, census)
			a.refresh()
			return true
		}
	}
	return false
}

// Learn takes a proof from a peer, and reports whether it made any key trusted. All
// its bytes are counted, but of its links only those that are worth checking.
func (a *Atlas) Learn(proof *chain.Proof) (news bool) {
	if proof.Empty() {
		return false
	}
	counters := &a.env.Counters
	counters.Proofs++
	counters.ProofBytes += uint64(len(wire.Encode(proof)))
	if trimmed := a.Trim(a.env.Now, proof); trimmed != proof {
		a.Leaps.noteTrimmed(proof.Links)
		proof = trimmed
	}
	repeated, _ := a.Sift(proof.Links)
	counters.Links, counters.RepeatedLinks = counters.Links+uint64(len(proof.Links)), counters.RepeatedLinks+uint64(len(repeated))
	return a.Accept(proof)
}

// Accept is Learn for a proof that was not sent to this node as one.
func (a *Atlas) Accept(proof *chain.Proof) (news bool) {
	yields := a.yields(proof)
	heads, err := a.add(proof)
	a.judged("proof", err)
	if errors.Is(err, chain.ErrInvalid) {
		return false
	}
	heads = append(heads, a.exhume(proof.Checkpoint)...)
	a.keepWarrant(heads, proof)
	halves := slices.ContainsFunc(proof.Links, func(link chain.Link) bool { return link.Kind.Merges() })
	_, sealed := a.Successor(a.signing) // a half that had to wait may be accepted with any proof
	if halves || sealed || a.yields(proof) != yields || a.followedMoved() {
		a.refresh()
	}
	return len(heads) > 0
}

func (a *Atlas) followedMoved() bool {
	return !slices.EqualFunc(a.followed, a.Followed(), func(x, y chain.Trusted) bool { return x.Ref == y.Ref })
}

// yields counts the neighbours that have yielded, if a proof has a checkpoint. That may confirm a yield which came earlier, and makes no key.
func (a *Atlas) yields(proof *chain.Proof) (count int) {
	for i := 0; i < len(a.neighbours) && proof.Checkpoint != nil; i++ {
		if _, linked := a.Successor(a.neighbours[i].Ref.ID); linked {
			count++
		}
	}
	return count
}

// exhume trusts an expired candidate that a checkpoint names. Such a key signs
// nothing that counts, but its parent has sealed, so only its members can agree on a renewal.
func (a *Atlas) exhume(checkpoint *chain.Checkpoint) []chain.Trusted {
	if checkpoint == nil {
		return nil
	}
	key, ok := a.Unproved(func(key chain.Trusted) bool { return key.Ref == checkpoint.For })
	if !ok || a.env.Now.Before(key.Expiry(a.env.Net)) || checkpoint.Check(a.env.Net, a.env.Now) != nil {
		return nil
	}
	a.Verifier.Inherit([]*chain.Key{key.Key})
	return []chain.Trusted{key}
}

// TakeOrdered trusts a key on the word of the anchors' operators, unless a live key holds some of its addresses.
func (a *Atlas) TakeOrdered(key *chain.Key) {
	live := func(head chain.Trusted) bool { return a.Live(head.Key) }
	if _, known := a.Lookup(key.ID(a.env.Net)); !known && !slices.ContainsFunc(a.Heads(key.Prefix), live) {
		a.Inherit([]*chain.Key{key})
		a.refresh()
	}
}

// TakeUnopposed trusts a candidate key on its links alone, if it is Unopposed.
func (a *Atlas) TakeUnopposed(ref chain.Ref) {
	if key, ok := a.Unopposed(a.env.Now, ref); ok {
		a.Inherit([]*chain.Key{key.Key})
		a.refresh()
	}
}

// Backfill mends a gap in the archive.
func (a *Atlas) Backfill(steps []chain.Step) error {
	defer a.refresh()
	return a.Verifier.Backfill(steps)
}

// OfferFork keeps evidence from a peer.
func (a *Atlas) OfferFork(fork *chain.Fork) {
	if news, err := a.AddFork(fork); news {
		a.noteFork(fork)
	} else if errors.Is(err, chain.ErrInvalid) {
		a.env.Reject("fork evidence", err)
	}
}

// Revise takes revisions of the network file, and tells the operator of a new one and of a rival.
func (a *Atlas) Revise(revisions []chain.Revision) error {
	err := a.Verifier.Revise(revisions)
	if a.Network() != a.env.Net {
		a.env.Net, a.changed = a.Network(), true
		a.env.Log.Info("the network file has a new revision", "number", a.env.Net.Latest().Number, "expires", a.env.Net.Latest().Expires)
	}
	if refused := a.Verifier.RivalRevisions(); len(refused) > len(a.refused) {
		a.refused = refused
		a.env.Log.Error("refused a rival revision of the network file: its offline keys are stolen or misused", "fork", err)
	}
	return err
}

// RivalRevisions returns those that the node has refused, by number. The caller must not change them.
func (a *Atlas) RivalRevisions() []chain.Revision { return a.refused }

// judged reports a fork or an invalid proof.
func (a *Atlas) judged(what string, verdict error) {
	var fork *chain.ForkError
	if errors.As(verdict, &fork) {
		a.noteVerdict(fork)
	} else if errors.Is(verdict, chain.ErrInvalid) {
		a.env.Reject(what, verdict)
	}
}

// noteVerdict tells the operator of a fork.
func (a *Atlas) noteVerdict(fork *chain.ForkError) {
	if fork.Evidence != nil {
		a.noteFork(fork.Evidence)
	}
	switch {
	case fork.Replaced:
		a.env.Log.Error("replaced an expired key with its confirmed rival: some section or anchor has been hostile", "fork", fork)
	case fork.Confirmed:
		a.env.Log.Error("refused a confirmed rival of an accepted branch: some section or anchor is hostile", "fork", fork)
	}
	if fork.Rival != nil {
		a.strays, a.changed = append(a.strays, *fork.Rival), true
	}
	if fork.Rival == nil && !fork.Replaced {
		return
	}
	if count := uint64(len(a.Rivals())); count > a.env.Counters.Rivals {
		a.env.Counters.Rivals = count
		a.env.Log.Warn("fork: a branch steps over an accepted key", "fork", fork)
	}
}

func (a *Atlas) noteFork(fork *chain.Fork) {
	if count := a.CountForks(); count > a.forks {
		culprits, _ := fork.Check(a.env.Net)
		a.env.Log.Warn("fork: a key certified two successors", "key", fork.Key.Ref(a.env.Net), "signed both", len(culprits))
		a.forks, a.latest, a.news, a.changed = count, nil, append(a.news, fork), true
	}
}

// ForkCount is the number of keys that are known to have forked.
func (a *Atlas) ForkCount() int { return a.forks }

// maxLatestForks bounds the evidence in a status to about half a megabyte.
const maxLatestForks = 64

// LatestForks returns the evidence about the youngest keys. The holders of expired ones can fork every key
// that there ever was, and must neither make a status too large to read nor hide the fork of a key that still counts.
func (a *Atlas) LatestForks() []*chain.Fork {
	if a.latest == nil && a.forks > 0 {
		forks := a.Forks()
		slices.SortStableFunc(forks, func(x, y *chain.Fork) int { return y.Key.Birth.Compare(x.Key.Birth) })
		a.latest = slices.Clone(forks[:min(len(forks), maxLatestForks)])
	}
	return slices.Clone(a.latest)
}

// NewForks returns, once, the evidence that has not been passed on yet.
func (a *Atlas) NewForks() []*chain.Fork {
	news := a.news
	a.news = nil
	return news
}

// NewRivals returns, once, the branches that have been seen to step over a key.
func (a *Atlas) NewRivals() []chain.Rival {
	strays := a.strays
	a.strays = nil
	return strays
}

// PruneCensuses drops the old censuses that nobody will ask for again.
func (a *Atlas) PruneCensuses() {
	keep := map[quorum.Hash]bool{}
	for _, key := range a.followed {
		keep[key.Census] = true
		parents, _ := a.Parents(key.Key)
		for _, parent := range parents {
			keep[parent.Census] = true
		}
	}
	if _, sealed := a.Successor(a.own.Ref.ID); sealed || a.signing != a.own.Ref.ID {
		return // the census of a decided key may be waiting for that key
	}
	var stale [][]byte
	first := kv.Key(kv.Censuses)
	a.env.Store.Scan(first, kv.Beyond(first), func(key, _ []byte) bool {
		if !keep[quorum.Hash(key[1:])] {
			stale = append(stale, bytes.Clone(key))
		}
		return true
	})
	for _, key := range stale {
		a.env.Store.Delete(key)
	}
}

// DropCensuses deletes those of the other sections, which can be asked for them again.
func (a *Atlas) DropCensuses() {
	if len(a.followed) == 0 {
		return
	}
	for _, key := range a.followed {
		if key.Ref != a.own.Ref && key.Census != a.own.Key.Census {
			delete(a.censuses, key.Census)
			a.env.Store.Delete(kv.Key(kv.Censuses, key.Census[:]))
		}
	}
	a.neighbours = nil
	a.refresh()
}

// Counts reports whether what a key signs counts now.
func (a *Atlas) Counts(ref chain.Ref) bool {
	_, err := a.Key(a.env.Now, ref)
	return err == nil
}

// Missing reports whether a verdict is "not yet provable".
func Missing(verdict error) bool {
	var missing *chain.MissingError
	return errors.As(verdict, &missing) || errors.Is(verdict, table.ErrUnlisted)
}

// Live reports whether a key has not expired.
func (a *Atlas) Live(key *chain.Key) bool { return key.Live(a.env.Net, a.env.Now) }

// Age is how long ago a key was born.
func (a *Atlas) Age(key *chain.Key) time.Duration { return a.env.Now.Sub(key.Birth) }

// Overdue reports whether a key should have been renewed by now.
func (a *Atlas) Overdue(key *chain.Key) bool {
	return a.Age(key) > a.env.Net.Params.Renewal+a.env.Net.Params.Grace
}
