package model

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// Larger models reach states that small ones cannot, a gain that has no figure. They are off because they take minutes and 5 GB. Turn them on,
// by `make model`, after a change to the agreement or the handover. See journal/handover-model.md.
var large = flag.Bool("large", false, "search larger models, which takes minutes and gigabytes")

// model is a state machine that starts at the zero state, with the claims made of it.
type model[S comparable] interface {
	// Moves calls move once for everything that can happen next.
	Moves(s S, move mover[S])
	// Broken names the invariant that s breaks, if any.
	Broken(s S) string
	// Finished reports whether s is where progress should lead.
	Finished(s S) bool
	// Owes says what is promised about getting from s to a finished state.
	Owes(s S) promise
}

// mover takes the state after a move. A fair move is one that honest members
// make by themselves, given time. The others are up to faults, liars and churn.
type mover[S comparable] func(name string, fair bool, next S)

// promise is a claim about the runs that take only fair moves from some state on.
type promise int

const (
	nothing  promise = iota
	someRun          // at least one finishes: there is no deadlock
	everyRun         // all finish: there is no livelock either
)

// stuck is the verdict on a state whose promise is not kept.
const stuck = "it does not finish"

// flaw is a mistake planted in a model, to show that the search can fail.
type flaw string

const sound flaw = ""

// graph is the states found so far, in breadth-first order.
type graph[S comparable] struct {
	states  []S
	parent  []int32
	sources [][]int32 // for each state, those with a fair move to it
	fair    []int32   // for each state, how many fair moves it has
	moves   int
}

// search returns a verdict, empty if all claims hold, and the first state that it applies to.
func search[S comparable](m model[S]) (g *graph[S], verdict string, at int32) {
	var start S
	g, index := &graph[S]{}, map[S]int32{}
	find := func(s S) int32 {
		i, ok := index[s]
		if !ok {
			i = int32(len(g.states))
			index[s] = i
			g.states, g.parent = append(g.states, s), append(g.parent, at)
			g.sources, g.fair = append(g.sources, nil), append(g.fair, 0)
		}
		return i
	}
	for find(start); int(at) < len(g.states); at++ {
		s := g.states[at]
		if verdict = m.Broken(s); verdict != "" {
			return g, verdict, at
		}
		m.Moves(s, func(_ string, fair bool, next S) {
			if next == s {
				return
			}
			g.moves++
			if to := find(next); fair {
				g.sources[to] = append(g.sources[to], at)
				g.fair[at]++
			}
		})
	}
	kept := map[promise][]bool{someRun: g.finishing(m, someRun), everyRun: g.finishing(m, everyRun)}
	for i, s := range g.states {
		if p := m.Owes(s); p != nothing && !kept[p][i] {
			return g, stuck, int32(i)
		}
	}
	return g, "", 0
}

// finishing works back from the finished states to all that keep a promise.
func (g *graph[S]) finishing(m model[S], p promise) []bool {
	kept, open := make([]bool, len(g.states)), slices.Clone(g.fair)
	var queue []int32
	for i, s := range g.states {
		if kept[i] = m.Finished(s); kept[i] {
			queue = append(queue, int32(i))
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, source := range g.sources[queue[0]] {
			if open[source]--; !kept[source] && (p == someRun || open[source] == 0) {
				kept[source], queue = true, append(queue, source)
			}
		}
	}
	return kept
}

// trace tells a shortest way to a state, a move on each line.
func (g *graph[S]) trace(m model[S], to int32) (lines []string) {
	for ; to != 0; to = g.parent[to] {
		var line string
		m.Moves(g.states[g.parent[to]], func(name string, _ bool, next S) {
			if line == "" && next == g.states[to] {
				line = fmt.Sprintf("%-22s %v", name, next)
			}
		})
		lines = append(lines, line)
	}
	slices.Reverse(lines)
	return lines
}

// check searches a model, and demands the given verdict: none, if the model is sound.
func check[S comparable](t *testing.T, name string, m model[S], want string) {
	t.Run(name, func(t *testing.T) {
		g, verdict, at := search(m)
		if verdict == "" {
			t.Logf("all claims hold in %d states and %d moves", len(g.states), g.moves)
		} else {
			trace := g.trace(m, at)
			t.Logf("%s after %d moves, found among %d states:\n%s", verdict, len(trace), len(g.states), strings.Join(trace, "\n"))
		}
		if verdict != want {
			t.Errorf("the verdict is %q, want %q", verdict, want)
		}
	})
}

// machine is a model given as a table, for testing the search. Its state 9 is
// finished and 8 is broken, and the moves to negative numbers are unfair.
type machine struct {
	next map[int][]int
	promise
}

func (m machine) Finished(s int) bool { return s == 9 }
func (m machine) Owes(int) promise    { return m.promise }
func (m machine) Broken(s int) string { return map[int]string{8: "broken"}[s] }

func (m machine) Moves(s int, move mover[int]) {
	for _, to := range m.next[s] {
		move("go", to >= 0, max(to, -to))
	}
}

func TestSearch(t *testing.T) {
	loop := map[int][]int{0: {1}, 1: {0, 9}}
	check(t, "a loop may be left", machine{loop, someRun}, "")
	check(t, "a loop need not be left", machine{loop, everyRun}, stuck)
	check(t, "an unfair loop", machine{map[int][]int{0: {1}, 1: {2}, 2: {-1, 9}}, everyRun}, "")
	check(t, "a dead end", machine{map[int][]int{0: {-1, 9}}, someRun}, stuck)
	check(t, "only an unfair way out", machine{map[int][]int{0: {-9}}, someRun}, stuck)
	check(t, "broken past the finish", machine{map[int][]int{0: {9}, 9: {-8}}, nothing}, "broken")
}
