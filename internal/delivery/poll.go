package delivery

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/lag"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A question needs the word of a quorum, but a call to each member would cost far more than the message that follows it.
// So a client calls one, which polls the others for all its clients at once. The fuller the machines, the rarer its polls and
// the larger. It is trusted with nothing: each word is signed by its member, and the client does the counting.

const (
	// While so many polls lack a quorum's words, further questions wait. They may take up questionBytes, and one host half of that.
	maxYoungPolls = 4
	questionBytes = 8 << 20
	// Polls that are not full leave a pollShare-th as far apart as the load has a batch of mail wait.
	pollShare = 4
	// A member counts as one that polls for longer than its polls can be apart.
	pollerFor = 20 * time.Second
	// Words that differ are passed on after a timeout. If the client asks again they may be those of quick liars, so the rest get againTimeouts.
	againTimeouts = 3
	// A poll without a quorum is repeated at each timeout. After pollTimeouts the client gets what there is, to add to what others have gathered.
	pollTimeouts = 15
	// A member charges its fellow for a poll. That one charges its clients pollPrice times as much, so that no stranger can have it slowed.
	pollPrice = 8
	// So many of the questions that other members have put are remembered.
	maxOverheard = 1 << 13
)

// polls is a member's gathering of words for its clients.
type polls struct {
	calls   map[call.ID]*question
	room    *quota.Pool[quota.Host]
	waiting []*question // for a poll, oldest first. Some may have ended
	open    []*poll
	next    uint64
	latest  time.Time // when one last left
	spacing env.Timer
	pollers map[quorum.PublicKey]time.Time // the other members that have polled lately, and when
	// overheard is when each question was first put by another member, while the machine was full.
	overheard map[quorum.Hash]time.Time
}

func newPolls(e *env.Env) polls {
	return polls{
		calls: map[call.ID]*question{}, room: quota.NewPool[quota.Host](questionBytes, questionBytes/2, 0),
		pollers: map[quorum.PublicKey]time.Time{}, overheard: map[quorum.Hash]time.Time{},
		next: uint64(e.Now.UnixMilli()), // so that words from before a restart match nothing
	}
}

// question is a client's call.
type question struct {
	call.Marks
	id    call.ID
	host  quota.Host
	hold  quota.Hold
	asked quorum.Hash
	poll  *poll
	ended bool
}

// poll is one batch of questions.
type poll struct {
	ask       *peer.AskMarks
	members   []chain.Node
	roster    quorum.Roster
	questions []*question
	left      int          // of those, that have not ended
	heard     quorum.Seats // have answered, rightly or not
	signed    int          // have answered rightly
	versions  []*version
	timeouts  int
	sent      time.Time // when it last was
	timer     env.Timer
}

// version is the words that some members have given to a whole poll.
type version struct {
	encoded string
	words   []call.Word
	leaves  []quorum.Hash
	paths   [][]mail.Branch
	digest  quorum.Hash
	signers []call.Signer
}

// Marks takes a client's question.
func (d *Desk) Marks(id call.ID, request call.Marks) {
	q := &question{Marks: request, id: id, host: d.Env.Cause.Host}
	q.hold.Evicted = func() { d.refuseQuestion(q, errCrowded) }
	err := d.checkQuestion(&q.Question)
	if err == nil && !d.polls.room.Take(q.host, &q.hold, sendBytes+ackBytes*(len(q.Streams)+len(q.Acks))) {
		err = errCrowded
	}
	if err == nil {
		if d.Env.Charge(q.host, quota.Signature); !d.Env.Net.Signed(q.Asker, q.Digest(d.Env.Net), q.Signature) {
			err = errNotOwner
		}
	}
	if err != nil {
		d.refuseQuestion(q, err)
		return
	}
	if q.asked = q.Asked(d.Env.Net); q.Key != d.servingUnder() || q.Key == (chain.Ref{}) {
		d.turnBack(q)
		return
	}
	d.Env.Charge(q.host, pollPrice*marksWork(&q.Question))
	d.polls.calls[id], d.polls.waiting = q, append(d.polls.waiting, q)
}

// turnBack tells a client under which key this member serves, if any, since that is not the question's.
func (d *Desk) turnBack(q *question) {
	d.Env.Charge(q.host, quota.Signature)
	answer := call.Answer{Word: call.Word{Serving: d.servingUnder()}}
	answer.Signers = []call.Signer{{Key: d.Env.Self.Key, Signature: d.Env.Sign(answer.Digest(d.Env.Net, q.asked))}}
	d.Env.Reply(q.id, call.Marked{Answers: []call.Answer{answer}}, true)
	d.dropQuestion(q)
}

func (d *Desk) refuseQuestion(q *question, reason error) {
	d.Env.Refuse(q.id, reason)
	d.dropQuestion(q)
}

// dropQuestion forgets a call, and its poll if that has no other.
func (d *Desk) dropQuestion(q *question) {
	q.ended = true
	d.polls.room.Release(&q.hold)
	delete(d.polls.calls, q.id)
	if p := q.poll; p == nil {
		if len(d.polls.waiting) > 2*len(d.polls.calls)+maxQuestions {
			d.polls.waiting = slices.DeleteFunc(d.polls.waiting, func(q *question) bool { return q.ended })
		}
		q.Streams, q.Acks = nil, nil
	} else if p.left--; p.left == 0 {
		d.Env.Stop(&p.timer)
		d.polls.open = slices.DeleteFunc(d.polls.open, func(other *poll) bool { return other == p })
	}
}

// endPolls turns back the questions under a key that this member no longer serves under.
func (d *Desk) endPolls() {
	all := slices.Clone(d.polls.waiting)
	for _, p := range d.polls.open {
		all = append(all, p.questions...)
	}
	for _, q := range all {
		if !q.ended && q.Key != d.servingUnder() {
			d.turnBack(q)
		}
	}
}

// startPolls sends off the batches that are due.
func (d *Desk) startPolls() {
	for ps := &d.polls; len(ps.waiting) > 0; {
		young := 0
		for _, p := range ps.open {
			if p.signed < p.roster.Quorum() {
				young++
			}
		}
		if young >= maxYoungPolls || young > 0 && d.Env.Backoff() >= lag.Timeout(0) {
			return
		}
		due := ps.latest.Add(d.pollGap())
		if (len(ps.waiting) < maxQuestions || d.Env.Strained()) && due.After(d.Env.Now) && !ps.latest.After(d.Env.Now) {
			d.Env.Set(&ps.spacing, min(due.Sub(d.Env.Now), d.Env.Timeout()), func() {}) // the turn ends in another Flush
			return
		}
		if !d.startPoll() {
			if len(ps.waiting) > 0 {
				d.onTheSecond(&ps.spacing, func() {})
			}
			return
		}
	}
}

// overhear notes a question that another member has put. A client that waits gives it to over a third of
// them, and all would poll for it. So on a full machine it is left to the first for a while, whose answer ends the other calls.
func (d *Desk) overhear(asked quorum.Hash) {
	if _, known := d.polls.overheard[asked]; !known && len(d.polls.overheard) < maxOverheard && d.Env.Strained() {
		d.polls.overheard[asked] = d.Env.Now
	}
}

// pollRepeat is how long a poll has to find its quorum, before the same is asked again by this member or another.
func (d *Desk) pollRepeat() time.Duration { return d.Env.Timeout() + d.Env.Backoff() }

// pollGap returns how far apart this member's polls are. Impatient clients spread their questions
// over all the members, so on full machines those that poll share one pace, and do not each have their own.
func (d *Desk) pollGap() time.Duration {
	gap := lag.Stretch(d.Env.Peak())/pollShare + d.Env.Backoff()/16
	if d.Env.Strained() {
		gap *= time.Duration(1 + len(d.polls.pollers))
	}
	return gap
}

// startPoll puts the questions that have waited longest to all the members, and reports whether there were any that are not left to another.
func (d *Desk) startPoll() bool {
	ps, own := &d.polls, d.Atlas.Own()
	p := &poll{members: own.Members, roster: own.Roster, sent: d.Env.Now}
	var questions []call.Marks
	var left []*question
	for work := time.Duration(0); len(ps.waiting) > 0 && p.left < maxQuestions; ps.waiting[0], ps.waiting = nil, ps.waiting[1:] {
		q := ps.waiting[0]
		if q.ended {
			continue
		}
		if at, ok := ps.overheard[q.asked]; ok && d.Env.Now.Sub(at) < d.pollRepeat() {
			left = append(left, q)
			continue
		}
		if work += marksWork(&q.Question); work > batchWork && p.left > 0 {
			break
		}
		q.poll, p.questions, p.left, questions = p, append(p.questions, q), p.left+1, append(questions, q.Marks)
	}
	if len(left) > 0 {
		ps.waiting = append(left, ps.waiting...)
	}
	if p.left == 0 {
		return false
	}
	for _, q := range p.questions {
		d.Env.Charge(q.host, pollPrice*quota.Signature/time.Duration(p.left))
	}
	ps.next, ps.latest, ps.open = ps.next+1, d.Env.Now, append(ps.open, p)
	p.ask = &peer.AskMarks{Batch: ps.next, Questions: wire.Encode(questionsOf(&questions))}
	d.Env.Set(&p.timer, d.Env.Timeout(), func() { d.pollOverdue(p) })
	d.Env.SendAll(p.members, p.ask)
	d.tellMarks(d.Env.Self, p.ask.Batch, questions)
	return true
}

// pollOverdue answers those who have waited long enough for the last words, and asks again for those if there are too few.
func (d *Desk) pollOverdue(p *poll) {
	p.timeouts++
	d.Env.Set(&p.timer, d.Env.Timeout(), func() { d.pollOverdue(p) })
	if d.answerPoll(p); p.left > 0 && p.signed < p.roster.Quorum() && !d.backsOff(p.sent) {
		p.sent = d.Env.Now
		d.Env.SendAll(slices.DeleteFunc(slices.Clone(p.members), func(n chain.Node) bool { return p.heard.Has(p.roster.Seat(n.Key)) }), p.ask)
	}
}

// TellMarks takes a member's words. They are checked, or liars could make up a quorum that is none.
func (d *Desk) TellMarks(from quorum.PublicKey, m *peer.TellMarks) {
	i := slices.IndexFunc(d.polls.open, func(p *poll) bool { return p.ask.Batch == m.Batch })
	if i < 0 {
		return
	}
	p := d.polls.open[i]
	seat := p.roster.Seat(from)
	if seat < 0 || p.heard.Has(seat) {
		return
	}
	p.heard = p.heard.With(seat)
	if v := d.versionOf(p, m.Words); v != nil && (from == d.Env.Self.Key || d.Env.Net.Signed(from, v.digest, m.Signature)) {
		if len(v.signers) == 0 {
			p.versions = append(p.versions, v)
		}
		v.signers, p.signed = append(v.signers, call.Signer{Key: from, Signature: m.Signature}), p.signed+1
	} else {
		d.Env.Reject("marks", mail.ErrSignature)
	}
	d.answerPoll(p)
}

// versionOf returns what some encoded words say to a poll, or nil if they do not fit it.
func (d *Desk) versionOf(p *poll, encoded []byte) *version {
	if i := slices.IndexFunc(p.versions, func(v *version) bool { return v.encoded == string(encoded) }); i >= 0 {
		return p.versions[i]
	}
	v := &version{encoded: string(encoded)}
	if wire.Decode(encoded, wordsOf(&v.words)) != nil || len(v.words) != len(p.questions) {
		return nil
	}
	for i, q := range p.questions {
		v.leaves = append(v.leaves, v.words[i].Leaf(d.Env.Net, q.asked))
	}
	v.digest, v.paths = call.Batch(d.Env.Net, v.leaves)
	return v
}

// answerPoll ends each question to which a quorum has given the same word, or that need not wait for more.
func (d *Desk) answerPoll(p *poll) {
	over := p.heard.Len() == len(p.roster) || p.timeouts >= pollTimeouts
	if p.signed < p.roster.Quorum() && !over {
		return
	}
	for i, q := range p.questions {
		waited := p.timeouts >= againTimeouts || p.timeouts > 0 && !q.Again
		if !q.ended && (over || waited || p.agreed(i)) {
			d.answerQuestion(p, i)
		}
	}
}

// agreed reports whether a quorum has given the same word to one question.
func (p *poll) agreed(i int) bool {
	signers := map[quorum.Hash]int{}
	for _, v := range p.versions {
		if signers[v.leaves[i]] += len(v.signers); signers[v.leaves[i]] >= p.roster.Quorum() {
			return true
		}
	}
	return false
}

func (d *Desk) answerQuestion(p *poll, i int) {
	q := p.questions[i]
	var marked call.Marked
	spans := 0
	for _, v := range p.versions {
		marked.Answers = append(marked.Answers, call.Answer{Word: v.words[i], Path: v.paths[i], Signers: slices.Clip(v.signers)})
		spans += len(v.words[i].Pending) * len(v.signers)
	}
	d.Env.Charge(q.host, pollPrice*quota.Lookup*time.Duration(spans/len(p.roster)))
	if q.Again { // each member's has come with its word
		d.Env.Charge(q.host, quota.Signature*time.Duration(d.repeatAcks(&q.Question, p.members)))
	}
	d.Env.Reply(q.id, marked, true)
	d.dropQuestion(q)
}
