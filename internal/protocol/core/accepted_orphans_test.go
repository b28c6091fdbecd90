package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The source is revived without the only member that has some accepted mail, and the receipt for the letter before it.
func TestAcceptedMailComesBackBehindAReceiptThatTheRootLacks(t *testing.T) {
	t.Parallel()
	for _, holderThen := range []string{"KeepsItsSeat", "IsEvicted", "Returns", "ReturnsElsewhere", "Leaves"} {
		for _, count := range []int{1, peer.MaxResent + 10} {
			t.Run(fmt.Sprint(holderThen, "/", count), func(t *testing.T) {
				t.Parallel()
				handInAccepted(t, holderThen, count)
			})
		}
	}
}

func handInAccepted(t *testing.T, holderThen string, count int) {
	w := newNetwork(t, 1)
	all, far, holder, s := w.nodes, w.nodes[seats:], w.nodes[seats-1], w.writer(0)
	w.run(10 * time.Second)
	stop(all)
	messages := s.write(1, 1)
	w.record(far, &s, messages)
	messages = append(messages, s.write(count, 1)...)
	later := s
	w.keep(holder, s, append(messages, later.write(1, 1)...), 1, 1+count, 1+count)
	if away := holderThen != "KeepsItsSeat" && holderThen != "IsEvicted"; away {
		w.nodes = slices.Concat(all[:seats-1], far)
	}
	w.reviveWithout(holder, holderThen != "KeepsItsSeat")
	w.pass = losing[*peer.Resend]
	w.run(5 * time.Minute)
	w.nodes, w.pass = all, nil

	switch holderThen {
	case "IsEvicted", "Returns":
		w.startUnder(holder, s.stream.Owner(mail.Outbox).Prefix(1))
	case "ReturnsElsewhere":
		w.startUnder(holder, s.stream.Recipient.Prefix(1))
	case "Leaves":
		w.pass = losing[*peer.Recertified]
		w.start(holder)
		w.turn(holder, core.Leave{})
		if w.run(5 * time.Minute); w.status(holder).Stage == call.Left {
			t.Fatal("the holder has left with the only copy")
		}
		w.pass = nil
		w.untilGone(holder)
	}
	if w.run(10 * time.Minute); w.recordedAt(far, &s) < seats {
		t.Fatal("the accepted mail has not arrived")
	}
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Recertified](m) || is[*peer.Disowned](m) {
			t.Fatal("the holder still asks about it")
		}
		return true
	}
	w.run(5 * time.Minute)
}

// The only holder returns with more than it can hand back at once, and gets no seat.
func TestAHolderWithoutASeatHandsAllBack(t *testing.T) {
	t.Parallel()
	t.Run("pieces", func(t *testing.T) {
		t.Parallel()
		if !handBackInTime(t, 0, 1, 10, 50_000) {
			t.Error("some accepted mail has not arrived")
		}
	})
	t.Run("streams", func(t *testing.T) {
		t.Parallel()
		// Whether a stream is late depends on the nodes' random draws, which the moment of their start decides.
		late := false
		for shift := 0; shift < 12 && !late; shift++ {
			late = !handBackInTime(t, time.Duration(shift)*137*time.Millisecond, 100, 1, 1)
		}
		knownbug.Expect(t, "HG100", "is late", knownbug.If(late, "some accepted mail is late"))
	})
}

// handBackInTime reports whether all the mail arrives within 30 s. It must arrive three minutes later.
func handBackInTime(t *testing.T, shift time.Duration, streams, count, size int) bool {
	w := newNetwork(t, 1)
	all, far, holder := w.nodes, w.nodes[seats:], w.nodes[seats-1]
	w.run(10*time.Second + shift)
	stop(all)
	var writers []writer
	for i := range streams {
		s := w.writer(byte(i))
		messages := s.write(1, 1)
		w.record(far, &s, messages)
		messages = append(messages, s.write(count, size)...)
		later := s
		w.keep(holder, s, append(messages, later.write(1, 1)...), 1, 1+count, 1+count)
		writers = append(writers, s)
	}
	w.nodes = slices.Concat(all[:seats-1], far)
	w.reviveWithout(holder, true)
	w.run(5 * time.Minute)

	w.nodes, w.pass = all, losing[*peer.Join]
	w.start(holder)
	late := func(s writer) bool { return w.recordedAt(far, &s) < seats }
	if w.run(30 * time.Second); !slices.ContainsFunc(writers, late) {
		return true
	}
	if w.run(3 * time.Minute); slices.ContainsFunc(writers, late) {
		t.Error("some accepted mail has not arrived")
	}
	return false
}

// Both ends have lost some letters that had receipts. Their holder goes for good at the moment that it may.
func TestALeaverFirstHandsBackWhatItsSourceHasForgotten(t *testing.T) {
	t.Parallel()
	for depth := 1; depth <= 2; depth++ {
		for _, rejoined := range []bool{false, true} {
			t.Run(fmt.Sprint("depth ", depth, ", rejoined ", rejoined), func(t *testing.T) {
				t.Parallel()
				w := newNetwork(t, depth)
				all, s := w.nodes, w.writer(0)
				holder, fellows := all[len(all)-1], all[len(all)-seats:len(all)-1]
				w.run(10 * time.Second)
				stop(all)
				w.record([]*node{holder}, &s, s.write(3*peer.MaxResent, 1))
				w.nodes = all[:len(all)-1]
				w.reviveWithout(holder, true)
				w.run(5 * time.Minute)

				w.nodes, w.pass = all, losing[*peer.Resend]
				w.startUnder(holder, s.stream.Owner(mail.Outbox).Prefix(1))
				if rejoined {
					w.run(3 * time.Minute)
				}
				w.pass = nil
				w.turn(holder, core.Leave{})
				w.untilGone(holder)
				if w.run(time.Minute); w.recordedAt(fellows, &s) < len(fellows) {
					t.Error("the holder has left with the only copy")
				}
			})
		}
	}
}

// untilGone stops a leaver as soon as it has left.
func (w *network) untilGone(leaver *node) {
	w.Helper()
	for end := w.now.Add(5 * time.Minute); w.status(leaver).Stage != call.Left; w.run(time.Second) {
		if w.now.After(end) {
			w.Fatal("the node does not leave")
		}
	}
	leaver.machine = nil
}
