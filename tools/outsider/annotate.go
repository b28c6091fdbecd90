//go:build linux

package main

// The faults of a visit are caused from outside, and are put into its record afterwards.

import (
	"bufio"
	"fmt"
	"math"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternet/lanternet/tools/audit/judge"
	"github.com/lanternet/lanternet/tools/audit/spec"
)

const never = math.MaxInt64

// toldFault is one line of a file of faults. Its times are microseconds since 1970.
type toldFault struct {
	from, to int64
	name     string
	struck   []string // hosts, or the host:port of APIs
}

func parseFaults(text string) (faults []toldFault, err error) {
	for i, line := range strings.Split(text, "\n") {
		words := strings.Fields(line)
		if len(words) == 0 || words[0][0] == '#' {
			continue
		}
		if len(words) < 3 {
			return nil, fmt.Errorf("line %d is not START END NAME [HOST...]", i+1)
		}
		f := toldFault{from: micros(words[0]), to: micros(words[1]), name: words[2], struck: words[3:]}
		if words[1] == "-" {
			f.to = never
		}
		if f.from <= 0 || f.to < f.from {
			return nil, fmt.Errorf("line %d: %q to %q is no span of Unix seconds", i+1, words[0], words[1])
		}
		faults = append(faults, f)
	}
	return faults, nil
}

// micros converts Unix seconds. It gives 0 for anything else.
func micros(seconds string) int64 {
	s, err := strconv.ParseFloat(seconds, 64)
	if err != nil {
		return 0
	}
	return int64(s * 1e6)
}

func (f toldFault) strikes(api string) bool {
	u := must(url.Parse(api))
	return slices.Contains(f.struck, u.Host) || slices.Contains(f.struck, u.Hostname())
}

// stopped names the keys that served during the fault, and that it left without a quorum.
func (f toldFault) stopped(g spec.Graph, apis map[H]string) (keys []string) {
	if f.name == "leave" { // A leaver serves until its seat is handed over.
		return nil
	}
	for id, k := range g.Keys {
		replaced := len(g.Out[id]) > 0 && int64(g.Out[id][0].Birth)*1000 < f.from
		if replaced || int64(k.Birth)*1000 > f.to {
			continue
		}
		left := slices.DeleteFunc(slices.Clone(k.Roster), func(member H) bool { return f.strikes(apis[member]) })
		if len(left) < spec.Quorum(len(k.Roster)) {
			keys = append(keys, fmt.Sprintf("%v with %d of %d", k.Ref, len(left), len(k.Roster)))
		}
	}
	slices.Sort(keys)
	return keys
}

// withFaults starts a phase at each fault, and marks those that were outages.
func withFaults(events []Event, g spec.Graph, faults []toldFault) ([]Event, error) {
	first, last := events[0].At.UnixMicro(), events[len(events)-1].At.UnixMicro()
	apis := map[H]string{}
	for _, e := range events {
		if e.What == judge.Fault && e.Bytes != nil {
			apis[H(e.Bytes)] = e.Actor
		}
	}
	events = slices.Clone(events)
	for _, f := range faults {
		if f.from < first || f.from > last {
			return nil, fmt.Errorf("the fault %s starts outside the record", f.name)
		}
		events = slices.DeleteFunc(events, func(e Event) bool {
			during := f.from <= e.At.UnixMicro() && e.At.UnixMicro() <= f.to
			return strings.HasPrefix(e.Detail, comesBack) && during && f.strikes(e.Actor)
		})
		from, to := time.UnixMicro(f.from), time.UnixMicro(min(f.to, last))
		events = append(events, Event{What: judge.Phase, At: from, Detail: f.name})
		stopped := strings.Join(f.stopped(g, apis), ", ")
		if stopped != "" {
			fmt.Printf("%s is an outage: it left %s\n", f.name, stopped)
			events = append(events, Event{What: judge.Outage, Since: from, At: to, Detail: stopped})
		}
	}
	slices.SortStableFunc(events, byTime)
	return events, nil
}

func annotate(recordFile, faultsFile, newFile string) bool {
	faults, events := must(parseFaults(string(must(os.ReadFile(faultsFile))))), must(judge.Load(recordFile))
	events = must(withFaults(events, judge.Judge(events).Graph, faults))
	file := must(os.Create(newFile))
	w := bufio.NewWriter(file)
	check(judge.Save(w, events...))
	check(w.Flush())
	check(file.Close())
	return true
}
