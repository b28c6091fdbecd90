package closing_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/closing"
	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// source is a member that has a delivered outbox and an undelivered one, both of the same age.
type source struct {
	*deliverytest.Node
	closing           *closing.Closing
	section           deliverytest.Section
	finished, pending mail.Stream
}

func newSource(t *testing.T, age mail.Epoch) *source {
	section, far := deliverytest.Sections(t, 7)
	n, bob := section[0], far.Identity("bob")
	finished := section.Write(section.Identity("alice"), bob, "delivered")
	pending := section.Write(section.Identity("carol"), bob, "on its way")
	n.Store(mail.Outbox, finished)
	n.Store(mail.Outbox, pending)
	release := &stream.Update{Box: mail.Outbox, Stream: finished.Stream}
	release.Attestation = far.Attest(mail.Claim{Box: mail.Inbox, Stream: finished.Stream, Position: finished.Head})
	if _, err := n.Ledger.Apply(release, finished.Head); err != nil {
		t.Fatal(err)
	}
	// An earlier founding makes the present a later epoch, while the section's key stays live.
	net := n.Env.Net
	net.Founded = net.Founded.Add(-(finished.Epoch() + age).Start(net).Sub(n.Env.Now))
	return &source{n, closing.New(n.Member), section, finished.Stream, pending.Stream}
}

// short has so many other members say that they have no room, and need every stream to go.
func (s *source) short(members int) {
	all := [2]mail.Epoch{mail.MaxEpoch, mail.MaxEpoch}
	for _, member := range s.section[1 : 1+members] {
		s.closing.Short(member.Key, &peer.Short{Before: all, Refusing: true})
	}
	s.Run(time.Second)
}

func (s *source) due(name mail.Stream) bool {
	return s.Ledger.Get(mail.Outbox, name).Ends == stream.Due
}

func TestOnlyOldFinishedOutboxesGoAndOnlyIfOverAThirdAreShort(t *testing.T) {
	const kept = mail.WritableEpochs + mail.KeptEpochs
	for name, c := range map[string]struct {
		age   mail.Epoch
		short int
		goes  bool
	}{
		"old":           {kept + 1, 3, true},
		"too few short": {kept + 1, 2, false},
		"young":         {kept - 1, 6, false},
	} {
		s := newSource(t, c.age)
		s.short(c.short)
		if finished, pending := s.due(s.finished), s.due(s.pending); finished != c.goes || pending {
			t.Errorf("%s: due is %v for the finished outbox, and %v for the other", name, finished, pending)
		}
	}
}

func TestAMemberWithRoomRefusesMailOnceTooFewOthersHaveAny(t *testing.T) {
	for short, refuses := range map[int]bool{2: false, 3: true} {
		s := newSource(t, 1)
		s.short(short)
		if refusal := s.closing.Room().Refusal; (refusal != "") != refuses {
			t.Errorf("with %d of 7 short, the refusal is %q", short, refusal)
		}
	}
}

func TestAMemberTellsOfItsShortageAndOnceOfItsEnd(t *testing.T) {
	s := newSource(t, 1)
	for tick, c := range []struct{ full, tells bool }{{false, false}, {true, true}, {false, true}, {false, false}} {
		s.Space.DiskFull = c.full
		s.closing.Tick()
		told := atlastest.All[*peer.Short](s.Run(2 * env.Unhurried))
		if (len(told) > 0) != c.tells || c.tells && told[0].Refusing != c.full {
			t.Errorf("at tick %d the member said %v", tick, told)
		}
	}
}

func TestARestartEndsOnlyTheRefusalsFromBeforeIt(t *testing.T) {
	for question, refuses := range map[peer.Compare]bool{
		{}: true, {Back: true}: false, {Back: true, Waited: time.Minute}: true,
	} {
		s := newSource(t, 1)
		s.short(3)
		s.closing.Compare(s.section[1].Key, &question)
		if refusal := s.closing.Room().Refusal; (refusal != "") != refuses {
			t.Errorf("after %+v the refusal is %q", question, refusal)
		}
	}
}
