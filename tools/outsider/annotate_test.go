//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/tools/audit/judge"
	"github.com/lanternet/lanternet/tools/audit/spec"
)

// The first key serves until 100 s on the hosts a, a, b and c. The second is on a, b, c and d.
func TestOnlyAFaultThatTakesAQuorumIsAnOutage(t *testing.T) {
	var events []Event
	for i, api := range []string{"a:1", "a:2", "b:1", "c:1", "d:1"} {
		key := H{byte(i)}
		events = append(events, Event{What: judge.Fault, At: time.Unix(1, 0), Actor: "http://" + api, Bytes: key[:]})
	}
	events = append(events, Event{What: judge.Wrong, At: time.Unix(190, 0), Detail: comesBack, Actor: "http://a:2"})
	events = append(events, Event{What: judge.Ended, At: time.Unix(200, 0)})
	g := spec.Graph{
		Keys: map[H]*Key{
			{1}: {Birth: 1e3, Roster: []H{{0}, {1}, {2}, {3}}},
			{2}: {Birth: 100e3, Roster: []H{{0}, {2}, {3}, {4}}},
		},
		Out: map[H][]*spec.Step{{1}: {{Link: spec.Link{Birth: 100e3}}}},
	}
	for line, want := range map[string]string{
		"10 20 power a":       "phase@10 outage@10-20 wrong@190 ended@200",
		"10 20 power a:1":     "phase@10 wrong@190 ended@200",
		"10 20 slow-disk":     "phase@10 wrong@190 ended@200",
		"110 120 power a":     "phase@110 wrong@190 ended@200",
		"10 20 cut c d":       "phase@10 wrong@190 ended@200",
		"90 120 cut c d":      "phase@90 outage@90-120 wrong@190 ended@200",
		"10 - leave a:1 a:2":  "phase@10 ended@200",
		"10 - leave a:1":      "phase@10 wrong@190 ended@200",
		"195 - power a b\r\n": "wrong@190 phase@195 ended@200 outage@195-200",
	} {
		var got []string
		for _, e := range must(withFaults(events, g, must(parseFaults(line))))[5:] {
			when := fmt.Sprint(e.At.Unix())
			if e.What == judge.Outage {
				when = fmt.Sprint(e.Since.Unix(), "-", when)
			}
			got = append(got, e.What+"@"+when)
		}
		if !slices.Equal(got, strings.Fields(want)) {
			t.Errorf("%q gives %v, want %s", line, got, want)
		}
	}
	for _, line := range []string{"10 20", "20 10 power", "ten 20 power", "10 soon power", "300 310 power"} {
		faults, err := parseFaults(line)
		if err == nil {
			_, err = withFaults(events, g, faults)
		}
		if err == nil {
			t.Errorf("%q is taken", line)
		}
	}
}
