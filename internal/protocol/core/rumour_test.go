package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Two members hold the fifth message of a stream, and the third has its receipt and the sixth. After an outage the leader poses as a
// witness to that receipt, so that the two might take it as unverified, which is owed to nobody. Then it proposes the stream's first message alone.
func TestALeaderCannotTakeAStreamBackByTurningItIntoHearsay(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	stop(c.nodes)
	l := &lapse{network: c.network, writer: c.writer(1), positions: []mail.Position{{}}}
	for range 6 {
		l.messages = append(l.messages, l.write(1, 1)...)
		l.positions = append(l.positions, l.at)
	}
	behind, ahead := []*node{c.victim, c.holders[0]}, c.holders[1]
	l.hold(behind, 5, l.positions[4])
	l.hold([]*node{ahead}, 6, l.positions[5])
	c.run(7 * time.Hour)
	l.at = l.positions[5]
	pose, back := attack.NewFacade(kv.NewMemory()), c.now
	long := stream.Summary{Stream: l.stream, Released: l.at, Head: mail.Position{Number: 5 + stream.MaxRun}}
	pose.Add(&stream.Record{Summary: long}, stream.Update{Evidence: stream.Evidence{Attestation: c.attest(mail.Inbox, &l.writer)}})
	c.pass = func(from *node, to quorum.PublicKey, message peer.Message) bool {
		switch m := message.(type) {
		case *peer.Compare:
			if to == c.leader.Key {
				c.send(to, from.Key, &peer.Contents{Session: m.Session, Root: pose.Over(quorum.Hash{})})
			}
		case *peer.Fetch:
			if to == c.leader.Key {
				c.send(to, from.Key, pose.Answer(m))
			}
		case *peer.Contents:
			return from == ahead && c.now.After(back) || c.now.Sub(back) > 1500*time.Millisecond || to == ahead.Key
		}
		return true
	}
	for _, n := range c.honest() {
		c.start(n)
	}
	c.run(4 * time.Second)
	c.seal()
	f := attack.NewFacade(c.victim.store)
	f.Add(&stream.Record{Summary: stream.Summary{Stream: l.stream, Head: l.positions[1]}}, stream.Update{Messages: l.messages[:1]})
	state := f.Over(c.reports[c.victim].State.Root)
	p := renewal(state, c.reported(c.leader, state))
	for _, n := range behind {
		p.Reports = append(p.Reports, c.reported(n, c.reports[n].State.Root))
	}
	slices.SortFunc(p.Reports, func(a, b successor.Reported) int { return a.Seat - b.Seat })
	if c.prevotes(c.victim, f, p) {
		t.Error("a member votes for a state that has forgotten four messages with receipts")
	}
}
