package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// member is a node that has no part above this package.
type member struct {
	atlastest.Node
	ledger *stream.Ledger
	repair *repair.Repair
}

// section returns the seven members of a network's only section, which have adopted its root.
func section(t *testing.T) (members []member) {
	for _, n := range atlastest.Nodes(t, 0, 7) {
		ledger, limits := stream.Open(n.Net, n.Store), space.Limits{Disk: 1 << 30, Mailbox: 1 << 20}
		book, accounts := allowance.New(n.Self.Key, limits.Waiting()), space.Open(ledger, limits)
		r := repair.New(n.Env, n.Atlas, trust.New(n.Env, n.Atlas, nil, nil, nil), ledger, book, accounts)
		r.Condition = func(quorum.PublicKey) (peer.Condition, *peer.Mark) { return peer.Condition{}, nil }
		r.Successor = func(quorum.PublicKey) bool { return false }
		r.Rebase(n.Atlas.Own().Ref)
		members = append(members, member{n, ledger, r})
	}
	return members
}

// exchange lets some members talk for a while. All other nodes are silent.
func exchange(t *testing.T, d time.Duration, members ...member) {
	const step = 50 * time.Millisecond
	for range d / step {
		for _, from := range members {
			from.Now = from.Now.Add(step)
			from.repair.Flush()
			for _, s := range from.Flush(t) {
				if i := slices.IndexFunc(members, func(m member) bool { return m.Self.Key == s.To }); i >= 0 {
					members[i].take(from.Self.Key, s.Message)
				}
			}
		}
	}
}

func (m member) take(from quorum.PublicKey, message peer.Message) {
	switch message := message.(type) {
	case *peer.Compare:
		m.repair.Compare(from, message)
	case *peer.Contents:
		m.repair.Surveys.Contents(from, message)
	case *peer.Fetch:
		m.repair.Fetch(from, message)
	case *peer.Fetched:
		m.repair.Copies.Fetched(from, message)
	}
}

// put gives a member's box the one message of a new stream, without evidence.
func (m member) put(box mail.Box, name byte) mail.Stream {
	sender := quorum.NewSecret([32]byte{name})
	record := &stream.Record{Summary: stream.Summary{Box: box, Stream: mail.Stream{Sender: sender.Public()}}}
	var message mail.Message
	message, record.Head = mail.NewMessage(m.Net, sender, record.Stream, mail.Position{}, []byte("hello"))
	m.ledger.Stage(record, record.Head, []mail.Message{message})
	m.ledger.Set(record.Slot(), record)
	return record.Stream
}

// has reports whether a member can read that message.
func (m member) has(box mail.Box, name mail.Stream) bool {
	return len(m.ledger.First(m.ledger.Get(box, name), 0, 1, 1)) == 1
}

func (m member) state(t *testing.T) quorum.Hash {
	root, err := m.repair.States.Commit(address.Prefix{})
	if err != nil {
		t.Fatal(err)
	}
	return root
}

func (m member) startCopy(t *testing.T, purpose repair.Purpose, source member) *repair.Copy {
	return m.repair.Copies.Start(&repair.Copy{
		Purpose: purpose, From: m.state(t), Root: source.state(t), Sources: []chain.Contact{source.Self},
	})
}

// A sender's signature is evidence enough for an outbox. An inbox needs a certificate, unless a link names the tree.
func TestWhatACopyDoesWithARecordThatHasNoEvidence(t *testing.T) {
	for name, want := range map[string]struct {
		purpose                repair.Purpose
		complete, whole, taken bool
	}{
		"anti-entropy skips it": {purpose: repair.AntiEntropy, complete: true},
		"catching up fails":     {purpose: repair.CatchUp},
		"a report fails":        {purpose: repair.Report},
		"a proposal fails":      {purpose: repair.Proposal},
		"a root needs none":     {repair.Adopt, true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			members := section(t)
			copier, source := members[0], members[1]
			signed, uncertified := source.put(mail.Outbox, 1), source.put(mail.Inbox, 2)
			c := copier.startCopy(t, want.purpose, source)
			exchange(t, 5*time.Second, copier, source)
			taken := copier.has(mail.Inbox, uncertified)
			if c.Running() || c.Complete() != want.complete || c.Whole() != want.whole || taken != want.taken {
				t.Errorf("running %v, complete %v, whole %v, taken %v", c.Running(), c.Complete(), c.Whole(), taken)
			}
			if want.complete && !copier.has(mail.Outbox, signed) {
				t.Error("the good record is missing")
			}
		})
	}
}

func TestASurveyEndsOnlyWithEnoughMembersAndHasAllTheirMail(t *testing.T) {
	members := section(t)
	streams := []mail.Stream{members[1].put(mail.Outbox, 1), members[3].put(mail.Outbox, 3)}
	survey := members[0].repair.Surveys.CatchUp(3, true, nil)
	exchange(t, 10*time.Second, members[:3]...)
	if survey.Complete() || survey.Copied() != 2 {
		t.Fatalf("with two others up it has copied %d, and is complete: %v", survey.Copied(), survey.Complete())
	}
	exchange(t, 10*time.Second, members[:4]...)
	for i, name := range streams {
		if has := members[0].has(mail.Outbox, name); !survey.Complete() || !has {
			t.Errorf("complete %v, has stream %d: %v", survey.Complete(), i, has)
		}
	}
}

func TestALargeBodyKeepsNoOtherFromGoingWithATree(t *testing.T) {
	m := section(t)[0]
	sender := quorum.NewSecret([32]byte{1})
	record := &stream.Record{Summary: stream.Summary{Stream: mail.Stream{Sender: sender.Public()}}}
	var large mail.Message
	large, record.Head = mail.NewMessage(m.Net, sender, record.Stream, mail.Position{}, make([]byte, mail.MaxPayload))
	m.ledger.Stage(record, record.Head, []mail.Message{large})
	m.ledger.Set(record.Slot(), record)
	small := stream.SlotOf(mail.Outbox, m.put(mail.Outbox, 2))
	root, err := m.repair.States.Commit(address.Prefix{})
	pieces := m.repair.States.Furnish(root, m.Atlas.Own().Root).Pieces
	if err != nil || len(pieces) != 2 {
		t.Fatalf("%d pieces, %v", len(pieces), err)
	}
	for _, piece := range pieces {
		if hasBody := len(piece.Messages) > 0; hasBody != (piece.Slot == small) {
			t.Errorf("box %x comes with %d messages", piece.Slot, len(piece.Messages))
		}
	}
}

func TestANewRootStopsEveryCopy(t *testing.T) {
	members := section(t)
	copier, source := members[0], members[1]
	name := source.put(mail.Outbox, 1)
	c := copier.startCopy(t, repair.CatchUp, source)
	copier.repair.Rebase(copier.Atlas.Own().Ref)
	exchange(t, 5*time.Second, copier, source)
	if !c.Failed() || copier.has(mail.Outbox, name) {
		t.Error("the copy has gone on")
	}
}

func TestAStrangerCanFetchNothing(t *testing.T) {
	members := section(t)
	source := members[1]
	box := source.ledger.Get(mail.Outbox, source.put(mail.Outbox, 1))
	fetch := &peer.Fetch{Nodes: []quorum.Hash{source.state(t)}, Boxes: []peer.Want{{Slot: box.Slot(), End: box.Head}}}
	for asker, want := range map[quorum.PublicKey]int{members[0].Self.Key: 2, {9}: 0} {
		source.repair.Fetch(asker, fetch)
		answer := source.Flush(t)[0].Message.(*peer.Fetched)
		if got := len(answer.Nodes) + len(answer.Pieces); got != want {
			t.Errorf("%v got %d things, want %d", asker, got, want)
		}
	}
}

func TestAMemberThatIsBackIsAnsweredOnlyOnceTheTokenInUseIsRetired(t *testing.T) {
	members := section(t)
	back, voter := members[0], members[1]
	token := voter.repair.Fence.UseToken()
	survey := back.repair.Surveys.CatchUp(1, true, nil)
	exchange(t, voter.Timeout()/2, back, voter)
	if survey.Complete() || !voter.repair.Fence.Honours(token) {
		t.Errorf("within the grace: answered %v, honours it %v", survey.Complete(), voter.repair.Fence.Honours(token))
	}
	exchange(t, voter.Timeout(), back, voter)
	if !survey.Complete() || voter.repair.Fence.Honours(token) {
		t.Errorf("after the grace: answered %v, honours it %v", survey.Complete(), voter.repair.Fence.Honours(token))
	}
}

// Nobody could copy a report whose head has no certificate, so the key could never be closed.
func TestDisownedMailGoesOnlyOnceTheMailBeforeItIsCertifiedAgain(t *testing.T) {
	m, sender := section(t)[0], quorum.NewSecret([32]byte{1})
	name := mail.Stream{Sender: sender.Public()}
	first, genuine := mail.NewMessage(m.Net, sender, name, mail.Position{}, nil)
	second, forged := mail.NewMessage(m.Net, sender, name, genuine, nil)
	record := &stream.Record{Summary: stream.Summary{Box: mail.Inbox, Stream: name, Head: forged, Unverified: true}}
	m.ledger.Stage(record, forged, []mail.Message{second, first})
	m.ledger.Set(record.Slot(), record)
	var asked mail.Position
	m.repair.Question = func(_ mail.Stream, at mail.Position) { asked = at }

	m.repair.Quarantine.Disowned(name, forged, genuine.Number)
	if head := m.ledger.Get(mail.Inbox, name).Head; head != forged || asked != genuine {
		t.Fatalf("without a certificate the head is %d, and it has asked about %d", head.Number, asked.Number)
	}
	claim := mail.Claim{Box: mail.Outbox, Stream: name, Position: genuine}
	m.repair.Orphans.Reclaimed(&mail.Attestation{Claim: claim, Key: m.Atlas.Own().Ref})
	if box := m.ledger.Get(mail.Inbox, name); box.Head != genuine || box.Unverified {
		t.Errorf("with a certificate the head is %d, and unverified: %v", box.Head.Number, box.Unverified)
	}
}
