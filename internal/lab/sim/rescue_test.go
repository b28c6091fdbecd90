package sim

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/rescue/survey"
)

// stricken is a network with four anchors, whose keys live for ten minutes. Each section has an application, with
// streams to the next section's and to itself.
type stricken struct {
	*World
	t       *testing.T
	streams []*Stream
}

func newStricken(t *testing.T, params chain.Params, seats int, prefixes ...string) *stricken {
	return newStrickenWith(t, nil, params, seats, prefixes...)
}

// newStrickenWith takes the indices of the nodes that are anchors.
func newStrickenWith(t *testing.T, anchors []int, params chain.Params, seats int, prefixes ...string) *stricken {
	return strickenFrom(t, strickenSetup(params, anchors), seats, prefixes...)
}

func strickenFrom(t *testing.T, setup Setup, seats int, prefixes ...string) *stricken {
	var homes []address.Prefix
	for _, prefix := range prefixes {
		setup.Sections, homes = append(setup.Sections, Section{Prefix(prefix), seats}), append(homes, Prefix(prefix))
	}
	s := openStricken(t, setup, homes)
	s.exchange(Deadline)
	s.Run(2 * time.Minute) // so that a root has that mail
	s.exchange(Deadline)
	return s
}

func strickenSetup(params chain.Params, anchors []int) Setup {
	params.Renewal, params.Lifetime = 100*time.Second, 10*time.Minute
	params.Grace, params.Skew = 15*time.Second, 5*time.Second
	return Setup{
		Seed: 1, Params: params, Anchors: 4, Links: 1, Resend: true, untimed: true, anchorAt: anchors,
		Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond,
	}
}

// openStricken starts a network, with an application under each of some prefixes.
func openStricken(t *testing.T, setup Setup, homes []address.Prefix) *stricken {
	s := &stricken{World: New(setup), t: t}
	for _, home := range homes {
		s.NewApp(home)
	}
	for i, app := range s.apps {
		s.streams = append(s.streams, app.Open(s.apps[(i+1)%len(s.apps)]), app.Open(app))
	}
	s.Run(3 * time.Second)
	return s
}

func (s *stricken) send() {
	for _, stream := range s.streams {
		stream.Send(2, 100)
	}
}

func (s *stricken) delivered() bool {
	return !slices.ContainsFunc(s.streams, func(stream *Stream) bool { return stream.Pending() > 0 })
}

// exchange sends on every stream, and demands all receipts.
func (s *stricken) exchange(limit time.Duration) {
	s.t.Helper()
	s.send()
	began := s.now
	if !s.runUntil(limit, s.delivered) || s.failed() {
		s.t.Fatalf("receipts are missing after %v: the nodes are %v; the checks say %v", limit, s.stages(), s.violation)
	}
	s.t.Log("all receipts came in", (s.now - began).Round(time.Second))
}

// order signs one, and demands that its survey has found so many sections stopped for each cause.
func (s *stricken) order(want map[survey.Cause]int, unreachable ...*Node) *Order {
	s.t.Helper()
	if s.failed() {
		s.t.Fatal(s.violation)
	}
	order, found := s.Order(unreachable...), map[survey.Cause]int{}
	for _, finding := range order.Findings {
		found[finding.Cause]++
	}
	if !maps.Equal(found, want) {
		s.t.Fatalf("the survey found %v, not %v: the nodes are %v", found, want, s.stages())
	}
	return order
}

// staysStopped demands that some mail gets no receipt for a while.
func (s *stricken) staysStopped(span time.Duration) {
	s.t.Helper()
	s.send()
	if s.Run(span); s.delivered() || s.failed() {
		s.t.Fatalf("the network has not stopped: the nodes are %v; the checks say %v", s.stages(), s.violation)
	}
}

// drain reads an application's whole mailbox, and returns how the drain ended.
func (s *stricken) drain(app *App) (ended error) {
	s.t.Helper()
	done := false
	for _, stream := range app.incoming {
		stream.read = stream.acked
	}
	app.startReading(&reading{done: func(err error) { done, ended = true, err }}, true)
	s.Await("the drain", 2*time.Minute, func() bool { return done })
	for _, stream := range app.incoming {
		if stream.Unread() > 0 {
			s.t.Errorf("%d messages of %v were not read: %v", stream.Unread(), stream, ended)
		}
	}
	return ended
}

// finish checks what readers are told, and makes all the usual checks.
func (s *stricken) finish() {
	s.t.Helper()
	for _, stream := range s.streams {
		left := s.Section(stream.name.Recipient).HandInEnds(s.Network).Sub(s.Now())
		err := s.drain(stream.to)
		if _, warned := errors.AsType[*clientcore.RefoundedError](err); warned != (left > 0) || !warned && err != nil {
			s.t.Errorf("the drain of %v ended with %v, but mail is awaited for %v", stream.to, err, max(left, 0))
		}
	}
	if result := s.Finish(); !result.Passed() {
		s.t.Errorf("the checks say %v, and raised %v", s.violation, s.operator.raised)
	}
}

// lose takes so many members of each section, and returns them.
func (s *stricken) lose(counts map[string]int) (lost []*Node) {
	for _, prefix := range slices.Sorted(maps.Keys(counts)) {
		lost = append(lost, s.ordinary(prefix)[:counts[prefix]]...)
	}
	return lost
}

func TestOneOrderRescuesEverySection(t *testing.T) {
	t.Parallel()
	network := func(t *testing.T) *stricken { return newStricken(t, Full(), 25, "00", "01", "10", "11") }
	// One section loses its quorum, one loses five and then restarts, and the others carry on.
	attempt(t, "a fifth is lost", func(t *testing.T) {
		s := network(t)
		crashAll(s.lose(map[string]int{"00": 9, "01": 3, "10": 3, "11": 5}))
		rest := slices.DeleteFunc(s.Members(Prefix("11").First()), func(n *Node) bool { return n.gone })
		s.Kill(rest...).For(time.Second)
		s.staysStopped(2 * time.Minute)
		stopped := s.Section(Prefix("00").First())
		s.order(map[survey.Cause]int{survey.NoQuorum: 1, survey.Waiting: 1}).Deliver()
		s.Run(stopped.Expiry(s.Network).Sub(s.Now()) - time.Second)
		if s.Section(Prefix("00").First()).Ref != stopped.Ref {
			t.Fatal("a section was founded again while its key was live")
		}
		s.exchange(3 * time.Minute)
		s.finish()
	})
	attempt(t, "two fifths are lost", func(t *testing.T) {
		s := network(t)
		s.send()
		s.Run(150 * time.Millisecond)
		crashAll(s.lose(map[string]int{"00": 13, "01": 10, "10": 10, "11": 7}))
		s.staysStopped(12 * time.Minute)
		s.order(map[survey.Cause]int{survey.NoQuorum: 3}).Deliver()
		s.exchange(3 * time.Minute)
		s.finish()
	})
	attempt(t, "all are off for longer than a key lives", func(t *testing.T) {
		s := network(t)
		s.send()
		s.Run(150 * time.Millisecond)
		crashAll(s.lose(map[string]int{"10": 6, "11": 9}))
		s.PowerOff(s.Nodes()...).For(time.Hour)
		s.Run(time.Hour)
		s.staysStopped(2 * time.Minute)
		s.order(map[survey.Cause]int{survey.Expired: 3, survey.NoQuorum: 1}).Deliver()
		s.exchange(3 * time.Minute)
		s.finish()
	})
}

// The neighbour is founded again only after its key has expired, and the whole section's key is no younger.
func TestOneOrderAlsoSavesAWholeSectionThatHasRestartedBesideAStoppedOne(t *testing.T) {
	t.Parallel()
	s := newStricken(t, Small(), 7, "0", "1")
	s.Run(10 * time.Second) // so that every member has all the mail
	crashAll(s.lose(map[string]int{"0": 3}))
	s.PowerOff(s.Nodes()...).For(time.Second)
	s.Run(time.Minute)
	s.order(map[survey.Cause]int{survey.NoQuorum: 1, survey.Unconfirmed: 1}).Deliver()
	s.Run(time.Minute)
	s.order(map[survey.Cause]int{survey.NoQuorum: 1})
	s.Run(s.Network.Params.Lifetime)
	s.exchange(3 * time.Minute)
	s.order(map[survey.Cause]int{})
	s.finish()
}
