package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// This file checks that an honest node never gives out as proof what is not so, to a client or to a peer.
// A client that is handed such a proof takes the node for a liar. Cargo that a relay passes on unread is not its word.

// checkReply takes what an honest node says to a client.
func (an *answers) checkReply(n *Node, event call.Event) {
	switch event := event.(type) {
	case call.Proved:
		an.checkProof(n, &event.Proof, "a client")
	case call.Delivered:
		an.checkProof(n, &event.Proof, "a client, with a receipt,")
	}
}

// checkSaid takes what an honest node says to a peer.
func (an *answers) checkSaid(n *Node, message peer.Message) {
	switch m := message.(type) {
	case *peer.Tell:
		for i := range m.Earlier {
			an.checkProof(n, &m.Earlier[i], "a peer that asked")
		}
		an.checkProof(n, &m.Proof, "a peer that asked")
	case *peer.Delivered:
		an.checkProof(n, &m.Proof, "a member, with a receipt,")
	case *peer.Release:
		if m.Proof != nil {
			an.checkProof(n, m.Proof, "its members, with a receipt,")
		}
	case *peer.Propose:
		for i := range m.Proofs {
			an.checkProof(n, &m.Proofs[i], "its voters")
		}
	}
}

func (an *answers) checkProof(n *Node, proof *chain.Proof, whom string) {
	if n.hostile {
		return
	}
	if an.w.ledger.genuine(proof) == nil {
		return
	}
	n.host.observe(func() { // the ledger may have yet to take in what was made in this window
		if err := an.w.ledger.genuine(proof); err != nil {
			an.w.fail(Genuine, "%v served %s %v", n, whom, err)
		}
	})
}

// genuine checks every part of a proof against the ledger, and counts the signatures itself.
func (l *ledger) genuine(proof *chain.Proof) error {
	network := l.w.Network
	parents := l.parents(proof.Links)
	if len(parents) < len(proof.Links) {
		return fmt.Errorf("%d links of which only %d were ever made", len(proof.Links), len(parents))
	}
	for i, id := range parents {
		if parent := l.keys[id]; !l.warranted(parent.Trusted, proof.Links[i]) {
			return fmt.Errorf("the link from %v with a false certificate", parent.Ref)
		}
	}
	for i := range proof.Trail {
		vouch := &proof.Trail[i]
		by := l.signer(&vouch.By)
		if by == nil || !certified(network.Summed(), by.Roster, chain.VouchDigest(network, by.Ref.ID, vouch.For), &vouch.Certificate) {
			return fmt.Errorf("a vouch for %v that no section made", vouch.For)
		}
	}
	if point := proof.Checkpoint; point != nil && !l.signedByAnchors(point) {
		return fmt.Errorf("a checkpoint for %v that the anchors never signed", point.For)
	}
	return nil
}

// signedByAnchors judges a checkpoint as of the founding, since one may lapse on its way.
func (l *ledger) signedByAnchors(point *chain.Checkpoint) bool {
	signed := func(n *chain.Network) bool { return point.Check(n, time.Time{}) == nil }
	return signed(l.w.Network) || slices.ContainsFunc(l.w.rivals, signed)
}

// signer finds the key that made a vouch. The last of an abridged trail is named only by its prefix and generation.
func (l *ledger) signer(by *chain.Key) *entry {
	if len(by.Roster) > 0 {
		return l.keys[by.ID(l.w.Network)]
	}
	return l.places[keyPlace{by.Prefix, by.Generation}]
}
