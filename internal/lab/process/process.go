// Package process runs production nodes as child processes of the lab, over a
// transport that can delay and partition, and a disk that can lose power. None
// of it needs root, but it does need Linux.
//
// A child is the lab's own executable, run again. It takes orders on its
// standard input, answers on its standard output, and dies with its parent.
package process

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/cost"
	"github.com/lanternet/lanternet/internal/lab/journey"
	"github.com/lanternet/lanternet/internal/lab/meter"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Spec describes a node. Its directory may be empty, or missing.
type Spec struct {
	Dir                    node.Dir
	Secret                 [32]byte  // as a seed
	Anchor                 *[32]byte // the seed of its key for checkpoints, if it is an anchor
	Network                []byte    // the network file
	ListenPeers, ListenAPI string
	Endpoint, API          string // as others reach them
	Seeds                  []chain.Contact
	Within                 address.Prefix // where a newcomer is to land
	RTT                    workload.RoundTrips
	Hardware               workload.Hardware
	Cuts                   [][]quorum.PublicKey
	Followed               journey.Sample
	Verbose                bool  // log at debug level
	CPUs                   []int // the only cores to use, if there are any
}

// order is one instruction to a child.
type order struct {
	Inspect bool
	Cuts    *cuts
	Attack  *attack.Order
	Profile *profile
}

// profile is a file to start a CPU profile in, or none to end it. Gob would leave out a pointer to an empty string.
type profile struct{ File string }

type cuts struct {
	Groups [][]quorum.PublicKey
}

// report is a call.Status on its way through the pipe.
type report struct {
	Stage    call.Stage
	Held     int
	Counters call.Counters
	Coded    []byte
	Attacks  map[attack.Kind]attack.Counts
}

// coded describes the parts of a status that have a canonical encoding.
func coded(s *call.Status, forks *[]chain.Fork) wire.Func {
	return func(c *wire.Coder) {
		s.Key.Code(c)
		s.Ref.Code(c)
		s.Census.Code(c)
		wire.List(c, forks, chain.MaxMarks)
	}
}

// ErrExited is the answer of a process that is no more.
var ErrExited = errors.New("the node's process has exited")

// Process is one life of a node. It is safe for concurrent use.
type Process struct {
	spec    Spec
	cmd     *exec.Cmd
	began   time.Time
	meters  *meters
	orders  chan order
	reports chan report
	done    chan struct{}
	exit    error // set before done is closed

	asking  sync.Mutex
	mu      sync.Mutex
	usage   Usage
	waits   Waits
	attacks map[attack.Kind]attack.Counts
}

// queuedOrders is more than any workload gives a node while it is paused.
const queuedOrders = 256

// Start starts a node. Its log is appended to node.log in its directory.
func Start(spec Spec) (*Process, error) {
	p := &Process{spec: spec, orders: make(chan order, queuedOrders), reports: make(chan report, 1), done: make(chan struct{})}
	p.began = time.Now()
	if err := os.MkdirAll(string(spec.Dir), 0o700); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(p.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	shared, err := newMetersFile(string(spec.Dir))
	if err != nil {
		return nil, err
	}
	defer shared.Close()
	if p.meters, err = mapMeters(shared); err != nil {
		return nil, err
	}
	// This path names our own code even if the file has been rebuilt meanwhile.
	p.cmd = &exec.Cmd{Path: "/proc/self/exe", Args: []string{"lanternet-lab", childArgument, string(spec.Dir)}}
	p.cmd.Stderr, p.cmd.ExtraFiles, p.cmd.SysProcAttr = log, []*os.File{shared}, childAttributes()
	in, inErr := p.cmd.StdinPipe()
	out, outErr := p.cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, onCPUs(spec.CPUs, p.cmd.Start)); err != nil {
		return nil, err
	}
	go p.write(in)
	go p.read(out)
	return p, nil
}

func (p *Process) logFile() string { return filepath.Join(string(p.spec.Dir), "node.log") }

func (p *Process) write(in io.WriteCloser) {
	defer in.Close() // a child that can be told nothing more exits, which is noticed
	encoder := gob.NewEncoder(in)
	for err := encoder.Encode(p.spec); err == nil; {
		select {
		case o := <-p.orders:
			err = encoder.Encode(o)
		case <-p.done:
			return
		}
	}
}

// read keeps the latest report, until the child exits.
func (p *Process) read(out io.Reader) {
	for decoder := gob.NewDecoder(out); ; {
		var r report
		if decoder.Decode(&r) != nil {
			break
		}
		p.forgetReport()
		p.reports <- r
	}
	// A child can die of the signal to leave only before it has set its handler, and so before it has run its node.
	if err := p.cmd.Wait(); err != nil && !p.diedOf(syscall.SIGTERM) {
		p.exit = fmt.Errorf("%w: %s", err, p.lastWords())
	}
	close(p.done)
}

func (p *Process) forgetReport() {
	select {
	case <-p.reports:
	default:
	}
}

// lastWords returns the start of a panic in the log, or else its end.
func (p *Process) lastWords() []byte {
	const enough = 600
	log, _ := os.ReadFile(p.logFile()) // without it there is just less to say
	start := max(bytes.LastIndex(log, []byte("panic: ")), bytes.LastIndex(log, []byte("fatal error: ")))
	if start < 0 {
		start = max(0, len(log)-enough)
	}
	return bytes.TrimSpace(log[start:min(len(log), start+enough)])
}

func (p *Process) give(o order) {
	select {
	case p.orders <- o:
	case <-p.done:
	}
}

// Status asks the node how it is. Only its stage, key, census, forks, held
// messages and counters are filled in.
func (p *Process) Status(ctx context.Context) (call.Status, error) {
	p.asking.Lock()
	defer p.asking.Unlock()
	p.forgetReport()
	p.give(order{Inspect: true})
	select {
	case r := <-p.reports:
		p.mu.Lock()
		p.attacks = r.Attacks
		p.mu.Unlock()
		status := call.Status{Stage: r.Stage, Held: r.Held, Counters: r.Counters}
		var forks []chain.Fork
		err := wire.Decode(r.Coded, coded(&status, &forks))
		for i := range forks {
			status.Forks = append(status.Forks, &forks[i])
		}
		return status, err
	case <-p.done:
		return call.Status{}, ErrExited
	case <-ctx.Done():
		return call.Status{}, ctx.Err()
	}
}

// Cut replaces the partitions in force. Each group is cut off from all other nodes.
func (p *Process) Cut(groups [][]quorum.PublicKey) { p.give(order{Cuts: &cuts{groups}}) }

// Attack turns the node into an attacker, until it exits.
func (p *Process) Attack(o attack.Order) { p.give(order{Attack: &o}) }

// Attacks returns what the node had counted as an attacker when it was last asked its status.
func (p *Process) Attacks() map[attack.Kind]attack.Counts {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.attacks
}

// Profile starts a CPU profile in a file, or with an empty name ends it.
func (p *Process) Profile(file string) { p.give(order{Profile: &profile{file}}) }

// Pause freezes the node, with its connections open.
func (p *Process) Pause() { p.signal(syscall.SIGSTOP) }

// Resume ends a pause.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

// Leave tells the node to hand over its place, and then exit.
func (p *Process) Leave() { p.signal(syscall.SIGTERM) }

func (p *Process) signal(s syscall.Signal) {
	p.Usage()                   // the peak of memory cannot be read after the exit
	_ = p.cmd.Process.Signal(s) // it fails only if the process has exited
}

// Kill cuts the node's power: it dies at once, and loses every write that it had not synced.
func (p *Process) Kill() error {
	p.signal(syscall.SIGKILL)
	<-p.done
	return p.meters.loseUnsynced()
}

// Stop ends the node in good order, as for a restart, or kills it if that takes too long.
func (p *Process) Stop(patience time.Duration) {
	p.signal(syscall.SIGINT)
	p.Resume()
	select {
	case <-p.done:
	case <-time.After(patience):
		p.signal(syscall.SIGKILL)
		<-p.done
	}
}

// Wait waits for the process to exit, and says what went wrong if anything did.
func (p *Process) Wait() error {
	<-p.done
	return p.exit
}

// Exited reports whether the process is no more.
func (p *Process) Exited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// Killed reports whether the process has died of SIGKILL.
func (p *Process) Killed() bool {
	return p.Exited() && p.diedOf(syscall.SIGKILL)
}

func (p *Process) diedOf(s syscall.Signal) bool {
	return p.cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() == s
}

// OwnPeakBytes returns the most memory that the calling process has had resident.
func OwnPeakBytes() int64 { return peakBytes(os.Getpid()) }

// PSS returns the memory that a running node has resident, with each page divided among the processes that share it.
func (p *Process) PSS() int64 {
	if p.Exited() {
		return 0
	}
	return memory(p.cmd.Process.Pid, "smaps_rollup", "Pss:")
}

// peakBytes returns the most memory that a process has had resident, or 0 if it
// is gone. The figure from wait would include the parent's, at the time of the fork.
func peakBytes(pid int) int64 { return memory(pid, "status", "VmHWM:") }

// memory returns the bytes on one line of a process's file in /proc, or 0 if there is none.
func memory(pid int, file, label string) int64 {
	return kibibytes(fmt.Sprintf("/proc/%d/%s", pid, file), label)
}

func kibibytes(file, label string) int64 {
	text, _ := os.ReadFile(file)
	_, line, _ := strings.Cut(string(text), label)
	var kib int64
	_, _ = fmt.Sscan(line, &kib)
	return kib << 10
}

// Sample returns the work of a running node so far, with what that took.
func (p *Process) Sample() cost.Sample {
	return cost.Sample{Work: p.meters.work.Read(), CPU: cpuTime(p.cmd.Process.Pid), SyncWait: time.Duration(p.meters.syncWait.Load())}
}

// AddDetail adds a node's work so far by kind, and its syncs by length. Like Usage, it costs the node nothing.
func (p *Process) AddDetail(kinds *meter.Kinds, syncs *cost.Syncs) {
	p.meters.kinds.AddTo(kinds)
	for i := range syncs {
		syncs[i] += p.meters.syncs[i].Load()
	}
}

// Waits are a process's times since it started.
type Waits struct {
	Lived time.Duration
	CPU   time.Duration // for which its threads were ready to run, and did not
}

// Waits reads a file for each thread. Once the process has exited, it returns the last reading.
func (p *Process) Waits() Waits {
	var waited time.Duration
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p.cmd.Process.Pid)) // the pattern is valid
	for _, file := range files {
		var ran, ready time.Duration
		text, _ := os.ReadFile(file)
		_, _ = fmt.Sscan(string(text), &ran, &ready) // a thread that has ended adds nothing
		waited += ready
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.Exited() {
		p.waits = Waits{time.Since(p.began), max(p.waits.CPU, waited)}
	}
	return p.waits
}

// Usage is what a process has used since it started.
type Usage struct {
	CPU         time.Duration // the operating system's figure
	PacketCPU   time.Duration // the part of that which was the hardware's price for packets
	SendCPU     time.Duration // the part that went on writing frames
	SyncWait    time.Duration
	PeakBytes   int64 // of resident memory
	PeerBytes   int64 // sent to other nodes, with TLS's own
	APIBytes    int64 // to and from applications
	Work        cost.Work
	Connections int64 // with other nodes, at present
}

// Usage costs the node nothing, and works after its exit too.
func (p *Process) Usage() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	u, m := &p.usage, p.meters
	if p.Exited() {
		u.CPU = max(u.CPU, p.cmd.ProcessState.UserTime()+p.cmd.ProcessState.SystemTime())
	} else {
		u.CPU, u.PeakBytes = max(u.CPU, cpuTime(p.cmd.Process.Pid)), max(u.PeakBytes, peakBytes(p.cmd.Process.Pid))
	}
	u.PeakBytes = max(u.PeakBytes, m.peakBytes.Load())
	u.PeerBytes, u.APIBytes = m.peerBytes.Load(), m.apiBytes.Load()
	u.PacketCPU, u.SendCPU = time.Duration(m.packetCPU.Load()), time.Duration(m.sendCPU.Load())
	u.SyncWait = time.Duration(m.syncWait.Load())
	u.Work, u.Connections = m.work.Read(), m.connections.Load()
	return *u
}
