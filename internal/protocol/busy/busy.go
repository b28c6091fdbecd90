// Package busy makes a section's signed word that it is busy, and gives it to the clients that wait.
//
// A client cannot believe one member that says to wait, so without the word it calls more than a third. With the word
// one call is enough. The word only saves work: if it cannot be had, as among members whose clocks disagree, mail goes
// as it would otherwise.
//
// A member signs once and checks once in a period, and sends nothing while it has time to spare. There is no timer.
package busy

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// leastLeft is how much of its life a word must have left to be worth giving to a client.
const leastLeft = mail.BusyPeriod / 2

// Witness is one member's part in making the word.
type Witness struct {
	member *delivery.Member
	word   *mail.Busy // the latest, which has been checked
	voted  subject    // what this member last signed
	// The votes that others have sent for the periods before, at and after the present one, each at its number modulo 3.
	ballots [3]ballot
}

// subject is what a vote is about.
type subject struct {
	key    chain.Ref
	period int64
}

// ballot gathers the votes on one subject.
type ballot struct {
	subject
	heard quorum.Seats // a member has one vote, so it can spoil only one check
	tally *quorum.Tally
}

// New returns a Witness that holds no word.
func New(member *delivery.Member) *Witness { return &Witness{member: member} }

func periodOf(t time.Time) int64 { return t.UnixMilli() / mail.BusyPeriod.Milliseconds() }

func startOf(period int64) time.Time {
	return time.UnixMilli(period * mail.BusyPeriod.Milliseconds()).UTC()
}

// Word returns the word to give to clients, or nil.
func (w *Witness) Word() *mail.Busy {
	if w.word == nil || w.word.Left(w.member.Env.Now) < leastLeft || !w.member.Atlas.Seated() {
		return nil
	}
	return w.word
}

// holds reports whether the member has a word under the present key, for some period or a later one.
func (w *Witness) holds(period int64) bool {
	return w.word != nil && w.word.Key == w.member.Atlas.Own().Ref && periodOf(w.word.Period) >= period
}

// wants reports whether a word would be news, and of about the present time.
func (w *Witness) wants(key chain.Ref, start time.Time) bool {
	period, now := periodOf(start), periodOf(w.member.Env.Now)
	return key == w.member.Atlas.Own().Ref && max(period-now, now-period) <= 1 && !w.holds(period)
}

// Attest has the member sign that it is loaded, unless it has done so in this period or need not.
func (w *Witness) Attest() {
	e, own := w.member.Env, w.member.Atlas.Own()
	s := subject{own.Ref, periodOf(e.Now)}
	if s == w.voted || w.holds(s.period) || !w.member.Atlas.Seated() {
		return
	}
	w.voted = s
	vote := &peer.BusyVote{Key: s.key, Period: startOf(s.period)}
	vote.Signature = e.Sign(mail.BusyDigest(e.Net, vote.Key, vote.Period))
	gatherers := quorum.Roster{w.member.Leaders.Leader().Key}
	if !w.holds(s.period - 1) { // the leader may be hostile or starved, or the members may disagree on who leads
		gatherers = append(gatherers, own.Roster[s.period%int64(len(own.Roster))])
	}
	w.send(slices.DeleteFunc(slices.Clone(own.Members), func(n chain.Node) bool { return !gatherers.Has(n.Key) }), vote)
	if gatherers.Has(e.Self.Key) {
		w.Vote(e.Self.Key, vote)
	}
}

// send lets a renewal ride with other traffic. A first word cannot wait, since clients are multiplying their calls.
func (w *Witness) send(to []chain.Node, m peer.Message) {
	if e := w.member.Env; w.holds(periodOf(e.Now) - 1) {
		e.Mention(to, m)
	} else {
		e.SendAll(to, m)
	}
}

// Vote takes a member's signature, and gives the word to all members once more than a third have signed.
func (w *Witness) Vote(from quorum.PublicKey, m *peer.BusyVote) {
	e, own := w.member.Env, w.member.Atlas.Own()
	seat := own.Roster.Seat(from)
	if seat < 0 || !w.wants(m.Key, m.Period) {
		return
	}
	s := subject{m.Key, periodOf(m.Period)}
	b := &w.ballots[s.period%int64(len(w.ballots))]
	if b.subject != s {
		*b = ballot{subject: s, tally: e.Net.NewTally(own.Roster, mail.BusyDigest(e.Net, s.key, startOf(s.period)))}
	}
	if b.heard.Has(seat) {
		return
	}
	b.heard = b.heard.With(seat)
	b.tally.Add(from, m.Signature)
	if certificate, ok := b.tally.Certificate(own.Roster.Witnesses()); ok {
		word := &peer.Busy{Busy: mail.Busy{Key: s.key, Period: startOf(s.period), Certificate: certificate}}
		w.send(own.Members, word)
		w.word = &word.Busy
	}
}

// Busy takes the word from the member that has gathered it.
func (w *Witness) Busy(from quorum.PublicKey, m *peer.Busy) {
	if !w.member.IsPeer(from) || !w.wants(m.Key, m.Period) {
		return
	}
	if err := m.Verify(w.member.Env.Net, w.member.Atlas.Own().Roster); err != nil {
		w.member.Env.Reject("busy", err)
		return
	}
	w.word = &m.Busy
}
