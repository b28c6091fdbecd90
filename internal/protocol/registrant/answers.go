package registrant

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/register/entry"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// answers keeps each anchor's latest answer of each kind, and makes certificates of those that agree.
// Its lists are by the anchors' seats, which never change under one key.
type answers struct {
	env  *env.Env
	term *term.Term

	words      map[quorum.Purpose][]entry.Word
	registered map[int]*peer.Registered
	overtaken  map[int]*peer.Overtaken
}

// seat returns the terms of the key's anchors, their ID, and the seat of a node among them, or -1.
func (a *answers) seat(node quorum.PublicKey) (*chain.Terms, quorum.Hash, int) {
	anchors, under := a.env.Net.Registrar(a.env.Now, a.term.Key)
	if anchors == nil {
		return nil, under, -1
	}
	return anchors, under, slices.IndexFunc(anchors.Anchors, func(anchor chain.Anchor) bool { return anchor.Key == node })
}

// addWords returns enough anchors' recent words for a purpose and a subject, or nil. Each purpose has one subject.
func (a *answers) addWords(from quorum.PublicKey, words []entry.Word, purpose quorum.Purpose, subject quorum.Hash) (
	enough []entry.Word,
) {
	n, now := a.env.Net, a.env.Now
	anchors, _, seat := a.seat(from)
	if anchors == nil || seat < 0 && !a.term.Roster.Has(from) {
		return nil
	}
	held := slices.Clone(a.words[purpose])
	for _, word := range words {
		if !anchors.Signers().Has(word.Key) || !word.Says(n, purpose, subject, now) {
			a.env.Reject("anchor's word", chain.ErrInvalid)
			return nil
		}
		held = append(slices.DeleteFunc(held, func(old entry.Word) bool { return old.Key == word.Key }), word)
	}
	stale := func(word entry.Word) bool { return now.Sub(word.Time) > n.Params.Skew+n.Params.Silence/2 }
	if held = slices.DeleteFunc(held, stale); len(held) >= anchors.Threshold {
		delete(a.words, purpose)
		return held
	}
	if a.words == nil {
		a.words = map[quorum.Purpose][]entry.Word{}
	}
	a.words[purpose] = held
	return nil
}

// certify returns the certificate of a digest, if enough seats have signed that. Signature returns nil for the others.
func (a *answers) certify(anchors *chain.Terms, digest quorum.Hash, signature func(seat int) *quorum.Signature) (
	quorum.Certificate, bool,
) {
	tally := a.env.Net.NewTally(anchors.Signers(), digest)
	for seat, anchor := range anchors.Anchors {
		if signed := signature(seat); signed != nil {
			tally.Add(anchor.Signer, *signed)
		}
	}
	return tally.Certificate(anchors.Threshold)
}

// addRegistered returns the entry that an answer completes, or nil. It also returns all the checkpoints, or none.
func (a *answers) addRegistered(from quorum.PublicKey, m *peer.Registered) (*entry.Entry, []chain.Checkpoint) {
	n := a.env.Net
	anchors, under, seat := a.seat(from)
	if seat < 0 {
		return nil, nil
	}
	targets := m.Targets(n)
	if len(targets) == 0 {
		return nil, nil
	}
	if a.registered == nil {
		a.registered = map[int]*peer.Registered{}
	}
	a.registered[seat] = m
	digest := m.Statement.Digest(n)
	agrees := func(seat int) bool {
		return a.registered[seat] != nil && a.registered[seat].Statement.Digest(n) == digest
	}
	certificate, whole := a.certify(anchors, chain.EntryDigest(n, digest), func(seat int) *quorum.Signature {
		if !agrees(seat) {
			return nil
		}
		return &a.registered[seat].Signature
	})
	if !whole {
		return nil, nil
	}
	made := &entry.Entry{Succession: m.Succession, Certificate: certificate}
	var checkpoints []chain.Checkpoint
	for i, target := range targets {
		certificate, whole := a.certify(anchors, chain.CheckpointDigest(n, target), func(seat int) *quorum.Signature {
			if !agrees(seat) || len(a.registered[seat].Checkpoints) != len(targets) {
				return nil
			}
			return &a.registered[seat].Checkpoints[i]
		})
		if !whole {
			return made, nil
		}
		checkpoints = append(checkpoints, chain.Checkpoint{For: target, Under: under, Certificate: certificate})
	}
	return made, checkpoints
}

// forget drops the signatures that have been used, so that a late one does not have them used again.
func (a *answers) forget() { a.registered = nil }

// addOvertaken reports whether an answer completes a checkpoint for its key.
func (a *answers) addOvertaken(from quorum.PublicKey, m *peer.Overtaken) bool {
	n := a.env.Net
	anchors, _, seat := a.seat(from)
	if seat < 0 {
		return false
	}
	if a.overtaken == nil {
		a.overtaken = map[int]*peer.Overtaken{}
	}
	a.overtaken[seat] = m
	ref := m.Key.Ref(n)
	_, whole := a.certify(anchors, chain.CheckpointDigest(n, ref), func(seat int) *quorum.Signature {
		if other := a.overtaken[seat]; other != nil && other.Key.Ref(n) == ref {
			return &other.Signature
		}
		return nil
	})
	return whole
}
