//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// The first key serves until 100 s on the hosts a, a, b and c. The second is on a, b, c and d.
func TestOnlyAFaultThatTakesAQuorumIsAnOutage(t *testing.T) {
	var events []Event
	for i, api := range []string{"a:1", "a:2", "b:1", "c:1", "d:1"} {
		key := H{byte(i)}
		events = append(events, Event{Kind: "node", T: 1e6, Node: "http://" + api, Bytes: key[:]})
	}
	events = append(events, Event{Kind: "probe", T: 190e6, Name: comesBack, Node: "http://a:2", Bad: true})
	events = append(events, Event{Kind: "end", T: 200e6})
	g := graph{
		keys: map[H]*Key{
			{1}: {birth: 1e3, roster: []H{{0}, {1}, {2}, {3}}},
			{2}: {birth: 100e3, roster: []H{{0}, {2}, {3}, {4}}},
		},
		out: map[H][]*step{{1}: {{Link: Link{birth: 100e3}}}},
	}
	for line, want := range map[string]string{
		"10 20 power a":       "phase@10 outage@10 heal@20 probe@190 end@200",
		"10 20 power a:1":     "phase@10 probe@190 end@200",
		"10 20 slow-disk":     "phase@10 probe@190 end@200",
		"110 120 power a":     "phase@110 probe@190 end@200",
		"10 20 cut c d":       "phase@10 probe@190 end@200",
		"90 120 cut c d":      "phase@90 outage@90 heal@120 probe@190 end@200",
		"10 - leave a:1 a:2":  "phase@10 end@200",
		"10 - leave a:1":      "phase@10 probe@190 end@200",
		"195 - power a b\r\n": "probe@190 phase@195 outage@195 end@200 heal@200",
	} {
		var got []string
		for _, e := range must(withFaults(events, g, must(parseFaults(line))))[5:] {
			got = append(got, fmt.Sprintf("%s@%d", e.Kind, e.T/1e6))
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
