package record

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestThePromisesHoldThroughWrongClocks(t *testing.T) {
	long(t)
	f := emptyFleet(t)
	f.program = buildWithOwnClock(t.TempDir())
	recordOn(f, func(r *recorder) ([]role, []role) {
		senders, readers := shipped(r)
		return append(senders, role{"untimely0", "0", r.untimelySender}, role{"untimely1", "1", r.untimelySender}), readers
	}, func(r *recorder) {
		wrong := func(by time.Duration, peers ...*peer) {
			for _, p := range peers {
				setClock(r.clock(p), by)
			}
			time.Sleep(15 * time.Second)
			for _, p := range peers {
				setClock(r.clock(p), 0)
			}
		}
		r.fault("every clock is wrong by up to 2 minutes, either way, for 15 s", func() {
			for _, p := range r.peers {
				setClock(r.clock(p), rand.N(4*time.Minute)-2*time.Minute)
			}
			time.Sleep(15 * time.Second)
			for _, p := range r.peers {
				setClock(r.clock(p), 0)
			}
		})
		for _, by := range []time.Duration{90 * time.Minute, -7 * time.Hour, 400 * 24 * time.Hour} {
			thirds := append(r.third(0), r.third(1)...)
			r.fault(fmt.Sprintf("the clocks of a third of each section, with its leader, jump by %v for 15 s, while 2 nodes join", by), func() {
				r.add(2)
				wrong(by, thirds...)
			})
		}
		minority := r.minority(1)
		r.outage("the clocks of just under half of section 1 are a day ahead for 15 s, and they restart meanwhile", func() {
			for _, p := range minority {
				setClock(r.clock(p), 24*time.Hour)
			}
			time.Sleep(3 * time.Second)
			r.kill(minority...)
			r.start(minority...)
			wrong(24*time.Hour, minority...)
		})
	})
}

// untimelySender has a clock that is far out for one message in five. It may then fail, but must be told the truth, and must recover.
func (r *recorder) untimelySender(name string) {
	clock, errors := filepath.Join(r.dir, name+".clock"), []time.Duration{2 * time.Minute, -time.Hour, 50 * time.Minute, 7 * time.Hour, -2 * time.Minute, 48 * time.Hour}
	for i := 0; pause(r.sending, 500*time.Millisecond); i++ {
		l := r.next(name, i)
		cmd := r.send(l)
		if i%5 == 4 {
			setClock(clock, errors[i/5%len(errors)])
			cmd.Env = append(cmd.Env, clockVariable+"="+clock)
		}
		r.believe(l, cmd)
	}
	r.resume(name)
}

const clockVariable = "LANTERNET_RECORD_CLOCK"

func (f *fleet) clock(p *peer) string {
	name := filepath.Join(f.dir, fmt.Sprintf("node-%03d.clock", p.ID))
	if _, err := os.Stat(name); err != nil {
		setClock(name, 0)
	}
	return name
}

func setClock(name string, by time.Duration) {
	file := must(os.OpenFile(name, os.O_CREATE|os.O_WRONLY, 0o600))
	defer file.Close()
	must(file.Write(binary.NativeEndian.AppendUint64(nil, uint64(by/time.Second))))
}

// buildWithOwnClock builds the program from its own sources, but with a package time whose wall clock is out
// by as many seconds as a file says. Linux has no other way to give one process a wall clock of its own.
func buildWithOwnClock(dir string) (program string) {
	return goWithOwnClock(dir, "lanternet", "../../../cmd/lanternet", "build")
}

// goWithOwnClock runs a command of go that builds a package so, and returns the file that it has made.
func goWithOwnClock(dir, name, pkg string, command ...string) (program string) {
	source := filepath.Join(strings.TrimSpace(string(must(exec.Command("go", "env", "GOROOT").Output()))), "src", "time", "time.go")
	const reading = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	before, after, found := strings.Cut(string(must(os.ReadFile(source))), reading)
	if !found {
		panic("time.Now has changed")
	}
	files := map[string]string{source: before + reading + "\tsec += *clockError\n" + after, filepath.Join(filepath.Dir(source), "error.go"): `package time

import (
	"syscall"
	"unsafe"
)

var clockError = func() *int64 {
	name, _ := syscall.Getenv("` + clockVariable + `")
	file, _ := syscall.Open(name, syscall.O_RDONLY, 0)
	if shared, err := syscall.Mmap(file, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED); err == nil {
		return (*int64)(unsafe.Pointer(&shared[0]))
	}
	return new(int64)
}()
`}
	for name, text := range files {
		files[name] = filepath.Join(dir, filepath.Base(name))
		must(0, os.WriteFile(files[name], []byte(text), 0o600))
	}
	overlay, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, name)
	must(0, os.WriteFile(overlay, must(json.Marshal(map[string]any{"Replace": files})), 0o600))
	command = append(command, "-overlay", overlay, "-o", program, pkg)
	if output, err := exec.Command("go", command...).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, output))
	}
	return program
}
