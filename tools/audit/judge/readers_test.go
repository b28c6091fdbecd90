package judge

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestViolationsInWhatApplicationsAreTold(t *testing.T) {
	one, two, three := Label{"a", "b", 1, 0}, Label{"a", "b", 2, 0}, Label{"a", "b", 3, 0}
	at := func(seconds int) time.Time { return time.Unix(int64(1000+seconds), 0) }
	tell := func(what string, l Label, seconds int) Event {
		return Event{At: at(seconds), Machine: "sender's", What: what, Message: l}
	}
	span := func(what, machine string, since, until int) Event {
		return Event{At: at(until), Since: at(since), Actor: "b", Machine: machine, What: what}
	}
	get := func(l Label) Event { return Event{At: at(5), Actor: "b", Machine: "reader's", What: Read, Message: l} }
	peek := func(found ...Label) Event {
		return Event{At: at(4), Since: at(2), Actor: "b", What: Peeked, Found: found}
	}
	slow, late, elsewhere := tell(Receipted, one, 32), get(two), get(two)
	slow.Since = at(0)
	late.At, late.Following = at(32), true
	elsewhere.Actor = "c"
	kill, report := Event{Actor: "b", What: Restarted}, Event{At: at(9), Actor: "a", What: Reported}
	saved, forgotten := tell(Promised, one, 0), tell(Forgotten, one, 3)
	restore := Event{Actor: "b", What: Restarted, Found: []Label{one}}
	further := func(what string, seconds int) Event { return Event{At: at(seconds), Actor: "b/2", What: what} }
	sibling := Label{"a/2", "b", 1, 0}
	whole := []Event{{What: Began, Count: 1}, {What: Ended}}
	sent := []Event{tell(Posted, one, 0), tell(Posted, two, 0), tell(Receipted, two, 1)}

	for name, c := range map[string]struct {
		want string // "" if nothing is wrong
		rest []Event
	}{
		"a repeat after a kill": {"", []Event{get(one), get(two), kill, get(two)}},
		"an earlier repeat":     {"twice", []Event{get(one), get(two), kill, get(one)}},
		"two repeats, one kill": {"twice", []Event{get(two), kill, get(two), get(two)}},
		"after a power cut":     {"", []Event{get(two), span(Down, "reader's", 0, 6), span(Outage, "", 6, 9), late}},
		"after a distant one":   {"twice", []Event{get(two), span(Down, "sender's", 0, 6), late}},
		"after an earlier one":  {"twice", []Event{span(Down, "reader's", 0, 3), get(two), late}},

		"lost":                    {"never read", []Event{get(one)}},
		"lost to a second device": {"never read by b/2", []Event{{Actor: "b/2", What: Note}, get(two)}},
		"saved and lost":          {"never read", []Event{saved, get(two)}},
		"saved after the backup":  {"", []Event{saved, span(Restored, "sender's", 0, 3), get(two)}},
		"saved before the backup": {"never read", []Event{saved, span(Restored, "sender's", 3, 4), get(two)}},
		"a restored sender's":     {"never read", []Event{span(Restored, "sender's", 0, 3)}},
		"a reported rollback":     {"", []Event{span(RolledBack, "", 0, 3), report, peek()}},
		"a silent rollback":       {"never read", []Event{span(RolledBack, "", 0, 3)}},
		"lost before a rollback":  {"never read", []Event{span(RolledBack, "", 4, 8), report}},

		"forgotten when saved":      {"", []Event{saved, forgotten, get(two)}},
		"forgotten and late":        {"", []Event{forgotten, get(two), get(one)}},
		"forgotten, delivered":      {"never read", []Event{forgotten, tell(Receipted, one, 4), get(two)}},
		"a restored reader":         {"", []Event{get(one), get(two), restore, get(one), get(two)}},
		"and a second repeat":       {"twice", []Event{get(one), get(two), restore, get(one), get(one)}},
		"before a device's time":    {"", []Event{further(Listed, 1), get(two)}},
		"in a device's time":        {"never read by b/2", []Event{further(Listed, 0), get(two)}},
		"a lost device":             {"", []Event{further(Removed, 3), get(two)}},
		"lost with its only device": {"no device", []Event{{Actor: "b", What: Removed}}},
		"devices at once":           {"", []Event{tell(Posted, sibling, 0), get(sibling), get(two)}},
		"devices out of turn":       {"after its receipt", []Event{tell(Posted, sibling, 2), get(sibling), get(two)}},

		"out of order":     {"after number", []Event{get(two), get(one)}},
		"invented":         {"never sent", []Event{get(two), get(three)}},
		"misdelivered":     {"never sent", []Event{get(two), elsewhere}},
		"refused and read": {"not sent", []Event{tell(Unsent, one, 1), get(one), get(two)}},

		"a short drain":     {"drain lacks", []Event{get(one), span(Drained, "", 2, 5), get(two)}},
		"a short peek":      {"drain lacks", []Event{peek(one), get(two)}},
		"a doubled peek":    {"twice", []Event{peek(two, two), get(two)}},
		"a disordered peek": {"after number", []Event{peek(two, one), get(two)}},

		"a late receipt":        {"took 32", []Event{slow, get(one), get(two)}},
		"in an outage":          {"", []Event{span(Outage, "", 1, 9), slow, get(one), get(two)}},
		"in the sender's":       {"", []Event{span(Outage, "sender's", 1, 9), slow, get(one), get(two)}},
		"in another machine's":  {"took 32", []Event{span(Outage, "reader's", 1, 9), slow, get(one), get(two)}},
		"late before an outage": {"took 31", []Event{span(Outage, "", 31, 32), slow, get(one), get(two)}},
		"a late letter":         {"31.0 s after its receipt", []Event{late}},

		"wrong by itself": {"it exited", []Event{{What: Wrong, Detail: "it exited"}, get(two)}},
	} {
		complaints := slices.Concat(slices.Collect(maps.Values(Judge(slices.Concat(whole, sent, c.rest)).examples))...)
		got := strings.Join(complaints, "\n")
		if len(complaints) != min(len(c.want), 1) || !strings.Contains(got, c.want) {
			t.Errorf("%s: wanted a complaint of %q, and got %q", name, c.want, got)
		}
	}
}
