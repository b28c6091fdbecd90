package chain

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// MaxBases bounds the bases in one proof. It takes one for each section that has merged into the one in question.
const MaxBases = 16

// OnePage is the most links that are sure to come in a page that is known to be the last.
const OnePage = PageLinks - 2

// Warrant says why a base is to be believed.
type Warrant uint8

// The warrants.
const (
	// ByAnchors is for a verifier whose key at an address has expired. The proof's checkpoint names the base.
	ByAnchors Warrant = iota
	// ByPledge is for a client whose section has merged. Its own half of the merge
	// names the sibling's pledge, which is a link in the proof, and that names the base.
	ByPledge
	// ByRoot is for a client too. The base is in the table with which a key of its own section started.
	ByRoot
	// ByCertificate is the same for a base that the section has added to its table since.
	ByCertificate
)

// Base is a key that a proof gives without its chain, so that the cost of
// coming to trust a section does not grow with the network's age.
type Base struct {
	Key     Key
	Warrant Warrant
	// Under is the ID of the key in whose root Path starts. Both are for ByRoot alone.
	Under quorum.Hash
	Path  merkle.Path
	// Certificate is for ByCertificate alone.
	Certificate TableCertificate
}

// Code implements the canonical encoding.
func (b *Base) Code(c *wire.Coder) {
	b.Key.Code(c)
	wire.Small(c, &b.Warrant, ByCertificate)
	if b.Warrant == ByRoot {
		b.Under.Code(c)
		b.Path.Code(c)
	}
	if b.Warrant == ByCertificate {
		b.Certificate.Code(c)
	}
}

// Start is Add for a node that is willing to trust the anchors alone for the
// key at an address. A client always is, for its own, and Add then does the same.
func (v *Verifier) Start(now time.Time, at address.Address, proof *Proof) ([]Trusted, error) {
	return v.add(nil, now, proof, &at)
}

// checkBases notes in p the bases that are warranted. One that v cannot judge yet, or does not need, is passed over.
func (pc *proofChecker) checkBases(now time.Time, p *page, proof *Proof, start *address.Address) error {
	for i := range proof.Bases {
		base := &proof.Bases[i]
		key := pc.network.named(new(base.Key))
		if !key.Roster.Valid() || key.Prefix.Len() > MaxDepth {
			return fmt.Errorf("%w: base %v is no possible key", ErrInvalid, key.Ref)
		}
		if !pc.keyring.advances(key) {
			continue
		}
		warranted, err := pc.warrants(now, key, base, proof, start)
		if err != nil {
			return err
		}
		p.targets = append(p.targets, key.Ref)
		if warranted && !pc.network.early(now, key.Birth) {
			p.bases = append(p.bases, key)
			p.index(root(key))
		}
	}
	return nil
}

// warrants reports whether v may believe a base, whose key is given.
func (pc *proofChecker) warrants(now time.Time, key Trusted, base *Base, proof *Proof, start *address.Address) (bool, error) {
	switch {
	case base.Warrant == ByAnchors && start != nil:
		return pc.anchored(now, key, proof.Checkpoint, *start)
	case base.Warrant == ByAnchors, pc.keyring.reach != Home:
		return false, nil
	case base.Warrant == ByPledge:
		return pc.pledgedTo(key, proof.Links), nil
	}
	return pc.tabled(now, key, base)
}

// tabled reports whether v's own section has a key in its table. Any other section
// could name whatever it liked there, and so could the holders of a key that has retired.
func (pc *proofChecker) tabled(now time.Time, key Trusted, base *Base) (bool, error) {
	id := base.Under
	if base.Warrant == ByCertificate {
		id = base.Certificate.By
	}
	own, ok := pc.archive.lookup(id)
	if !ok || !own.Prefix.Contains(pc.keyring.home) {
		return false, nil
	}
	if !pc.keyring.counts(now, &head{Trusted: own, superseded: pc.archive.superseded(id)}) {
		return false, nil
	}
	if !base.lists(own.Root, key.Entry()) {
		return false, fmt.Errorf("%w: base %v is not in the table of key %v", ErrInvalid, key.Ref, own.Ref)
	}
	if base.Warrant == ByCertificate {
		return true, base.Certificate.Check(pc.network, own)
	}
	return true, nil
}

// lists reports whether b's certificate has an entry, or its path shows one under a root.
func (b *Base) lists(root quorum.Hash, entry TableEntry) bool {
	if b.Warrant == ByCertificate {
		return slices.ContainsFunc(b.Certificate.Entries, entry.Equal)
	}
	value, ok := merkle.Check(root, TablePlace(entry.Prefix), b.Path)
	return ok && bytes.Equal(value, wire.Encode(&entry))
}

// takeBases reports whether it has accepted all of a page's bases. If one is a rival, so are the links from it.
func (u *update) takeBases(p *page) bool {
	for _, key := range p.bases {
		u.inherit(key)
	}
	for _, c := range p.links {
		if len(p.bases) > 0 && !c.accepted { // a base brings with it the candidates that it descends from
			link, ok := u.archive.successor(c.Parent)
			c.accepted = ok && link.Digest(u.network) == c.digest
		}
	}
	return !slices.ContainsFunc(p.bases, func(key Trusted) bool { return !u.archive.accepted(key.Ref.ID) })
}

// anchored reports whether a checkpoint lets v start at a key. Whoever holds a live
// key at that address can follow its links, and has no need to take the anchors' word.
func (pc *proofChecker) anchored(now time.Time, key Trusted, checkpoint *Checkpoint, at address.Address) (bool, error) {
	if checkpoint == nil || checkpoint.For != key.Ref {
		return false, fmt.Errorf("%w: no checkpoint names base %v", ErrInvalid, key.Ref)
	}
	if checkpoint.Stale(pc.network, now) {
		return false, nil
	}
	if err := checkpoint.Check(pc.network, now); err != nil {
		return false, err
	}
	lapsed := !now.Before(pc.keyring.head(at).Expiry(pc.network))
	return lapsed && key.Prefix.Contains(at) && key.Live(pc.network, now), nil
}

// pledgedTo reports whether v's section has made its half of a merge with the section that one of some links pledges, from a key.
func (pc *proofChecker) pledgedTo(key Trusted, links []Link) bool {
	own, half := pc.keyring.ownHalf()
	if half == nil || key.Prefix != own.Prefix.Sibling() {
		return false
	}
	return slices.ContainsFunc(links, func(link Link) bool {
		return link.Parent == key.Ref.ID && link.Digest(pc.network) == half.Pledges[Side(key.Prefix)]
	})
}

// StartFrom returns the proof of an accepted key for a receiver that will start at a checkpoint
// for it or for a recent ancestor. It reports false if that has expired, or does not lead there alone.
func (v *Verifier) StartFrom(now time.Time, checkpoint *Checkpoint, target Ref) (Proof, bool) {
	base, ok := v.Lookup(checkpoint.For.ID)
	if !ok || !base.Live(v.network, now) {
		return Proof{}, false
	}
	known := Known{Heads: []Ref{base.Ref}}
	if _, near := v.Bases(target, known, OnePage, nil); !near {
		return Proof{}, false
	}
	proof, ok := v.Prove(target, known)
	proof.Checkpoint, proof.Bases = checkpoint, []Base{{Key: *base.Key, Warrant: ByAnchors}}
	return proof, ok
}

// Bases walks back from an accepted key until it meets what a receiver holds, or keys
// that pass a test, and returns the latter. It reports false if that takes more than
// limit keys or MaxBases bases, or if the archive ends first. The test may be nil.
func (v *Verifier) Bases(target Ref, known Known, limit int, test func(Trusted) bool) (bases []Trusted, ok bool) {
	key, ok := v.Lookup(target.ID)
	if !ok {
		return nil, false
	}
	held := map[Ref]bool{} // whole, as in Prove, which would otherwise walk on where this has stopped
	for _, ref := range slices.Concat(known.Heads, known.Tips) {
		held[ref] = true
	}
	ancestry([]Trusted{key}, func(key Trusted) (parents []Trusted) {
		switch {
		case !ok || held[key.Ref]:
		case test != nil && test(key):
			bases = append(bases, key)
		default:
			limit--
			parents, _ = v.Parents(key.Key)
			ok = len(parents) > 0 && limit >= 0
		}
		return parents
	})
	return bases, ok && len(bases) <= MaxBases
}

// With returns what k's sender will hold once it has taken some bases.
func (k Known) With(bases []Trusted) Known {
	k.Heads = slices.Clone(k.Heads)
	for _, base := range bases {
		if !k.describes(base.Prefix) {
			continue // its sender may hold later keys there, so it must be asked
		}
		// A head that claims to be later than a base may be a rival, which must not keep the links from coming.
		k.Heads = slices.DeleteFunc(k.Heads, func(h Ref) bool { return h.Prefix.Overlaps(base.Prefix) && h.Generation >= base.Generation })
		k.Heads = append(k.Heads, base.Ref)
	}
	return k
}
