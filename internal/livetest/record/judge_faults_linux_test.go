package record

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestTheJudgeComplainsOfEachPlantedFault(t *testing.T) {
	one, two, three := label{"a", "b", 1, 0}, label{"a", "b", 2, 0}, label{"a", "b", 3, 0}
	at := func(seconds int) time.Time { return time.Unix(int64(1000+seconds), 0) }
	tell := func(what string, l label, seconds int) event {
		return event{At: at(seconds), Machine: "sender's", What: what, Message: l}
	}
	span := func(what, machine string, since, until int) event {
		return event{At: at(until), Since: at(since), Actor: "b", Machine: machine, What: what}
	}
	get := func(l label) event { return event{At: at(5), Actor: "b", Machine: "reader's", What: read, Message: l} }
	peek := func(found ...label) event {
		return event{At: at(4), Since: at(2), Actor: "b", What: peeked, Found: found}
	}
	slow, late, elsewhere := tell(receipted, one, 32), get(two), get(two)
	slow.Since = at(0)
	late.At, late.Following = at(32), true
	elsewhere.Actor = "c"
	kill, report := event{Actor: "b", What: restarted}, event{At: at(9), Actor: "a", What: reported}
	sent := []event{tell(posted, one, 0), tell(posted, two, 0), tell(receipted, two, 1)}

	for name, c := range map[string]struct {
		want string // "" if nothing is wrong
		rest []event
	}{
		"a repeat after a kill":      {"", []event{get(one), get(two), kill, get(two)}},
		"an earlier repeat":          {"twice", []event{get(one), get(two), kill, get(one)}},
		"two repeats after one kill": {"twice", []event{get(two), kill, get(two), get(two)}},
		"a repeat after a power cut": {"", []event{get(two), span(down, "reader's", 0, 6), span(outage, "", 6, 9), late}},
		"after another's power cut":  {"twice", []event{get(two), span(down, "sender's", 0, 6), late}},
		"after an earlier power cut": {"twice", []event{span(down, "reader's", 0, 3), get(two), late}},

		"lost":                    {"never read", []event{get(one)}},
		"lost to a second device": {"never read by b/2", []event{{Actor: "b/2", What: note}, get(two)}},
		"saved and lost":          {"never read", []event{tell(promised, one, 0), get(two)}},
		"saved after the backup":  {"", []event{tell(promised, one, 0), span(restored, "sender's", 0, 3), get(two)}},
		"saved before the backup": {"never read", []event{tell(promised, one, 0), span(restored, "sender's", 3, 4), get(two)}},
		"a restored sender's":     {"never read", []event{span(restored, "sender's", 0, 3)}},
		"a reported rollback":     {"", []event{span(rolledBack, "", 0, 3), report, peek()}},
		"a silent rollback":       {"never read", []event{span(rolledBack, "", 0, 3)}},
		"lost before a rollback":  {"never read", []event{span(rolledBack, "", 4, 8), report}},

		"out of order":     {"after number", []event{get(two), get(one)}},
		"invented":         {"never sent", []event{get(two), get(three)}},
		"misdelivered":     {"never sent", []event{get(two), elsewhere}},
		"refused and read": {"not sent", []event{tell(unsent, one, 1), get(one), get(two)}},

		"a short drain":     {"drain lacks", []event{get(one), span(drained, "", 2, 5), get(two)}},
		"a short peek":      {"drain lacks", []event{peek(one), get(two)}},
		"a doubled peek":    {"twice", []event{peek(two, two), get(two)}},
		"a disordered peek": {"after number", []event{peek(two, one), get(two)}},

		"a late receipt":        {"took 32", []event{slow, get(one), get(two)}},
		"in an outage":          {"", []event{span(outage, "", 1, 9), slow, get(one), get(two)}},
		"in the sender's":       {"", []event{span(outage, "sender's", 1, 9), slow, get(one), get(two)}},
		"in another machine's":  {"took 32", []event{span(outage, "reader's", 1, 9), slow, get(one), get(two)}},
		"late before an outage": {"took 32", []event{span(outage, "", 31, 32), slow, get(one), get(two)}},
		"a late letter":         {"31.0 s after its receipt", []event{late}},
	} {
		complaints := slices.Concat(slices.Collect(maps.Values(judge(slices.Concat(sent, c.rest)).complaints))...)
		if got := strings.Join(complaints, "\n"); len(complaints) != min(len(c.want), 1) || !strings.Contains(got, c.want) {
			t.Errorf("%s: wanted a complaint of %q, and got %q", name, c.want, got)
		}
	}
}
