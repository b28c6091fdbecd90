package model

import (
	"math/bits"
	"testing"
)

// A source holds three streams of accepted mail for a destination whose route is cut, and then heals. The section before
// the cut, here called the neighbour, can certify that, which excuses the source's standby members from their turns.
// Each of the three sections is three honest members and a liar. The source's liar is its leader.
// This is package outage. A parcel stands for the offers that a turn has room for, and facing_test.go has its search.
//
// Unlike the other models this one has time, in ticks. One member's turn falls on each, and an honest step takes one.

const (
	healSeats, healQuorum = 4, 3
	healStreams           = 3
	parcelStreams         = 2 // so the backlog takes two parcels

	// An honest neighbour signs only for a nonce from before the healing, which may be from the same tick.
	noticeTicks = 1
	// excuseTicks is how long that counts, from when a member drew the nonce which it answers.
	excuseTicks = 5
	// skewTicks is how far ahead the neighbour's clocks are.
	skewTicks = 3
	// After maxSkipped turns in a row a member takes one whatever it is shown. Only the case of a captured neighbour may
	// count on that. It is also that of a relay that drops the probes which go round a cut.
	maxSkipped = 2
	// turnTicks is a search and the parcels.
	turnTicks = 1 + (healStreams+parcelStreams-1)/parcelStreams

	// healDeadline is the tick after the healing by which all is recorded. The last excuse is drawn before the neighbour
	// notices, and is good for a turn just before it ends.
	healDeadline = (noticeTicks - 1) + excuseTicks + healSeats + turnTicks
	// capturedDeadline is that if the neighbour signs anything.
	capturedDeadline = (maxSkipped+1)*healSeats + turnTicks
	// ledDeadline is that if the leader is honest. It hears of the healing, and offers all its mail through the relays.
	ledDeadline = noticeTicks + 2
)

// streamSet has a bit for each stream, oldest first.
type streamSet uint8

const (
	allStreams   streamSet = 1<<healStreams - 1
	olderStreams streamSet = 1<<parcelStreams - 1
)

// oldest returns the first few of a set.
func (set streamSet) oldest(count int) (some streamSet) {
	for ; set != 0 && count > 0; count-- {
		some, set = some|1<<bits.TrailingZeros8(uint8(set)), set&(set-1)
	}
	return some
}

// carrier is how far a member is with its turn.
type carrier struct {
	Stage   carrying
	Partner uint8 // the seat in the destination to which it offers
	Offered streamSet
}

type carrying uint8

const (
	standingBy carrying = iota
	searching
	offering
)

type outage struct {
	Began bool
	// Holds is by honest seat. Accepted mail is with a quorum, so two of them have each stream.
	Holds   [healSeats - 1]streamSet
	Hostile uint8     // the destination's liar
	Jammed  streamSet // what the destination never records

	Clock  uint8
	Healed bool
	Since  uint8 // ticks since then, while mail waits
	// Excuse is how long the best certificate of darkness that the leader holds still counts. It may show that to any member or none.
	Excuse uint8

	Recorded streamSet // and all have seen the receipt. A leader that keeps one back has only had its mail recorded early
	Members  [healSeats - 1]carrier
	Skipped  [healSeats - 1]uint8 // turns in a row
	Heard    [healSeats - 1]bool  // a receipt, since the member's last turn. Only a flaw looks at that
	Needless bool                 // a member has taken a turn that it need not have
}

type healing struct {
	flaw
	deadline uint8
	honest   bool // the leader is
	captured bool // the neighbour is
	wayRound bool // the cut stays, and what heals is a way round it
}

const (
	takesLeadersWord   flaw = "a standby takes the leader's word that the destination is dark"
	countsFromArrival  flaw = "a certificate counts from when it is shown"
	datedBySigners     flaw = "a certificate counts by its signers' clocks"
	witnessesCertify   flaw = "over a third of the neighbour can certify"
	neighbourWatchesAt flaw = "the neighbour's members all watch one member"
	receiptExcuses     flaw = "a receipt for any stream excuses a turn"
	onlyWitnessesAudit flaw = "only a third and one of the members take turns"
	offersToOne        flaw = "all members offer to one"
	partnerShifts      flaw = "a member offers to the next seat in each lap"
	oldestAgain        flaw = "each parcel starts at the oldest stream without a receipt"
	neverForced        flaw = "certificates excuse every turn"
	noCertificates     flaw = "nothing excuses a turn"
	briefCertificates  flaw = "a certificate lasts only until the next is due"
	parcelForEach      flaw = "the leader offers one stream at a time"
	noDetour           flaw = "an excused member tries no way round"
)

const (
	lateMail     = "accepted mail is late"
	needlessTurn = "a standby repeats an honest leader's work"
)

func (s outage) waits() bool { return s.Recorded|s.Jammed != allStreams }

func (h healing) Broken(s outage) string {
	switch {
	case s.Since >= h.deadline && s.waits():
		return lateMail
	case s.Needless:
		return needlessTurn
	}
	return ""
}

func (healing) Finished(s outage) bool { return s.Began && !s.waits() }

func (healing) Owes(s outage) promise {
	if s.Healed {
		return everyRun
	}
	return nothing
}

func (h healing) Moves(s outage, move mover[outage]) {
	if !s.Began {
		h.setUp(move)
		return
	}
	if !s.waits() {
		return
	}
	if healed := s; !s.Healed {
		healed.Healed = true
		move("heal", false, healed)
	}
	if !h.honest {
		h.meddle(s, move)
	}
	h.tick(s, move)
}

// setUp deals the mail. The older streams have the same holders, and may fill every parcel for good.
func (h healing) setUp(move mover[outage]) {
	for deal := range healSeats * healSeats * healSeats * 2 {
		s := outage{Began: true, Hostile: uint8(deal % healSeats)}
		lacksOlder, lacksNewest := deal/healSeats%healSeats, deal/healSeats/healSeats%healSeats
		for seat := range s.Holds {
			if seat != lacksOlder {
				s.Holds[seat] |= olderStreams
			}
			if seat != lacksNewest {
				s.Holds[seat] |= allStreams &^ olderStreams
			}
		}
		if deal >= healSeats*healSeats*healSeats {
			s.Jammed = olderStreams
		}
		if h.honest {
			s.Excuse = h.life() // it has asked before the mail counts as neglected
		}
		move("deal", false, s)
	}
}

// certifies reports whether enough of the neighbour would sign that the destination is dark. Each honest one signs if
// the member that it watches is silent, as the destination's liar always is.
func (h healing) certifies(s outage) bool {
	signers, needed := 1, healQuorum
	for seat := range uint8(healSeats - 1) {
		if h.flaw == neighbourWatchesAt {
			seat = 0
		}
		if cut := !s.Healed || s.Since < noticeTicks || h.wayRound; cut || seat == s.Hostile {
			signers++
		}
	}
	if h.flaw == witnessesCertify {
		needed = healSeats - healQuorum + 1
	}
	return signers >= needed || h.flaw == takesLeadersWord
}

// life is how long a new certificate counts.
func (h healing) life() uint8 {
	switch h.flaw {
	case datedBySigners:
		return excuseTicks + skewTicks
	case briefCertificates:
		return 1
	case noCertificates:
		return 0
	}
	return excuseTicks
}

// meddle is what the liars can do at any moment. A leader that does not probe at all makes none of these moves.
func (h healing) meddle(s outage, move mover[outage]) {
	if next := s; h.certifies(s) && !h.captured { // which signs at any time, so nothing need be kept
		next.Excuse = h.life()
		move("get a certificate", false, next)
	}
	for stream := streamSet(1); s.Healed && stream < allStreams; stream <<= 1 {
		if next := s; stream&s.Jammed == 0 {
			h.record(&next, stream)
			move("serve one stream", false, next)
		}
	}
}

func (h healing) record(s *outage, streams streamSet) {
	if streams&^s.Recorded != 0 && h.flaw == receiptExcuses {
		s.Heard = [healSeats - 1]bool{true, true, true}
	}
	s.Recorded |= streams
}

// tick lets each carrier take a step, and then one member its turn.
func (h healing) tick(s outage, move mover[outage]) {
	if h.honest {
		h.lead(&s)
	}
	for seat := range s.Members {
		h.carry(&s, &s.Members[seat], s.Holds[seat])
	}
	seat, lap, excusable := s.Clock%healSeats, s.Clock/healSeats, (s.Excuse > 0 || h.captured) && !h.detourAnswered(s)
	s.Clock = (s.Clock + 1) % (healSeats * h.laps())
	if s.Excuse > 0 && h.flaw != countsFromArrival {
		s.Excuse--
	}
	if s.Healed {
		s.Since++
	}
	if !h.hasTurn(s, seat) {
		move("tick", true, s)
		return
	}
	forced := s.Skipped[seat] == maxSkipped
	excused := (excusable || s.Heard[seat]) && !forced
	s.Heard[seat] = false
	if skipped := s; excused {
		if h.captured && h.flaw != neverForced {
			skipped.Skipped[seat]++
		}
		move("skip a turn", true, skipped)
	}
	s.Skipped[seat] = 0
	if excused && h.honest {
		return // it shows its certificates to all
	}
	s.Needless = h.honest && s.waits()
	if s.Healed { // a turn that begins in the dark is lost
		s.Members[seat] = carrier{Stage: searching, Partner: h.partner(seat, lap)}
	}
	move("take a turn", true, s)
}

// detourAnswered reports whether a member whose turn it is has found a way round. It probed as it drew its nonce.
func (h healing) detourAnswered(s outage) bool {
	return h.wayRound && s.Healed && s.Since >= excuseTicks && h.flaw != noDetour
}

// laps is after how many the clock may repeat.
func (h healing) laps() uint8 {
	if h.flaw == partnerShifts {
		return healSeats
	}
	return 1
}

func (h healing) hasTurn(s outage, seat uint8) bool {
	audits := seat < healSeats-1 && (h.flaw != onlyWitnessesAudit || seat <= healSeats-healQuorum)
	return audits && s.Holds[seat]&^s.Recorded != 0
}

func (h healing) partner(seat, lap uint8) uint8 {
	switch h.flaw {
	case offersToOne:
		return 0
	case partnerShifts:
		return (seat + lap) % healSeats
	}
	return seat
}

// carry takes one step of a turn. The destination's liar takes no parcel, unless that is one of meddle's moves.
func (h healing) carry(s *outage, c *carrier, holds streamSet) {
	if c.Stage != offering {
		if c.Stage == searching {
			c.Stage = offering
		}
		return
	}
	parcel := (holds &^ s.Recorded &^ c.Offered).oldest(parcelStreams)
	if parcel == 0 || c.Partner == s.Hostile {
		*c = carrier{}
		return
	}
	if h.flaw != oldestAgain {
		c.Offered |= parcel
	}
	h.record(s, parcel&^s.Jammed)
}

// lead is an honest leader's tick. It renews its certificate until the neighbour tells it of the healing.
func (h healing) lead(s *outage) {
	waiting := allStreams &^ s.Recorded &^ s.Jammed
	switch {
	case h.certifies(*s):
		s.Excuse = h.life()
	case s.Since == noticeTicks: // its offers are on their way
	case h.flaw == parcelForEach:
		h.record(s, waiting.oldest(1))
	default:
		h.record(s, waiting)
	}
}

func TestABacklogIsCarriedByDestination(t *testing.T) {
	t.Parallel()
	for name, h := range map[string]healing{
		"a hostile leader":     {deadline: healDeadline},
		"a captured neighbour": {deadline: capturedDeadline, captured: true},
		"a way round":          {deadline: healDeadline, wayRound: true},
		"an honest leader":     {deadline: ledDeadline, honest: true},
	} {
		check(t, name, h, "")
		h.deadline--
		check(t, name+" may take all that time", h, lateMail)
	}
	for _, f := range []flaw{
		takesLeadersWord, countsFromArrival, datedBySigners, witnessesCertify, neighbourWatchesAt,
		receiptExcuses, onlyWitnessesAudit, offersToOne, partnerShifts, oldestAgain,
	} {
		check(t, string(f), healing{flaw: f, deadline: healDeadline}, lateMail)
	}
	check(t, string(noDetour), healing{flaw: noDetour, deadline: healDeadline, wayRound: true}, lateMail)
	check(t, string(neverForced), healing{flaw: neverForced, deadline: capturedDeadline, captured: true}, lateMail)
	check(t, string(parcelForEach), healing{flaw: parcelForEach, deadline: ledDeadline, honest: true}, lateMail)
	for _, f := range []flaw{noCertificates, briefCertificates} {
		check(t, string(f), healing{flaw: f, deadline: ledDeadline, honest: true}, needlessTurn)
	}
}
