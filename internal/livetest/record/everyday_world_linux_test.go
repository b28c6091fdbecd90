package record

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

var (
	everyday = flag.Bool("everyday", false, "also run the everyday schedules, which need root")
	seed     = flag.Uint64("seed", 1, "what the everyday schedules draw their delays and victims from")
)

const (
	// programVariable names the program, and is set only in a schedule's own namespaces.
	programVariable = "LANTERNET_RECORD_PROGRAM"
	// floor is the fewest members that a section may have.
	floor = 4
)

// TestEveryday runs each schedule in a process with its own network, mounts and process IDs, so several can run at once.
func TestEveryday(t *testing.T) {
	if !*everyday {
		t.Skip("it takes minutes, and needs root: run `make everyday`")
	}
	for _, s := range schedules {
		t.Run(s.name, func(t *testing.T) {
			if os.Getenv(programVariable) != "" {
				w := newWorld(t)
				defer w.finish()
				s.run(w)
				return
			}
			t.Parallel()
			cmd := exec.Command("unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
				must(os.Executable()), "-test.v", "-test.timeout=20m", "-test.run=^TestEveryday$/^"+s.name+"$",
				"-everyday", "-keep="+*keep, fmt.Sprint("-seed=", *seed))
			cmd.Env = append(os.Environ(), programVariable+"="+production())
			cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
			output, err := cmd.CombinedOutput()
			t.Logf("%s:\n%s", s.name, regexp.MustCompile(`(?m)^ *(===|---|PASS|FAIL).*\n|^ +\w+_test.go:\d+: `).ReplaceAll(output, nil))
			if err != nil {
				t.Fail()
			}
		})
	}
}

// world is a schedule's machines. It uses the commands as an operator does, and each with its default settings.
type world struct {
	*recorder
	hosts  []*host
	users  *users // nil until they have started
	random *rand.Rand
	// promptness is a limit for receipts that is stricter than the deadline, or zero.
	promptness time.Duration
	desks      int // how many machines have been made for clients
}

// host is a node's machine.
type host struct {
	*machine
	program string
	flags   []string
}

// lockedSource lets the parts of a schedule that run at once draw from one seed.
type lockedSource struct {
	sync.Mutex
	rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.Lock()
	defer s.Unlock()
	return s.Source.Uint64()
}

func newWorld(t *testing.T) *world {
	// The last rule lets the test reach a machine that is cut off from the others.
	shell(`mount -t tmpfs none /run; ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward
		ip rule add pref 50 iif lo lookup main`)
	w := &world{recorder: &recorder{fleet: emptyFleet(t)}, random: rand.New(&lockedSource{Source: rand.NewPCG(*seed, 0)})}
	w.log(event{Actor: "script", What: note, Detail: "began"})
	return w
}

func seconds(n float64) time.Duration { return time.Duration(n * float64(time.Second)) }
func sleep(n float64)                 { time.Sleep(seconds(n)) }

// between draws a number of seconds.
func (w *world) between(least, most float64) float64 { return least + (most-least)*w.random.Float64() }

func sample[T any](w *world, items []T, count int) (drawn []T) {
	for _, i := range w.random.Perm(len(items))[:count] {
		drawn = append(drawn, items[i])
	}
	return drawn
}

func machinesOf(hosts []*host) (machines []*machine) {
	for _, h := range hosts {
		machines = append(machines, h.machine)
	}
	return machines
}

// logFile is shared by all lives of a program.
func (w *world) logFile(name string) *os.File {
	path := filepath.Join(w.dir, strings.ReplaceAll(name, "/", "-")+".log")
	file := must(os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	w.Cleanup(func() { file.Close() })
	return file
}

func (w *world) newHost(index int) *host {
	h := &host{machine: newMachine(w.recorder, fmt.Sprintf("node-%03d", index), index), program: w.program}
	log := w.logFile(h.name)
	h.services = []*service{{name: h.name, command: func() *exec.Cmd {
		cmd := h.command(h.program, h.located(append([]string{"node", "--network", w.networkFile()}, h.flags...)...)...)
		cmd.Stderr = log
		return cmd
	}}}
	return h
}

// located adds the flags that say where a node is.
func (h *host) located(args ...string) []string {
	return append(args, "--dir", h.data(), "--endpoint", h.ip()+":7420")
}

// foundOn makes a number of hosts, and starts a network on the first of them. The first four are its anchors.
func (w *world) foundOn(founders, total int, flags ...string) {
	for i := range total {
		w.hosts = append(w.hosts, w.newHost(i))
	}
	args := w.hosts[0].located(append([]string{"network", "init", "everyday"}, flags...)...)
	for _, h := range w.hosts[1:founders] {
		anchor := h.index < 4
		contact := strings.TrimSpace(w.succeed(h.located("network", "contact", fmt.Sprint("--anchor=", anchor))...))
		if args = append(args, "--founder", contact); anchor {
			args = append(args, "--anchor", contact)
		}
	}
	w.succeed(args...)
	shell("install -D %s/network.json %s", w.hosts[0].data(), w.networkFile())
	for _, h := range w.hosts[1:founders] {
		w.succeed("network", "found", w.networkFile(), "--dir", h.data())
	}
	each(w.hosts[:founders], func(h *host) { shell("sync -f %s", h.disk()) })
	each(w.hosts[:founders], (*host).boot)
	if !w.settle(90) {
		w.Fatal("the network did not start")
	}
}

// status is what `lanternet status --json` prints. It is empty for a node that does not answer.
type status struct {
	Ready                            bool
	Stage, Verdict, Contact, Section string
	Generation, Members, Forks       int
	WaitsFor                         []string  `json:"waits_for"`
	TicketExpiry                     time.Time `json:"ticket_expiry"`
}

func (h *host) status() (s status) {
	if h.isOn() {
		url := "http://" + h.ip() + ":7421"
		output, _ := h.r.command("timeout", "4", h.r.program, "status", "--json", "--node", url).Output()
		json.Unmarshal(output, &s)
	}
	return s
}

func (w *world) hostsOn() []*host {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return !h.isOn() })
}

// census counts the hosts that are on, by their section, generation and members if ready, and else by stage.
func (w *world) census() (counts map[string]int, allReady bool) {
	var mu sync.Mutex
	counts, allReady = map[string]int{}, true
	each(w.hostsOn(), func(h *host) {
		s := h.status()
		if s.Forks > 0 {
			w.wrong(h.name, "P2: it reports a fork")
		}
		if s.Ready && s.Members < floor {
			w.wrong("census", "a section of %d members is serving", s.Members)
		}
		mu.Lock()
		defer mu.Unlock()
		if allReady = allReady && s.Ready; s.Ready {
			counts[fmt.Sprintf("%s#%d/%d", s.Section, s.Generation, s.Members)]++
		} else {
			counts[s.Stage+"?"]++
		}
	})
	return counts, allReady
}

// show says what has happened, and how the network stands.
func (w *world) show(format string, args ...any) {
	counts, _ := w.census()
	text := fmt.Sprintf(format, args...) + ": " + strings.TrimPrefix(fmt.Sprint(counts), "map")
	w.say("%s", text)
	w.log(event{Actor: "script", What: note, Detail: text})
}

// settle waits some seconds for all hosts that are on to be ready.
func (w *world) settle(limit float64) bool {
	began := time.Now()
	ready := until(seconds(limit), func() bool {
		sleep(1)
		_, allReady := w.census()
		return allReady
	})
	w.show("%s ready after %.0f s", map[bool]string{true: "all", false: "NOT all"}[ready], time.Since(began).Seconds())
	return ready
}

// excuse excuses lateness from some time until now: for all, or for the clients on some machines.
func (w *world) excuse(since time.Time, machines ...*machine) {
	if len(machines) == 0 {
		w.log(event{Actor: "script", What: outage, Since: since})
	}
	for _, m := range machines {
		w.log(event{Actor: "script", Machine: m.name, What: outage, Since: since})
	}
}

func (w *world) finish() {
	if w.users != nil {
		w.users.finish()
		w.show("at the end")
	}
	for _, name := range must(filepath.Glob(filepath.Join(w.dir, "*.log"))) {
		if found := regexp.MustCompile(`(?m)(the protocol met a bug|^panic: ).*`).Find(must(os.ReadFile(name))); found != nil {
			w.wrong(filepath.Base(name), "%s", found)
		}
	}
	w.judge(w.promptness)
}
