package clientcore_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// idleRig returns a machine that has connected, and has nothing to do.
func idleRig(t *testing.T) *rig {
	r := newRig(t, clientcore.Identity{}, 1)
	r.proves = true
	r.step(clientcore.Connect{Task: new(clientcore.Task)})
	r.wait(time.Second)
	r.calls, r.trace = nil, nil
	return r
}

// nextUpkeep waits for a Prove, which stays open.
func (r *rig) nextUpkeep() clientcore.Call {
	r.proves, r.calls = false, nil
	for len(made[call.Prove](r)) == 0 {
		r.wait(100 * time.Millisecond)
	}
	return made[call.Prove](r)[0]
}

func TestUpkeep(t *testing.T) {
	t.Run("AnIdleClientWithANearMemberNeverPings", func(t *testing.T) {
		r := idleRig(t)
		r.wait(time.Hour)
		trace := strings.Join(r.trace, "\n")
		if proves, pings := strings.Count(trace, "Prove"), strings.Count(trace, "Ping"); proves < 80 || pings > 0 {
			t.Errorf("in an hour it checked its key %d times, and pinged %d times", proves, pings)
		}
	})
	t.Run("AReadersAuditsSpareItsChecksUntilTheyNameAnotherKey", func(t *testing.T) {
		r := idleRig(t)
		task := new(clientcore.Task)
		r.step(clientcore.Read{Task: task, Identity: r.id}, clientcore.Next{Task: task})
		checksInAnHour := func(serving chain.Ref) int {
			r.trace = nil
			for range time.Hour / time.Second {
				reads := made[call.Read](r)
				r.calls = nil
				for _, read := range reads {
					r.step(clientcore.Answer{Call: read.ID, Event: call.CaughtUp{Serving: serving}})
				}
				r.wait(time.Second)
			}
			return strings.Count(strings.Join(r.trace, "\n"), "Prove")
		}
		if checks := checksInAnHour(r.chain.Genesis().Ref); checks < 4 || checks > 8 {
			t.Errorf("under its own key it checked that %d times", checks)
		}
		if checks := checksInAnHour(chain.Ref{Generation: 1}); checks < 80 {
			t.Errorf("under another key it checked its own %d times", checks)
		}
	})
	t.Run("ASlowMemberSendsNobodyToTheOthers", func(t *testing.T) {
		r := idleRig(t)
		r.nextUpkeep()
		if r.wait(clientcore.PageTime - time.Second); len(made[call.Prove](r)) != 1 {
			t.Errorf("it made these calls: %v", r.trace)
		}
		if r.wait(2 * time.Second); len(made[call.Prove](r)) < 2 {
			t.Error("it has not left a member that never answers")
		}
	})
	t.Run("ClientsThatStartTogetherCheckApart", func(t *testing.T) {
		const clients = 60
		inTenSeconds := map[time.Duration]int{}
		for entropy := range uint64(clients) {
			r := newRig(t, clientcore.Identity{}, entropy)
			r.proves = true
			began := r.now
			r.step(clientcore.Connect{Task: new(clientcore.Task)})
			r.nextUpkeep()
			inTenSeconds[r.now.Sub(began)/(10*time.Second)]++
		}
		if slices.Max(slices.Collect(maps.Values(inTenSeconds))) > clients*2/5 {
			t.Errorf("their first checks came so: %v", inTenSeconds)
		}
	})
	t.Run("AnOverloadedSectionGetsOneCallAtATime", func(t *testing.T) {
		r := idleRig(t)
		r.nextUpkeep()
		r.trace = nil
		if r.wait(3*clientcore.PageTime - time.Second); len(r.trace) != 2 {
			t.Errorf("after its first check it made these calls: %v", r.trace)
		}
		r.wait(time.Minute)
		asked := map[chain.Contact]bool{}
		for _, c := range made[call.Prove](r) {
			asked[c.To] = true
		}
		if len(asked) < seats {
			t.Errorf("it has asked only %d nodes", len(asked))
		}
	})
	t.Run("ASlowMemberIsLeftIfAnotherIsPrompt", func(t *testing.T) {
		for other, left := range map[time.Duration]bool{0: true, 5 * time.Second: false} {
			r := idleRig(t)
			first := r.nextUpkeep()
			r.wait(clientcore.PageTime + other)
			r.step(clientcore.Answer{Call: made[call.Prove](r)[1].ID, Event: call.Proved{Key: r.chain.Genesis().Ref}})
			task := new(clientcore.Task)
			r.step(clientcore.Read{Task: task, Identity: r.id}, clientcore.Next{Task: task})
			if to := made[call.Read](r)[0].To; (to != first.To) != left {
				t.Errorf("another member took %v, and it reads at %s, where %s was slow", other, to.API, first.To.API)
			}
		}
	})
	t.Run("AFaultEndsThePatience", func(t *testing.T) {
		r := idleRig(t)
		r.nextUpkeep()
		r.wait(clientcore.PageTime + time.Second)
		task := new(clientcore.Task)
		r.step(clientcore.Read{Task: task, Identity: r.id}, clientcore.Next{Task: task})
		r.step(clientcore.Answer{Call: made[call.Read](r)[0].ID, Err: mail.ErrUnavailable})
		if r.wait(time.Second); len(made[call.Prove](r)) < 4 {
			t.Errorf("it made these calls: %v", r.trace)
		}
	})
	t.Run("AMemberThatFailsIsLeftAtOnce", func(t *testing.T) {
		r := idleRig(t)
		first := r.nextUpkeep()
		r.step(clientcore.Answer{Call: first.ID, Err: mail.ErrUnavailable})
		if calls := made[call.Prove](r); len(calls) != 2 || calls[1].To == first.To {
			t.Errorf("it made these calls: %v", r.trace)
		}
	})
	t.Run("MovesAreTakenWithoutTheCensus", func(t *testing.T) {
		r := idleRig(t)
		c, key := r.nextUpkeep(), r.chain.Genesis()
		if held := c.Request.(call.Prove).CensusOf; held != key.Ref.ID {
			t.Fatalf("it says that it holds the census of %v", held)
		}
		members := r.chain.Census(key).Members
		listed := members[slices.IndexFunc(members, func(n chain.Node) bool { return n.Key == c.To.Key })]
		move := chain.Move{Listed: listed, Endpoint: listed.Endpoint, API: "http://moved", Number: 1}
		move.Signature = r.chain.Network.Sign(r.chain.Secret(listed.Key), move.Digest(r.chain.Network))
		r.step(clientcore.Answer{Call: c.ID, Event: call.Proved{Key: key.Ref, Moves: chain.Moves{move}}})
		r.serve = func(clientcore.Call) error { return mail.ErrUnavailable } // so that it tries every member
		if r.wait(time.Minute); !strings.Contains(strings.Join(r.trace, "\n"), move.API) {
			t.Errorf("it never calls the member where that is now: %v", r.trace)
		}
	})
}
