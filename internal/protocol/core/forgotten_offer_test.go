package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// forgetting is a section whose epochs last 20 s, with one member that is off for long.
type forgetting struct {
	*network
	stay []*node
	away *node
}

const forgettingEpoch = 20 * time.Second

func newForgetting(t *testing.T) forgetting {
	w := newAlteredNetwork(t, 0, func(config *genesis.Config) {
		const hour = forgettingEpoch
		p := &config.Params
		p.Renewal, p.Lifetime, p.Grace, p.Skew = hour, 6*hour, hour/2, hour/10
	})
	return forgetting{w, w.nodes[:seats-1], w.nodes[seats-1]}
}

func (f forgetting) dated(number int) writer {
	s := f.writer(0)
	s.stream.Nonce = mail.Dated([8]byte{6: byte(number >> 8), 7: byte(number)}, mail.EpochAt(f.Network, f.now))
	return s
}

// send delivers one message in each of so many streams.
func (f forgetting) send(streams int) (all []writer) {
	for i := range streams {
		s := f.dated(i + 1)
		id := f.call(f.stay[0], call.Send{Messages: s.write(1, 1)})
		if f.run(100 * time.Millisecond); f.outcome(id) != nil {
			f.Fatal(f.outcome(id))
		}
		all = append(all, s)
	}
	return all
}

// forget has some streams read, and then forgotten for want of room for inboxes.
func (f forgetting) forget(all []writer) {
	for _, s := range all {
		ack := mail.NewAck(f.Network, application("recipient", 3), s.stream, s.at)
		f.call(f.stay[0], call.Acknowledge{Acks: []mail.Ack{ack}})
		f.run(100 * time.Millisecond)
	}
	f.run(62 * forgettingEpoch)
	for range 4 * 20 {
		for _, n := range f.stay {
			for _, from := range f.stay {
				f.tell(n, from.Key, &peer.Short{Before: [2]mail.Epoch{mail.Inbox: mail.MaxEpoch}})
			}
		}
		f.run(forgettingEpoch / 4)
	}
	if !f.box(f.stay[0], mail.Inbox, &all[len(all)-1]).Empty() || f.seated() {
		f.Fatal("an inbox is not forgotten, or the member is not evicted")
	}
}

func (f forgetting) seated() bool { return f.status(f.stay[0]).Key.Roster.Has(f.away.Key) }

func (f forgetting) rejoin() {
	f.start(f.away)
	for end := f.now.Add(2 * time.Minute); !f.seated(); f.run(time.Second) {
		if f.now.After(end) {
			f.Fatalf("the member is %s", f.status(f.away).Stage)
		}
	}
}

// It has unread mail in more streams than its section asks about at once.
func TestAMemberThatWasOffWhileItsStreamsWereForgottenJoinsAgain(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes over a second")
	}
	f := newForgetting(t)
	all := f.send(2*delivery.MaxReclaims + 8)
	f.run(forgettingEpoch)
	stop([]*node{f.away})
	f.forget(all)
	f.rejoin()
}

// To its section an inbox that it has lost looks like one that it has forgotten.
func TestLostMailFromBehindTheHorizonComesBack(t *testing.T) {
	t.Parallel()
	f := newForgetting(t)
	f.run(10 * time.Second)
	stop(f.nodes)
	lost := f.dated(0)
	f.record([]*node{f.away}, &lost, lost.write(2, 1))
	receipt := stream.Update{Stream: lost.stream, Evidence: stream.Evidence{Attestation: f.attest(mail.Inbox, &lost)}}
	for _, n := range f.stay {
		_, _ = stream.Open(f.Network, n.store).Apply(&receipt, lost.at)
		f.start(n)
	}
	f.run(2 * forgettingEpoch)
	f.forget(f.send(1))
	if !stream.Open(f.Network, f.stay[0].store).Forgotten(mail.Inbox, lost.stream) {
		t.Fatal("the lost inbox is not absent from behind the horizon")
	}
	f.rejoin()
	if holders := f.recordedAt(f.stay, &lost); holders < len(f.stay) {
		t.Errorf("%d of the others hold the mail", holders)
	}
}
