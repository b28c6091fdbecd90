package record

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// machine has its own network namespace, and its own ext4 disk, so a power cut loses what was not synced.
// Its only link is to the test's namespace, which routes between the machines and has no other link.
type machine struct {
	r     *recorder
	name  string
	index int

	mu        sync.Mutex
	woken     *sync.Cond
	on        bool // while it is off or frozen, no process starts
	processes []*process
	services  []*service
}

type process struct {
	*exec.Cmd
	exited   chan struct{}
	expected atomic.Bool // the schedule has told it to end
}

// service is a program that starts whenever its machine boots.
type service struct {
	name    string
	command func() *exec.Cmd
	// retry has it started again after exit code 6, as `recv` must be if it starts before the network.
	retry   bool
	present atomic.Pointer[process]
}

// shell runs a script that must succeed.
func shell(format string, args ...any) {
	script := fmt.Sprintf(format, args...)
	if output, err := exec.Command("bash", "-ec", script).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%s: %v\n%s", script, err, output))
	}
}

// until reports whether a condition comes to hold within a limit.
func until(limit time.Duration, holds func() bool) bool {
	for end := time.Now().Add(limit); !holds(); time.Sleep(500 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

// each does something to all items at once.
func each[T any](items []T, do func(T)) {
	var group sync.WaitGroup
	for _, item := range items {
		group.Go(func() { do(item) })
	}
	group.Wait()
}

// lines passes on each whole line that is written to it.
type lines struct {
	take    func(line []byte)
	partial []byte
}

func (l *lines) Write(data []byte) (int, error) {
	l.partial = append(l.partial, data...)
	for end := bytes.IndexByte(l.partial, '\n'); end >= 0; end = bytes.IndexByte(l.partial, '\n') {
		l.take(l.partial[:end])
		l.partial = l.partial[end+1:]
	}
	return len(data), nil
}

func newMachine(r *recorder, name string, index int) *machine {
	m := &machine{r: r, name: name, index: index}
	m.woken = sync.NewCond(&m.mu)
	shell(`i=%d; mkdir /run/m$i; ip netns add n$i; ip link add v$i type veth peer name eth0 netns n$i
		ip addr add 10.1.$i.1/24 dev v$i; ip link set v$i up; ip -n n$i link set lo up; ip -n n$i link set eth0 up
		truncate -s 1G /run/disk$i
		mkfs.ext4 -q -b 4096 -m 0 -N 4096 -J size=8 -E nodiscard,lazy_journal_init=1 /run/disk$i`, index)
	m.moveTo(2)
	m.mount()
	r.Cleanup(func() { m.stop(syscall.SIGKILL, 0) })
	return m
}

// ip is the address with which the machine starts, and router is the test's own on that link.
func (m *machine) ip() string     { return fmt.Sprintf("10.1.%d.2", m.index) }
func (m *machine) router() string { return fmt.Sprintf("10.1.%d.1", m.index) }
func (m *machine) disk() string   { return fmt.Sprint("/run/m", m.index) }

// data is a node's directory, or a user's directory of identities.
func (m *machine) data() string { return filepath.Join(m.disk(), "data") }

// moveTo gives the machine another address, and closes no connection.
func (m *machine) moveTo(host int) {
	shell(`i=%d; ip -n n$i addr flush dev eth0; ip -n n$i addr add 10.1.$i.%d/24 dev eth0
		ip -n n$i route add default via 10.1.$i.1`, m.index, host)
}

var mounting sync.Mutex

func (m *machine) mount() {
	mounting.Lock()
	defer mounting.Unlock()
	// Another run may take the free loop device first.
	shell(`for try in $(seq 20); do mount -n -o loop,noinit_itable,discard /run/disk%d %s && exit; done; false`,
		m.index, m.disk())
}

func (m *machine) note(what, detail string) {
	m.r.log(event{Actor: "script", Machine: m.name, What: what, Detail: detail})
}

// command runs on the machine. Unlike `ip netns exec`, nsenter copies no mounts, which would keep other disks in use.
func (m *machine) command(program string, args ...string) *exec.Cmd {
	return m.r.command("nsenter", append([]string{fmt.Sprint("--net=/run/netns/n", m.index), program}, args...)...)
}

func (m *machine) isOn() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.on
}

func (m *machine) awaitOn() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for !m.on {
		m.woken.Wait()
	}
}

// start waits until the machine is on, and starts a command there.
func (m *machine) start(cmd *exec.Cmd) *process {
	m.mu.Lock()
	defer m.mu.Unlock()
	for !m.on {
		m.woken.Wait()
	}
	return m.launch(cmd)
}

// launch needs the lock.
func (m *machine) launch(cmd *exec.Cmd) *process {
	p := &process{Cmd: cmd, exited: make(chan struct{})}
	must(0, cmd.Start())
	go func() {
		defer close(p.exited)
		cmd.Wait()
	}()
	m.processes = append(slices.DeleteFunc(m.processes, (*process).gone), p)
	return p
}

func (p *process) gone() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// wait returns the exit code, or -1 after a kill.
func (p *process) wait() int {
	<-p.exited
	return p.ProcessState.ExitCode()
}

// serve starts a service, and needs the lock.
func (m *machine) serve(s *service) {
	p := m.launch(s.command())
	s.present.Store(p)
	go func() {
		if code := p.wait(); code != 6 && !p.expected.Load() {
			m.r.wrong(s.name, "it ended by itself with %d", code)
		}
		if p.wait() != 6 || !s.retry {
			return
		}
		time.Sleep(time.Second)
		m.mu.Lock()
		defer m.mu.Unlock()
		for !m.on {
			m.woken.Wait()
		}
		if s.present.Load() == p { // and no boot has started it meanwhile
			m.serve(s)
		}
	}()
}

func (m *machine) boot() {
	m.note(note, "boot")
	m.mu.Lock()
	defer m.mu.Unlock()
	m.on = true
	m.woken.Broadcast()
	for _, s := range m.services {
		m.serve(s)
	}
}

// signal tells all processes, and leaves the machine on or off. It returns the processes.
func (m *machine) signal(signal syscall.Signal, on bool) []*process {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.on = on
	m.woken.Broadcast()
	for _, p := range m.processes {
		if signal != syscall.SIGSTOP && signal != syscall.SIGCONT {
			p.expected.Store(true)
		}
		p.Process.Signal(signal)
	}
	return slices.Clone(m.processes)
}

// stop signals all processes, and kills them after a grace. It reports whether they had all exited by then.
func (m *machine) stop(signal syscall.Signal, grace time.Duration) (byThemselves bool) {
	m.note(down, signal.String())
	processes := m.signal(signal, false)
	byThemselves = until(grace, func() bool {
		return !slices.ContainsFunc(processes, func(p *process) bool { return !p.gone() })
	})
	for _, p := range m.signal(syscall.SIGKILL, false) {
		p.wait()
	}
	return byThemselves
}

func (m *machine) kill()      { m.stop(syscall.SIGKILL, 10*time.Second) }
func (m *machine) interrupt() { m.stop(syscall.SIGINT, 10*time.Second) }
func (m *machine) freeze()    { m.signal(syscall.SIGSTOP, false) }
func (m *machine) thaw()      { m.signal(syscall.SIGCONT, true) }

func (m *machine) cutPower() {
	const shutdown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
	m.freeze()
	disk := must(os.Open(m.disk()))
	must(0, unix.IoctlSetPointerInt(int(disk.Fd()), shutdown, withoutFlush))
	disk.Close()
	m.kill()
	shell(`for try in $(seq 50); do umount -n %s 2>/dev/null && exit; sleep 0.1; done; false`, m.disk())
	m.mount()
}

func (m *machine) blackhole(verb string) {
	shell(`ip rule %s pref 100 from %s blackhole; ip rule %[1]s pref 100 to %[2]s blackhole`, verb, m.ip())
}

func (m *machine) disconnect() { m.note(note, "disconnected"); m.blackhole("add") }
func (m *machine) reconnect()  { m.blackhole("del"); m.note(note, "reconnected") }
func (m *machine) sleep()      { m.freeze(); m.disconnect() }

func (m *machine) wake() {
	m.thaw()
	time.Sleep(2 * time.Second) // A wireless link comes back a little later.
	m.reconnect()
}

// backUp copies the machine's data as a snapshot would, and returns what puts that back while the machine is off.
func (m *machine) backUp() (restore func()) {
	m.freeze()
	time.Sleep(50 * time.Millisecond)
	shell(`rm -rf /run/old%d; cp -a %s /run/old%[1]d`, m.index, m.data())
	m.thaw()
	made := time.Now()
	return func() {
		shell(`rm -rf %s; cp -a /run/old%d %[1]s; sync -f %[1]s`, m.data(), m.index)
		m.r.log(event{Actor: "script", Machine: m.name, What: restored, Since: made})
	}
}
