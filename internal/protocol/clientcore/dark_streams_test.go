package clientcore_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

// heldBehindDarkStreams returns the longest time for which a client keeps a new stream back, while ever more of its
// others wait for a dark section. Honest members say so of each. The liars, who are the last to be called, say "full".
func heldBehindDarkStreams(t *testing.T, liars int) (longest time.Duration) {
	t.Helper()
	const dark, further = 20, 6
	r := newRigOf(t, 25, clientcore.Identity{}, 1)
	r.proves = true
	hostile, answered := r.chain.Census(r.chain.Genesis()).Members[25-liars:], 0
	serve := func(span time.Duration) {
		for end := r.now.Add(span); r.now.Before(end); r.wait(500 * time.Millisecond) {
			for sends := made[call.Send](r); answered < len(sends); answered++ {
				lies := slices.ContainsFunc(hostile, func(n chain.Node) bool { return n.Contact == sends[answered].To })
				r.step(clientcore.Answer{Call: sends[answered].ID, Event: call.Waiting{Full: lies}})
			}
		}
	}
	for i := range dark {
		r.backlog(i, 1)
		serve(2 * time.Second)
	}
	for i := dark; i < dark+further; i++ {
		serve(15 * time.Second)
		r.backlog(i, 1)
		start := r.now
		for !slices.Contains(r.offered(), i) && r.now.Sub(start) < 5*time.Minute {
			serve(time.Second)
		}
		longest = max(longest, r.now.Sub(start))
	}
	return longest
}

func TestStreamsForADarkSectionHoldBackNoOtherThoughSomeMembersSayFull(t *testing.T) {
	if held := heldBehindDarkStreams(t, 0); held > 0 {
		t.Errorf("with no liars, a stream was kept back for %v", held)
	}
	if held := heldBehindDarkStreams(t, 4); held > 30*time.Second {
		t.Errorf("a stream was kept back for %v", held)
	}
}
