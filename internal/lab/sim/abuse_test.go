package sim

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
)

// These scenarios turn the message path against its users, and measure how long honest mail then waits.
// The times are simulated, and so the same on any machine. journal/test-runs.md has figures.

var abuseSeed = flag.Uint64("abuse-seed", 1, "the seed of the scenarios that measure honest mail under attack")

const (
	// abuseLatency is about the longest that a frame takes.
	abuseLatency = 100 * time.Millisecond
	third        = 8 // of 25, just under
)

// abuse is four sections of 25, each with the same attackers. Mail goes from every section to any.
type abuse struct {
	kind    attack.Kind // empty for none
	hostile int         // in each section
	span    time.Duration
	// crowd is how many messages a second the attackers' own clients send, beside the 8 that are measured.
	crowd float64
	// busy, unless zero, is how many times their cores the hosts would use, if they had plenty.
	busy float64
}

// suffering is what an abuse did.
type suffering struct {
	*World
	began  time.Duration
	honest []*Stream
	cpu    time.Duration // of honest nodes, each on average
}

func (a abuse) run(t *testing.T, meanwhile func(*World)) suffering {
	t.Helper()
	setup := Setup{Seed: *abuseSeed, Params: Full(), Anchors: 1, Latency: abuseLatency, Sync: 2 * time.Millisecond, Resend: true}
	setup.Hosts = Hosts{Count: 4, Cores: ampleCores}
	prefixes := []string{"00", "01", "10", "11"}
	for _, prefix := range prefixes {
		setup.Sections = append(setup.Sections, Section{Prefix(prefix), 25})
	}
	w := New(setup)
	var honest, crowd []*Stream
	for len(honest) < 64 || len(crowd) < 64 {
		from := w.NewApp(Prefix(prefixes[len(w.apps)/2%4]))
		s := from.Open(w.NewApp(Prefix(pick(w.dice, prefixes))))
		if attack.Favoured(s.name.Sender) {
			crowd = append(crowd, s)
		} else {
			honest = append(honest, s)
		}
	}
	for _, prefix := range prefixes {
		w.Attack(a.kind, w.ordinary(prefix)[:a.hostile]...)
	}
	w.Run(settling)
	for _, s := range slices.Concat(honest, crowd) {
		s.from.Connect(func(error) {})
	}
	w.Run(settling)
	began, cpu := w.now, honestCPU(w)
	trickle(w, honest, 8, a.span)
	trickle(w, crowd, a.crowd, a.span)
	if a.busy > 0 {
		w.Run(warming)
		w.fleet.squeeze(a.busy)
		began = w.now
	}
	if meanwhile != nil {
		meanwhile(w)
	}
	w.Run(2*settling + a.span - w.now)
	w.Drain()
	if w.holdings.checkHeld(); w.failed() {
		t.Error(w.violation)
	}
	fired := a.kind == ""
	for what := range w.enemy.counts() {
		fired = fired || strings.HasPrefix(what, string(a.kind))
	}
	if !fired {
		t.Error("the attackers never did anything")
	}
	return suffering{w, began, honest, honestCPU(w) - cpu}
}

// trickle has some streams send so many messages a second between them, for a while.
func trickle(w *World, streams []*Stream, rate float64, span time.Duration) {
	for range int(rate * span.Seconds()) {
		s := pick(w.dice, streams)
		w.after(w.dice.between(0, span), func() { s.Send(1, 100) })
	}
}

func honestCPU(w *World) (mean time.Duration) {
	honest := slices.DeleteFunc(w.Nodes(), (*Node).Hostile)
	for _, n := range honest {
		mean += n.used.CPU / time.Duration(len(honest))
	}
	return mean
}

// p99 is that of the honest mail that was posted some time after the start or later.
func (s suffering) p99(t *testing.T, after time.Duration) time.Duration {
	t.Helper()
	return time.Duration(s.latency(t, after).P99 * float64(time.Millisecond))
}

func (s suffering) latency(t *testing.T, after time.Duration) Latency {
	t.Helper()
	var letters []*letter
	for _, stream := range s.honest {
		letters = append(letters, slices.DeleteFunc(slices.Clone(stream.letters), func(l *letter) bool { return l.posted < s.began+after })...)
	}
	latency := latencyOf(s.World, letters)
	t.Logf("%+v, CPU %v", latency, s.cpu.Round(time.Millisecond))
	return latency
}

func mustBeWithin(t *testing.T, p99, limit time.Duration) {
	t.Helper()
	if p99 > limit {
		t.Errorf("p99 is %v, which is over %v", p99, limit)
	}
}

// brief is an abuse that is long enough for its slowest message to miss P4.
func brief(kind attack.Kind, hostile int) abuse {
	return abuse{kind: kind, hostile: hostile, span: 40 * time.Second, crowd: 8}
}

var hostileLeaders = []attack.Kind{attack.Censor, attack.Dawdle, attack.NeverRelay, attack.ClaimFull}

func TestAHostileLeaderCostsHonestMailAtMostFiveSeconds(t *testing.T) {
	t.Parallel()
	for _, kind := range hostileLeaders {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			mustBeWithin(t, brief(kind, 1).run(t, nil).p99(t, 0), 5*time.Second)
		})
	}
}

// The audit demands each receipt within 30 s.
func TestALeaderThatClaimsToBeFullDelaysNoMailBeyondItsDeadlineOnLoadedHosts(t *testing.T) {
	t.Parallel()
	for _, busy := range []float64{0.8, 1.2} {
		abuse{kind: attack.ClaimFull, hostile: 1, span: time.Minute, crowd: 8, busy: busy}.run(t, nil).p99(t, 0)
	}
}

// The audit demands each receipt within 30 s.
func TestAThirdThatDropsOrIdlesDelaysNoMailBeyondItsDeadline(t *testing.T) {
	t.Parallel()
	for _, kind := range []attack.Kind{attack.BlackHole, attack.GreetIdle, attack.DropHalf, attack.StallClients} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			brief(kind, third).run(t, nil).p99(t, 0)
		})
	}
}

func TestFalseReportsOfLoadAndJunkCostLittle(t *testing.T) {
	t.Parallel()
	healthy := brief("", 0).run(t, nil).p99(t, 0)
	// To claim that a section is busy a member must lead it, and may be badly placed for that. The claim itself must cost next to nothing.
	busy := brief(attack.Boast, third).run(t, nil).p99(t, 0) * 21 / 20
	for kind, limit := range map[attack.Kind]time.Duration{
		attack.RaiseLag: healthy * 3 / 2, attack.ClaimBusy: busy, attack.JunkParcels: healthy + 2*abuseLatency,
	} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			mustBeWithin(t, brief(kind, third).run(t, nil).p99(t, 0), limit)
		})
	}
}

// There is lag to hide only where CPU is short. The hosts have half of what the load took while it was not.
func TestHidingTheLagOfBusyMachinesCostsLittle(t *testing.T) {
	t.Parallel()
	p99 := func(kind attack.Kind, hostile int) time.Duration {
		return abuse{kind: kind, hostile: hostile, span: 50 * time.Second, crowd: 16, busy: 2}.run(t, nil).p99(t, 0)
	}
	mustBeWithin(t, p99(attack.HideLag, third), p99("", 0)*3/2)
}

// A third of each section claim the best score, and serve a crowd of their own clients, so that they are seen to work.
func TestHostileLeadersAreReplacedWithinTwoMinutes(t *testing.T) {
	t.Parallel()
	const allowed = 2 * time.Minute
	for _, kind := range hostileLeaders {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			suffered := abuse{kind: kind, hostile: third, span: allowed + time.Minute, crowd: 40}.run(t, func(w *World) {
				w.Run(allowed)
				honest, misled := slices.DeleteFunc(w.Nodes(), (*Node).Hostile), 0
				for _, n := range honest {
					if status, ok := n.Status(); ok && w.byKey[status.Leader].hostile {
						misled++
					}
				}
				if misled > len(honest)/10 {
					t.Errorf("%d of %d honest members still follow a hostile leader", misled, len(honest))
				}
			})
			mustBeWithin(t, suffered.p99(t, allowed), 5*time.Second)
		})
	}
}

// This leader serves all mail, but is badly placed for it. The tail is a few messages, and lies on either side of the limit by chance, so the median is held to it too.
func TestALeaderThatOnlyClaimsToBeCentralCostsAtMostHalfAsMuchAgain(t *testing.T) {
	t.Parallel()
	healthy, suffered := brief("", 0).run(t, nil).latency(t, 0), brief(attack.ClaimBusy, third).run(t, nil).latency(t, 0)
	worst := max(suffered.P50/healthy.P50, suffered.P99/healthy.P99)
	if worst > 2 {
		t.Errorf("mail takes %.2f times as long", worst)
	}
	knownbug.Expect(t, "LA5", "times as long", knownbug.If(worst > 1.5, "mail takes %.2f times as long", worst))
}

// The audit demands each receipt within 30 s.
func TestOneStufferDelaysNoMailBeyondItsDeadlineOnLoadedHosts(t *testing.T) {
	t.Parallel()
	abuse{kind: attack.StuffRivals, hostile: 1, span: 40 * time.Second, crowd: 8, busy: 0.8}.run(t, nil).p99(t, 0)
}
