package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/core"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// reviveWithout ends an outage of seven hours, at which the far section makes its root without a holder's report.
func (w *network) reviveWithout(holder *node, evicted bool) {
	w.run(7 * time.Hour)
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return unheard(holder)(from, to, m) && (to != holder.Key || !is[*peer.Recertified](m))
	}
	for _, n := range w.nodes {
		w.start(n)
	}
	w.run(2 * time.Minute)
	if w.reviveAll(); evicted {
		holder.machine = nil
	}
}

// The holder has a further message, which the source has certified and still holds, and which cannot be delivered across the gap.
func TestMailComesBackAlthoughItsHolderHasMoreThatHadNoReceipt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ evicted, forked bool }{"it stays": {}, "it is evicted": {evicted: true}, "it is evicted, and the sender has forked": {true, true}, "it stays, and the sender has forked": {forked: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			home, far := w.nodes[:seats], w.nodes[seats:]
			w.run(10 * time.Second)
			stop(w.nodes)
			s := w.heldByOne(home, far[0])
			receipted, rival := s, s
			more := s.write(1, 1)
			w.record(far[:1], &s, more)
			update := stream.Update{Stream: s.stream, Messages: more}
			for _, n := range home {
				_, _ = stream.Open(w.Network, n.store).Apply(&update, mail.Position{})
			}
			if fork := (stream.Evidence{Rivals: mail.Headers(more[0], rival.write(1, 2)[0])}); c.forked {
				for _, n := range home {
					_, _ = stream.Open(w.Network, n.store).Apply(&stream.Update{Stream: s.stream, Evidence: fork}, mail.Position{})
				}
			}
			w.reviveWithout(far[0], c.evicted)
			w.run(5 * time.Minute)
			if w.pass = nil; c.evicted {
				w.startUnder(far[0], s.stream.Owner(mail.Outbox).Prefix(1))
			}
			w.run(20 * time.Minute)
			if c.forked {
				s = receipted
			}
			var err error
			if count, stage := w.recordedAt(far[1:], &s), w.status(far[0]).Stage; count < seats-1 || stage != call.Member {
				err = fmt.Errorf("%d members hold the mail, and its holder is %v", count, stage)
			}
			if c.forked && c.evicted {
				knownbug.Expect(t, "BK7", "^3 members hold the mail, and its holder is knocking", err)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
}

// Its operator has the holder leave before the source has answered.
func TestAMemberThatLeavesHandsOnMailThatTheRootLacks(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	home, far := w.nodes[:seats], w.nodes[seats:]
	w.run(10 * time.Second)
	stop(w.nodes)
	s := w.heldByOne(home, far[0])
	w.reviveWithout(far[0], false)
	if count := w.recordedAt(far[1:], &s); count > 0 {
		t.Fatalf("%d others have the mail already", count)
	}
	w.pass = losing[*peer.Recertified]
	w.turn(far[0], core.Leave{})
	w.run(time.Minute)
	w.pass = nil
	if w.run(10 * time.Minute); w.recordedAt(far[1:], &s) < seats-1 || w.status(far[0]).Stage != call.Left {
		t.Errorf("the holder is %v, and %d members hold the mail", w.status(far[0]).Stage, w.recordedAt(far[1:], &s))
	}
}

// A founder that is only a reserve holds the first root and follows the mail, but no section takes the offer of one that never sat.
func TestAFoundingReserveThatIsEvictedWithMailJoinsAgain(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, chain.DefaultParams().MaxSeats+1)
	i := slices.IndexFunc(w.nodes, func(n *node) bool { return w.status(n).Stage == call.Reserve })
	reserve, s := w.nodes[i:i+1], w.writer(0)
	stop(reserve)
	w.record(reserve, &s, s.write(1, 1))
	before := w.status(w.nodes[0]).Ref
	w.turn(w.nodes[1], core.Leave{})
	for w.run(time.Minute); w.status(w.nodes[0]).Ref == before || w.status(w.nodes[0]).Key.Roster.Has(reserve[0].Key); {
		w.run(10 * time.Second)
	}
	w.start(reserve[0])
	if w.run(time.Minute); len(w.status(reserve[0]).Awaited) > 0 {
		t.Errorf("it is %v, and waits for members that ignore it", w.status(reserve[0]).Stage)
	}
}

// The holder's section merges before the source has answered, and there is no seat for the holder. Nobody copies from a reserve.
func TestAMemberThatBecomesAReserveHandsOnMailThatTheRootLacks(t *testing.T) {
	t.Parallel()
	for h := range 4 {
	t.Run(fmt.Sprint(h), func(t *testing.T) {
	w := newNetwork(t, 1)
	home, far := w.nodes[:seats], w.nodes[seats:]
	holder := far[h]
	w.run(10 * time.Second)
	stop(w.nodes)
	s := w.heldByOne(home, holder)
	w.reviveWithout(holder, false)
	w.pass = losing[*peer.Recertified]
	w.turn(far[(h+1)%4], core.Leave{})
	w.turn(far[(h+2)%4], core.Leave{})
	if w.run(5 * time.Minute); w.status(holder).Stage != call.Reserve || w.recordedAt(home, &s) > 0 {
		t.Fatalf("the holder is %v, and %d members have the mail already", w.status(holder).Stage, w.recordedAt(home, &s))
	}
	w.pass = nil
	if w.run(10 * time.Minute); w.recordedAt(home, &s) < seats {
		t.Errorf("%d members hold the mail", w.recordedAt(home, &s))
	}
	})}
}
