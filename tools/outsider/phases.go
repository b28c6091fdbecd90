//go:build linux

package main

// The faults. A phase is written as its name and its arguments, parted by colons.

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternet/lanternet/tools/audit/judge"
	"github.com/lanternet/lanternet/tools/audit/spec"
)

func number(arg string, otherwise float64) float64 {
	if arg == "" {
		return otherwise
	}
	return must(strconv.ParseFloat(arg, 64))
}
func after(s float64) time.Time             { return time.Now().Add(time.Duration(s * 1e9)) }
func signalAll(l []*proc, s syscall.Signal) { each(l, func(p *proc) { p.signal(s) }) }
func bySection() (sides [][]*proc) {
	for _, s := range sectionsNow() {
		sides = append(sides, slices.Concat(s.members, s.reserves))
	}
	return
}
func halves() (sides [][]*proc) { // No side has a quorum of any section.
	sides = make([][]*proc, 2)
	for i, p := range slices.Concat(bySection()...) {
		sides[i%2] = append(sides[i%2], p)
	}
	return
}

// strike brings a fault on some nodes for so many seconds: kill, power, pause, cut or deaf.
func strike(how string, l []*proc, seconds float64) {
	if how != "cut" && how != "deaf" {
		l = slices.DeleteFunc(slices.Clone(l), func(p *proc) bool { return !p.alive() })
	}
	switch how {
	case "kill", "power":
		if how == "power" {
			blackout(l)
		}
		each(l, (*proc).kill)
		sleep(seconds)
		each(l, (*proc).restart)
	case "pause":
		signalAll(l, syscall.SIGSTOP)
		sleep(seconds)
		signalAll(l, syscall.SIGCONT)
	case "cut", "deaf":
		heal := cut(how == "deaf", l, others(l))
		sleep(seconds)
		heal()
	default:
		panic("no fault " + how)
	}
}

// sealing waits until the node has sealed its key, and gives that key.
func sealing(p *proc, end time.Time) *Key {
	for ; time.Now().Before(end); sleep(0.004) {
		var s status
		if callFrom(hosts[0], time.Second, p.api, "Status", obj{}, &s) == nil && s.Stage == "sealed" {
			return s.heard()
		}
	}
	return nil
}

// splits says whether a key has enough nodes on both sides to split.
func splits(k *Key) bool {
	chronicle.Lock()
	defer chronicle.Unlock()
	var sides [2]int
	for _, n := range slices.Concat(chronicle.censuses[k.ID].members, chronicle.censuses[k.ID].reserves) {
		if byAPI(n.api).alive() {
			sides[spec.Point(n.addr).Bits>>(63-k.Prefix.Len)&1]++
		}
	}
	return min(sides[0], sides[1]) >= network.splitSeats
}

// catch brings about a handover of one kind, and returns in the middle of it. Kind "sealed" is any, and needs a short -renewal.
func catch(kind string) bool {
	switch kind {
	case "split":
		each(procs[*founders:*size], (*proc).start)
	case "yield", "absorb":
		shrink()
	}
	var caught atomic.Bool
	end := after(90)
	each(bySection(), func(l []*proc) {
		p := without(living(), others(l)...)[0]
		for !caught.Load() && time.Now().Before(end) {
			k := sealing(p, after(0.02))
			if k != nil && (kind == "sealed" || kind == "split" && splits(k) || kind != "split" && k.Pledge != H{} && k.Absorbs == (kind == "absorb")) {
				caught.Store(true)
			}
		}
	})
	sleep(0.06 * rng.Float64() * rng.Float64())
	return caught.Load()
}

// midway strikes in the middle of handovers for as long as f runs. It hits each key at most twice, so that there is progress.
func midway(faults string, f func()) {
	var done atomic.Bool
	var busy sync.Mutex
	var wg sync.WaitGroup
	var latest atomic.Pointer[[]section]
	hits, kinds := map[H]int{}, strings.Split(faults, "+")
	look := func() { l := sectionsNow(); latest.Store(&l) }
	look()
	for watcher := range 4 {
		wg.Add(1)
		go func() {
			defer wg.Done()
			for !done.Load() {
				sections := *latest.Load()
				s := sections[watcher%len(sections)]
				l := slices.DeleteFunc(slices.Clone(s.members), func(p *proc) bool { return p.leaving.Load() })
				if len(l) == 0 {
					sleep(0.2)
					continue
				}
				k := sealing(l[rng.IntN(len(l))], after(0.5))
				if k == nil || !busy.TryLock() {
					sleep(0.004)
					continue
				}
				if hits[k.ID]++; hits[k.ID] <= 2 {
					sleep(0.06 * rng.Float64() * rng.Float64())
					l, how := shuffled(slices.Concat(s.members, s.reserves)), kinds[rng.IntN(len(kinds))]
					l = l[:[]int{len(l) / 3, len(l) / 2, len(l), len(l)}[rng.IntN(4)]]
					note(Event{What: judge.Fault, Detail: how + " in a handover", Actor: k.Ref.String()})
					outage(func() { strike(how, l, 1.5*rng.Float64()) })
				}
				busy.Unlock()
				sleep(0.02)
			}
		}()
	}
	go func() {
		for ; !done.Load(); sleep(1) {
			look()
		}
	}()
	f()
	done.Store(true)
	wg.Wait()
}

// struck runs f, with strikes in its handovers if faults are named, as in "kill+power".
func struck(faults string, f func()) {
	if faults == "" {
		f()
	} else {
		midway(faults, f)
	}
}

// smallest is the smallest of the deepest sections. A phase that hits one section hits this.
func smallest() section {
	return slices.MinFunc(sectionsNow(), func(a, b section) int {
		return (b.Prefix.Len-a.Prefix.Len)*1000 + len(a.members) + len(a.reserves) - len(b.members) - len(b.reserves)
	})
}

// shrink makes nodes leave a section until it must merge.
func shrink() Prefix {
	s := smallest()
	l := slices.DeleteFunc(slices.Concat(s.reserves, s.healthy), func(p *proc) bool { return p.i < anchors })
	each(l[:max(0, min(len(l), len(s.members)+len(s.reserves)-17))], (*proc).leave)
	return s.Prefix
}

// rivals has some streams get a receipt. The function that it returns offers other content for the same numbers.
func rivals(s section, at []*proc) func(at []*proc) {
	alice, bob := newClient(s.Prefix), newClient(s.Prefix)
	var had []Stream
	for _, p := range at[:min(3, len(at))] {
		stream := alice.streamTo(bob.addr)
		if contend(p, alice.message(stream, Pos{}, []byte("the first"))) {
			had = append(had, stream)
		}
	}
	return func(at []*proc) {
		each(had, func(stream Stream) { contend(at[rng.IntN(len(at))], alice.message(stream, Pos{}, []byte("a rival"))) })
	}
}
func contend(p *proc, m Message) (delivered bool) {
	_ = streaming(p.api, "Send", obj{"messages": [][]byte{m.Encode()}}, 4*time.Second, func(r response) time.Duration {
		if r.Delivered != nil {
			delivered = true
			note(Event{What: judge.Contested, Actor: p.api, Bytes: r.Delivered.Attestation})
		}
		return 4 * time.Second
	})
	return
}

// nextKey waits until the section has handed over.
func nextKey(s section, seconds float64) bool {
	return until(seconds, func() bool {
		return slices.ContainsFunc(sectionsNow(), func(n section) bool { return n.Prefix.Overlaps(s.Prefix) && n.Generation > s.Generation })
	})
}

// forget:N:DISK:REST:SECONDS:OPTIONS restarts N members of a section at once, from an "old" or an "empty" disk, or their "own".
// Before that, as many as the section can spare are cut off for a while, so that only a bare quorum has the latest mail;
// the option "level" leaves that out. With "handover" the key also changes in that time, which needs a short -renewal.
// The REST of the members that are up to date are meanwhile "up", or "pause"d, "cut" off or "kill"ed for SECONDS.
func forget(args []string) {
	s := smallest()
	n, disk, rest, seconds := int(number(args[0], 12)), args[1], args[2], number(args[3], 10)
	l := shuffled(s.healthy)
	slices.SortStableFunc(l, func(a, b *proc) int { return min(b.i, anchors) - min(a.i, anchors) }) // Anchors are hit last.
	victims, left := l[:min(n, len(l))], l[min(n, len(l)):]
	behind := left[len(left)-min(len(left), len(l)-spec.Quorum(len(s.members))):]
	if strings.Contains(args[4], "level") {
		behind = nil
	}
	keepers := without(left, behind...)
	if disk == "old" {
		each(victims, (*proc).backUp)
	}
	heal := cut(false, behind, others(behind))
	if strings.Contains(args[4], "handover") {
		s = smallest()
		say("forget: the key changed: %v", nextKey(s, 40))
	}
	sleep(6)
	again := rivals(s, slices.Concat(keepers, victims))
	outage(func() {
		var wg sync.WaitGroup
		if rest != "up" {
			wg.Add(1)
			go func() { defer wg.Done(); strike(rest, keepers, seconds) }()
		}
		each(victims, (*proc).kill)
		each(victims, func(p *proc) { p.swapDisk(disk) })
		sleep(0.3)
		heal()
		each(victims, (*proc).start)
		say("forget: %d restarted from %s disks, %d were behind, and %d that are up to date are %s", len(victims), disk, len(behind), len(keepers), rest)
		sleep(seconds / 2)
		again(victims)
		say("forget: meanwhile %s", describe())
		wg.Wait()
	})
	sleep(3)
}

// rolling:DISK:K:PACE:ANCHORS restarts all members of a section in turn, K at a time, from an "old" or an "empty" disk, or their "own".
// It waits for /readyz each time, as operating.md says, or else for PACE seconds. ANCHORS are spared, unless that is "anchors", or "only".
func rolling(args []string) {
	l, k := shuffled(smallest().healthy), int(number(args[1], 1))
	switch args[3] {
	case "":
		l = without(l, procs[:anchors]...)
	case "only":
		l = procs[:anchors]
	}
	if args[0] == "old" {
		each(l, (*proc).backUp)
		sleep(5)
	}
	var halted atomic.Bool
	turns := func() {
		for group := range slices.Chunk(l, k) {
			if halted.Load() { // An operator would go no further.
				return
			}
			each(group, func(p *proc) {
				p.kill()
				p.swapDisk(args[0])
				p.start()
				why := ""
				if args[2] != "" {
					sleep(number(args[2], 0))
				} else if !until(*patience, func() (ok bool) { ok, why = p.ready(); return }) {
					note(outcome("every node comes back", false, fmt.Sprintf("node %d says %q %.0f s after its restart", p.i, why, *patience)))
					say("rolling: node %d, number %d of %d, is not ready: %s", p.i, 1+slices.Index(l, p), len(l), why)
					halted.Store(true)
				}
			})
		}
	}
	if args[2] != "" || k > 8 {
		outage(turns)
	} else {
		turns()
	}
}

// stray gives the members of a section empty disks, one at a time and up to three times each, until over a third have gone to join
// another section. In a network of thousands of sections nearly every such node does; here most find their own again by luck.
func stray([]string) {
	s, strays := smallest(), 0
	probe("the harness has made two sections", s.Prefix.Len > 0, "run it again")
	outage(func() {
		for _, p := range shuffled(without(s.healthy, procs[:anchors]...)) {
			for try, back := 0, true; try < 3 && back && len(s.members)-strays >= spec.Quorum(len(s.members)); try++ {
				p.kill()
				p.swapDisk("empty")
				p.start()
				until(10, func() bool {
					var st status
					_ = call(p.api, "Status", obj{}, &st)
					k, err := decode(st.Key, (*dec).Key)
					if back = err == nil && k.Prefix.Overlaps(s.Prefix); !back && st.Stage == "knocking" {
						strays++
					}
					return st.Stage == "member" || !back && st.Stage == "knocking"
				})
			}
		}
		say("stray: %d of the %d members of %v are knocking elsewhere", strays, len(s.members), s.Prefix)
	})
	sleep(3)
}

// burst:SECONDS:STREAMS:BYTES:CUT has so many streams offer all that their windows take. With "cut" the sections are parted meanwhile.
func burst(args []string) {
	var l []*Sender
	for range int(number(args[1], 200)) {
		l = append(l, newSender(newClient(Prefix{}), readers[2*rng.IntN(12)+1].addr, false))
	}
	each(l, func(s *Sender) { s.c.pick() })
	outage(func() {
		if args[3] == "cut" {
			defer cut(false, bySection()...)()
		}
		end := after(number(args[0], 10))
		each(l, func(s *Sender) {
			for ; time.Now().Before(end); sleep(0.1) {
				s.mu.Lock()
				room := 20 - len(s.sent) + s.delivered
				s.mu.Unlock()
				for range room {
					s.submit(random(int(number(args[2], 200))))
				}
			}
		})
		say("burst: %d messages have no receipt", pending(time.Now()))
	})
}

// gone:SECONDS:RATE:FAULT:TIMES parts the sections under a rush of messages whose senders leave once they are accepted, each on a new stream.
// Then every node suffers the FAULT, if one is named, and all that is done so many TIMES before the heal. Nothing is sent again, so the sections must deliver by themselves.
func gone(args []string) {
	probe("the harness has made two sections", smallest().Prefix.Len > 0, "run it again")
	var from []*Client
	for range 24 {
		from = append(from, newClient(Prefix{}))
	}
	each(from, func(c *Client) { c.pick() })
	var accepted atomic.Int64
	var wg sync.WaitGroup
	outage(func() {
		defer cut(false, bySection()...)()
		for range int(number(args[3], 1)) {
			for end, next := after(number(args[0], 10)), time.Now(); time.Now().Before(end); time.Sleep(time.Until(next)) {
				next = next.Add(time.Duration(1e9 / number(args[1], 100)))
				wg.Add(1)
				go func() {
					defer wg.Done()
					if once(from[rng.IntN(len(from))], readers[rng.IntN(len(readers))].addr) {
						accepted.Add(1)
					}
				}()
			}
			wg.Wait()
			say("gone: %d were accepted, and %d messages have no receipt", accepted.Load(), pending(time.Now()))
			if args[2] != "" {
				strike(args[2], running(), 0)
				until(20, func() bool { _, st := survey(); return st["member"]+st["reserve"] == len(running()) })
			}
		}
	})
}

// exodus:N has N members of a section leave at once, while the nodes that are not founders join, if they have not yet.
func exodus(args []string) {
	l := shuffled(without(smallest().healthy, procs[:anchors]...))
	l = l[:min(len(l), int(number(args[0], 22)))]
	each(slices.DeleteFunc(slices.Clone(procs[:*size]), func(p *proc) bool { return p.life.Load() != nil }), (*proc).start)
	struck(args[1], func() {
		each(l, (*proc).leave)
		ok := until(120, func() bool {
			return !slices.ContainsFunc(l, func(p *proc) bool { return p.alive() || p.life.Load().expected.Load() })
		})
		note(outcome("a leaver is let go", ok, describe()))
	})
}

// thin has ten members of a section of 30 leave, and seven others crash for good a moment later. That is under a third, and so no outage.
// One more is paused for a second, so that the handover waits for it, and its leader sees the crashes before it proposes.
func thin([]string) {
	l := shuffled(without(smallest().healthy, procs[:anchors]...))
	l[0].signal(syscall.SIGSTOP)
	each(l[1:11], (*proc).leave)
	sleep(0.2)
	each(l[11:18], (*proc).kill)
	sleep(1)
	l[0].signal(syscall.SIGCONT)
	sleep(5)
}

// full:third or full:all fills the disks of so many members under load, and then makes room and starts those that stopped.
func full(args []string) {
	l := spare()
	if args[0] == "all" {
		l = living()
	}
	fill := func() {
		s := newSender(newClient(Prefix{}), canaries[1].addr, false)
		each(l, func(p *proc) { // Up to 2 MiB are left, so that they fill at different times.
			p.mayExit.Store(true)
			_ = sh("fallocate -l $(($(df -B1 --output=avail %s | tail -1) - %d)) %[1]s/filler", p.disk, 65536+rng.IntN(2<<20))
		})
		for end := after(12); time.Now().Before(end); sleep(0.15) {
			s.submit(random(60000))
		}
		stopped := slices.DeleteFunc(slices.Clone(l), (*proc).alive)
		say("full: %d of %d have stopped", len(stopped), len(l))
		each(stopped, (*proc).start) // A service manager tries again before anyone has made room.
		sleep(2)
		each(l, func(p *proc) { check(sh("rm -f %s/filler", p.disk)) })
		sleep(1)
		each(l, func(p *proc) {
			if p.mayExit.Store(false); !p.alive() {
				p.start()
			}
		})
	}
	if !powerCuts {
		say("full: left out, since the nodes have no disks of their own")
	} else if args[0] == "all" {
		outage(fill)
	} else {
		fill()
	}
}

// storm:SECONDS:DISKS brings faults of any size, one on the heels of another, two at a time.
// With "disks", a third of each section, always the same nodes, also lose their disks or get old ones.
func storm(args []string) {
	end := after(number(args[0], 60))
	var frail []*proc
	if args[1] == "disks" {
		for _, s := range sectionsNow() {
			frail = append(frail, shuffled(without(s.healthy, procs[:anchors]...))[:len(s.members)-spec.Quorum(len(s.members))]...)
		}
		each(frail, (*proc).backUp)
	}
	outage(func() {
		each([][]string{{"kill", "power", "pause", "disks"}, {"cut", "deaf"}}, func(kinds []string) {
			for ; time.Now().Before(end); sleep(3 * rng.Float64()) {
				l, how := shuffled(procs), kinds[rng.IntN(len(kinds))]
				if how != "disks" {
					strike(how, l[:min(len(l), 1+rng.IntN(len(l)*5/4))], 3*rng.Float64())
					continue
				}
				each(slices.DeleteFunc(slices.Clone(frail), func(p *proc) bool { return !p.alive() }), func(p *proc) {
					if how := []string{"old", "empty", "keep", "backup"}[rng.IntN(4)]; how == "backup" {
						p.backUp()
					} else if how != "keep" {
						p.kill()
						p.swapDisk(how)
						p.restart()
					}
				})
			}
		})
	})
}

var phase = map[string]func(args []string){
	"api": func([]string) { attack() }, // It needs a network of one section.
	// grow:FAULTS starts the nodes that are not founders, and waits until all have a place.
	"grow": func(args []string) {
		each(procs[*founders:*size], (*proc).start)
		spares := procs[*size:]
		struck(args[0], func() {
			until(150, func() bool {
				sleep(1)
				sections, st := survey()
				if st["member"]+st["reserve"] < len(living()) || slices.ContainsFunc(sections, func(s section) bool { return splits(s.Key) }) {
					return false
				}
				if len(sections) > 1 || len(spares) == 0 || *size < 2*network.splitSeats {
					return true
				}
				each(spares[:6], (*proc).start) // By bad luck one side is too small for a split.
				spares = spares[6:]
				return false
			})
		})
	},
	// merge:FAULTS has nodes leave one section until it merges.
	"merge": func(args []string) {
		struck(args[0], func() {
			short := shrink()
			ok := short.Len == 0 || until(150, func() bool {
				sleep(1)
				return !slices.ContainsFunc(sectionsNow(), func(s section) bool { return s.Prefix == short })
			})
			note(outcome("a short section merges", ok, describe()))
			sleep(2)
		})
	},
	// wait:SECONDS:FAULTS does nothing. With a short -renewal there are handovers to strike.
	"wait":  func(args []string) { struck(args[1], func() { sleep(number(args[0], 30)) }) },
	"join":  func([]string) { each(procs[*founders:*size], (*proc).start) },
	"leave": func([]string) { shrink() },
	"calm":  func([]string) { sleep(8) },
	// lose kills, for good, as many as each section can spare.
	"lose": func([]string) { each(without(spare(), procs[:anchors]...), (*proc).kill) },
	// third:FAULT:SECONDS strikes as many as each section can spare, its leader among them. That is no outage.
	"third": func(args []string) { strike(args[0], spare(), number(args[1], 8)); sleep(2) },
	// all:FAULT:SECONDS strikes every node.
	"all": func(args []string) { outage(func() { strike(args[0], running(), number(args[1], 0)) }) },
	// partition:SECONDS cuts the sections from each other, and halves:SECONDS cuts each in two.
	"partition": func(args []string) {
		outage(func() { defer cut(false, bySection()...)(); sleep(number(args[0], 15)) })
	},
	"halves": func(args []string) { outage(func() { defer cut(false, halves()...)(); sleep(number(args[0], 8)) }) },
	// held cuts the power while accepted mail is held behind a partition. Each leader stays down until that mail is delivered.
	// With held:third, so does a third of each section.
	"held": func(args []string) {
		l := spare()
		if args[0] != "third" {
			l = nil
			for _, s := range sectionsNow() {
				l = append(l, s.leader)
			}
		}
		outage(func() {
			defer cut(false, bySection()...)()
			sleep(6)
			all := running()
			blackout(all)
			each(without(all, l...), (*proc).restart)
		})
		t := time.Now()
		until(*patience, func() bool { return pending(t) == 0 })
		each(l, (*proc).restart)
	},
	// disks restarts a third of each section at once, from old disks and empty ones.
	"disks": func([]string) {
		l := without(spare(), procs[:anchors]...)
		each(l, (*proc).backUp)
		sleep(5)
		each(l, func(p *proc) { p.kill(); p.swapDisk([]string{"old", "empty"}[p.i%2]); p.start() })
		sleep(5)
	},
	// leaders:FAULT:SECONDS strikes the leader of each section, and then its successor, up to a third, and heals them all at the end.
	"leaders": func(args []string) {
		var wg sync.WaitGroup
		end, hit := after(number(args[1], 45)), []*proc{}
		for i := 0; i < 6 && time.Until(end) > 3*time.Second; i++ {
			var l []*proc
			for _, s := range sectionsNow() {
				if s.leader != nil && !slices.Contains(hit, s.leader) {
					l, hit = append(l, s.leader), append(hit, s.leader)
				}
			}
			wg.Add(1)
			go func() { defer wg.Done(); strike(args[0], l, time.Until(end).Seconds()) }()
			sleep(3)
		}
		wg.Wait()
	},
	// nodial:SECONDS lets a third of each section dial others, but be dialled by nobody. They are restarted, so that they have no connections.
	"nodial": func(args []string) {
		l := spare()
		defer drop("ipproto tcp dport 7420", func(_, to *proc) bool { return slices.Contains(l, to) })()
		strike("kill", l, 0)
		sleep(number(args[0], 20))
	},
	// bridge:SECONDS parts a third of each section, with its leader, from another third. The rest hear both, so there are two quorums.
	"bridge": func(args []string) {
		var a, b []*proc
		for _, s := range sectionsNow() {
			l, n := append([]*proc{s.leader}, shuffled(without(s.healthy, s.leader))...), len(s.healthy)-spec.Quorum(len(s.members))
			a, b = append(a, l[:n]...), append(b, l[n:2*n]...)
		}
		defer drop("", func(p, q *proc) bool { return slices.Contains(a, p) && slices.Contains(b, q) })()
		sleep(number(args[0], 20))
	},
	// holes:SECONDS:SHARE loses what each node sends to a random share of the others.
	"holes": func(args []string) {
		outage(func() {
			defer drop("", func(_, _ *proc) bool { return rng.Float64() < number(args[1], 0.1) })()
			sleep(number(args[0], 20))
		})
	},
	// flap:FAULT:SECONDS strikes the same third again and again. flap:halves cuts every section in two again and again.
	"flap": func(args []string) {
		l, end := spare(), after(number(args[1], 20))
		loop := func() {
			for ; time.Now().Before(end); sleep(1.5 * rng.Float64()) {
				strike(args[0], l, 2*rng.Float64())
			}
		}
		if args[0] != "halves" {
			loop()
			return
		}
		l, args[0] = halves()[0], "cut"
		outage(loop)
	},
	// some:FAULT:N:SECONDS strikes so many members of one section.
	"some": func(args []string) {
		l := shuffled(smallest().healthy)
		outage(func() { strike(args[0], l[:min(len(l), int(number(args[1], 12)))], number(args[2], 10)) })
	},
	"thin": thin, "stray": stray, "gone": gone, "exodus": exodus, "forget": forget, "rolling": rolling, "burst": burst, "full": full, "storm": storm,
	"cost": func([]string) { // CPU with no reader connected, first idle and then under load.
		loading.Store(false)
		resting.Store(true)
		sleep(8)
		c0 := cpu()
		sleep(20)
		c1, n := cpu(), offered.Load()
		loading.Store(true)
		sleep(20)
		c2, sent := cpu(), float64(offered.Load()-n)
		resting.Store(false)
		say("cost: idle %.2f ms per node and second; %.1f ms per message, %.1f less idle", (c1-c0)/20/float64(len(living())), (c2-c1)/sent, (c2-2*c1+c0)/sent)
	},
	"acks":    func([]string) { inventedAcks() },
	"passes":  func([]string) { passes() },
	"hog":     func([]string) { hog() },
	"streams": func([]string) { manyStreams() },
	"mailbox": func([]string) { fillMailbox() },
}
