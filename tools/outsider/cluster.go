//go:build linux

package main

// A network of `lanternet node` processes, each with its own disk and its own network namespace, routed through ours.

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/lanternet/lanternet/tools/audit/judge"
	"github.com/lanternet/lanternet/tools/audit/spec"
)

type proc struct {
	i                  int
	key                H
	ip, disk, dir, api string
	life               atomic.Pointer[life]
	mayExit            atomic.Bool // its disk is full
	leaving            atomic.Bool
}

// life is one process of a node.
type life struct {
	cmd      *exec.Cmd
	exited   chan struct{}
	expected atomic.Bool // we ended it
}

var (
	lanternet, work string
	procs           []*proc
	began           = time.Now()
	powerCuts       bool
)

const anchors = 3

func say(f string, a ...any) {
	fmt.Printf("%5.1fs  %s\n", time.Since(began).Seconds(), fmt.Sprintf(f, a...))
}
func sh(f string, a ...any) error {
	c := exec.Command("bash", "-ec", fmt.Sprintf(f, a...))
	c.Dir = work
	if out, err := c.CombinedOutput(); err != nil {
		return fmt.Errorf("%.200s: %w: %s", c.Args[2], err, out)
	}
	return nil
}
func each[T any](l []T, f func(T)) {
	var wg sync.WaitGroup
	for _, x := range l {
		wg.Add(1)
		go func() { defer wg.Done(); f(x) }()
	}
	wg.Wait()
}

var mounting sync.Mutex

// A node's disk is ext4 on an image in memory, so that it can lose power, and the machine's other syncs do not slow it.
func (p *proc) mount() (err error) {
	mounting.Lock()
	defer mounting.Unlock()
	for range 5 { // Another run may take the free loop device first.
		if err = sh(`mount -n -o loop,noinit_itable,discard /run/disk%d %s`, p.i, p.disk); err == nil {
			break
		}
	}
	return err
}
func build(n int) {
	check(sh(`mount -t tmpfs none /run; ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward; mkdir -p data logs /run/old
		for i in $(seq 30); do ip addr add 10.9.0.$i/32 dev lo; done`))
	powerCuts = true
	for i := range n {
		ip, disk := fmt.Sprintf("10.1.%d.2", i), filepath.Join(work, "data", fmt.Sprint(i))
		p := &proc{i: i, ip: ip, disk: disk, dir: filepath.Join(disk, "node"), api: "http://" + ip + ":7421"}
		procs = append(procs, p)
		check(sh(`i=%d; mkdir data/$i; ip netns add n$i; ip link add v$i type veth peer name eth0 netns n$i
			printf '%%s\n' "addr add 10.1.$i.1/24 dev v$i" "link set v$i up" | ip -batch -
			printf '%%s\n' "link set lo up" "addr add 10.1.$i.2/24 dev eth0" "link set eth0 up" "route add default via 10.1.$i.1" | ip -n n$i -batch -`, i))
		powerCuts = powerCuts && sh(`truncate -s 1G /run/disk%d; mkfs.ext4 -q -b 4096 -m 0 -N 2048 -J size=8 -E nodiscard,lazy_journal_init=1 /run/disk%[1]d`, i) == nil && p.mount() == nil
	}
	file := found()
	loadNetwork(file)
	noteNetwork()
}
func (p *proc) start() {
	log := must(os.OpenFile(filepath.Join(work, "logs", fmt.Sprint(p.i)), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
	defer log.Close()
	// nsenter, unlike `ip netns exec`, does not copy our mounts, which would keep the other nodes' disks in use.
	l := &life{cmd: exec.Command("nsenter", append([]string{fmt.Sprint("--net=/run/netns/n", p.i)}, p.commandLine()...)...), exited: make(chan struct{})}
	l.cmd.Stderr = log
	p.note("start")
	check(l.cmd.Start())
	p.life.Store(l)
	go func() {
		if err := l.cmd.Wait(); !l.expected.Load() {
			b, _ := os.ReadFile(log.Name())
			at := max(0, len(b)-300)
			if i := max(bytes.LastIndex(b, []byte("\npanic: ")), bytes.LastIndex(b, []byte("\nfatal error: "))); i >= 0 {
				at = i
			}
			if !p.mayExit.Load() && (!p.leaving.Load() || err != nil) {
				probe("a node does not exit by itself", false, fmt.Sprintf("node %d: %v: %.600s", p.i, err, b[at:]))
			}
		}
		p.note("exit")
		close(l.exited)
	}()
}
func (p *proc) alive() bool {
	l := p.life.Load()
	if l == nil {
		return false
	}
	select {
	case <-l.exited:
		return false
	default:
		return true
	}
}
func (p *proc) signal(s syscall.Signal) { _ = p.life.Load().cmd.Process.Signal(s) }
func (p *proc) kill() {
	if l := p.life.Load(); l != nil {
		l.expected.Store(true)
		p.signal(syscall.SIGKILL)
		<-l.exited
	}
}
func (p *proc) leave() { p.note("leave"); p.leaving.Store(true); p.signal(syscall.SIGUSR1) }
func (p *proc) note(what string) {
	note(Event{What: judge.Fault, Detail: what, Actor: p.api, Bytes: p.key[:]})
}

// restart starts a node again, and reminds one that was leaving.
func (p *proc) restart() {
	p.start()
	if l := p.life.Load(); p.leaving.Load() {
		time.AfterFunc(2*time.Second, func() { _ = l.cmd.Process.Signal(syscall.SIGUSR1) })
	}
}

// blackout ends nodes as a power cut does: what they had not synced is gone.
func blackout(l []*proc) {
	each(l, func(p *proc) {
		p.life.Load().expected.Store(true)
		if powerCuts { // EXT4_IOC_SHUTDOWN without a flush. The node is stopped first, since none outlives its disk.
			p.signal(syscall.SIGSTOP)
			f, noFlush := must(os.Open(p.disk)), uint32(2)
			if _, _, e := syscall.Syscall(syscall.SYS_IOCTL, f.Fd(), 0x8004587d, uintptr(unsafe.Pointer(&noFlush))); e != 0 {
				panic(e)
			}
			f.Close()
		}
		p.kill()
	})
	if powerCuts {
		each(l, func(p *proc) {
			if !until(5, func() bool { return syscall.Unmount(p.disk, 0) == nil }) {
				panic("cannot unmount " + p.disk)
			}
			check(p.mount())
		})
	}
}

// backUp copies the store of a node while it is paused, as a snapshot of its disk would.
func (p *proc) backUp() {
	p.signal(syscall.SIGSTOP)
	defer p.signal(syscall.SIGCONT)
	check(sh("rm -rf /run/old/%d; sleep 0.02; cp -a %s /run/old/%[1]d", p.i, p.store()))
}

// swapDisk gives a stopped node its "old" store back, or an "empty" one. Anything else leaves it its own.
func (p *proc) swapDisk(how string) {
	switch how {
	case "old":
		check(sh("rm -rf %s; cp -a /run/old/%d %[1]s; sync -f %[1]s", p.store(), p.i))
	case "empty":
		check(sh("rm -rf %s; sync -f %s", p.store(), p.dir))
	default:
		return
	}
	p.note(how + " disk")
}

// ready asks /readyz, which is only on the node's own loopback.
func (p *proc) ready() (bool, string) {
	out, err := exec.Command("nsenter", fmt.Sprint("--net=/run/netns/n", p.i), must(os.Executable()), "ready").Output()
	return err == nil, strings.TrimSpace(string(out))
}
func askReady() bool {
	r, err := (&http.Client{Timeout: 2 * time.Second}).Get(readyURL)
	if err != nil {
		fmt.Println("no answer")
		return false
	}
	defer r.Body.Close()
	_, _ = io.Copy(os.Stdout, r.Body)
	return r.StatusCode == http.StatusOK
}

// running is the nodes that have a process, and living those of them that are not leaving.
func running() []*proc {
	return slices.DeleteFunc(slices.Clone(procs), func(p *proc) bool { return !p.alive() || p.life.Load().expected.Load() })
}
func living() []*proc {
	return slices.DeleteFunc(running(), func(p *proc) bool { return p.leaving.Load() })
}
func byAPI(api string) *proc {
	return procs[slices.IndexFunc(procs, func(p *proc) bool { return p.api == api })]
}

// cpu is the time on a CPU of all threads of the living nodes, in milliseconds.
func cpu() (ms float64) {
	for _, p := range living() {
		b, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.life.Load().cmd.Process.Pid))
		if f := strings.Fields(string(b[bytes.LastIndexByte(b, ')')+1:])); len(f) > 12 {
			ms += 10 * (must(strconv.ParseFloat(f[11], 64)) + must(strconv.ParseFloat(f[12], 64)))
		}
	}
	return
}
func (p *proc) rss() (mib float64) {
	b, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", p.life.Load().cmd.Process.Pid))
	var size float64
	_, _ = fmt.Sscan(string(b), &size, &mib)
	return mib / 256
}

// meter records, each second, how busy the cores are on which we may run, whoever keeps them so.
func meter() {
	var allowed [128]uint64
	_, _, _ = syscall.Syscall(syscall.SYS_SCHED_GETAFFINITY, 0, unsafe.Sizeof(allowed), uintptr(unsafe.Pointer(&allowed)))
	for before := [2]float64{}; ; sleep(1) {
		var now [2]float64 // idle, all
		for _, line := range strings.Split(string(must(os.ReadFile("/proc/stat"))), "\n") {
			f := strings.Fields(line + " -")
			if n, err := strconv.Atoi(strings.TrimPrefix(f[0], "cpu")); err == nil && allowed[n/64]>>(n%64)&1 == 1 {
				for i, v := range f[1:9] {
					ticks := must(strconv.ParseFloat(v, 64))
					if now[1] += ticks; i == 3 || i == 4 {
						now[0] += ticks
					}
				}
			}
		}
		if before[1] > 0 {
			note(Event{What: judge.CPU, Count: int(100 - 100*(now[0]-before[0])/(now[1]-before[1]))})
		}
		before = now
	}
}

type section struct {
	*Key
	members, reserves, healthy []*proc
	leader                     *proc // that most members name
}

// chronicle holds every link that any node has shown, and is how the harness knows the sections.
var chronicle struct {
	sync.Mutex
	spec.Graph
	reported map[H]bool
	held     map[H]*Key // by some node, at some time
	censuses map[H]Census
}

// learn records the steps that led to a key, by asking the node that holds it.
func learn(p *proc, k *Key) {
	var steps [][]byte
	knows := func(id H) bool { chronicle.Lock(); defer chronicle.Unlock(); return chronicle.Keys[id] != nil }
	for queue, asked := []Ref{k.Ref}, map[H]bool{}; len(queue) > 0 && len(asked) < 40; queue = queue[1:] {
		var r struct{ Steps [][]byte }
		if id := queue[0].ID; knows(id) || asked[id] {
			continue
		}
		asked[queue[0].ID] = true
		_ = call(p.api, "History", obj{"key": queue[0].Encode()}, &r)
		steps = append(steps, r.Steps...)
		for _, b := range r.Steps {
			parent, _ := decode(b, (*dec).Key) // The link is left over.
			queue = append(queue, parent.Ref)
		}
		chronicle.Lock()
		for _, b := range addSteps(chronicle.Graph, steps) {
			note(Event{What: judge.Link, Actor: p.api, Bytes: b})
		}
		chronicle.Unlock()
	}
}

// addSteps takes steps in any order, and returns those that were new.
func addSteps(g spec.Graph, steps [][]byte) (taken [][]byte) {
	for more := true; more; {
		more = false
		for _, b := range slices.Backward(steps) {
			if l, err := decode(b, (*dec).Step); err == nil && g.Keys[l.Parent] != nil && g.Steps[network.Statement(l)] == nil {
				if _, ok := g.Add(spec.Unlimited, l); ok {
					taken, more = append(taken, b), true
				}
			}
		}
	}
	return
}

// heard gives the key in a node's status, if there is one, and keeps its census.
func (s status) heard() *Key {
	k, err := decode(s.Key, (*dec).Key)
	if census, _ := decode(s.Census, readCensus); err == nil && len(census.members) > 0 {
		chronicle.Lock()
		defer chronicle.Unlock()
		chronicle.held[k.ID], chronicle.censuses[k.ID] = k, census
	}
	return k
}

// survey asks every node how it is.
func survey() (sections []section, stages map[string]int) {
	var mu sync.Mutex
	stage, home, follows := map[*proc]string{}, map[*proc]Prefix{}, map[H]int{}
	stages = map[string]int{}
	each(running(), func(p *proc) {
		s := status{Stage: "silent"}
		_ = call(p.api, "Status", obj{}, &s)
		k := s.heard()
		if k != nil {
			chronicle.Lock()
			id := digest("", p.key[:], k.ID[:], spec.Uint(uint64(len(s.Forks))))
			if !chronicle.reported[id] {
				chronicle.reported[id] = true
				note(Event{What: judge.Holds, Actor: p.api, Bytes: k.Ref.Encode()})
				for _, fork := range s.Forks {
					note(Event{What: judge.Fork, Actor: p.api, Bytes: fork})
				}
			}
			chronicle.Unlock()
			learn(p, k)
		}
		mu.Lock()
		defer mu.Unlock()
		stages[s.Stage]++
		if stage[p] = s.Stage; k != nil {
			home[p] = k.Prefix
		}
		if len(s.Leader) == 32 {
			follows[H(s.Leader)]++
		}
	})
	chronicle.Lock()
	defer chronicle.Unlock()
	censuses := chronicle.censuses
	for _, k := range headsOf(chronicle.held, Prefix{}) {
		s := section{Key: k}
		for _, n := range censuses[k.ID].members {
			p := byAPI(n.api)
			if s.members = append(s.members, p); (stage[p] == "member" || stage[p] == "sealed") && home[p].Overlaps(k.Prefix) && !p.leaving.Load() {
				if s.healthy = append(s.healthy, p); s.leader == nil || follows[p.key] > follows[s.leader.key] {
					s.leader = p
				}
			}
		}
		for _, n := range censuses[k.ID].reserves {
			s.reserves = append(s.reserves, byAPI(n.api))
		}
		sections = append(sections, s)
	}
	return
}
func sectionsNow() []section { l, _ := survey(); return l }
func describe() string {
	sections, stages := survey()
	out := ""
	for _, s := range sections {
		out += fmt.Sprintf("%v/%d:%d of %d+%d  ", s.Prefix, s.Generation, len(s.healthy), len(s.members), len(s.reserves))
	}
	return out + fmt.Sprint(stages)
}

// unready lists the living nodes whose /readyz fails, by what it says.
func unready() string {
	var mu sync.Mutex
	why := map[string][]int{}
	each(living(), func(p *proc) {
		if ok, text := p.ready(); !ok {
			mu.Lock()
			defer mu.Unlock()
			why[text] = append(why[text], p.i)
		}
	})
	out := ""
	for _, text := range slices.Sorted(maps.Keys(why)) {
		slices.Sort(why[text])
		out += fmt.Sprintf("%v say %q; ", why[text], text)
	}
	return out
}
func shuffled(l []*proc) []*proc {
	l = slices.Clone(l)
	rng.Shuffle(len(l), func(i, j int) { l[i], l[j] = l[j], l[i] })
	return l
}
func without(l []*proc, these ...*proc) []*proc {
	return slices.DeleteFunc(slices.Clone(l), func(p *proc) bool { return slices.Contains(these, p) })
}
func others(l []*proc) []*proc { return without(procs, l...) }

// spare picks from each section as many members as it can lose and keep a quorum, its leader among them.
func spare() (out []*proc) {
	for _, s := range sectionsNow() {
		if n := len(s.healthy) - spec.Quorum(len(s.members)); n > 0 {
			out = append(append(out, s.leader), shuffled(without(s.healthy, s.leader))[:n-1]...)
		}
	}
	return
}

// drop silently drops, in our router, what one node sends another wherever the function says so. Clients still reach every node.
// The match narrows that to some packets, in the words of `ip rule`. It returns the function that heals.
func drop(match string, lost func(from, to *proc) bool) func() {
	var routes, rules, undo, flush string
	base := 1000 * (1 + cuts.Add(1))
	for _, p := range procs {
		table, any := base+int64(p.i), false
		for _, q := range procs {
			if p != q && lost(p, q) {
				routes, any = routes+fmt.Sprintf("route add blackhole %s table %d\n", q.ip, table), true
			}
		}
		if rule := fmt.Sprintf(" pref 100 iif v%d %s lookup %d\n", p.i, match, table); any {
			rules, undo, flush = rules+"rule add"+rule, undo+"rule del"+rule, flush+fmt.Sprintf("route flush table %d\n", table)
		}
	}
	apply := func(s string) {
		c := exec.Command("ip", "-batch", "-")
		c.Stdin = strings.NewReader(s)
		if out, err := c.CombinedOutput(); err != nil {
			panic(string(out))
		}
	}
	apply(routes + rules)
	return sync.OnceFunc(func() { apply(undo + flush) })
}

var cuts atomic.Int64

// cut parts the sides from each other. With oneWay only what the first side sends is lost.
func cut(oneWay bool, sides ...[]*proc) func() {
	side := map[*proc]int{}
	for i, l := range sides {
		for _, p := range l {
			side[p] = i + 1
		}
	}
	return drop("", func(p, q *proc) bool { return side[p] != side[q] && (!oneWay || side[p] == 1) })
}
func readFile(name string) ([]byte, error) { return os.ReadFile(filepath.Join(work, name)) }

// lockedSource lets the faults of one phase draw from one seed side by side.
type lockedSource struct {
	sync.Mutex
	rand.Source
}

func (s *lockedSource) Uint64() uint64 { s.Lock(); defer s.Unlock(); return s.Source.Uint64() }
