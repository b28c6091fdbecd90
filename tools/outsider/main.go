//go:build linux

// Outsider is a black-box client and fault injector for Lanternet. It imports nothing of the product.
// Start it with run.sh.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/tools/audit/judge"
	"github.com/lanternet/lanternet/tools/audit/spec"
)

var (
	size     = flag.Int("nodes", 25, "how many nodes")
	founders = flag.Int("founders", 25, "how many of them found the network; the first three are its anchors")
	rate     = flag.Float64("rate", 10, "messages a second")
	abandon  = flag.Float64("abandon", 0.1, "the share of messages whose sender leaves for good once they are accepted")
	seed     = flag.Uint64("seed", uint64(time.Now().UnixNano())%1e6, "seed of the workload and of the choice of victims")
	phases   = flag.String("phases", "calm", "what to do, in order: see phases.go")
	ending   = flag.String("ending", "gone", "how the largest minority goes at the end: gone; restart, with a power cut for the rest; sealed, split, yield or absorb, in such a handover; or stays")
	lifetime = flag.Duration("lifetime", 6*time.Hour, "of a section key")
	renewal  = flag.Duration("renewal", time.Hour, "the age at which a key is replaced; at most a sixth of the lifetime")
	batch    = flag.Duration("batch", 4*time.Second, "how long a join may wait to share a handover")
	slots    = flag.Int("slots", 4, "how many tickets an address may hold; with 0 the network is open, and has none")
	later    = flag.Duration("later", 0, "how long after the largest minority has gone the mailboxes are read")
	patience = flag.Float64("patience", 40, "seconds after a phase for which to wait for its mail, and for every node to be ready")
	logLevel = flag.String("log-level", "info", "of the nodes")

	rng               *rand.Rand
	loading           atomic.Bool
	resting           atomic.Bool // readers stay away
	offered           atomic.Int64
	readers, canaries []*Client
)

func main() {
	flag.Parse()
	ok := false
	switch flag.Arg(0) {
	case "vectors":
		ok = vectors(flag.Arg(1))
	case "ready":
		ok = askReady()
	case "check":
		ok = checkRecord(flag.Arg(1))
	case "story":
		ok = story(must(judge.Load(flag.Arg(1))))
	case "run":
		lanternet, work = flag.Arg(1), flag.Arg(2)
		path := filepath.Join(work, "record.jsonl")
		openRecord(path)
		run()
		closeRecord()
		ok = checkRecord(path)
	case "visit":
		ok = visit(flag.Arg(1), flag.Arg(2), flag.Arg(3))
	case "annotate":
		ok = annotate(flag.Arg(1), flag.Arg(2), flag.Arg(3))
	default:
		fmt.Println("usage: outsider [flags] run BINARY DIR | check RECORD | story RECORD | vectors attacks.json")
		fmt.Println("       outsider [flags] visit NETWORK CONTACTS RECORD | annotate RECORD FAULTS NEW-RECORD")
	}
	if !ok {
		os.Exit(1)
	}
}
func sleep(s float64) { time.Sleep(time.Duration(s * float64(time.Second))) }
func until(s float64, f func() bool) bool {
	for end := time.Now().Add(time.Duration(s * float64(time.Second))); time.Now().Before(end); sleep(0.25) {
		if f() {
			return true
		}
	}
	return false
}

// load is open-loop and uneven: 48 senders, 24 recipients, mostly small payloads and a few of the largest.
// Besides, four canaries get mail on two streams each, and never acknowledge it.
func load(quit *atomic.Bool) {
	r := rand.New(rand.NewPCG(*seed, 1))
	var from []*Client
	for range 48 {
		from = append(from, newClient(Prefix{}))
	}
	each(from, func(c *Client) { c.pick() })
	var watched []*Sender
	for i := range 2 * len(canaries) {
		watched = append(watched, newSender(from[40+i], canaries[i/2].addr, false))
	}
	streams, zipf := map[[2]uint64]*Sender{}, rand.NewZipf(r, 1.2, 2, 47)
	for next := time.Now(); !quit.Load(); time.Sleep(time.Until(next)) {
		next = next.Add(time.Duration(r.ExpFloat64() / *rate * 1e9))
		if !loading.Load() {
			continue
		}
		k, n := [2]uint64{zipf.Uint64(), zipf.Uint64() % 24}, r.IntN(600)
		if r.IntN(300) == 0 {
			n = 65536
		}
		s := streams[k]
		if r.Float64() < *abandon {
			s = newSender(from[k[0]], readers[k[1]].addr, true)
			abandoned.Store(s.stream, s)
		} else if r.IntN(3) == 0 {
			s, n = watched[r.IntN(len(watched))], n%100
		} else if s == nil {
			s = newSender(from[k[0]], readers[k[1]].addr, false)
			streams[k] = s
		}
		s.submit(random(n))
		offered.Add(1)
	}
}

// outage marks a fault under which no progress is promised. The 30 s start when it ends.
func outage(f func()) {
	since := time.Now()
	f()
	note(Event{What: judge.Outage, Since: since})
}
func settle() {
	t := time.Now()
	until(*patience, func() bool { return pending(t) == 0 })
}

// startChronicle prepares the surveys of the loaded network, and starts the CPU meter.
func startChronicle() {
	chronicle.Graph, chronicle.reported, chronicle.censuses = spec.NewGraph(network.first), map[H]bool{}, map[H]Census{}
	chronicle.held = map[H]*Key{network.first.ID: network.first}
	go meter()
}

// startClients starts the senders, the readers, and a survey and an audit each second.
func startClients(quit, quitReading *atomic.Bool) {
	for i := range 24 {
		readers = append(readers, newClient(Prefix{}))
		go readers[i].read(i%2 == 1, quitReading)
	}
	for i := range uint64(4) {
		canaries = append(canaries, newClient(Prefix{Len: 2, Bits: i << 62}))
	}
	loading.Store(true)
	go load(quit)
	go func() {
		for i := 0; !quitReading.Load(); i++ {
			go survey()
			if sleep(1); !resting.Load() {
				go canaries[i%4].audit()
			}
		}
	}()
}
func run() {
	rng = rand.New(&lockedSource{Source: rand.NewPCG(*seed, 0)})
	for _, p := range strings.Split(*phases, ",") {
		if name, _, _ := strings.Cut(p, ":"); phase[name] == nil {
			panic("no phase " + name)
		}
	}
	build(*size + map[bool]int{true: 12}[strings.Contains(*phases, "grow")]) // Grow may need spares.
	startChronicle()
	say("seed %d; %d nodes; real power cuts: %v", *seed, *size, powerCuts)
	each(procs[:*founders], (*proc).start)
	if !until(30, func() bool { _, st := survey(); return st["member"] >= *founders }) {
		panic("the network did not start: " + describe())
	}
	var quit, quitReading atomic.Bool
	startClients(&quit, &quitReading)
	note(Event{What: judge.Phase, Detail: "start"})
	sleep(3)
	stuck := false
	for _, name := range strings.Split(*phases, ",") {
		e := Event{What: judge.Phase, Detail: name}
		if strings.HasPrefix(name, "halves") { // This shows that cuts really cut.
			e.Wait = 4 * time.Second
		}
		note(e)
		args := append(strings.Split(name, ":"), "", "", "", "")
		phase[args[0]](args[1:])
		t := time.Now()
		settle()
		say("%s: backlog gone in %.1f s, %d left;  %s", name, time.Since(t).Seconds(), pending(t), describe())
		if stuck = pending(t) > 0; stuck {
			explain(4)
			break // P4 is broken already.
		}
	}
	why, t := unready(), time.Now()
	for ; why != "" && !stuck && time.Since(t).Seconds() < *patience; why = unready() {
		sleep(1)
	}
	note(outcome(comesBack, why == "", fmt.Sprintf("%.0f s after the last phase, %s", time.Since(t).Seconds(), why)))
	quit.Store(true)
	sleep(0.5)
	if !stuck {
		settle()
		explain(4)
	}
	stopping.Store(true)
	sleep(1)
	quitReading.Store(true)
	note(Event{What: judge.Phase, Detail: "ending"})
	finish()
	each(running(), (*proc).kill)
	for _, p := range procs {
		log, _ := readFile(fmt.Sprint("logs/", p.i))
		if _, rest, found := strings.Cut(string(log), panicLine); found {
			probe("a node does not panic", false, fmt.Sprintf("node %d:%.1500s", p.i, rest))
		}
	}
	note(Event{What: judge.Ended, Unproved: maySalvage()})
}

// maySalvage says whether the run's flags may leave the survivors with a key that is sealed or has expired.
func maySalvage() bool {
	return midHandover() || *later > 0 || *renewal < time.Minute || *lifetime < 6*time.Minute
}

// comeToRest waits until no node is leaving, sealed or silent, since survivors that are in a handover owe no proof.
// It excuses nothing: if the sections find no rest, all mail must be proved all the same.
func comeToRest() (waited bool) {
	restless := func() bool {
		_, stages := survey()
		return stages["sealed"]+stages["silent"] > 0 || len(running()) > len(living())
	}
	if !restless() {
		return false
	}
	began := time.Now()
	stirred := began
	rested := until(*patience, func() bool {
		if restless() {
			stirred = time.Now()
		}
		return time.Since(stirred) > *batch+time.Second // one handover may bring on another
	})
	say("ending: waited %.1f s for handovers; at rest: %v", time.Since(began).Seconds(), rested)
	return true
}

func midHandover() bool {
	return slices.Contains([]string{"sealed", "split", "yield", "absorb"}, *ending)
}

// proveSections brings each client up to its section's key, before the last reading.
func proveSections(everyone []*Client) {
	sections := sectionsNow()
	each(sections, func(s section) { // A new client can still walk the whole chain of every section.
		c := newClient(s.Prefix)
		c.walks = true
		ok := until(10, func() bool { return len(s.healthy) > 0 && c.prove(s.healthy[rng.IntN(len(s.healthy))].api, c.addr) })
		note(outcome("a new client can walk the chain", ok, fmt.Sprint("of section ", s.Prefix)))
	})
	each(everyone, func(c *Client) {
		for _, s := range sections {
			until(3, func() bool {
				return !s.Prefix.Contains(c.addr) || len(s.healthy) == 0 || c.prove(s.healthy[rng.IntN(len(s.healthy))].api, c.addr)
			})
		}
	})
}

// finish has the largest minority of each section go for good, and the reserves too. All mail must still be there.
func finish() {
	everyone := slices.Concat(readers, canaries)
	proveSections(everyone)
	if !maySalvage() && comeToRest() {
		proveSections(everyone) // their keys may have changed
	}
	sections := sectionsNow()
	if midHandover() {
		say("ending: caught a handover (%s): %v", *ending, catch(*ending))
	}
	each(sections, func(s section) {
		l := slices.DeleteFunc(append(shuffled(s.healthy), without(s.members, s.healthy...)...), func(p *proc) bool { return !p.alive() })
		rest, gone := l[:min(len(l), len(s.members)/2+1)], slices.Concat(l[min(len(l), len(s.members)/2+1):], s.reserves)
		for _, other := range sections { // One that has lost its disk may be listed here, and serve elsewhere.
			if other.ID != s.ID {
				gone = without(gone, other.healthy...)
			}
		}
		if *ending == "stays" {
			return
		}
		if each(gone, (*proc).kill); *ending == "restart" {
			blackout(rest)
			each(rest, (*proc).start)
			sleep(12)
		}
	})
	time.Sleep(*later)
	each(everyone, func(c *Client) { c.drain(judge.Final, nil) })
	each(everyone, func(c *Client) { c.drain(judge.Salvage, nil) })
	say("read every mailbox at every survivor;  %s", describe())
}
