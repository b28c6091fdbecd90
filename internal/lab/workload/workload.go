// Package workload reads the files that workloads/README.md describes, and
// turns one into a plan in which every choice follows from its seed. It does no
// I/O, so hosts that never talk to each other arrive at the same plan.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/mail"
)

// Seconds is a time in a workload, counted from time 0, or a length of time.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Workload is one file.
type Workload struct {
	Seed       int64       `json:"seed"`
	Nodes      int         `json:"nodes"`
	Duration   Seconds     `json:"duration_s"`
	Rate       float64     `json:"rate"`
	Bursts     []Burst     `json:"bursts,omitempty"`
	Senders    Population  `json:"senders"`
	Recipients Population  `json:"recipients"`
	Pairing    Pairing     `json:"pairing,omitzero"`
	Payload    [][]float64 `json:"payload"` // bytes and weight
	Reading    float64     `json:"reading,omitempty"`
	Retry      Seconds     `json:"retry_s,omitempty"`
	RTT        RoundTrips  `json:"rtt_ms,omitempty"`
	History    History     `json:"history,omitzero"`
	Churn      []Churn     `json:"churn,omitempty"`
	Faults     []Fault     `json:"faults,omitempty"`
	Machines   int         `json:"machines,omitempty"`
	Hardware   Hardware    `json:"hardware,omitzero"`
	Stretches  []Stretch   `json:"stretches,omitempty"`

	// Lopsided is not part of the format. If set, the nodes form the tree
	// LopsidedTree(Lopsided), with all senders at one end and all recipients at the other.
	Lopsided int `json:"-"`
}

// Burst multiplies the rate for a while.
type Burst struct {
	At    Seconds `json:"at_s"`
	For   Seconds `json:"for_s"`
	Times float64 `json:"times"`
}

// Stretch is a part of the run that is reported apart. It lasts until the next.
type Stretch struct {
	Name string  `json:"name"`
	At   Seconds `json:"at_s"`
}

// Period is the length of one line of a report's timeline. Stretches are made of whole ones.
const Period = 10 * time.Second

// Population is a number of identities, of which rank k has weight k^-Zipf.
type Population struct {
	Count int     `json:"count"`
	Zipf  float64 `json:"zipf"`
}

// Pairing gives the shares of messages that go to the nearest and the farthest recipient.
type Pairing struct {
	Near float64 `json:"near"`
	Far  float64 `json:"far"`
}

// History is the network's past, and the share of parties that missed it.
type History struct {
	Links int     `json:"links"`
	Stale float64 `json:"stale"`
	// StaleSections is the share of sections that missed it as a whole, with all their nodes and identities.
	StaleSections float64 `json:"stale_sections,omitempty"`
}

// Churn gives rates in nodes an hour.
type Churn struct {
	Joins   float64  `json:"joins,omitempty"`
	Leaves  float64  `json:"leaves,omitempty"`
	Crashes float64  `json:"crashes,omitempty"`
	At      Seconds  `json:"at_s,omitempty"`
	For     *Seconds `json:"for_s,omitempty"` // nil means to the end
	Where   Where    `json:"where,omitempty"`
	Land    Where    `json:"land,omitempty"` // the prefix under which the joins land
}

// Fault is something done to a group of nodes.
type Fault struct {
	At       Seconds      `json:"at_s"`
	Do       Verb         `json:"do"`
	Group    string       `json:"group"`
	Fraction *float64     `json:"fraction,omitempty"`
	Where    Where        `json:"where,omitempty"`
	Disk     Disk         `json:"disk,omitempty"`
	Back     int          `json:"back,omitempty"`
	Sync     Milliseconds `json:"sync_ms,omitempty"` // that SlowDisk adds to each sync
	// Machines makes Fraction a share of the machines, all of whose nodes join the group.
	Machines bool `json:"machines,omitempty"`
}

// Verb says what happens to nodes.
type Verb string

// The verbs of faults, and then those of churn.
const (
	Kill       Verb = "kill"
	Restart    Verb = "restart"
	Pause      Verb = "pause"
	Partition  Verb = "partition"
	Heal       Verb = "heal"
	Starve     Verb = "starve"
	SlowDisk   Verb = "slow_disk"
	Silent     Verb = "silent"
	Forge      Verb = "forge"
	Equivocate Verb = "equivocate"
	OldKeyFork Verb = "old_key_fork"
	BlackHole  Verb = "black_hole"
	LieInSync  Verb = "lie_in_sync"
	Usurp      Verb = "usurp"

	Join  Verb = "join"
	Leave Verb = "leave"
	Crash Verb = "crash"
)

// Byzantine reports whether v turns nodes into attackers.
func (v Verb) Byzantine() bool {
	return slices.Contains([]Verb{Silent, Forge, Equivocate, OldKeyFork, BlackHole, LieInSync, Usurp}, v)
}

// Disk says what a node finds when it restarts. The default is Old.
type Disk string

// The disks.
const (
	Old        Disk = "old"
	RolledBack Disk = "rolled_back"
	Empty      Disk = "empty"
)

// Where picks nodes: all by default, "01*" under a prefix, "01" the section
// that holds the prefix's first address, "hot" that of the busiest recipient. A fault may name "anchors".
type Where string

const hot, theAnchors Where = "hot", "anchors"

func (w Where) everywhere() bool { return w == "" || w == "*" }

func (w Where) prefix() (address.Prefix, error) {
	return address.ParsePrefix(strings.TrimSuffix(string(w), "*"))
}

func (w Where) subtree() bool { return strings.HasSuffix(string(w), "*") }

func (w Where) valid() bool {
	_, err := w.prefix()
	return w == hot || (err == nil && w != "**")
}

// Parse reads and checks a workload file.
func Parse(file []byte) (*Workload, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(file, &fields); err != nil {
		return nil, err
	}
	var w Workload
	decoder := json.NewDecoder(bytes.NewReader(file))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&w); err != nil {
		return nil, err
	}
	var p problems
	for _, name := range []string{"seed", "nodes", "duration_s", "rate", "senders", "recipients", "payload"} {
		p.require(fields[name] != nil, "%s is missing", name)
	}
	if len(p) == 0 {
		w.checkLoad(&p)
		w.checkChurn(&p)
		w.checkFaults(&p)
		w.checkHardware(&p)
	}
	if len(p) > 0 {
		return nil, p.err()
	}
	return &w, nil
}

type problems []error

func (p problems) err() error { return errors.Join(p...) }

func (p *problems) require(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func share(x float64) bool { return x >= 0 && x <= 1 }

func (w *Workload) checkLoad(p *problems) {
	p.require(w.Nodes >= 1 && w.Duration > 0, "nodes and duration_s must be positive")
	p.require(w.Rate >= 0 && w.Retry >= 0 && w.History.Links >= 0, "rate, retry_s and history.links must not be negative")
	p.require(w.Senders.Count >= 1 && w.Recipients.Count >= 1, "there must be a sender and a recipient")
	p.require(w.Senders.Zipf >= 0 && w.Recipients.Zipf >= 0, "zipf must not be negative")
	p.require(w.Pairing.Near >= 0 && w.Pairing.Far >= 0 && w.Pairing.Near+w.Pairing.Far <= 1+rounding, "pairing: near and far are shares of one whole")
	p.require(share(w.Reading) && share(w.History.Stale) && share(w.History.StaleSections), "reading, history.stale and history.stale_sections must be from 0 to 1")
	for i, b := range w.Bursts {
		p.require(b.At >= 0 && b.For > 0 && b.Times >= 0, "bursts[%d]: for_s must be positive, and nothing negative", i)
	}
	p.require(w.Machines >= 0, "machines must not be negative")
	for i, s := range w.Stretches {
		p.require(s.Name != "" && s.At >= 0 && s.At.Duration()%Period == 0, "stretches[%d]: want a name, and a multiple of %v", i, Period)
		p.require(i == 0 || s.At > w.Stretches[i-1].At, "stretches[%d]: out of time order", i)
	}
	weight := 0.0
	for i, entry := range w.Payload {
		ok := len(entry) == 2 && entry[0] >= 0 && entry[0] <= mail.MaxPayload && entry[0] == float64(int(entry[0])) && entry[1] >= 0
		if p.require(ok, "payload[%d]: want [bytes, weight], with at most %d bytes", i, mail.MaxPayload); ok {
			weight += entry[1]
		}
	}
	p.require(weight > 0, "payload: no size has any weight")
	for i, row := range w.RTT {
		p.require(len(row) == len(w.RTT) && slices.Min(row) >= 0, "rtt_ms[%d]: want a square matrix with nothing negative", i)
	}
}

func (w *Workload) checkChurn(p *problems) {
	for i, c := range w.Churn {
		p.require(min(c.Joins, c.Leaves, c.Crashes) >= 0 && c.At >= 0 && w.length(c) >= 0, "churn[%d]: a rate or a time is negative", i)
		p.require(c.Where.valid(), "churn[%d]: where is %q", i, c.Where)
		p.require(c.Land == "" || (c.Land.valid() && c.Land.subtree()), "churn[%d]: land is %q, and not a prefix such as 01*", i, c.Land)
	}
}

// count returns how many times something happens in an entry of churn.
func (w *Workload) count(c Churn, hourly float64) int {
	return int(math.Ceil(hourly*float64(w.length(c))/3600 - rounding))
}

func (w *Workload) length(c Churn) Seconds {
	if c.For != nil {
		return *c.For
	}
	return w.Duration - c.At
}

func (w *Workload) checkFaults(p *problems) {
	filled, ofMachines, last := map[string]bool{}, map[string]bool{}, Seconds(0)
	for i, f := range w.Faults {
		p.require(f.At >= last, "faults[%d]: out of time order", i)
		p.require(f.Do.Byzantine() || f.Do.Strains() || slices.Contains([]Verb{Kill, Restart, Pause, Partition, Heal}, f.Do), "faults[%d]: cannot do %q", i, f.Do)
		p.require(f.Group != "", "faults[%d]: group is missing", i)
		p.require(filled[f.Group] || (f.Fraction != nil && share(*f.Fraction)), "faults[%d]: the first fault of a group needs a fraction from 0 to 1", i)
		p.require(f.Where.valid() || f.Where == theAnchors, "faults[%d]: where is %q", i, f.Where)
		p.require(!f.Machines || (w.Machines > 0 && f.Where.everywhere() && !f.Do.Byzantine()),
			"faults[%d]: a fault of machines needs their number, and can have no where and no attack", i)
		p.require(f.Disk == "" || (f.Do == Restart && slices.Contains([]Disk{Old, RolledBack, Empty}, f.Disk)), "faults[%d]: %s cannot have disk %q", i, f.Do, f.Disk)
		p.require(f.Back >= 0 && (f.Back > 0) == (f.Do == OldKeyFork), "faults[%d]: back must be positive for old_key_fork, and absent otherwise", i)
		if !filled[f.Group] {
			ofMachines[f.Group] = f.Machines
		}
		p.require(!f.Do.Strains() || ofMachines[f.Group], "faults[%d]: %s needs a group of machines", i, f.Do)
		p.require(f.Sync >= 0 && (f.Sync > 0) == (f.Do == SlowDisk), "faults[%d]: sync_ms must be positive for slow_disk, and absent otherwise", i)
		filled[f.Group], last = true, f.At
	}
}

// Outage is the time from a kill to its restart, or from a pause or partition to its heal.
type Outage struct {
	From, To time.Duration
}

// Outages returns those that end, in the order in which they begin.
func (w *Workload) Outages() []Outage {
	var outages []Outage
	ends := map[*Fault]bool{} // a restart that ends an outage is not another
	for i, f := range w.Faults {
		if end := w.ending(i); end != nil && !ends[&w.Faults[i]] {
			outages, ends[end] = append(outages, Outage{f.At.Duration(), end.At.Duration()}), true
		}
	}
	return outages
}

// ending returns the fault that undoes fault i, if any does.
func (w *Workload) ending(i int) *Fault {
	undo := map[Verb]Verb{Kill: Restart, Restart: Restart, Pause: Heal, Partition: Heal}[w.Faults[i].Do]
	for j := i; j < len(w.Faults); j++ {
		if w.Faults[j].Group == w.Faults[i].Group && w.Faults[j].Do == undo {
			return &w.Faults[j]
		}
	}
	return nil
}

// dooms reports whether a group is, sooner or later, lost to its sections for good.
func (w *Workload) dooms(group string) bool {
	for i, f := range w.Faults {
		if f.Group == group && f.Do != Heal && !f.Do.Strains() && (f.Disk == Empty || w.ending(i) == nil) {
			return true
		}
	}
	return false
}
