package core_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var quarantineSeeds = flag.Uint64("quarantine-seeds", 4, "how many seeds of faults during a quarantine to run")

// Each stream has genuine mail that few members hold when an outage ends, and some have a forged tail. Faults are drawn while the
// source cannot be asked. Once all is well again, every genuine message must be served, and every stream must go on.
func TestGenuineMailOutlastsItsQuarantine(t *testing.T) {
	t.Parallel()
	for seed := range *quarantineSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			outlastQuarantine(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// plantInDoubt gives a few of some members a stream's mail, and the source the receipts or the messages. It returns where the genuine mail ends.
// The last of those members is the forger.
func (w *network) plantInDoubt(r *rand.Rand, nonce byte, home, far []*node) writer {
	s := w.writer(nonce)
	some := func(count int) (nodes []*node) {
		for _, i := range r.Perm(len(far) - 1)[:count] {
			nodes = append(nodes, far[i])
		}
		return nodes
	}
	source := func(nodes []*node, u stream.Update, receipted mail.Position) {
		for _, n := range nodes {
			_, _ = stream.Open(w.Network, n.store).Apply(&u, receipted)
		}
	}
	var messages []mail.Message
	for _, holders := range [][]*node{far, some(1 + r.IntN(3))} {
		if more := s.write(r.IntN(3), 1); len(more) > 0 {
			messages = append(messages, more...)
			if w.record(holders, &s, messages); len(holders) < 3 && r.IntN(3) == 0 {
				return s // the source has forgotten them, and too few witness them
			}
			source(home, stream.Update{Stream: s.stream, Messages: more}, mail.Position{})
			source(home[:1+r.IntN(len(home))], stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}}, s.at)
		}
	}
	if r.IntN(3) == 0 {
		return s
	}
	rival := s
	unreceipted := s.write(1+r.IntN(3), 1)
	source(home, stream.Update{Stream: s.stream, Messages: unreceipted}, mail.Position{})
	switch r.IntN(3) {
	case 0:
		w.record(some(1+r.IntN(2)), &s, append(messages, unreceipted...))
	case 1:
		messages = append(messages, rival.write(1+r.IntN(4), 2)...)
		w.record(far[len(far)-1:], &rival, messages)
	}
	return s
}

func outlastQuarantine(t *testing.T, r *rand.Rand) {
	const size = 7
	w := restoringNetwork(t, 1, size)
	home, far := w.nodes[:size], w.nodes[size:]
	w.run(10 * time.Second)
	stop(w.nodes)
	var writers []writer
	for nonce := range byte(6) {
		writers = append(writers, w.plantInDoubt(r, nonce, home, far))
	}
	start := func() {
		for _, n := range w.nodes {
			if n.machine == nil {
				w.start(n)
			}
		}
	}
	draw := func() {
		slow, deaf, all := far[r.IntN(size)], r.Perm(size)[:r.IntN(size)], r.IntN(3) > 0
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			if is[*peer.Recertified](m) || is[*peer.Disowned](m) || is[*peer.Certified](m) {
				return !all && !slices.ContainsFunc(deaf, func(i int) bool { return far[i].Key == to })
			}
			return unheard(slow)(from, to, m)
		}
	}
	outage := func(d time.Duration) {
		stop(w.nodes)
		w.run(d)
		start()
		w.run(2 * time.Minute)
		w.reviveAll()
	}
	draw()
	outage(7 * time.Hour)
	var backup *kv.Memory
	restored, merged := far[r.IntN(size)], false
	for range 2 + r.IntN(4) {
		draw()
		fault := r.IntN(8)
		t.Log("fault", fault)
		switch n := far[r.IntN(size)]; fault {
		case 0:
			outage(7 * time.Hour)
		case 1:
			outage(2 * time.Hour)
		case 2: // it is evicted
			n.machine = nil
			w.run(3 * time.Minute)
		case 3:
			stop(far[r.IntN(size):])
		case 4:
			if backup == nil {
				backup = restored.store.Clone()
			} else {
				restored.machine, restored.store = nil, backup.Clone()
			}
		case 5:
			if !merged {
				merged = true
				side := [][]*node{home, far}[r.IntN(2)]
				for _, i := range r.Perm(size - 1)[:3] {
					w.turn(side[1+i], core.Leave{})
				}
			}
		case 6:
			w.run(6 * time.Minute)
		case 7: // newcomers crowd in around the recipient
			for i := 0; i < size+1 && len(w.nodes) < 3*size+1 && !merged; i++ {
				w.startUnder(w.add(address.Address{}), writers[0].stream.Recipient.Prefix(2))
				w.run(15 * time.Second)
			}
		}
		start()
		w.run(time.Duration(r.IntN(90)) * time.Second)
	}
	w.pass = nil
	w.run(6 * time.Minute)
	outage(2 * time.Hour)
	w.run(4 * time.Minute)
	var members []*node
	for _, n := range w.nodes {
		switch status := w.status(n); {
		case status.Stage == call.Member && status.Ref.Prefix.Contains(writers[0].stream.Recipient):
			members = append(members, n)
		case status.Stage != call.Member && status.Stage != call.Reserve && status.Stage != call.Left:
			t.Errorf("%s is %v", n.Endpoint, status.Stage)
		}
	}
	for i := range writers {
		s := &writers[i]
		sender := slices.IndexFunc(w.nodes, func(n *node) bool {
			return w.status(n).Stage == call.Member && w.status(n).Ref.Prefix.Contains(s.stream.Owner(mail.Outbox))
		})
		if s.at.Number == 0 || r.IntN(2) == 0 {
			w.call(w.nodes[sender], call.Send{Messages: s.write(1, 1)})
		}
	}
	w.run(time.Minute)
	total := 0
	for i := range writers {
		total += int(writers[i].at.Number)
		if count := w.recordedAt(members, &writers[i]); count < len(members) {
			for _, n := range w.nodes {
				e := w.box(n, mail.Inbox, &writers[i])
				t.Log(n.Endpoint, w.status(n).Stage, w.status(n).Ref, e.Head.Number, e.Unverified, e.Verified.Number)
			}
			t.Fatalf("%d of %d members hold the %d messages of stream %d", count, len(members), writers[i].at.Number, i)
		}
	}
	if letters, complete := w.drain(members[0]); letters != total || !complete {
		t.Errorf("a reader gets %d letters of %d (and is told that those are all: %v)", letters, total, complete)
	}
}
