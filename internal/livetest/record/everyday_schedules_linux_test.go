package record

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// schedules are faults that happen to ordinary people. A network has the default settings unless its schedule gives
// flags. With -parallel they start in about this order, so the longest come first.
var schedules = []struct {
	name string
	run  func(*world)
}{
	{"laptops", laptops},
	{"reboots", func(w *world) { w.plain(25); reboots(w) }},
	{"reboots-ticketed", func(w *world) { w.ticketed(25); reboots(w) }},
	{"uplink", uplink},
	{"dark-power", darkPower},
	{"sleepy-nodes", sleepyNodes},
	{"power", power},
	{"power-in-split", powerInSplit},
	{"backups", backups},
	{"four-hosts", fourHosts},
	{"four-reboots", fourReboots},
	{"roaming", roaming},
	{"silent-members", silentMembers},
	{"shutdown", func(w *world) { w.plain(25); w.shutDown(60); sleep(10) }},
	{"shutdown-open", func(w *world) { w.plain(25, openly...); w.shutDown(120) }},
	{"shutdown-ticketed", func(w *world) { w.ticketed(25); w.shutDown(120) }},
	{"shutdown-young", func(w *world) { w.plain(25, "--dial-back", "60s"); w.shutDown(150) }},
	{"shutdown-two", func(w *world) { w.growing(); w.grow(); w.shutDown(120) }},
	{"rolling-sigterm", rollingSigterm},
	{"hasty-upgrade", hastyUpgrade},
	{"upgrade", upgrade},
	{"four-sigterm", fourSigterm},
	{"four-sigterm-loss", fourSigtermLoss},
	{"four-young-loss", fourYoungLoss},
	{"restore-three-of-four", restoreThreeOfFour},
	{"restore-three-then-without", restoreThreeThenWithout},
	{"restore-all-four", func(w *world) { w.restoreOfFour(4) }},
	{"restore-all-then-restart", restoreAllThenRestart},
	{"defaults-devices", defaultDevices},
	{"defaults-order", defaultOrder},
	{"defaults-saving", defaultSaving},
}

// openly lets nodes join within a run.
var openly = []string{"--slots", "0", "--batch", "4s"}

// plain starts a network of founders, and its users.
func (w *world) plain(founders int, flags ...string) {
	w.foundOn(founders, founders, flags...)
	w.startUsers()
}

// ticketed stands for a network that is over four hours old, in which every founder has a ticket.
func (w *world) ticketed(founders int) {
	w.foundOn(founders, founders, "--dial-back", "2s")
	lacks := func(h *host) bool { return h.status().TicketExpiry.IsZero() }
	if !until(90*time.Second, func() bool { return !slices.ContainsFunc(w.hosts, lacks) }) {
		w.Fatal("a founder has no ticket")
	}
	w.startUsers()
}

const founding, grown = 26, 58

// growing starts a network with hosts in store for a second section.
func (w *world) growing(flags ...string) {
	w.foundOn(founding, grown, slices.Concat(openly, flags)...)
	w.startUsers()
}

// grow starts all hosts, and waits for the split.
func (w *world) grow() {
	each(slices.DeleteFunc(slices.Clone(w.hosts), (*host).isOn), (*host).boot)
	until(150*time.Second, func() bool {
		sleep(2)
		counts, split := w.census()
		for key := range counts {
			split = split && !strings.HasPrefix(key, "#") && !strings.HasPrefix(key, "*")
		}
		return split
	})
	w.show("grown")
}

// leaveSignal does what `lanternet leave` does.
const leaveSignal = syscall.SIGUSR1

// shrink has all but the founders leave, so that the sections merge.
func (w *world) shrink() {
	each(w.hosts[founding:], func(h *host) {
		sleep(w.between(0, 15))
		h.stop(leaveSignal, 100*time.Second)
	})
	w.show("shrunk")
}

// blackout cuts the power of the hosts that are on and of the users. Each machine then boots when it will.
func (w *world) blackout(slowest float64) {
	since, machines := time.Now(), append(machinesOf(w.hostsOn()), w.users.machines()...)
	each(machines, (*machine).freeze)
	each(machines, (*machine).cutPower)
	w.say("power cut of %d", len(machines))
	delays := map[*machine]float64{}
	for _, m := range machines {
		delays[m] = w.between(3, slowest)
	}
	each(machines, func(m *machine) {
		sleep(delays[m])
		m.boot()
	})
	w.excuse(since)
	w.say("all have booted")
}

// restartBySigterm does as most service managers do: SIGTERM, and SIGKILL after some seconds.
func (w *world) restartBySigterm(h *host, grace float64) {
	exited := h.stop(syscall.SIGTERM, seconds(grace))
	h.boot()
	w.say("%s exited by itself: %v", h.name, exited)
}

// shutDown gives all nodes SIGTERM at once, as when their machines are shut down, and SIGKILL after 20 s.
func (w *world) shutDown(limit float64) {
	var exited atomic.Int32
	since := time.Now()
	each(w.hosts, func(h *host) {
		if h.stop(syscall.SIGTERM, 20*time.Second) {
			exited.Add(1)
		}
	})
	w.say("%d exited by themselves", exited.Load())
	each(w.hosts, (*host).boot)
	w.excuse(since)
	w.settle(limit)
}

// fourHosts is the example of docs/operating.md: an upgrade, a slow reboot, and two power cuts that include the users.
func fourHosts(w *world) {
	w.plain(4)
	for _, h := range w.hosts {
		h.interrupt()
		h.boot()
		w.settle(60)
	}
	w.hosts[1].interrupt()
	sleep(50)
	w.show("one has been off for 50 s")
	w.hosts[1].boot()
	w.settle(40)
	for _, slowest := range []float64{10, 45} {
		w.blackout(slowest)
		w.settle(40)
		sleep(8)
	}
}

// fourReboots reboots three of four hosts in turn. Each takes 50 s.
func fourReboots(w *world) {
	w.plain(4)
	for _, h := range w.hosts[:3] {
		h.interrupt()
		sleep(50)
		h.boot()
		sleep(8)
		w.show("%s is back", h.name)
	}
}

func fourSigterm(w *world) {
	w.plain(4)
	for _, h := range w.hosts {
		w.restartBySigterm(h, 10)
		w.settle(20)
	}
	sleep(10)
}

// loseTheFourth restarts three of four hosts in turn by SIGTERM. Half a minute later the fourth loses its store.
func (w *world) loseTheFourth() (since time.Time) {
	for _, h := range w.hosts[:3] {
		w.restartBySigterm(h, 10)
		sleep(3)
		w.show("%s is back", h.name)
	}
	sleep(30)
	w.show("the fourth loses its store")
	last, since := w.hosts[3], time.Now()
	last.kill()
	w.check(os.RemoveAll(filepath.Join(last.data(), "store")))
	last.boot()
	return since
}

func fourSigtermLoss(w *world) {
	w.ticketed(4)
	w.excuse(w.loseTheFourth())
	w.settle(60)
}

// fourYoungLoss is fourSigtermLoss with the default settings. The operator then does as `status` says.
func fourYoungLoss(w *world) {
	w.plain(4)
	since := w.loseTheFourth()
	w.settle(45)
	last := w.hosts[3]
	s := last.status()
	w.say("%s", s.Verdict)
	last.kill()
	last.goWithout(s.WaitsFor)
	last.boot()
	w.excuse(since)
	w.settle(30)
}

func (h *host) goWithout(members []string) {
	for _, member := range members {
		h.flags = append(h.flags, "--without", member)
	}
}

func rollingSigterm(w *world) {
	w.plain(25)
	for _, h := range slices.Backward(w.hosts) {
		w.restartBySigterm(h, 5)
		w.show("%s is back", h.name)
		sleep(1)
	}
	w.settle(40)
}

// power has machines boot over 70 s, so that early ones can evict late ones. Then one power cut follows another at once.
func power(w *world) {
	w.plain(25)
	w.blackout(70)
	w.settle(30)
	since := time.Now()
	w.blackout(8)
	sleep(1)
	w.blackout(20)
	w.excuse(since)
	w.settle(40)
	sleep(10)
}

// darkPower cuts the power of all nodes, and closes no connection. The users stay up.
func darkPower(w *world) {
	w.plain(25)
	for _, off := range []float64{5, 25, 60} {
		since := time.Now()
		each(w.hosts, (*host).sleep)
		each(w.hosts, (*host).cutPower)
		each(w.hosts, func(h *host) { h.command("ss", "--kill", "state", "all").Run() }) // A kernel's sockets die with it.
		sleep(off)
		each(w.hosts, func(h *host) {
			h.reconnect()
			h.boot()
		})
		w.excuse(since)
		w.say("back after %v s", off)
		sleep(45)
	}
}

// powerInSplit cuts all power while the network grows, and again while it shrinks.
func powerInSplit(w *world) {
	w.growing()
	each(w.hosts[founding:], (*host).boot)
	sleep(w.between(8, 22))
	w.show("growing")
	w.blackout(40)
	w.grow()
	sleep(5)
	for _, h := range w.hosts[founding:] {
		h.signal(leaveSignal, true)
	}
	sleep(w.between(1, 5))
	for _, h := range w.hosts[founding:] {
		if p := h.services[0].present.Load(); p.gone() && p.wait() == 0 {
			h.kill()
		}
	}
	w.show("shrinking")
	w.blackout(40)
	w.settle(60)
	sleep(10)
}

// hastyUpgrade restarts one node each second, with no wait for readiness: all 25, and then 21 beside four that are off.
func hastyUpgrade(w *world) {
	w.plain(25)
	for _, count := range []int{25, 21} {
		for _, h := range w.hosts[count:] {
			h.kill()
		}
		for _, h := range w.hosts[:count] {
			h.interrupt()
			h.boot()
			sleep(0.5)
		}
		w.settle(40)
	}
	sleep(10)
}

// upgrade restarts each node in turn as another build of the same wire format. The users keep the first.
func upgrade(w *world) {
	next := filepath.Join(w.TempDir(), "lanternet")
	build := exec.Command("go", "build", "-ldflags=-X main.version=next", "-o", next, "../../../cmd/lanternet")
	if output, err := build.CombinedOutput(); err != nil {
		w.Fatalf("%v\n%s", err, output)
	}
	w.plain(25)
	for _, h := range w.hosts {
		h.interrupt()
		h.program = next
		h.boot()
		if !until(30*time.Second, func() bool { return h.status().Ready }) {
			w.wrong(h.name, "it is not ready 30 s after its upgrade")
		}
	}
	w.settle(30)
	sleep(5)
}

// reboots reboots a host each 10 s, and each takes 45 s. So at most five are off at a time.
func reboots(w *world) {
	each(w.hosts, func(h *host) {
		sleep(float64(10 * (len(w.hosts) - 1 - h.index)))
		h.interrupt()
		sleep(45)
		h.boot()
		if h.index%4 == 0 {
			w.show("%s is back", h.name)
		}
	})
	w.settle(40)
}

// sleepyNodes has up to seven of 26 nodes at a time sleep for 20 to 70 s.
func sleepyNodes(w *world) {
	w.plain(26, "--dial-back", "2s")
	groups, end := make([][]*host, 7), time.Now().Add(150*time.Second)
	for i, h := range w.hosts[4:] {
		groups[i%7] = append(groups[i%7], h)
	}
	each(groups, func(group []*host) {
		for time.Now().Before(end) {
			h := sample(w, group, 1)[0]
			h.sleep()
			sleep(w.between(20, 70))
			h.wake()
			sleep(w.between(2, 8))
		}
	})
	w.settle(60)
}

// laptops has the users' machines sleep for longer than a key lives, through a split and then through a merge.
func laptops(w *world) {
	w.growing("--lifetime", "120s", "--renewal", "20s")
	sleepThrough := func(change func(), sleepers ...*machine) {
		since := time.Now()
		each(sleepers, (*machine).sleep)
		change()
		time.Sleep(time.Until(since.Add(130 * time.Second)))
		each(sleepers, (*machine).wake)
		w.excuse(since, sleepers...)
		w.say("%d are awake", len(sleepers))
		sleep(35)
	}
	sleepThrough(w.grow, w.users.desk, w.users.shop)
	sleepThrough(w.shrink, w.users.phone, w.users.lib, w.users.shop)
}

// backUpAll backs machines up at once, and returns what puts each back.
func backUpAll(machines []*machine) (restore func(*machine)) {
	var restores sync.Map
	each(machines, func(m *machine) { restores.Store(m, m.backUp()) })
	return func(m *machine) {
		restore, _ := restores.Load(m)
		restore.(func())()
	}
}

// backups puts the users' machines back to before a split and a merge, and two nodes' whole directories with them.
func backups(w *world) {
	w.growing()
	for _, change := range []func(){w.grow, w.shrink} {
		machines := append(w.users.machines(), machinesOf(sample(w, w.hosts[1:founding], 2))...)
		restore := backUpAll(machines)
		change()
		since := time.Now()
		each(machines, func(m *machine) {
			m.cutPower()
			restore(m)
			m.boot()
		})
		w.excuse(since, machines...)
		w.say("restored")
		w.settle(60)
		sleep(15)
	}
}

// restoreOfFour cuts the power of four hosts, and puts some back to a backup of 20 s before. It returns when they boot.
// If that is all four, mail of those 20 s may be lost, provided that its sender reports the rollback.
func (w *world) restoreOfFour(count int) (booted time.Time) {
	w.plain(4)
	machines := machinesOf(w.hosts[:count])
	restore, made := backUpAll(machines), time.Now()
	sleep(20)
	since := time.Now()
	each(w.hosts, (*host).freeze)
	each(w.hosts, (*host).cutPower)
	each(machines, restore)
	if count == len(w.hosts) {
		w.log(event{Actor: "script", What: rolledBack, Since: made})
	}
	each(w.hosts, (*host).boot)
	w.excuse(since)
	booted = time.Now()
	w.settle(30)
	sleep(20)
	return booted
}

// restoreThreeOfFour leaves all the mail on one disk. The network may wait for its operator, if it says for whom.
func restoreThreeOfFour(w *world) {
	w.restoreOfFour(3)
	if slices.ContainsFunc(w.hosts, func(h *host) bool { return len(h.status().WaitsFor) > 0 }) {
		w.say("the network waits for its operator")
		w.log(event{Actor: "script", What: abandoned})
	}
}

// restoreThreeThenWithout has that operator come, and name with --without those whom `status` lists.
func restoreThreeThenWithout(w *world) {
	since, waits := w.restoreOfFour(3), map[*host][]string{}
	for _, h := range w.hosts {
		s := h.status()
		w.say("%s: %s", h.name, s.Verdict)
		waits[h] = s.WaitsFor
	}
	for _, h := range w.hosts {
		if len(waits[h]) > 0 {
			h.interrupt()
			h.goWithout(waits[h])
			h.boot()
		}
	}
	w.excuse(since)
	w.settle(40)
	sleep(10)
}

func restoreAllThenRestart(w *world) {
	w.restoreOfFour(4)
	since := time.Now()
	each(w.users.machines(), (*machine).interrupt)
	each(w.users.machines(), (*machine).boot)
	w.excuse(since)
	sleep(40)
}

// roaming moves three users' machines to other addresses without a word, as from one wireless network to the next.
func roaming(w *world) {
	w.plain(25)
	w.promptness = 5 * time.Second
	for _, address := range []int{3, 4} {
		for _, m := range []*machine{w.users.desk, w.users.phone, w.users.lib} {
			m.moveTo(address)
		}
		w.say("moved")
		sleep(60)
	}
}

// uplink has the users' lines go dead for a while, and come back with the same addresses.
func uplink(w *world) {
	w.plain(25)
	for _, dead := range []float64{14, 28, 55} {
		since := time.Now()
		each(w.users.machines(), (*machine).disconnect)
		sleep(dead)
		each(w.users.machines(), (*machine).reconnect)
		w.excuse(since, w.users.machines()...)
		w.say("back after %v s", dead)
		sleep(45)
	}
}
