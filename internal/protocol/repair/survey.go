package repair

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// spares are asked beyond those needed, since nothing is known of who will answer.
const spares = 2

// Survey copies the states of enough other members of the node's section.
type Survey struct {
	purpose Purpose
	back    bool // the node may have voted in an earlier run
	need    int
	session uint64
	members []chain.Contact // in the order in which they are asked
	copies  map[quorum.PublicKey]*Copy
	pilot   pilot
	pause   time.Duration
	timer   env.Timer
	waited  time.Duration // the sum of its pauses, which no jump of the clock can lengthen

	// said is the condition of each member as it last answered, and heard as it was with the last tree that has been
	// copied whole.
	said, heard map[quorum.PublicKey]peer.Condition
	enough      func(*Survey) bool // nil if the number is all that counts
	follows     bool               // it copies nothing, and has heard each member's first answer
	revisited   []quorum.PublicKey // are being copied again, for mail that they had in dispute
}

// Heard returns a member's condition, if a survey, which may be nil, has copied its state.
func (s *Survey) Heard(member quorum.PublicKey) (c peer.Condition, ok bool) {
	if s != nil {
		c, ok = s.heard[member]
	}
	return c, ok
}

// Copied is the number of members whose states a survey, which may be nil, has copied.
func (s *Survey) Copied() int {
	if s == nil {
		return 0
	}
	return len(s.heard)
}

// Complete reports whether a survey, which may be nil, has copied enough.
func (s *Survey) Complete() bool {
	return s != nil && len(s.heard) >= s.need && (s.enough == nil || s.enough(s))
}

// Surveys runs a node's surveys.
type Surveys struct {
	*view
	hooks    *Hooks
	copies   *Copies
	disputes *disputeLog

	running []*Survey
	scanned quorum.Seats // under this key: see scan
}

// reset stops them all.
func (ss *Surveys) reset() {
	ss.scanned = 0
	for len(ss.running) > 0 {
		ss.Stop(ss.running[0])
	}
}

// CatchUp starts a survey for a node that is catching up. It goes on until it has copied so many members, and
// those are enough, or until it is stopped. A member whose condition changes meanwhile is copied again.
// One that is back, and may have voted in an earlier run, has the members change their tokens first (fence.go).
func (ss *Surveys) CatchUp(need int, back bool, enough func(*Survey) bool) *Survey {
	return ss.start(CatchUp, need, back, enough)
}

// Follow goes on with a survey that is complete, until it is stopped, but only to hear the members' conditions.
func (ss *Surveys) Follow(done *Survey) *Survey {
	s := &Survey{session: done.session, members: done.members, waited: done.waited, pause: beat, heard: maps.Clone(done.said), follows: true}
	s.enough = func(*Survey) bool { return false }
	ss.running = append(ss.running, s)
	ss.poll(s, nil)
	return s
}

func (ss *Surveys) start(purpose Purpose, need int, back bool, enough func(*Survey) bool) *Survey {
	s := &Survey{purpose: purpose, back: back, need: need, session: ss.env.Rand.Uint64(), copies: map[quorum.PublicKey]*Copy{}, pause: beat}
	s.said, s.heard, s.enough = map[quorum.PublicKey]peer.Condition{}, map[quorum.PublicKey]peer.Condition{}, enough
	if s.Complete() {
		return s
	}
	members := ss.atlas.Own().Members
	for _, i := range ss.env.Rand.Perm(len(members)) {
		if members[i].Key != ss.env.Self.Key {
			s.members = append(s.members, members[i].Contact)
		}
	}
	ss.running = append(ss.running, s)
	if purpose == AntiEntropy && need == 1 {
		s.members = s.members[:min(1, len(s.members))]
	}
	asked := s.members // any of them may have the mark that shows an old disk
	if purpose == AntiEntropy {
		asked = asked[:min(need+spares, len(asked))]
	}
	ss.poll(s, asked)
	return s
}

// poll asks those of some members that have not answered, whose copies have failed, or whose conditions may have
// changed. Then it asks everyone, ever more rarely.
func (ss *Surveys) poll(s *Survey, members []chain.Contact) {
	ss.reviewPilot(s)
	for _, member := range members {
		if _, queued := s.pilot.queued[member.Key]; queued {
			continue
		}
		if s.copies[member.Key].Failed() {
			delete(s.copies, member.Key)
		}
		if c := s.copies[member.Key]; c == nil || s.enough != nil && c.Complete() {
			ss.env.Send(member, &peer.Compare{Session: s.session, Key: ss.adopted, Waited: s.waited, Back: s.back})
		}
	}
	pause := s.pause + ss.env.Timeout() - beat
	ss.env.Set(&s.timer, pause, func() {
		s.waited += pause
		ss.poll(s, s.members)
	})
	s.pause = min(2*s.pause, maxTimeout/2)
}

// Hasten has a survey that is running ask again soon, because the members' conditions are changing.
func (ss *Surveys) Hasten(s *Survey) {
	if slices.Contains(ss.running, s) {
		s.pause = beat / 4
		ss.poll(s, s.members)
	}
}

// Stop abandons a survey, which may be nil.
func (ss *Surveys) Stop(s *Survey) {
	if s == nil {
		return
	}
	ss.env.Stop(&s.timer)
	for _, member := range s.members {
		ss.copies.Stop(s.copies[member.Key])
	}
	ss.running = slices.DeleteFunc(ss.running, func(other *Survey) bool { return other == s })
}

func (ss *Surveys) countAll() {
	for _, s := range slices.Clone(ss.running) {
		ss.count(s)
	}
}

// count asks nobody else once a survey has copied enough.
func (ss *Surveys) count(s *Survey) {
	ss.startQueued(s)
	for member, c := range s.copies {
		if c.Complete() {
			s.heard[member] = s.said[member]
		}
	}
	if s.purpose == CatchUp && s.Complete() {
		ss.revisit(s)
	}
	if !s.Complete() {
		return
	}
	ss.env.Stop(&s.timer)
	// Those who are copied first are the ones with nothing new, so in the background the others go on.
	if s.purpose != AntiEntropy {
		ss.Stop(s)
	}
}

// Contents takes a member's answer, and copies its tree.
func (ss *Surveys) Contents(from quorum.PublicKey, m *peer.Contents) {
	ss.scan(from, m.Root)
	for _, s := range ss.running {
		i := slices.IndexFunc(s.members, func(member chain.Contact) bool { return member.Key == from })
		if s.session != m.Session || i < 0 {
			continue
		}
		if s.follows {
			// Its rounds go on, but an operator's word may come late.
			first, heard := s.heard[from]
			if first.Without = m.Without; !heard {
				first = m.Condition
			}
			s.heard[from], ss.ended = first, true
			continue
		}
		// On a liar's bare word the node would catch up again under each new key, and wait then for members that are
		// here now.
		m.Decided = m.Decided && s.enough != nil && ss.hooks.Proved(m)
		if c := s.copies[from]; c == nil || s.enough != nil && c.Complete() && s.heard[from] == s.said[from] && s.said[from] != m.Condition {
			s.said[from] = m.Condition
			ss.copyMember(s, s.members[i], m.Root)
		}
	}
}
