package inbox

import (
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// refillSources sections are asked at once. Each has one page in memory at most.
	refillSources = 16
	// A member has refillStep for its first page. Questions are repeated as often.
	refillStep = 5 * time.Second
	// A source has refillWait for any further page or certificate.
	refillWait = 4 * delivery.ReclaimFor
	// Between them a section's members try about refillLogs logs of a source, before they take it to have nothing.
	refillLogs = 50
	// maxUncertified streams may be left without a certificate before a pass is given up.
	maxUncertified = 1024
	// Drains wait for a refill until it has brought nothing for drainsPatience, and for at most drainsWait. Readers hold
	// some new mail until a drain is complete, and a node also refills if only its own disk was restored.
	drainsPatience = 3 * refillStep
	drainsWait     = 10 * time.Minute
)

// Refill fetches the mail that a restored section has lost from its sources, which retain it for a while.
//
// Each member that knows of the restore reads the log of one member of every other section, latest first. That is a
// pass. Logs have holes and members lie, so passes go on, each at another member, until some in a row show no lost
// mail. A message goes on the disk only under a new certificate from its source.
type Refill struct {
	*delivery.Member
	runs refillRuns

	started bool // in this run
	began   time.Time
	paused  time.Time // when the node was last unable to fetch
	timer   env.Timer
	queued  []*refillSource // for their next page
	asked   []*refillSource // for a page, or for its certificates
	resting []*refillSource // between two passes
}

// refillKey holds when a refill began, until it ends. After a restart nothing else would show the restore.
var refillKey = kv.Key(kv.Self, []byte("refilling since"))

// refillSource is a section, and the pass over one of its logs.
type refillSource struct {
	prefix   address.Prefix
	pause    time.Duration // before this pass
	deadline time.Time     // of what it was asked for, or of its rest
	// tried are the members that have been silent or shown nothing, since a pass last showed lost mail. Clean says that
	// not all of those were silent.
	tried []quorum.PublicKey
	clean bool

	member      chain.Contact
	ask         peer.AskRetained     // for the next page. Its Before is zero after the last
	page        []mail.Message       // what is left of the latest, and awaits certificates
	uncertified map[mail.Stream]bool // the streams that this pass leaves out
	showedLoss  bool
}

// anew returns the source as it is before another pass.
func (s *refillSource) anew() *refillSource {
	return &refillSource{prefix: s.prefix, pause: s.pause, tried: s.tried, clean: s.clean}
}

// Start begins, once in a run, at a node whose disk has been restored. It reads the logs whole, since no time on that
// disk need be true.
func (f *Refill) Start() {
	if f.started {
		return
	}
	f.started, f.began = true, chain.Millis(f.Env.Now)
	f.Env.Store.Put(refillKey, wire.Encode(wire.Func(f.codeBegan)))
	f.resume()
}

func (f *Refill) codeBegan(c *wire.Coder) { c.Time(&f.began) }

// resume takes up the saved refill from its beginning, if there is one.
func (f *Refill) resume() {
	if saved := kv.Load(f.Env.Store, refillKey, wire.Func(f.codeBegan)); saved {
		f.queued, f.asked, f.resting = []*refillSource{{}}, nil, nil
		f.paused = f.Env.Now
		f.step()
	}
}

// step repeats what has had no answer, and acts on the deadlines.
func (f *Refill) step() {
	age := f.Env.Now.Sub(f.began).Abs()
	over := age > f.RetainedFor() || len(f.queued)+len(f.asked)+len(f.resting)+len(f.runs.order) == 0
	_, serving := f.Atlas.Serving()
	if !serving && f.Refilling {
		f.paused = f.Env.Now
	}
	quiet := f.Env.Now.Sub(timer.Later(f.paused, f.runs.grown))
	f.Refilling = !over && age < drainsWait && quiet < drainsPatience
	if over {
		f.queued, f.asked, f.resting = nil, nil, nil
		f.runs.dropAll()
		f.Env.Store.Delete(refillKey)
		return
	}
	f.Env.Set(&f.timer, refillStep, f.step)
	if !serving {
		return
	}
	f.runs.retry()
	for _, s := range slices.Clone(f.asked) {
		switch overdue := !f.Env.Now.Before(s.deadline); {
		case len(s.page) > 0 && overdue:
			f.leaveOut(s)
		case len(s.page) > 0:
			f.consume(s)
		case overdue:
			f.queued = append(f.queued, s.anew())
			f.vacate(s)
		case s.member != (chain.Contact{}):
			f.Env.Send(s.member, new(s.ask))
		}
	}
	f.resting = slices.DeleteFunc(f.resting, func(s *refillSource) bool {
		due := !f.Env.Now.Before(s.deadline)
		if due {
			f.queued = append(f.queued, s)
		}
		return due
	})
	f.askQueued()
}

// askQueued fills the free places. A prefix under which several sections are known stands for its halves.
func (f *Refill) askQueued() {
	for len(f.queued) > 0 && len(f.asked) < refillSources {
		s := f.queued[0]
		f.queued = f.queued[1:]
		if s.member != (chain.Contact{}) {
			f.asked = append(f.asked, s)
			f.askPage(s, refillWait)
		} else if !f.Atlas.Own().Prefix.Covers(s.prefix) && !f.halve(s) {
			f.asked, s.deadline = append(f.asked, s), f.Env.Now.Add(refillStep)
			f.Trust.Locate(s.prefix.First(), func() { f.located(s) })
			f.located(s) // by an earlier listing, if there is one
		}
	}
}

// halve queues the halves of a prefix that is no single section's, and reports whether it has.
func (f *Refill) halve(s *refillSource) bool {
	if f.Atlas.Head(s.prefix.First()).Prefix.Covers(s.prefix) && !s.prefix.Contains(f.Atlas.Home()) {
		return false
	}
	f.queued = append(f.queued, &refillSource{prefix: s.prefix.Child(0)}, &refillSource{prefix: s.prefix.Child(1)})
	return true
}

// located begins a pass, unless there have been enough.
func (f *Refill) located(s *refillSource) {
	if !slices.Contains(f.asked, s) || s.member != (chain.Contact{}) {
		return
	}
	if split := f.halve(s); split {
		f.vacate(s)
		return
	}
	members, _ := f.Trust.Members(s.prefix.First())
	untried := slices.DeleteFunc(slices.Clone(members), func(n chain.Node) bool { return slices.Contains(s.tried, n.Key) })
	enough := len(untried) == 0 || len(s.tried)*len(f.Atlas.Own().Roster) >= refillLogs
	if s.clean && enough {
		f.vacate(s)
		return
	}
	if len(untried) == 0 {
		untried, s.tried = members, nil
	}
	if member, ok := f.Env.Pick(untried); ok {
		s.member, s.tried, s.uncertified = member, append(s.tried, member.Key), map[mail.Stream]bool{}
		s.ask = peer.AskRetained{Before: math.MaxUint64}
		f.askPage(s, refillStep)
	}
}

func (f *Refill) askPage(s *refillSource, wait time.Duration) {
	s.ask.ID, s.ask.Key, s.deadline = f.Env.Rand.Uint64(), f.Atlas.Own().Ref, f.Env.Now.Add(wait)
	f.Env.Send(s.member, new(s.ask))
}

// vacate gives a source's place to the next.
func (f *Refill) vacate(s *refillSource) {
	f.asked = slices.DeleteFunc(f.asked, func(other *refillSource) bool { return other == s })
	f.askQueued()
}

// Page takes a source's answer, up to the size that an honest one has.
func (f *Refill) Page(from quorum.PublicKey, m *peer.Retained) {
	i := slices.IndexFunc(f.asked, func(s *refillSource) bool { return s.member.Key == from && s.ask.ID == m.ID })
	if i < 0 || len(f.asked[i].page) > 0 {
		return
	}
	s, size := f.asked[i], 0
	s.ask.Before = m.Next
	for _, message := range f.forInboxes(m.Messages) {
		// Another section's mail is left to that section, or a liar could keep its run waiting for a false end.
		own := s.prefix.Contains(message.Stream.Owner(mail.Outbox)) && !s.uncertified[message.Stream]
		if own && size < delivery.PieceBytes && f.runs.lacks(message.Stream, message.Number()) {
			message.Payload = slices.Clone(message.Payload) // or it would pin its whole frame
			s.page, size = append(s.page, message), size+stream.Size(&message)
			s.showedLoss, f.Env.Cause.Useful = true, true
		}
	}
	s.deadline = f.Env.Now.Add(refillWait)
	f.consume(s)
}

// forInboxes returns some messages as the inboxes would hold them, since a stream may have passed a gap before.
func (f *Refill) forInboxes(retained []mail.Message) (own []mail.Message) {
	for i, m := range retained {
		if !m.Stream.IsSequel() {
			name := f.Ledger.Sequels.For(m.Stream, m.Number())
			own = append(own, name.Renumber(retained[i:i+1])...)
		}
	}
	return own
}

// certified goes on with the page that awaits a checked certificate.
func (f *Refill) certified(a *mail.Attestation) {
	if first := f.runs.certified(a); !first {
		return
	}
	sender := a.Stream.Owner(mail.Outbox)
	i := slices.IndexFunc(f.asked, func(s *refillSource) bool { return s.prefix.Contains(sender) && len(s.page) > 0 })
	if i >= 0 {
		f.asked[i].deadline = f.Env.Now.Add(refillWait)
		f.consume(f.asked[i])
	}
}

// consume passes on those messages of a page that need not wait.
func (f *Refill) consume(s *refillSource) {
	s.page = slices.DeleteFunc(s.page, func(m mail.Message) bool { return !f.runs.add(&m) })
	if len(s.page) == 0 {
		f.endPage(s)
	}
}

// leaveOut goes on without the streams that have got no certificate, so that they hold up no other.
func (f *Refill) leaveOut(s *refillSource) {
	for i := range s.page {
		s.uncertified[s.page[i].Stream] = true
		f.runs.dropUncertified(s.page[i].Stream)
	}
	s.page = nil
	f.endPage(s)
}

// endPage sends a source to the back of the queue, so that a log without end keeps no place.
func (f *Refill) endPage(s *refillSource) {
	switch {
	case s.ask.Before > 0 && len(s.uncertified) < maxUncertified:
		f.queued = append(f.queued, s)
	case s.showedLoss:
		pause := max(2*s.pause, refillStep)
		f.resting = append(f.resting, &refillSource{prefix: s.prefix, pause: pause, deadline: f.Env.Now.Add(pause)})
	default:
		s.clean = true
		f.queued = append(f.queued, s.anew())
	}
	f.vacate(s)
}
