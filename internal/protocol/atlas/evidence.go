package atlas

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// maxChecked bounds the certificates remembered as good. One covers a batch
// of claims, which arrive close together.
const maxChecked = 2048

// evidence is what lets a node convince others of the keys that it trusts.
// It comes in only as chain.Checked, since whoever is handed a bad proof blames this node.
type evidence struct {
	vouches map[quorum.Hash]*chain.Vouch // by this node's section, by the key vouched for
	checked map[quorum.Hash]bool
}

// Attested gives the verdict on an attestation whose key must count now.
func (a *Atlas) Attested(attestation *mail.Attestation) error {
	key, err := a.Key(a.env.Now, attestation.Key)
	if err != nil {
		return err
	}
	return a.certified(key, attestation)
}

func (a *Atlas) certified(key chain.Trusted, attestation *mail.Attestation) error {
	memo := memoOf(attestation.Digest(a.env.Net), &attestation.Certificate)
	if a.checked[memo] && key.Prefix.Contains(attestation.Stream.Owner(attestation.Box)) {
		return nil
	}
	if err := attestation.Check(a.env.Net, key, key.Roster.Quorum()); err != nil {
		return err
	}
	a.remember(memo)
	return nil
}

// memoOf names a quorum's certificate in a.checked. The digest fixes the key.
func memoOf(digest quorum.Hash, certificate *quorum.Certificate) quorum.Hash {
	return wire.Sum(digest[:], certificate)
}

func (a *Atlas) remember(memo quorum.Hash) {
	if len(a.checked) == maxChecked {
		clear(a.checked)
	}
	a.checked[memo] = true
}

// Shed forgets which certificates have been checked. Most are not seen again after their round.
func (a *Atlas) Shed() { clear(a.checked) }

// Vet hands the joint signatures of some attestations to be checked in a batch.
// If they are all good, Attested need not check them again.
func (a *Atlas) Vet(attestations []*mail.Attestation, good func([]quorum.Signed) bool) {
	var batch []quorum.Signed
	var memos []quorum.Hash
	for _, attestation := range attestations[:min(len(attestations), maxChecked/2)] {
		key, err := a.Key(a.env.Now, attestation.Key)
		if err != nil {
			continue
		}
		digest := attestation.Digest(a.env.Net)
		if memo := memoOf(digest, &attestation.Certificate); !a.checked[memo] && !slices.Contains(memos, memo) {
			if signed, ok := a.env.Net.Summed().AsSigned(key.Roster, digest, &attestation.Certificate); ok {
				batch, memos = append(batch, signed), append(memos, memo)
			}
		}
	}
	if good(batch) {
		for _, memo := range memos {
			a.remember(memo)
		}
	}
}

// Hint returns what would spare the other members most of the work of checking
// an attestation that this node has checked, unless they should not need it.
func (a *Atlas) Hint(attestation *mail.Attestation) quorum.Hint {
	return a.env.Net.Hint(a.jointSigners(attestation))
}

// TakeHint makes ready to check an attestation.
func (a *Atlas) TakeHint(attestation *mail.Attestation, hint quorum.Hint) {
	if len(hint) > 0 {
		a.env.Net.TakeHint(a.jointSigners(attestation), hint)
	}
}

func (a *Atlas) jointSigners(attestation *mail.Attestation) quorum.Roster {
	if attestation != nil && attestation.Certificate.Joint {
		if key, err := a.Key(a.env.Now, attestation.Key); err == nil {
			return key.Roster.Members(attestation.Certificate.Signers)
		}
	}
	return nil
}

// Vouch returns the node's section's vouch for a neighbour's key, if it still counts.
func (a *Atlas) Vouch(id quorum.Hash) (*chain.Vouch, bool) {
	vouch, ok := a.vouches[id]
	return vouch, ok && a.Counts(vouch.By.Ref(a.env.Net))
}

// Vouched reports whether the section has vouched for a key under its present one.
func (a *Atlas) Vouched(id quorum.Hash) bool {
	vouch, ok := a.vouches[id]
	return ok && vouch.By.Generation == a.own.Generation && vouch.By.Prefix == a.own.Prefix
}

// Improves reports whether a vouch by the node's section is newer than the one it has for that key, or else shorter.
func (a *Atlas) Improves(vouch *chain.Vouch) bool {
	old, ok := a.vouches[vouch.For.ID]
	return !ok || old.By.Generation < vouch.By.Generation ||
		(old.By.Generation == vouch.By.Generation && !old.Certificate.Joint && vouch.Certificate.Joint)
}

// KeepVouch keeps a vouch by the node's section.
func (a *Atlas) KeepVouch(checked chain.Checked[chain.Vouch]) {
	vouch := new(checked.Get())
	if !a.Improves(vouch) {
		return
	}
	if len(a.vouches) > 4*len(a.neighbours) {
		for id := range a.vouches {
			if _, ok := a.Vouch(id); !ok {
				delete(a.vouches, id)
			}
		}
	}
	a.vouches[vouch.For.ID], a.changed = vouch, true
}

func warrantKey(p address.Prefix) []byte { return kv.Key(kv.Warrants, wire.Encode(&p)) }

// keepWarrant keeps what confirmed new heads. A member that alone has
// accepted a key must be able to prove it to the others, who are to sign for its mail.
func (a *Atlas) keepWarrant(heads []chain.Trusted, proof *chain.Proof) {
	for _, head := range heads {
		a.putWarrant(a.SoundPart(a.env.Now, head.Ref, proof.Trail))
	}
	if proof.Checkpoint == nil || len(heads) == 0 {
		return
	}
	if checkpoint, err := a.SoundCheckpoint(a.env.Now, proof.Checkpoint); err == nil {
		a.KeepCheckpoint(checkpoint)
	}
}

func (a *Atlas) putWarrant(checked chain.Checked[[]chain.Vouch]) {
	if trail := checked.Get(); len(trail) > 0 {
		a.env.Store.Put(warrantKey(trail[0].For.Prefix), wire.Encode(&chain.Proof{Trail: trail}))
	}
}

// KeepTrail keeps a trail that goes the whole way to a head, for clients. They
// cannot start one where a node can, so what convinced the node may not do for them.
// It reports whether the trail was such a one.
func (a *Atlas) KeepTrail(head chain.Ref, trail []chain.Vouch) bool {
	if a.Head(head.Prefix.First()).Ref != head || a.CheckTrail(a.env.Now, head, trail) != nil {
		return false
	}
	a.putWarrant(a.SoundPart(a.env.Now, head, trail))
	return true
}

// Warrant returns the trail that has convinced this node of a head, if it has kept one.
func (a *Atlas) Warrant(head chain.Ref) []chain.Vouch {
	if vouch, ok := a.Vouch(head.ID); ok {
		return []chain.Vouch{*vouch}
	}
	var stored chain.Proof
	if !kv.Load(a.env.Store, warrantKey(head.Prefix), &stored) || stored.Trail[0].For != head {
		return nil
	}
	return stored.Trail
}

// Trail returns what is still good of the node's trail to a head, and
// whether that goes the whole way from the node's own section, as a client needs.
func (a *Atlas) Trail(head chain.Ref) (trail chain.Checked[[]chain.Vouch], whole bool) {
	if head.Prefix.Overlaps(a.own.Prefix) {
		return trail, true
	}
	trail = a.SoundPart(a.env.Now, head, a.wayHome(head, a.Warrant(head)))
	vouches := trail.Get()
	return trail, len(vouches) > 0 && vouches[len(vouches)-1].By.Prefix.Overlaps(a.own.Prefix)
}

// wayHome ends a trail with the section's own vouch, at the first signer for which it has one.
func (a *Atlas) wayHome(head chain.Ref, trail []chain.Vouch) []chain.Vouch {
	for i := range trail {
		signer := trail[i].By.Ref(a.env.Net)
		// After a split, the way that the trail came may no longer be the way from here.
		if vouch, ok := a.Vouch(signer.ID); ok && signer.Prefix.Distance(head.Prefix) < vouch.By.Prefix.Distance(head.Prefix) {
			return append(trail[:i+1:i+1], *vouch)
		}
		if signer.Prefix.Overlaps(a.own.Prefix) {
			return trail[:i+1]
		}
	}
	return trail
}

// Lacks reports whether a verifier has yet to accept a key or any later one.
func Lacks(known chain.Known, key chain.Ref) bool {
	return !slices.ContainsFunc(known.Heads, func(head chain.Ref) bool {
		return head.Prefix.Overlaps(key.Prefix) && head.Generation >= key.Generation
	})
}

// LastPage reports whether a page of links reaches its target.
func LastPage(proof *chain.Proof) bool {
	return proof.Widen == nil && len(proof.Links) < chain.PageLinks-1
}

// Proof returns the next page of what a verifier lacks of a head, for one that
// follows the node's section. It reports whether that is all that the page should hold.
func (a *Atlas) Proof(head chain.Ref, known chain.Known) (proof chain.Proof, whole bool) {
	if !Lacks(known, head) {
		return proof, true
	}
	proof, ok := a.Prove(head, known)
	if !ok {
		return proof, false
	}
	var trail chain.Checked[[]chain.Vouch]
	checkpoint := a.instead(head)
	if checkpoint == nil {
		trail, ok = a.Trail(head)
	}
	if LastPage(&proof) {
		proof.Trail, proof.Checkpoint = trail.Get(), checkpoint
	}
	return proof, ok
}

// Brief is Proof for a peer in the section, with the trail that convinced this node.
func (a *Atlas) Brief(head chain.Ref, known chain.Known) (proof chain.Proof) {
	if !Lacks(known, head) {
		return proof
	}
	proof, ok := a.Prove(head, known)
	if ok && LastPage(&proof) {
		a.confirmBriefly(&proof, head)
	}
	return proof
}

// confirmBriefly adds what will convince a peer in the section of a head.
func (a *Atlas) confirmBriefly(proof *chain.Proof, head chain.Ref) {
	if proof.Checkpoint = a.CheckpointFor(head); proof.Checkpoint == nil {
		proof.Trail = a.Warrant(head)
	}
}
