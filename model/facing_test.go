package model

import (
	"math/bits"
	"testing"
)

// This is one lap of healing_test.go's turns, without time, and with a destination that has two keys: a past one and the
// present one. A liar sits under both. Two honest members of the source hold accepted mail, and each offers it to the
// members that face it in some census. The source's leader and the relays on the narrow way give each either census.
// Only a wide question is sure to bring the present one. outbox.Partners decides when that may be put off.

const (
	facingNodes = 6 // that sit under either key
	facingSeats = 4 // of the source
)

// nodeSet has a bit for each node, in the order of the seats.
type nodeSet uint8

func (r nodeSet) size() int { return bits.OnesCount8(uint8(r)) }

// facing is delivery.Facing.
func (r nodeSet) facing(seat int) (faced nodeSet) {
	first, end := seat*r.size()/facingSeats, ((seat+1)*r.size()+facingSeats-1)/facingSeats
	for i, rest := 0, r; rest != 0; i, rest = i+1, rest&(rest-1) {
		if i >= first && i < end {
			faced |= rest & -rest
		}
	}
	return faced
}

// keySet has a bit for the past key, and one for the present.
type keySet uint8

const pastKey, presentKey, bothKeys keySet = 1, 2, 3

type turnTaker struct {
	Seat   int
	Listed keySet // whose census it has
	Faced  keySet // in its latest offer
	Known  keySet // to have been faced, by itself or by a fellow that has named it
	Relied bool   // some member has named a key
	Taken  bool   // by its partners
	Fooled bool   // by a partner that did not know that it has lost its seat
}

type turnsAt struct {
	Past, Present, Liar nodeSet
	Holders             [2]turnTaker
	Recorded            bool
}

type partnering struct{ flaw }

const (
	nobodyNames   flaw = "a holder whose partners have all taken its offer asks no wider"
	anyPartner    flaw = "any partner's answer will do"
	noObjection   flaw = "only a holder that puts off its question names its key"
	noWithdrawal  flaw = "a partner that has lost its seat does not say so"
	anyKeyWillDo  flaw = "the key need not be live"
	noSecondOffer flaw = "a holder does not offer to the census that it finds"
)

func (partnering) Broken(turnsAt) string   { return "" }
func (partnering) Finished(s turnsAt) bool { return s.Recorded }

func (partnering) Owes(s turnsAt) promise {
	if s.Present != 0 {
		return everyRun
	}
	return nothing
}

func (p partnering) Moves(s turnsAt, move mover[turnsAt]) {
	if s.Present == 0 {
		p.setUp(move)
		return
	}
	for i, h := range s.Holders {
		switch {
		case s.Recorded:
		case h.Listed == 0:
			for _, key := range []keySet{pastKey, presentKey} {
				next := s
				next.Holders[i].Listed = key
				move("answer narrowly", true, next)
			}
		case h.Faced == 0, h.Faced != h.Listed && p.flaw != noSecondOffer:
			p.offer(s, i, move)
		default:
			p.review(s, i, move)
		}
	}
}

// setUp draws both keys, of four or five seats, and the holders' seats.
func (partnering) setUp(move mover[turnsAt]) {
	var keys []nodeSet
	for r := range nodeSet(1 << facingNodes) {
		if r.size() == 4 || r.size() == 5 {
			keys = append(keys, r)
		}
	}
	for deal := range len(keys) * len(keys) * facingNodes {
		past, present := keys[deal%len(keys)], keys[deal/len(keys)%len(keys)]
		s := turnsAt{Past: past, Present: present, Liar: 1 << (deal / len(keys) / len(keys))}
		if all := past | present; all&(all+1) != 0 || past&present&s.Liar == 0 {
			continue // it is another deal with other names, or gives the liar less
		}
		for seats := range facingSeats * facingSeats {
			s.Holders[0].Seat, s.Holders[1].Seat = seats/facingSeats, seats%facingSeats
			if s.Holders[0].Seat < s.Holders[1].Seat {
				move("deal", false, s)
			}
		}
	}
}

// offer is a holder's, and its partners' answers. The liar may stay silent. So does a node that has left, unless it
// has yet to hear of that.
func (p partnering) offer(s turnsAt, i int, move mover[turnsAt]) {
	h, census, liars := &s.Holders[i], s.Present, s.Liar
	if h.Listed == pastKey {
		census = s.Past
	}
	if h.Listed == pastKey && p.flaw == anyKeyWillDo {
		liars |= s.Past &^ s.Present // whoever left long ago may have sold its secret
	}
	partners := census.facing(h.Seat)
	h.Faced, h.Known, h.Taken, h.Fooled = h.Listed, h.Known|h.Listed, false, false
	s.Recorded = partners&s.Present&^liars != 0
	move("offer, in vain or not", true, s)
	h.Taken = true
	h.Fooled = partners&^liars != 0 && (p.flaw != anyPartner || partners&liars == 0)
	move("offer, and have it taken", true, s)
}

// review is what follows an offer that brings no receipt.
func (p partnering) review(s turnsAt, i int, move mover[turnsAt]) {
	h := s.Holders[i]
	putOff := h.Taken && h.Known != bothKeys
	objects := h.Known == bothKeys && h.Relied && p.flaw != noObjection
	if next := s; (putOff || objects) && p.flaw != nobodyNames {
		other := &next.Holders[1-i]
		next.Holders[i].Relied, other.Relied, other.Known = true, true, other.Known|h.Faced
		move("name the key", true, next)
	}
	if next := s; h.Fooled && p.flaw != noWithdrawal {
		next.Holders[i].Taken, next.Holders[i].Fooled = false, false
		move("withdraw", true, next)
	}
	if !putOff {
		s.Holders[i].Listed = presentKey
		move("ask wide", true, s)
	}
}

func TestAWideQuestionIsPutOffOnlyWhileAllFaceOneKey(t *testing.T) {
	t.Parallel()
	check(t, "a hostile leader", partnering{}, "")
	for _, f := range []flaw{nobodyNames, anyPartner, noObjection, noWithdrawal, anyKeyWillDo, noSecondOffer} {
		check(t, string(f), partnering{f}, stuck)
	}
}
