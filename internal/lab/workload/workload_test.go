package workload_test

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/lab/workload"
)

// parse reads a small workload with more fields, which replace its own.
func parse(more string) (*workload.Workload, error) {
	return workload.Parse([]byte(`{"seed": 1, "nodes": 200, "duration_s": 100, "rate": 100, "payload": [[10, 3], [20, 1]],
		"senders": {"count": 50, "zipf": 1}, "recipients": {"count": 300, "zipf": 0}, ` + more + `}`))
}

func plan(t *testing.T, more string) *workload.Plan {
	t.Helper()
	w, err := parse(more)
	if err != nil {
		t.Fatal(err)
	}
	return w.Plan(chain.DefaultParams())
}

func TestTheShippedFilesParse(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.json")
	for _, path := range paths {
		file, _ := os.ReadFile(path)
		if _, err := workload.Parse(file); err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
	if len(paths) == 0 {
		t.Error("there are none")
	}
}

func TestMistakesAreRefused(t *testing.T) {
	for _, more := range []string{
		`"unknown": 1`, `"pairing": {"near": 0.6, "far": 0.6}`, `"history": {"links": 1, "old": 1}`, `"nodes": 0`,
		`"payload": [[65537, 1]]`, `"payload": [[1]]`, `"rtt_ms": [[1, 2]]`, `"rtt_ms": [[]]`, `"reading": 2`,
		`"churn": [{"leaves": 1, "where": "2*"}]`, `"churn": [{"joins": 1, "at_s": 200}]`,
		`"churn": [{"joins": 1, "land": "01"}]`, `"stretches": [{"name": "a", "at_s": 15}]`,
		`"faults": [{"at_s": 1, "do": "kill", "group": "a", "fraction": 1, "machines": true}]`,
		`"hardware": {"cores": 1}`, `"hardware": {"loss": 0.5}`, `"hardware": {"jitter_ms": -1}`,
		`"machines": 2, "faults": [{"at_s": 1, "do": "starve", "group": "a", "fraction": 1}]`,
		`"machines": 2, "faults": [{"at_s": 1, "do": "slow_disk", "group": "a", "fraction": 1, "machines": true}]`,
		`"faults": [{"at_s": 1, "do": "kill", "group": "a"}]`,
		`"faults": [{"at_s": 1, "do": "crash", "group": "a", "fraction": 1}]`,
		`"faults": [{"at_s": 1, "do": "old_key_fork", "group": "a", "fraction": 1}]`,
		`"faults": [{"at_s": 1, "do": "kill", "group": "a", "fraction": 1, "disk": "old"}]`,
		`"faults": [{"at_s": 2, "do": "kill", "group": "a", "fraction": 1}, {"at_s": 1, "do": "restart", "group": "a"}]`,
	} {
		if _, err := parse(more); err == nil {
			t.Errorf("%s passed", more)
		}
	}
	if _, err := workload.Parse([]byte(`{"nodes": 1}`)); err == nil {
		t.Error("missing fields passed")
	}
}

// about allows four standard deviations.
func about(t *testing.T, what string, got int, want float64) {
	t.Helper()
	if math.Abs(float64(got)-want) > 4*math.Sqrt(want) {
		t.Errorf("%s: got %d, want about %.0f", what, got, want)
	}
}

func TestMessagesFollowTheFile(t *testing.T) {
	const more = `"bursts": [{"at_s": 10, "for_s": 20, "times": 2}, {"at_s": 20, "for_s": 20, "times": 3}], "pairing": {"near": 0.1, "far": 0.4}`
	p := plan(t, more)
	messages := slices.Collect(p.Messages())
	if !reflect.DeepEqual(messages, slices.Collect(plan(t, more).Messages())) || bytes.Equal(p.Bytes(messages[0])[:10], p.Bytes(messages[1])[:10]) {
		t.Error("the plan does not follow from the seed alone, or payloads repeat")
	}
	var periods [10]int
	var small, near, far, first, second int
	for _, m := range messages {
		periods[m.At/(10*time.Second)]++
		distance := func(id workload.Identity) []byte {
			for i, b := range p.SenderIDs[m.Sender].Address {
				id.Address[i] ^= b
			}
			return id.Address[:]
		}
		byDistance := func(a, b workload.Identity) int { return bytes.Compare(distance(a), distance(b)) }
		for counter, counts := range map[*int]bool{
			&small: m.Size == 10, &first: m.Sender == 0, &second: m.Sender == 1,
			&near: slices.MinFunc(p.RecipientIDs, byDistance) == p.RecipientIDs[m.Recipient],
			&far:  slices.MaxFunc(p.RecipientIDs, byDistance) == p.RecipientIDs[m.Recipient],
		} {
			if counts {
				*counter++
			}
		}
	}
	for i, want := range []float64{1000, 2000, 6000, 3000, 1000} {
		about(t, "a period", periods[i], want)
	}
	const total, harmonic50 = 18000, 4.499
	about(t, "small payloads", small, 0.75*total)
	about(t, "near", near, 0.1*total)
	about(t, "far", far, 0.4*total)
	about(t, "rank 1", first, total/harmonic50)
	about(t, "rank 2", second, total/harmonic50/2)
}

func seededSections(p *workload.Plan) (sections []workload.Section, groups []genesis.Group) {
	var addresses []address.Address
	for _, n := range p.Seeded {
		addresses = append(addresses, n.Address)
	}
	groups = genesis.Divide(p.Params, addresses)
	for _, g := range groups {
		var nodes []chain.Node
		for _, slot := range g.Nodes {
			nodes = append(nodes, chain.Node{Contact: chain.Contact{Key: p.Seeded[slot].Secret.Public()}, Address: addresses[slot]})
		}
		seats := min(len(nodes), p.Params.MaxSeats)
		sections = append(sections, workload.Section{Prefix: g.Prefix, Census: &chain.Census{Members: nodes[:seats], Reserves: nodes[seats:]}})
	}
	return sections, groups
}

// play takes all steps over sections that never change, and returns their members.
func play(p *workload.Plan) (d *workload.Director, actions []workload.Action, groups []genesis.Group) {
	sections, groups := seededSections(p)
	for i, s := range sections {
		groups[i].Nodes = groups[i].Nodes[:len(s.Census.Members)]
	}
	for d = p.Direct(false); ; actions = append(actions, d.Step(sections)) {
		if _, _, ok := d.Next(); !ok {
			return d, actions, groups
		}
	}
}

// One node of a section dies, and comes back a minute later. The others could have carried all mail meanwhile.
func TestAFaultThatLeavesAQuorumExcusesNoMessage(t *testing.T) {
	p := plan(t, `"faults": [{"at_s": 1, "do": "kill", "group": "a", "fraction": 0.05, "where": "01"}, {"at_s": 61, "do": "restart", "group": "a", "disk": "old"}]`)
	_, actions, _ := play(p)
	if len(actions[0].Nodes) != 1 {
		t.Fatalf("%d nodes were killed", len(actions[0].Nodes))
	}
	for _, a := range actions {
		if len(a.Stoppages) > 0 {
			t.Errorf("the %s of one node excuses mail: %v", a.Do, a.Stoppages)
		}
	}
}

// Each of two faults leaves the section a quorum, and together they do not. The other sections are never excused.
func TestFaultsExcuseMailFromWhenTheyCostAQuorum(t *testing.T) {
	p := plan(t, `"faults": [{"at_s": 1, "do": "pause", "group": "a", "fraction": 0.25, "where": "01"},
		{"at_s": 20, "do": "silent", "group": "b", "fraction": 0.25, "where": "01"}, {"at_s": 61, "do": "heal", "group": "a"}]`)
	_, actions, _ := play(p)
	var found []workload.Stoppage
	for _, a := range actions {
		found = append(found, a.Stoppages...)
	}
	if len(found) != 1 || found[0].Outage != (workload.Outage{From: 20 * time.Second, To: 61 * time.Second}) || len(found[0].Struck) != 1 {
		t.Errorf("the stoppages are %v", found)
	}
}

func TestChurnRoundsUpAndKeepsToItsPlace(t *testing.T) {
	p := plan(t, `"churn": [{"joins": 1}, {"at_s": 40, "for_s": 10, "leaves": 1440, "crashes": 361, "where": "01*"}]`)
	_, actions, _ := play(p)
	counts := map[workload.Verb]int{}
	for _, a := range actions {
		counts[a.Do] += len(a.Nodes)
		if a.Do != workload.Join && (a.At < 40*time.Second || a.At > 50*time.Second || p.Seeded[a.Nodes[0].Slot].Address[0]>>6 != 1) {
			t.Errorf("out of place: %+v", a)
		}
	}
	if want := (map[workload.Verb]int{workload.Join: 1, workload.Leave: 4, workload.Crash: 2}); !reflect.DeepEqual(counts, want) {
		t.Errorf("got %v", counts)
	}
}

func TestNoSectionLosesItsHonestQuorumForGood(t *testing.T) {
	for _, more := range []string{
		`"churn": [{"crashes": 7200}]`,
		`"faults": [{"at_s": 1, "do": "kill", "group": "a", "fraction": 0.5}]`,
		`"faults": [{"at_s": 1, "do": "kill", "group": "a", "fraction": 0.5}, {"at_s": 2, "do": "restart", "group": "a", "disk": "empty"}]`,
		`"faults": [{"at_s": 1, "do": "silent", "group": "a", "fraction": 1, "where": "0*"}, {"at_s": 1, "do": "forge", "group": "b", "fraction": 1}]`,
	} {
		p := plan(t, more)
		d, _, groups := play(p)
		for _, g := range groups {
			lost := 0
			for _, slot := range g.Nodes {
				if n := d.Nodes[slot]; n.Down || !n.Honest() || !n.Seeded {
					if lost++; p.Seeded[slot].Anchor {
						t.Errorf("%s: an anchor was hit", more)
					}
				}
			}
			if lost == 0 || 3*lost >= len(g.Nodes) || len(d.Shortfalls) == 0 {
				t.Errorf("%s: section %v lost %d of %d; shortfalls %v", more, g.Prefix, lost, len(g.Nodes), d.Shortfalls)
			}
		}
	}
}

func TestGroupsAreReusedAndSparedByChurn(t *testing.T) {
	p := plan(t, `"churn": [{"leaves": 1800, "at_s": 10, "for_s": 40}], "faults": [
		{"at_s": 1, "do": "partition", "group": "a", "fraction": 0.57}, {"at_s": 60, "do": "heal", "group": "a"}]`)
	_, actions, _ := play(p)
	first, last := actions[0], actions[len(actions)-1]
	if len(first.Nodes) != 114 || !slices.Equal(first.Nodes, last.Nodes) || len(actions) != 22 {
		t.Errorf("cut off %d and healed %d, in %d actions", len(first.Nodes), len(last.Nodes), len(actions))
	}
	if got := p.Outages(); !slices.Equal(got, []workload.Outage{{From: time.Second, To: time.Minute}}) {
		t.Errorf("outages: %v", got)
	}
}

func TestALopsidedPlan(t *testing.T) {
	w, _ := parse(`"nodes": 250`)
	w.Lopsided = 4
	p := w.Plan(chain.DefaultParams())
	_, _, groups := play(p)
	if len(groups) != 11 || len(workload.LopsidedTree(13)) != 92 || p.SenderIDs[9].Address[0]>>4 != 0 || p.RecipientIDs[9].Address[0]>>4 != 15 {
		t.Errorf("%d sections, from %v to %v", len(groups), p.SenderIDs[9].Address, p.RecipientIDs[9].Address)
	}
}

func TestASectionIsStaleAsAWhole(t *testing.T) {
	p := plan(t, `"nodes": 400, "history": {"links": 5, "stale": 0, "stale_sections": 0.5}`)
	var addresses []address.Address
	for _, n := range p.Seeded {
		addresses = append(addresses, n.Address)
	}
	sections, stale := genesis.Divide(p.Params, addresses), 0
	for _, section := range sections {
		want := p.Seeded[section.Nodes[0]].StaleSection
		if want {
			stale++
		}
		for _, i := range section.Nodes {
			if n := p.Seeded[i]; n.Stale != want || n.StaleSection != want {
				t.Errorf("node %d differs from its section %v", i, section.Prefix)
			}
		}
		for _, id := range slices.Concat(p.SenderIDs, p.RecipientIDs) {
			if section.Prefix.Contains(id.Address) && id.Stale != want {
				t.Errorf("an identity differs from its section %v", section.Prefix)
			}
		}
	}
	if stale != (len(sections)+1)/2 {
		t.Errorf("%d of %d sections are stale", stale, len(sections))
	}
}
