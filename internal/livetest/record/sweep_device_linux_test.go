package record

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternet/lanternet/tools/audit/judge"
)

// What a device's program can be told to do. It answers each of the last six with a report of done.
const (
	sendMessage   = "send"
	following     = "follow"
	draining      = "drain" // again and again
	notReading    = "rest"
	closeProgram  = "close"
	ping          = "ping"
	enrol         = "enrol" // read for the first time, and be added if that is refused
	removeDevice  = "remove"
	finishSending = "finish sending"
	listRecords   = "list its records"
	finishReading = "finish reading"
)

type order struct {
	Do      string
	Message label
	To      string
	Payload []byte
	File    bool
	Group   string
	Key     string // of a device
}

// What a program reports, besides the events promised, receipted, unsent, read and drained.
const (
	done        = "done"
	accepted    = "accepted"
	inDoubt     = "in doubt" // the write of Message has failed half-way
	givenUp     = "given up"
	flushed     = "flushed"     // the acknowledgement of the last letter, and if All of all that this process has had
	interrupted = "interrupted" // the last letter may come again
	trouble     = "trouble"     // which only a failing disk excuses
)

type report struct {
	What          string
	Message       label
	ID, Key       string
	Error         string
	Since         time.Time
	Unlisted, All bool
	Letter        sweptLetter
	Records       []sentRecord
}

type sweptLetter struct {
	letter
	ID         string `json:"id"`
	Incomplete bool   `json:"incomplete"`
	Lost       uint64 `json:"lost"`
	Unchecked  bool   `json:"unchecked"`
}

// program runs one of the kinds for a device, once or more.
type program interface {
	// start returns a process that has been started, and a function that waits for its end and its last report.
	start(stderr io.Writer) (process *os.Process, wait func() *os.ProcessState)
	tell(order)
}

// life is one process of a device.
type life struct {
	*os.Process
	exited  chan struct{}
	answers chan report
	ending  atomic.Bool // the history has ended it
	cramped atomic.Bool // some of its writes may have failed
	pinged  bool
	letters []label // that it has read
}

// sentMessage is what a device's application knows of a message.
type sentMessage struct {
	label
	size               int
	posted             time.Time
	life               *life // that was given the message
	promised, backedUp bool
	accepted           bool
	id                 string // in a receipt since the last restore
}

// device drives a program, and notes what that reports.
type device struct {
	*user
	actor, home, key string
	program          program
	reading          string
	ahead            time.Duration // its clock

	mu       sync.Mutex
	life     *life
	messages []*sentMessage
	numbers  map[string]int // the last for each recipient
	restored bool
	// unflushed are the letters that would come again after a restore.
	unflushed []label
	last      label            // letter
	lastJobs  map[string]label // by sender and group; each may come again after a kill
}

func newDevice(u *user) *device {
	d := &device{user: u, actor: u.name, numbers: map[string]int{}, lastJobs: map[string]label{}}
	d.home = filepath.Join(u.dir, fmt.Sprint(u.name, "-", u.made))
	if u.made > 1 {
		d.actor = fmt.Sprint(u.name, "/", u.made)
	}
	must(0, os.MkdirAll(filepath.Join(d.home, u.name), 0o700))
	u.copyDir(filepath.Join(u.identityDir(u.name), "identity.key"), filepath.Join(d.home, u.name, "identity.key"))
	if u.keyed() {
		d.takeKey()
	}
	if *sweepClocks {
		d.ahead = []time.Duration{0, 2 * time.Minute, -2 * time.Minute, 3 * time.Second}[(u.made+len(u.name))%4]
	}
	setClock(d.home+".clock", d.ahead)
	d.program = &library{device: d}
	if u.kind == gatewayProgram {
		d.program = &gatewayUser{device: d}
	}
	return d
}

func (d *device) start(reading string) {
	l := &life{exited: make(chan struct{}), answers: make(chan report, 1)}
	d.mu.Lock()
	d.life = l
	d.log(event{Actor: d.actor, What: restarted, Found: slices.Collect(maps.Values(d.lastJobs))})
	d.mu.Unlock()
	log := must(os.OpenFile(d.home+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	var stderr bytes.Buffer
	process, wait := d.program.start(io.MultiWriter(log, &stderr))
	l.Process = process
	go func() {
		defer close(l.exited)
		defer log.Close()
		state := wait()
		text := stderr.Bytes()
		expected := l.ending.Load() && state.ExitCode() <= 0 || l.cramped.Load()
		if !expected || bytes.Contains(text, []byte("goroutine ")) {
			d.wrong(d.actor, "its %s ended with %v: %s", d.kind, state, text[max(len(text)-1000, 0):])
		}
	}()
	d.read(reading)
}

func (d *device) read(reading string) {
	d.reading = reading
	d.program.tell(order{Do: reading})
}

// revive starts a program again that has ended by itself, as it may some time after a write has failed.
func (d *device) revive() {
	select {
	case <-d.life.exited:
		d.start(d.reading)
	default:
	}
}

// awaitStart waits until the program has opened its state.
func (d *device) awaitStart() {
	if !d.life.pinged {
		d.demand(order{Do: ping})
		d.life.pinged = true
	}
}

func (d *device) kill() {
	d.life.ending.Store(true)
	_ = d.life.Kill()
	<-d.life.exited
}

func (d *device) close() {
	d.life.ending.Store(true)
	d.program.tell(order{Do: closeProgram})
	select {
	case <-d.life.exited:
	case <-time.After(deadline):
		d.wrong(d.actor, "its %s has not closed in %v", d.kind, deadline)
		d.kill()
	}
}

// demand gives an order, and waits until it is done.
func (d *device) demand(o order) report {
	for limit := time.After(2 * deadline); ; time.Sleep(100 * time.Millisecond) {
		d.revive()
		d.program.tell(o)
		select {
		case answer := <-d.life.answers:
			return answer
		case <-d.life.exited:
		case <-limit:
			d.wrong(d.actor, "its %s could not %s in %v", d.kind, o.Do, 2*deadline)
			return report{}
		}
	}
}

// sweptPayload has bytes in which a part that is out of place shows.
func sweptPayload(l label, size int) []byte {
	content := make([]byte, size)
	must(rand.NewChaCha8(sha256.Sum256([]byte(l.String()))).Read(content))
	return append([]byte(l.String()+" "), content...)
}

func labelIn(payload []byte) (l label) {
	_, _ = fmt.Sscanf(string(payload[:min(len(payload), 50)]), "%s %s %d %d", &l.From, &l.To, &l.Number, &l.Run)
	return l
}

func (d *device) post(to string, size int, file bool) {
	d.mu.Lock()
	d.numbers[to]++
	l := label{From: d.line(), To: to, Number: d.numbers[to]}
	o := order{Do: sendMessage, To: d.id(to).String(), File: file}
	if to == worker {
		l, o.Group = asJob(l)
	}
	o.Message, o.Payload = l, sweptPayload(l, size)
	m := &sentMessage{label: l, size: size, posted: time.Now(), life: d.life}
	d.messages = append(d.messages, m)
	d.mu.Unlock()
	d.sent.Store(m.label, m)
	d.log(event{Actor: d.actor, What: posted, Message: m.label, Count: size})
	d.program.tell(o)
}

func (d *device) sendTexts(s step) {
	for range s.count {
		d.post(userNames[s.to], s.size, false)
	}
}

// sendFile sends one of 1 to 21 parts.
func (d *device) sendFile(s step) { d.post(userNames[s.to], 60_000*s.count+s.size, true) }

// failWrites lets the program write only to the start of each file for a while, in which it sends and is sent to.
func (d *device) failWrites(s step) {
	limit := func(bytes uint64) {
		room := &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}
		_ = unix.Prlimit(d.life.Pid, unix.RLIMIT_FSIZE, room, nil) // It may have ended.
	}
	d.life.cramped.Store(true)
	limit(uint64(s.size))
	d.sendTexts(s)
	d.users[s.to].devices[0].post(d.user.name, s.size, false)
	time.Sleep(100*time.Millisecond + s.delay)
	limit(unix.RLIM_INFINITY)
}

// backUp copies the device's directory while its program is stopped, as a snapshot would.
func (d *device) backUp(step) {
	d.mu.Lock()
	for _, m := range d.messages {
		m.backedUp = m.promised
	}
	d.unflushed = slices.DeleteFunc(d.unflushed, func(l label) bool { return l != d.last && l != d.lastJobs[lineOf(l)] })
	d.mu.Unlock()
	if d.life.Signal(syscall.SIGSTOP) == nil {
		_ = unix.Waitid(unix.P_PID, d.life.Pid, nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil) // It may have ended.
	}
	d.copyDir(d.home, d.home+".old")
	_ = d.life.Signal(syscall.SIGCONT)
}

func (d *device) restore(s step) {
	d.kill()
	d.copyDir(d.home+".old", d.home)
	d.restored = true
	for _, m := range d.messages {
		m.id = ""
	}
	d.forget(func(m *sentMessage) bool { return !m.backedUp })
	d.log(event{Actor: d.actor, What: restarted, Found: slices.Clone(d.unflushed)})
	d.unlockOrphans()
	d.start(s.reading)
}

// lose ends a device for good, and has another remove it. A user's only device is replaced.
func (d *device) lose(s step) {
	d.kill()
	d.forget(func(*sentMessage) bool { return true })
	d.log(event{Actor: d.actor, What: judge.Removed})
	d.lost.Store(d.actor, true)
	d.unlockOrphans()
	u := d.user
	if u.devices = slices.DeleteFunc(u.devices, func(other *device) bool { return other == d }); len(u.devices) == 0 {
		u.addDevice(s.reading)
	}
	if u.keyed() {
		u.own("--remove", d.key)
		d.steal(userNames[s.to])
		return
	}
	u.devices[0].demand(order{Do: removeDevice, Key: d.key})
}

func (d *device) forget(gone func(*sentMessage) bool) {
	for _, m := range d.messages {
		if gone(m) && !m.accepted {
			m.promised = false
			d.log(event{Actor: d.actor, What: judge.Forgotten, Message: m.label})
		}
	}
}

// hear notes a report of the present life.
func (d *device) hear(r report) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch r.What {
	case done:
		d.life.answers <- r
	case read:
		d.hearLetter(r.Letter)
	case drained:
		d.log(event{Actor: d.actor, What: drained, Since: r.Since.Add(-d.ahead)})
	case flushed:
		d.unflushed = slices.DeleteFunc(d.unflushed, func(l label) bool {
			return l == d.last || r.All && slices.Contains(d.life.letters, l)
		})
	case interrupted:
		d.log(event{Actor: d.actor, What: restarted, Detail: r.Error})
	case givenUp:
		d.excuse(d.restored, r)
	case trouble, inDoubt:
		d.excuse(d.life.cramped.Load(), r)
	default:
		d.hearOutcome(r)
	}
}

func (d *device) excuse(excused bool, r report) {
	detail := fmt.Sprintf("its %s says %s: %v: %s", d.kind, r.What, r.Message, r.Error)
	e := event{Actor: d.actor, What: wrong, Detail: detail}
	if excused {
		e.What = note
	}
	d.log(e)
}

func (d *device) hearOutcome(r report) {
	found, _ := d.sent.Load(r.Message)
	m := found.(*sentMessage)
	e := event{Actor: d.actor, What: r.What, Message: m.label, Detail: r.Error}
	switch r.What {
	case unsent:
		d.excuse(d.life.cramped.Load() || d.life.ending.Load(), r)
	case promised:
		m.promised = true
	case accepted:
		e.What, m.accepted = promised, true
	case receipted:
		if m.life == d.life {
			e.Since = m.posted
		}
		m.accepted, m.id = true, r.ID
		d.ids.identify(d.actor, m.label, r.ID)
	}
	d.log(e)
}

func (d *device) hearLetter(got sweptLetter) {
	// Only a device that was added, or put back, can lack mail or the first parts of a file.
	mayLack := d.actor != d.user.name || d.restored
	if got.Incomplete && mayLack {
		d.log(event{Actor: d.actor, What: note, Detail: "it was given an incomplete file: " + got.ID})
		return
	}
	l := labelIn(got.Payload)
	found, _ := d.sent.Load(l)
	m, _ := found.(*sentMessage)
	switch {
	case m == nil || !bytes.Equal(got.Payload, sweptPayload(l, m.size)):
		d.wrong(d.actor, "it was given what nobody sent: %.300s", fmt.Sprintf("%q: %+v", l, got))
		return
	case got.From != d.id(senderOf(l)) || !got.Encrypted || got.Proof != "section":
		d.wrong(d.actor, "%v came from %v, with the proof %q, encrypted: %v", l, got.From, got.Proof, got.Encrypted)
	case got.Missed > 0 && !mayLack || got.Lost > 0 || got.Unchecked:
		d.wrong(d.actor, "%v came after %d missed and %d lost, unchecked: %v", l, got.Missed, got.Lost, got.Unchecked)
	}
	d.ids.identify(d.actor, l, got.ID)
	d.arrived.Store(got.ID, true)
	if d.user.name == worker {
		d.lastJobs[lineOf(l)] = l
	}
	d.last, d.unflushed, d.life.letters = l, append(d.unflushed, l), append(d.life.letters, l)
	d.log(event{Actor: d.actor, What: read, Message: l})
}

// launch starts a command, and returns what program.start does.
func (d *device) launch(cmd *exec.Cmd, afterwards func()) (*os.Process, func() *os.ProcessState) {
	cmd.Env = append(cmd.Env, clockVariable+"="+d.home+".clock")
	must(0, cmd.Start())
	return cmd.Process, func() *os.ProcessState {
		_ = cmd.Wait()
		afterwards()
		return cmd.ProcessState
	}
}
