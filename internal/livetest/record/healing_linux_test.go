package record

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// twoOfTen makes two sections of 20 nodes, which do not merge when one loses four.
func twoOfTen(params chain.Params) chain.Params {
	params.MinSeats, params.SplitSeats, params.MaxSeats = 5, 10, 11
	return params
}

func TestTheRegisterBringsSectionsBackUnderLoad(t *testing.T) {
	recordHealings(t, func(*recorder, []*peer) {}, "--register")
}

func TestOneRescueByEachOperatorBringsSectionsBackUnderLoad(t *testing.T) {
	recordHealings(t, (*recorder).rescue)
}

// recordHealings stops sections for longer than a key lives. An outage ends when help returns.
// The four anchors are in section 0. So are the readers that drain, since section 1 is refounded.
func recordHealings(t *testing.T, help func(r *recorder, anchors []*peer), terms ...string) {
	long(t)
	params := twoOfTen(shortKeys())
	f := emptyFleet(t).found(20, params)
	anchors := f.appointAnchors(3, terms...)
	f.awaitAll("follow the revision", f.peers, func(s call.Status) bool { return (s.Key.Register != 0) == (len(terms) > 0) })
	recordIn(f, func(r *recorder) ([]role, []role) {
		typeScript()
		return []role{
				{"library1", "1", r.librarySender}, {"typescript0", "0", r.librarySender}, {"gateway", "0", r.gatewaySender},
				{"steady0", "0", r.steadySender}, {"steady1", "1", r.steadySender}, {"passers", "*", func(string) { r.passingSenders() }},
			}, []role{
				{"library-reader", "1", r.libraryReader}, {"typescript-reader", "1", r.libraryReader}, {"command-reader", "1", r.commandReader},
				{"draining-reader", "0", r.drainingReader}, {"absent0", "0", r.absentReader},
			}
	}, func(r *recorder) {
		struck := append(r.third(1), anchors[1])
		r.fault("an anchor and a third of section 1 are killed for two keys' time, and come back with old disks", func() {
			r.backUp(struck...)
			time.Sleep(params.Renewal)
			r.kill(struck...)
			r.rollBack(struck...)
			time.Sleep(2 * params.Renewal)
			r.start(struck...)
		})
		r.outage("every node is off until its key has expired", func() {
			r.kill(r.peers...)
			time.Sleep(params.Lifetime + 2*params.Skew)
			r.start(r.peers...)
			help(r, anchors)
		})
		members, _ := r.section(sides[1])
		lost, survivors := members[:4], members[4:]
		r.outage("section 1 loses four of ten for good, with its leader", func() {
			r.kill(lost...)
			r.awaitAll("see their key expire", survivors, func(s call.Status) bool { return s.Stage == call.Expired })
			help(r, anchors)
			r.awaitAll("are refounded", survivors, func(s call.Status) bool { return len(s.Census.Members) == len(survivors) })
		})
		code, _, stderr := r.lanternet("recv", r.name("newcomer", "1"), "--drain")
		if code != 6 || !strings.Contains(stderr, "founded again") {
			r.wrong("newcomer", "a drain in the refounded section ended with %d: %s", code, stderr)
		}
		time.Sleep(deadline)
	})
}

func (f *fleet) awaitAll(what string, peers []*peer, holds func(call.Status) bool) {
	f.Helper()
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		statuses := slices.Collect(maps.Values(f.statuses(peers...)))
		if len(statuses) == len(peers) && !slices.ContainsFunc(statuses, func(s call.Status) bool { return !holds(s) }) {
			return
		}
	}
	f.Fatalf("after %v not all nodes %s", patience, what)
}

// rescue has three operators run the command once each, 10 s apart, and pass no file.
func (r *recorder) rescue(anchors []*peer) {
	var operators sync.WaitGroup
	defer operators.Wait()
	for _, p := range anchors[:3] {
		time.Sleep(10 * time.Second)
		operators.Go(func() {
			file := fmt.Sprintf("rescue-%d-%d.json", p.ID, time.Now().Unix())
			code, stdout, stderr := r.lanternet("rescue", "--wait", "--yes", "--dir", p.dir, "--node", p.API, "--file", file)
			if r.log(event{Actor: "operators", What: note, Detail: stdout + stderr}); code != 0 {
				r.wrong("operators", "the rescue at node %d ended with %d: %s", p.ID, code, stderr)
			}
		})
	}
}
