package core_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// closing is a section of four whose first leader is played by the test. Two members hold
// a message that the third, the victim, lacks. With the leader's vote it may have been certified.
type closing struct {
	*network
	key            chain.Trusted
	leader, victim *node
	holders        []*node
	item           peer.Item
	empty          quorum.Hash // the state without mail
	reports        map[*node]*peer.Report
	readies        []peer.Ready
}

func newClosing(t *testing.T) *closing { return closingIn(newNetwork(t, 0)) }

func closingIn(w *network) *closing {
	c := &closing{network: w, reports: map[*node]*peer.Report{}}
	status := c.status(c.nodes[0])
	c.key = chain.Trusted{Key: &status.Key, Ref: status.Ref}
	first := slices.IndexFunc(c.nodes, func(n *node) bool { return n.Key == c.key.Roster[c.ballots(n).Leader(0)] })
	c.leader, c.victim, c.holders = c.nodes[first], c.nodes[(first+1)%seats], []*node{c.nodes[(first+2)%seats], c.nodes[(first+3)%seats]}
	c.run(10 * time.Second)
	c.empty = c.reopen(c.victim).Table.Live().Root
	s := c.writer(0)
	c.item = peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1000)}, Position: s.at}
	for _, n := range c.holders {
		c.tell(n, c.leader.Key, &peer.Propose{Key: c.key.Ref, Items: []peer.Item{c.item}})
	}
	return c
}

func (c *closing) ballots(n *node) *agreement.Config {
	return &agreement.Config{Domain: c.Domain, Key: c.key.Ref.ID, Generation: c.key.Generation, Roster: c.key.Roster, Secret: n.secret}
}

func (c *closing) honest() []*node { return append([]*node{c.victim}, c.holders...) }

// request has the honest members ask to close, because the leader gives notice.
func (c *closing) request() {
	c.pass = func(*node, quorum.PublicKey, peer.Message) bool { return false }
	notice := &peer.Leave{Node: c.leader.Key}
	notice.Signature = c.Sign(c.leader.secret, notice.Digest(c.Network, c.leader.Address))
	for _, n := range c.honest() {
		c.readies = append(c.readies, *only[*peer.Ready](c.prepare(n, notice))[0])
	}
}

// prepare sends a member an empty snapshot, which all the others say that they are near, and returns its answers to the leader.
func (c *closing) prepare(n *node, first ...peer.Message) []peer.Message {
	answers, near := c.tell(n, c.leader.Key, append(first, &peer.Prepare{Key: c.key.Ref, Final: true})...), &peer.Level{Key: c.key.Ref, Stage: peer.Near}
	if len(only[*peer.Level](answers)) == 0 {
		return answers // it has not started, and the word of honest members would start it
	}
	for _, other := range c.honest() {
		if other != n {
			c.tell(n, other.Key, near)
		}
	}
	return append(answers, c.tell(n, c.leader.Key, near)...)
}

func (c *closing) seal() {
	c.request()
	for _, n := range c.honest() {
		c.reports[n] = only[*peer.Report](c.tell(n, c.leader.Key, &peer.Close{Key: c.key.Ref, Readies: c.readies}))[0]
	}
}

// reported returns a node's report, or the leader's signature in its seat if it is to say something else.
func (c *closing) reported(n *node, state quorum.Hash) successor.Reported {
	r := successor.Reported{Seat: c.key.Roster.Seat(n.Key), State: state}
	if report := c.reports[n]; report != nil && report.State.Root == state {
		r.Signature = report.Signature
	} else {
		r.Signature = c.Sign(c.leader.secret, peer.ReportDigest(c.Network, c.key.Ref.ID, state))
	}
	return r
}

// prevotes proposes a closing state to one member, serves it from a facade, and reports whether the member votes for it.
func (c *closing) prevotes(n *node, f *attack.Facade, p successor.Proposal) bool {
	p.Birth, p.Readies = chain.Millis(c.now), c.readies
	ballot := &peer.Ballot{Key: c.key.Ref, Message: agreement.Message{Value: wire.Encode(&p)}}
	ballot.Message.Step = agreement.Prevote
	ballot.Message.Prevote = c.ballots(c.leader).Vote(ballot.Message.Position, c.ballots(c.leader).Hash(ballot.Message.Value))
	for answers := c.tell(n, c.leader.Key, ballot); ; {
		if slices.ContainsFunc(only[*peer.Ballot](answers), func(b *peer.Ballot) bool { return b.Message.Prevote != nil }) {
			return true
		}
		fetches := only[*peer.Fetch](answers)
		if answers = nil; len(fetches) == 0 {
			return false
		}
		for _, fetch := range fetches {
			answers = append(answers, c.tell(n, c.leader.Key, f.Answer(fetch))...)
		}
	}
}

func renewal(state quorum.Hash, reports ...successor.Reported) successor.Proposal {
	return successor.Proposal{State: state, Roots: [2]quorum.Hash{state}, Reports: reports}
}

// showing returns a facade with the holders' box on it, and its root.
func (c *closing) showing(shown stream.Update) (*attack.Facade, quorum.Hash) {
	f := attack.NewFacade(c.victim.store)
	f.Add(&stream.Record{Summary: stream.Summary{Stream: c.item.Stream, Head: c.item.Position}}, shown)
	return f, f.Over(c.empty)
}

func TestALeaderCannotLeaveReportedMailOutOfTheClosingState(t *testing.T) {
	t.Parallel()
	for name, reports := range map[string]func(c *closing) []successor.Reported{
		"it shows no reports": func(*closing) []successor.Reported { return nil },
		"it shows the true ones": func(c *closing) []successor.Reported {
			return []successor.Reported{c.reported(c.leader, c.empty), c.reported(c.victim, c.empty), c.reported(c.holders[1], c.reports[c.holders[1]].State.Root)}
		},
		"it empties a holder's": func(c *closing) []successor.Reported {
			return []successor.Reported{c.reported(c.leader, c.empty), c.reported(c.victim, c.empty), c.reported(c.holders[1], c.empty)}
		},
		"it repeats one that is empty": func(c *closing) []successor.Reported {
			return []successor.Reported{c.reported(c.leader, c.empty), c.reported(c.victim, c.empty), c.reported(c.victim, c.empty)}
		},
	} {
		c := newClosing(t)
		c.seal()
		f, _ := c.showing(c.item.Update)
		if c.prevotes(c.holders[0], f, renewal(c.empty, reports(c)...)) {
			t.Errorf("%s, and a holder votes for a state without its mail", name)
		}
	}
}

func TestALeaderCannotSwapReportedMailForItsRival(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	c.seal()
	f, _ := c.showing(c.item.Update)
	cheat := c.writer(0)
	rival := stream.Update{Messages: cheat.write(2, 1)}
	f.Add(&stream.Record{Summary: stream.Summary{Stream: cheat.stream, Head: cheat.at}}, rival)
	state := f.Over(c.empty)
	reports := []successor.Reported{c.reported(c.leader, state), c.reported(c.victim, c.empty), c.reported(c.holders[1], c.reports[c.holders[1]].State.Root)}
	if !c.prevotes(c.victim, f, renewal(state, reports...)) || c.prevotes(c.holders[0], f, renewal(state, reports...)) {
		t.Error("only the member that holds neither should vote for the rival")
	}
}

// Mail at one member in four cannot have been certified if the other three have sealed without it.
func TestAMemberThatHoldsMoreVotesForAStateThatCoversAQuorumsReports(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	s := c.writer(1)
	extra := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
	c.tell(c.victim, c.leader.Key, &peer.Propose{Key: c.key.Ref, Items: []peer.Item{extra}})
	c.seal()
	f, state := c.showing(c.item.Update)
	if !c.prevotes(c.victim, f, renewal(state, c.reported(c.leader, state), c.reported(c.holders[0], state), c.reported(c.holders[1], state))) {
		t.Error("the member holds up the handover")
	}
}

func TestAMemberVotesOnlyForAStateThatItHoldsAndHasChecked(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(c *closing, f *attack.Facade, p *successor.Proposal){
		"nothing is wrong": func(*closing, *attack.Facade, *successor.Proposal) {},
		"a body is withheld": func(c *closing, f *attack.Facade, _ *successor.Proposal) {
			f.Add(&stream.Record{Summary: stream.Summary{Stream: c.item.Stream, Head: c.item.Position}}, stream.Update{})
		},
		"the link names another root": func(_ *closing, _ *attack.Facade, p *successor.Proposal) { p.Roots[0] = quorum.Hash{} },
		"the table is left out":       func(_ *closing, f *attack.Facade, p *successor.Proposal) { *p = renewal(f.Over(quorum.Hash{})) },
		"a key is listed on a third's word": func(c *closing, f *attack.Facade, p *successor.Proposal) {
			fake := chain.Key{Prefix: c.key.Prefix.Child(1), Birth: chain.Millis(c.now), Roster: c.key.Roster}
			f.List(c.listed(c.key.Ref, c.genesis.Secrets(c.key.Key)[:2], fake).Proof)
			*p = renewal(f.Over(c.empty))
		},
		"a receipt is claimed": func(c *closing, f *attack.Facade, p *successor.Proposal) {
			f.Add(&stream.Record{Summary: stream.Summary{Stream: c.item.Stream, Head: c.item.Position, Released: c.item.Position}}, stream.Update{})
			*p = renewal(f.Over(c.empty))
		},
		// A mark that is admitted to be in doubt needs no witnesses, so only the lack of evidence speaks against these two.
		"an unconfirmed receipt is claimed": func(c *closing, f *attack.Facade, p *successor.Proposal) {
			f.Add(&stream.Record{Summary: stream.Summary{Stream: c.item.Stream, Head: c.item.Position, Released: c.item.Position, Doubt: stream.Unconfirmed}}, stream.Update{})
			*p = renewal(f.Over(c.empty))
		},
		"hearsay has no certificate": func(c *closing, f *attack.Facade, p *successor.Proposal) {
			f.Add(&stream.Record{Summary: stream.Summary{Box: mail.Inbox, Stream: c.item.Stream, Head: c.item.Position, Unverified: true}}, c.item.Update)
			*p = renewal(f.Over(c.empty))
		},
		"a fork is claimed": func(c *closing, f *attack.Facade, p *successor.Proposal) {
			f.Add(&stream.Record{Summary: stream.Summary{Stream: c.item.Stream, Forked: true}}, stream.Update{})
			*p = renewal(f.Over(c.empty))
		},
		"an inbox has no certificate": func(c *closing, f *attack.Facade, p *successor.Proposal) {
			f.Add(&stream.Record{Summary: stream.Summary{Box: mail.Inbox, Stream: c.item.Stream, Head: c.item.Position}}, c.item.Update)
			*p = renewal(f.Over(c.empty))
		},
		"a stranger has acknowledged": func(c *closing, f *attack.Facade, p *successor.Proposal) {
			s := writer{stream: c.item.Stream, at: c.item.Position}
			summary := stream.Summary{Box: mail.Inbox, Stream: s.stream, Head: s.at, Released: s.at}
			ack := mail.NewAck(c.Network, c.leader.secret, s.stream, s.at)
			f.Add(&stream.Record{Summary: summary, Ack: &ack}, stream.Update{Evidence: stream.Evidence{Attestation: c.attest(mail.Outbox, &s)}})
			*p = renewal(f.Over(c.empty))
		},
	} {
		c := newClosing(t)
		c.seal()
		f, state := c.showing(c.item.Update)
		p := renewal(state)
		spoil(c, f, &p)
		if voted := c.prevotes(c.victim, f, p); voted != (name == "nothing is wrong") {
			t.Errorf("%s, and the member votes: %v", name, voted)
		}
	}
}

func TestAReportLeavesOnlyOnceTheSealIsOnDisk(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	c.request()
	reported := false
	for _, send := range c.turn(c.victim, core.Frame{From: c.leader.Key, Data: peer.Encode(&peer.Close{Key: c.key.Ref, Readies: c.readies})}).Sends {
		if messages, _ := peer.Decode(send.Data); slices.ContainsFunc(messages, is[*peer.Report]) {
			if reported = true; !send.Durable {
				t.Error("the report does not wait for the sync")
			}
		}
	}
	signs := func() bool {
		m := &peer.Propose{Key: c.key.Ref, Voters: 1<<seats - 1, Items: []peer.Item{c.item}}
		return len(only[*peer.Vote](c.tell(c.victim, c.leader.Key, m))) > 0
	}
	if !reported || signs() {
		t.Fatal("the member has not reported, or signs after it has")
	}
	c.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Ballot](m) }
	c.start(c.victim)
	if c.run(time.Second); c.status(c.victim).Stage != call.Sealed || signs() {
		t.Error("a restart undoes the seal")
	}
}

func TestOneMemberCannotSealASectionThatWantsNoHandover(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	own := peer.Ready{Node: c.leader.Key}
	own.Signature = c.Sign(c.leader.secret, own.Digest(c.Network, c.key.Ref.ID))
	answers := c.prepare(c.victim, &peer.Level{Key: c.key.Ref})
	answers = append(answers, c.tell(c.victim, c.leader.Key, &peer.Close{Key: c.key.Ref, Readies: []peer.Ready{own, own, own}})...)
	if len(only[*peer.Ready](answers)) > 0 || c.status(c.victim).Stage != call.Member {
		t.Error("the member asks to close, or has sealed")
	}
}

// Were they to forget, the sealed member and a silent one would leave the section without a quorum for an hour.
// It could pass the request on to them, unless it has restarted too.
func TestMembersThatAskedToCloseStillWantToAfterARestart(t *testing.T) {
	t.Parallel()
	// One that is unsure of its disk asks for a new key in any case, because of its qualms.
	intact := func(c *closing, n *node) { c.startWith(n, core.Config{Intact: true}) }
	for _, start := range []func(*closing, *node){(*closing).start, intact} {
		for _, restarted := range []func(*closing) []*node{func(c *closing) []*node { return c.holders }, (*closing).honest} {
			c := newClosing(t)
			c.request()
			c.tell(c.victim, c.leader.Key, &peer.Close{Key: c.key.Ref, Readies: c.readies})
			c.leader.machine, c.pass = nil, nil
			for _, n := range restarted(c) {
				start(c, n)
			}
			c.run(20 * time.Second)
			if status := c.status(c.victim); status.Stage != call.Member || status.Ref == c.key.Ref || status.Bytes < 1000 {
				t.Errorf("the member is %s of %v, with %d bytes", status.Stage, status.Ref, status.Bytes)
			}
		}
	}
}

// unfurnish leaves the victim to fetch the bodies that would come with the description of a tree.
func (c *closing) unfurnish(to quorum.PublicKey, m peer.Message) {
	if to != c.victim.Key {
		return
	}
	switch m := m.(type) {
	case *peer.Preview:
		m.State.Pieces = nil
	case *peer.Report:
		m.State.Pieces = nil
	}
}

func TestAMemberActivatesOnlyWithTheRootsBodies(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	c.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		if answer, ok := m.(*peer.Fetched); ok && to == c.victim.Key {
			answer.Pieces = nil
		}
		c.unfurnish(to, m)
		return !is[*peer.Propose](m)
	}
	c.turn(c.leader, core.Leave{})
	c.run(15 * time.Second)
	if status := c.status(c.victim); status.Stage != call.CatchingUp || status.Ref == c.key.Ref {
		t.Fatalf("the member is %s of %v, with %d bytes", status.Stage, status.Ref, status.Bytes)
	}
	if c.status(c.leader).Stage == call.Left {
		t.Error("the leaver has gone before a quorum has taken over")
	}
	c.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Propose](m) }
	c.run(10 * time.Second)
	if status := c.status(c.victim); status.Stage != call.Member || status.Bytes < 1000 {
		t.Errorf("free to fetch, the member is %s with %d bytes", status.Stage, status.Bytes)
	}
}

// whole reports whether a node could serve all of a tree's mail.
func (w *network) whole(n *node, root quorum.Hash) bool {
	ledger := stream.Open(w.Network, n.store)
	return ledger.Versions.Trees().Compare(quorum.Hash{}, root, stream.Range(address.Prefix{}), func(d merkle.Difference) bool {
		record, _ := stream.ParseRecord(d.Key, d.To)
		missing, err := ledger.Records.Lacks(record, record.Head, true)
		return err == nil && missing.Number == 0
	})
}

// A quorum of prevotes may be withheld for any time, and the state may then be decided with no hostile member to serve it.
func TestASealedMemberKeepsWhatItHasReportedOrPrevotedFor(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	c.seal()
	f, state := c.showing(c.item.Update)
	if !c.prevotes(c.victim, f, renewal(state)) {
		t.Fatal("the member does not vote")
	}
	receipted := c.item
	receipted.Messages, receipted.Attestation = nil, c.attest(mail.Inbox, &writer{stream: c.item.Stream, at: c.item.Position})
	for _, n := range c.honest() {
		c.tell(n, c.leader.Key, &peer.Propose{Key: c.key.Ref, Items: []peer.Item{receipted}})
		if stream.Open(c.Network, n.store).Get(mail.Outbox, c.item.Stream).Released != c.item.Position {
			t.Fatal("the message has not been released, so the test would prove nothing")
		}
	}
	c.run(11 * time.Minute)
	for _, n := range c.honest() {
		if !c.whole(n, state) {
			t.Errorf("%s has lost part of the state", n.Endpoint)
		}
	}
}

func TestTheRootOfAKeyStaysWholeForMembersThatComeLate(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	c.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Propose](m) }
	c.turn(c.leader, core.Leave{})
	c.run(15 * time.Second)
	before := c.status(c.victim)
	c.pass = nil
	c.run(11 * time.Minute)
	if c.status(c.victim).Ref != before.Ref || stream.Open(c.Network, c.victim.store).Get(mail.Outbox, c.item.Stream).Held() > 0 {
		t.Fatal("the message was not delivered under one key, so the test would prove nothing")
	}
	if before.Key.Root == c.key.Root || !c.whole(c.victim, before.Key.Root) {
		t.Error("the root is not whole")
	}
}

// Nobody can copy from the victim for three handovers, by when the table no longer leads to the key of its evidence.
func TestWhatANewKeyWouldNotAdmitIsRolledBack(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	victim, s := w.nodes[1], w.writer(0)
	item := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
	item.Attestation = w.attest(mail.Outbox, &s)
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if report, ok := m.(*peer.Report); ok && from == victim {
			report.State.Pieces = nil
		}
		if preview, ok := m.(*peer.Preview); ok && from == victim {
			preview.State.Pieces = nil
		}
		return from != victim || !is[*peer.Fetched](m) && !is[*peer.Resend](m)
	}
	w.tell(victim, w.nodes[0].Key, &peer.Propose{Key: w.status(victim).Ref, Items: []peer.Item{item}})
	if w.status(victim).Held == 0 && w.status(victim).Bytes == 0 {
		t.Fatal("the member has not taken the message, so the test would prove nothing")
	}
	w.run(3*w.Params.Renewal + 10*time.Minute)
	if e := stream.Open(w.Network, victim.store).Get(mail.Inbox, s.stream); e.Head.Number > 0 {
		t.Error("the member still holds the message")
	}
	before := w.status(victim).Ref
	w.pass, w.nodes[3].machine = nil, nil
	w.run(3 * time.Minute)
	w.mustGoOn(w.nodes[:3], before.Generation)
}

func TestAMemberWithAnOldDiskSignsNothingUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	victim, s := w.nodes[1], w.writer(1)
	victim.machine = nil
	w.call(w.nodes[0], call.Send{Messages: s.write(1, 1000)})
	w.run(5 * time.Second)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Fetched](m) }
	w.start(victim)
	if w.run(5 * time.Second); w.signs(victim) {
		t.Error("the member signs without the section's mail")
	}
	w.pass = nil
	if w.run(10 * time.Second); w.status(victim).Bytes < 1000 || !w.signs(victim) {
		t.Error("the member has not caught up")
	}
}

// The member has a receipt that the next key does not admit, so the handover rolls back the whole outbox (seed 7142).
func TestAMessageThatAHandoverRollsBackIsNotCalledAConflict(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	n, s := w.nodes[1], w.writer(0)
	s.write(1, 1)
	receipted := &stream.Record{Summary: stream.Summary{Stream: s.stream, Head: s.at, Released: s.at}}
	stream.Open(w.Network, n.store).Set(receipted.Slot(), receipted)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Propose](m) }
	w.start(n)
	w.run(10 * time.Second)
	id := w.call(n, call.Send{Messages: s.write(1, 1)})
	w.turn(w.nodes[3], core.Leave{})
	if w.run(20 * time.Second); !errors.Is(w.outcome(id), mail.ErrGap) {
		t.Errorf("the sender is told %v", w.outcome(id))
	}
}

// As above, but it is an inbox, which may well grow again (seed 8865).
func TestAReadEndsWhenAHandoverRollsItsMailBack(t *testing.T) {
	t.Parallel()
	rollBackUnderAReader(t, false)
}

// The inbox then holds nothing, but the member would serve the message again once that was recorded again.
func TestAReadEndsWhenAHandoverRollsBackMailThatItHasAcknowledged(t *testing.T) {
	t.Parallel()
	rollBackUnderAReader(t, true)
}

func rollBackUnderAReader(t *testing.T, acknowledged bool) {
	t.Helper()
	w := newNetwork(t, 0)
	n, s := w.nodes[1], w.writer(0)
	messages := s.write(1, 1)
	unproved := &stream.Record{Summary: stream.Summary{Box: mail.Inbox, Stream: s.stream, Head: s.at}}
	ledger := stream.Open(w.Network, n.store)
	ledger.Stage(unproved, s.at, messages)
	ledger.Set(unproved.Slot(), unproved)
	w.start(n)
	w.run(10 * time.Second)
	id := w.call(n, call.Read{Pass: mail.NewPass(w.Network, application("recipient", 3), n.Key, w.now)})
	if acknowledged {
		w.call(n, call.Acknowledge{Acks: []mail.Ack{mail.NewAck(w.Network, application("recipient", 3), s.stream, s.at)}})
	}
	w.turn(w.nodes[3], core.Leave{})
	w.run(15 * time.Second)
	if err := w.outcome(id); err == nil || !strings.Contains(err.Error(), "rolled back") {
		t.Errorf("the reader is told %v", err)
	}
}
