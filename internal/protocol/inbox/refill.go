package inbox

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// refillSources sections are asked at once, and each has refillStep to answer before the next gets its turn.
	refillSources = 16
	refillStep    = 5 * time.Second
	// refillBytes bounds the messages that wait for a certificate. A stream waits for refillWait after its last.
	refillBytes = 16 << 20
	refillWait  = 5 * time.Minute
)

// Refill fetches the mail that a restored section has lost from its sources, which retain it for a while.
//
// Each member that knows of the restore asks one member of every other section, so a few that lie or lack the mail lose
// none. A message goes into its inbox only with a new certificate from its source.
type Refill struct {
	*delivery.Member
	reclaim func(mail.Stream, mail.Position)

	from    uint64 // the cursor from which mail may have been lost
	until   time.Time
	timer   env.Timer
	queued  []*refillSource
	asked   []*refillSource
	waiting map[mail.Stream]*refillRun
	order   []mail.Stream // of waiting
	bytes   int           // in waiting
}

// refillSource is a section that has yet to give all its pages.
type refillSource struct {
	prefix address.Prefix
	member chain.Contact
	ask    peer.AskRetained
	heard  bool // in this step
}

// refillRun is consecutive messages that follow an inbox's head.
type refillRun struct {
	messages []mail.Message
	grown    time.Time
}

func (r *refillRun) end(n *chain.Network) mail.Position {
	return r.messages[len(r.messages)-1].Position(n)
}

// Start begins, once in a run, at a node whose disk has been restored to some time.
func (f *Refill) Start(restoredTo time.Time) {
	if f.waiting != nil {
		return
	}
	f.waiting, f.queued = map[mail.Stream]*refillRun{}, []*refillSource{{}}
	f.from = stream.CursorAt(restoredTo.Add(-f.Env.Net.Params.Skew - time.Minute))
	f.until = f.Env.Now.Add(f.RetainedFor())
	f.step()
}

// step asks for the certificates that are lacking, and gives the places of silent sources to others.
func (f *Refill) step() {
	if f.Env.Now.After(f.until) || len(f.queued)+len(f.asked)+len(f.waiting) == 0 {
		f.queued, f.asked, f.order = nil, nil, nil
		clear(f.waiting)
		return
	}
	f.Env.Set(&f.timer, refillStep, f.step)
	if _, serving := f.Atlas.Serving(); !serving {
		return
	}
	for _, name := range slices.Clone(f.order) {
		if run := f.trim(name); run != nil {
			f.reclaim(name, run.end(f.Env.Net))
		}
	}
	f.order = slices.DeleteFunc(f.order, func(name mail.Stream) bool { return f.waiting[name] == nil })
	asked := f.asked
	f.asked = nil
	for _, s := range asked {
		if s.heard {
			s.heard, f.asked = false, append(f.asked, s)
		} else {
			f.queued = append(f.queued, &refillSource{prefix: s.prefix})
		}
	}
	f.askQueued()
}

// askQueued fills the free places. A prefix under which several sections are known stands for its halves.
func (f *Refill) askQueued() {
	for len(f.queued) > 0 && len(f.asked) < refillSources {
		s := f.queued[0]
		f.queued = f.queued[1:]
		if !f.Atlas.Own().Prefix.Covers(s.prefix) && !f.halve(s) {
			f.asked = append(f.asked, s)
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

func (f *Refill) located(s *refillSource) {
	if !slices.Contains(f.asked, s) || s.member != (chain.Contact{}) {
		return
	}
	if split := f.halve(s); split {
		f.finish(s)
		return
	}
	members, _ := f.Trust.Members(s.prefix.First())
	if member, ok := f.Env.Pick(members); ok {
		s.member = member
		f.askPage(s, f.from)
	}
}

func (f *Refill) askPage(s *refillSource, from uint64) {
	s.ask, s.heard = peer.AskRetained{ID: f.Env.Rand.Uint64(), Key: f.Atlas.Own().Ref, From: from}, true
	f.Env.Send(s.member, new(s.ask))
}

func (f *Refill) finish(s *refillSource) {
	f.asked = slices.DeleteFunc(f.asked, func(other *refillSource) bool { return other == s })
	f.askQueued()
}

// Page takes a source's answer. Without room it is dropped, and the source is asked again in its turn.
func (f *Refill) Page(from quorum.PublicKey, m *peer.Retained) {
	i := slices.IndexFunc(f.asked, func(s *refillSource) bool { return s.member.Key == from && s.ask.ID == m.ID })
	if i < 0 || f.bytes >= refillBytes {
		return
	}
	for i := range m.Messages {
		f.add(&m.Messages[i])
	}
	if s := f.asked[i]; m.Next > s.ask.From {
		f.askPage(s, m.Next)
	} else {
		f.finish(s)
	}
}

// add keeps a message that its sender has signed, if it is the next that its inbox lacks.
func (f *Refill) add(m *mail.Message) {
	run, end := f.waiting[m.Stream], f.Ledger.Get(mail.Inbox, m.Stream).Head
	if run != nil {
		end = run.end(f.Env.Net)
	}
	if m.After != end || m.Stream.IsSequel() || !f.Atlas.Own().Prefix.Contains(m.Stream.Recipient) {
		return
	}
	if _, err := f.Ledger.Signatures.Check(m); err != nil {
		f.Env.Reject("retained mail", err)
		return
	}
	if run == nil {
		run = new(refillRun)
		f.waiting[m.Stream], f.order = run, append(f.order, m.Stream)
	}
	m.Payload = slices.Clone(m.Payload) // or it would pin its whole frame
	run.messages, run.grown = append(run.messages, *m), f.Env.Now
	f.bytes += stream.Size(m)
	f.Env.Cause.Useful = true
}

// trim drops the messages of a stream that its inbox has, or all if they have waited too long. It returns the rest.
func (f *Refill) trim(name mail.Stream) *refillRun {
	run, head := f.waiting[name], f.Ledger.Get(mail.Inbox, name).Head.Number
	overdue := f.Env.Now.Sub(run.grown) > refillWait
	f.bytes -= delivery.SizeOf(run.messages)
	run.messages = slices.DeleteFunc(run.messages, func(m mail.Message) bool { return overdue || m.Number() <= head })
	f.bytes += delivery.SizeOf(run.messages)
	if len(run.messages) == 0 {
		delete(f.waiting, name)
		return nil
	}
	return run
}

// certified records the messages that a checked certificate covers, and gives them to the other members.
func (f *Refill) certified(a *mail.Attestation) {
	run, before := f.waiting[a.Stream], f.Ledger.Get(mail.Inbox, a.Stream).Head.Number
	if run == nil || a.Position.Number <= before || f.Serves(a.Stream.Recipient) != nil {
		return
	}
	if f.Space.TurnsAway() || f.Book.Throttle.Imposed() {
		return // the next step asks again
	}
	update := &stream.Update{Box: mail.Inbox, Stream: a.Stream, Messages: run.messages}
	update.Attestation = a
	if _, err := f.Ledger.Apply(update, a.Position); err == nil {
		f.Rounds.Ask(&round.Request{
			Box: mail.Inbox, Stream: a.Stream, After: before, Position: a.Position, Evidence: a,
			Everyone: true, Takeover: true, Done: func(*mail.Attestation, error) {},
		})
	}
}
