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

const (
	// spares are asked beyond those needed, since nothing is known of who will answer.
	spares = 2

	// Following is how many of the first reserves keep up with the mail, so that they can be seated at short notice.
	// To follow needs evidence, which a key's root does not, and most handovers free only one seat.
	Following = 1

	// maxDeferred is how many turns in a row a member lets pass. Each has both sides commit their ledgers.
	maxDeferred = 3

	backgroundEvery = time.Minute
	backgroundFor   = 30 * time.Second
	nudgeEvery      = 5 * time.Second
)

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

	// said is the condition of each member as it last answered, and heard as it was with the last tree that has been copied whole.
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

// Canvass starts a survey for a node that is catching up. It goes on until it has copied so many members, and
// those are enough, or until it is stopped. A member whose condition changes meanwhile is copied again.
// One that is back, and may have voted in an earlier run, has the members change their tokens first (fence.go).
func (r *Repair) Canvass(need int, back bool, enough func(*Survey) bool) *Survey {
	return r.survey(CatchUp, need, back, enough)
}

// Follow goes on with a survey that is complete, until it is stopped, but only to hear the members' conditions.
func (r *Repair) Follow(done *Survey) *Survey {
	s := &Survey{session: done.session, members: done.members, waited: done.waited, pause: beat, heard: maps.Clone(done.said), follows: true}
	s.enough = func(*Survey) bool { return false }
	r.surveys = append(r.surveys, s)
	r.poll(s, nil)
	return s
}

func (r *Repair) survey(purpose Purpose, need int, back bool, enough func(*Survey) bool) *Survey {
	s := &Survey{purpose: purpose, back: back, need: need, session: r.env.Rand.Uint64(), copies: map[quorum.PublicKey]*Copy{}, pause: beat}
	s.said, s.heard, s.enough = map[quorum.PublicKey]peer.Condition{}, map[quorum.PublicKey]peer.Condition{}, enough
	if s.Complete() {
		return s
	}
	members := r.atlas.Own().Members
	for _, i := range r.env.Rand.Perm(len(members)) {
		if members[i].Key != r.env.Self.Key {
			s.members = append(s.members, members[i].Contact)
		}
	}
	r.surveys = append(r.surveys, s)
	if purpose == Mend && need == 1 {
		s.members = s.members[:min(1, len(s.members))]
	}
	asked := s.members // any of them may have the mark that shows an old disk
	if purpose == Mend {
		asked = asked[:min(need+spares, len(asked))]
	}
	r.poll(s, asked)
	return s
}

// poll asks those of some members that have not answered, whose copies have failed, or whose conditions may have changed. Then it asks everyone, ever more rarely.
func (r *Repair) poll(s *Survey, members []chain.Contact) {
	r.reviewPilot(s)
	for _, member := range members {
		if _, queued := s.pilot.queued[member.Key]; queued {
			continue
		}
		if s.copies[member.Key].Failed() {
			delete(s.copies, member.Key)
		}
		if c := s.copies[member.Key]; c == nil || s.enough != nil && c.Complete() {
			r.env.Send(member, &peer.Compare{Session: s.session, Key: r.adopted, Waited: s.waited, Back: s.back})
		}
	}
	pause := s.pause + r.env.Timeout() - beat
	r.env.Set(&s.timer, pause, func() {
		s.waited += pause
		r.poll(s, s.members)
	})
	s.pause = min(2*s.pause, maxPatience/2)
}

// Hasten has a survey that is running ask again soon, because the members' conditions are changing.
func (r *Repair) Hasten(s *Survey) {
	if slices.Contains(r.surveys, s) {
		s.pause = beat / 4
		r.poll(s, s.members)
	}
}

// StopSurvey abandons a survey, which may be nil.
func (r *Repair) StopSurvey(s *Survey) {
	if s == nil {
		return
	}
	r.env.Stop(&s.timer)
	for _, member := range s.members {
		r.Stop(s.copies[member.Key])
	}
	r.surveys = slices.DeleteFunc(r.surveys, func(other *Survey) bool { return other == s })
}

// count asks nobody else once a survey has copied enough.
func (r *Repair) count(s *Survey) {
	r.startQueued(s)
	for member, c := range s.copies {
		if c.Complete() {
			s.heard[member] = s.said[member]
		}
	}
	if s.purpose == CatchUp && s.Complete() {
		r.revisit(s)
	}
	if !s.Complete() {
		return
	}
	r.env.Stop(&s.timer)
	// Those who are copied first are the ones with nothing new, so in the background the others go on.
	if s.purpose != Mend {
		r.StopSurvey(s)
	}
}

// Compare tells a node of the section what this one holds, once it has adopted the same root.
func (r *Repair) Compare(from quorum.PublicKey, m *peer.Compare) {
	own := r.atlas.Own()
	if _, listed := own.Find(from); !listed || m.Key != own.Ref || !r.based() {
		r.atlas.Await(func() { r.Compare(from, m) })
		return
	}
	if seat := own.Roster.Seat(from); m.Back && seat >= 0 && !r.letThrough(seat, m) {
		return
	}
	if root, err := r.Commit(own.Prefix); err == nil {
		r.offered = root
		contents, send := &peer.Contents{Session: m.Session, Root: root}, r.env.Send
		if contents.Condition, contents.Mark = r.Condition(from); contents.Sealed || contents.Forgot {
			send = r.env.Promise // that it signs no more mail under this key
		}
		if contents.Decided {
			r.Prove(contents)
		}
		if r.env.Now.Sub(r.Told) > m.Waited {
			contents.Without = 0 // they may have come back since, and signed with the asker
		}
		send(chain.Contact{Key: from}, contents)
	}
}

// Contents takes a member's answer, and copies its tree.
func (r *Repair) Contents(from quorum.PublicKey, m *peer.Contents) {
	r.scan(from, m.Root)
	for _, s := range r.surveys {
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
			s.heard[from], r.ended = first, true
			continue
		}
		// On a liar's bare word the node would catch up again under each new key, and wait then for members that are here now.
		m.Decided = m.Decided && s.enough != nil && r.Proved(m)
		if c := s.copies[from]; c == nil || s.enough != nil && c.Complete() && s.heard[from] == s.said[from] && s.said[from] != m.Condition {
			s.said[from] = m.Condition
			r.copyMember(s, s.members[i], m.Root)
		}
	}
}

// background is the anti-entropy that mends what faults have left behind.
type background struct {
	mending    *Survey
	mendTimer  env.Timer
	lastNudge  time.Time
	nudgePause time.Duration
	deferred   int         // turns, since the last survey
	offered    quorum.Hash // the last tree that a peer was told of, and may be copying
}

// rest ends the survey in the background, and schedules the next, with one random member.
func (r *Repair) rest() {
	r.StopSurvey(r.mending)
	r.mending = nil
	r.env.Set(&r.mendTimer, r.env.Jitter(backgroundEvery), func() {
		switch {
		case r.env.Loaded():
			r.rest() // most differences are only on their way, and mail comes first
		case r.atlas.Seated() && r.ledger.Versions.CommitCanWait() && r.deferred < maxDeferred:
			r.deferred++ // mail is reaching the member, so it is unlikely to lack any
			r.rest()
		default:
			r.deferred = 0
			r.mend(1)
		}
	})
}

// Nudge mends soon, because the node has seen that it is behind. Under overload
// every node is always a little behind, so nudges that keep coming count for less and less.
func (r *Repair) Nudge() {
	since := r.env.Now.Sub(r.lastNudge)
	if since < r.nudgePause || (slices.Contains(r.surveys, r.mending) && !r.mending.Complete()) {
		return
	}
	r.nudgePause = min(2*r.nudgePause, backgroundFor)
	if since > 2*r.nudgePause {
		r.nudgePause = nudgeEvery
	}
	r.lastNudge = r.env.Now
	roster := r.atlas.Own().Roster
	need := min(roster.Witnesses(), len(roster)-1)
	if r.env.Loaded() {
		need = min(need, 1) // most differences are only on their way, and to copy them all would hold them up
	}
	r.mend(need)
}

func (r *Repair) mend(need int) {
	if !r.based() || !r.atlas.Settled() || !r.follows() {
		r.rest()
		return
	}
	limit := backgroundFor
	if need == 1 {
		limit = nudgeEvery // one peer may well be dead, and must not keep a nudge waiting
	}
	r.StopSurvey(r.mending)
	r.mending = r.survey(Mend, need, false, nil)
	r.env.Set(&r.mendTimer, limit, r.rest)
}

// follows reports whether the node is a member, or near the front of the reserves.
func (r *Repair) follows() bool {
	own := r.atlas.Own()
	place := slices.IndexFunc(own.Nodes(), func(node chain.Node) bool { return node.Key == r.env.Self.Key })
	return place < len(own.Roster)+Following
}
