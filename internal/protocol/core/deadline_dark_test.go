package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/quorum"
)

// besideDarkSections returns how long an accepted message takes, from the end of an outage, while its source also holds
// accepted mail for so many distant sections that stay dark. A third of both its sections are hostile, and so is a
// leader on the way, which drops every narrow packet. The first members that are offered the mail are the hostile ones.
func (w *network) besideDarkSections(dark int, outage time.Duration) time.Duration {
	const third = realSeats / 3
	sections := slices.Collect(slices.Chunk(w.nodes, realSeats))
	source, destination := sections[0], sections[3]
	liars, sender := source[:third], identityUnder(w.status(source[0]).Ref.Prefix)
	leave := func(to []*node) *writer {
		s := w.between(sender, identityUnder(w.status(to[0]).Ref.Prefix), 1)
		update := stream.Update{Stream: s.stream, Messages: s.write(1, 1)}
		w.hostileAcceptance(liars[0], slices.Concat(liars[1:], source[2*third:]), update, s.at)
		return s
	}
	for i := len(sections) - 1; dark > 0; i-- {
		if neighbour := i&(i-1) == 0; !neighbour {
			leave(sections[i])
			stop(sections[i])
			dark--
		}
	}
	s := leave(destination)
	var deaf []quorum.PublicKey
	healed := w.now.Add(outage)
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		packet, ok := m.(*peer.Packet)
		switch {
		case !ok || len(packet.Body) == 0 || !among(source, from.Key):
			return true
		case among(liars, from.Key) || w.now.Before(healed):
			return false
		case !among(destination, to):
			return packet.Attempt > 0
		}
		if len(deaf) < third && !slices.Contains(deaf, to) {
			deaf = append(deaf, to)
		}
		return !slices.Contains(deaf, to)
	}
	for w.recordedAt(destination, s) <= 2*third && w.now.Sub(healed) < 3*time.Minute {
		w.run(time.Second)
	}
	return w.now.Sub(healed)
}

func TestDarkSectionsHideNoDestinationBehindAHostileLeader(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{0, time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			t.Parallel()
			w := newRealNetwork(t, 4, 1)
			w.busy = scarceCPU
			if took := w.besideDarkSections(9, outage); took > 30*time.Second {
				t.Errorf("the message took %v", took)
			}
		})
	}
}

func TestAnyNumberOfDarkSectionsHideNoDestination(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs 1,600 nodes")
	}
	t.Parallel()
	took := newRealNetwork(t, 6, 1).besideDarkSections(56, 0)
	if t.Log("the message took", took); took > 30*time.Second {
		t.Errorf("the message took %v", took)
	}
}
