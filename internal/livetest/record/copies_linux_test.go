package record

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
)

// Clients are copied while they work and put back later, and two readers take each other's mail.
func TestCopiedClientsAndRivalReadersAreToldTheTruth(t *testing.T) {
	recordWith(t, func(r *recorder) ([]role, []role) {
		return []role{
				{"gateway0", "0", r.restoredGateway}, {"gateway1", "1", r.restoredGateway},
				{"copied0", "0", r.copiedSender}, {"copied1", "1", r.copiedSender}, {"steady0", "0", r.steadySender},
			}, []role{
				{"rivals0", "0", r.rivalReaders}, {"rivals1", "1", r.rivalReaders}, {"library-reader", "1", r.libraryReader}, {"absent0", "0", r.absentReader},
			}
	}, crashes)
}

// snapshot copies the directory of an identity whose program is running.
func (r *recorder) snapshot(name string, cmd *exec.Cmd) (restore func()) {
	dir, copied := r.identityDir(name), filepath.Join(r.dir, name+".old")
	_ = cmd.Process.Signal(syscall.SIGSTOP)
	time.Sleep(20 * time.Millisecond)
	r.copyDir(dir, copied)
	_ = cmd.Process.Signal(syscall.SIGCONT)
	return func() { r.copyDir(copied, dir) }
}

// restoredGateway is copied with messages on their way, sends more, is put back, and is posted all those keys again.
// Every other time it is killed before its last messages have receipts, and only then may their outcome be unknown.
func (r *recorder) restoredGateway(name string) {
	listen := freeAddress()
	start := func() *exec.Cmd {
		cmd := r.command(r.program, "gateway", name, "--listen", listen)
		must(0, cmd.Start())
		return cmd
	}
	kill := func(cmd *exec.Cmd) { _, _ = cmd.Process.Kill(), cmd.Wait() }
	// post asks until it has an answer, and if it waits, one that is final.
	post := func(l label, wait int) (status int, answer string) {
		url := fmt.Sprintf("http://%s/v1/messages?wait=%d&to=%v", listen, wait, r.id(l.To))
		for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			status, answer = ask(http.MethodPost, url, fmt.Sprint(l.To, "-", l.Number), payloadOf(l))
			if status != 0 && (status != http.StatusAccepted || wait == 0) {
				break
			}
		}
		return status, answer
	}
	cmd := start()
	defer func() { kill(cmd) }()
	for round, i := 0, 0; pause(r.sending, time.Second); round++ {
		var restore func()
		var labels []label
		for ; len(labels) < 12; i++ {
			l := r.next(name, i)
			r.log(event{Actor: name, What: posted, Message: l})
			if status, answer := post(l, 0); status != http.StatusAccepted && status != http.StatusOK {
				r.wrong(name, "%v has the status %d: %s", l, status, answer)
				return
			}
			time.Sleep(rand.N(40 * time.Millisecond))
			if labels = append(labels, l); len(labels) == 4 {
				restore = r.snapshot(name, cmd)
			}
		}
		collect := func(mayBeUnknown bool) {
			for _, l := range labels {
				status, answer := post(l, 30)
				e := event{Actor: name, What: wrong, Message: l, Detail: fmt.Sprintf("%v has the status %d: %s", l, status, answer)}
				if status == http.StatusOK {
					e.What = receipted
				} else if status == http.StatusGone && mayBeUnknown {
					e.What = note
				}
				r.log(e)
			}
		}
		abrupt := round%2 == 1
		if !abrupt {
			collect(false)
		}
		kill(cmd)
		restore()
		cmd = start()
		collect(abrupt)
		r.log(event{Actor: name, What: note, Detail: "restored"})
	}
}

// copiedSender is a `send --lines` that is copied while it sends, and goes on. The copy must then get a receipt for all that it has pending.
func (r *recorder) copiedSender(name string) {
	for i, numbers := 0, map[string]int{}; pause(r.sending, 500*time.Millisecond); i++ {
		to := r.recipients[i%len(r.recipients)]
		var stderr strings.Builder
		cmd := r.command(r.program, "send", to, "--lines", "--as", name, "--timeout", patience.String())
		cmd.Stderr = &stderr
		in, out := must(cmd.StdinPipe()), bufio.NewReader(must(cmd.StdoutPipe()))
		must(0, cmd.Start())
		var labels []label
		write := func(count int) {
			for range count {
				numbers[to]++
				l := label{From: name, To: to, Number: numbers[to]}
				labels = append(labels, l)
				r.log(event{Actor: name, What: posted, Message: l})
				_, _ = fmt.Fprintln(in, payloadOf(l)) // its exit code tells of a failure
			}
		}
		write(1)
		_, _ = out.ReadString('\n') // the first receipt, so the stream is open
		write(3)
		time.Sleep(rand.N(20 * time.Millisecond))
		restore := r.snapshot(name, cmd)
		write(1 + rand.N(8))
		must(0, in.Close())
		_, _ = io.Copy(io.Discard, out)
		if _ = cmd.Wait(); cmd.ProcessState.ExitCode() == 6 {
			continue // it found no node, and sent nothing
		} else if !cmd.ProcessState.Success() {
			r.wrong(name, "send --lines ended with %v: %s", cmd.ProcessState, &stderr)
			return
		}
		for _, l := range labels {
			r.log(event{Actor: name, What: receipted, Message: l})
		}
		restore()
		r.resume(name)
		r.log(event{Actor: name, What: note, Detail: "restored"})
	}
}

// rivalReaders are two copies of one device. They take turns, and each must learn just how many letters the other has had.
func (r *recorder) rivalReaders(name string) {
	var had, hinted [2]uint64
	original := filepath.Join(r.dir, name+"-0")
	must(0, must(client.Open(client.Config{Network: r.network, Secret: r.secret(name), Dir: original})).Close())
	r.copyDir(original, filepath.Join(r.dir, name+"-1"))
	for last := false; !last; {
		last = !pause(r.reading, time.Second)
		me, began := rand.N(2), time.Now()
		c := must(client.Open(client.Config{Network: r.network, Secret: r.secret(name), Dir: filepath.Join(r.dir, fmt.Sprint(name, "-", me))}))
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		complete := true
		for l, err := range c.Drain(ctx) {
			if complete = err == nil && !l.Unchecked; !complete {
				break
			}
			r.takeLetter(name, letter{l.From, l.Proof.String(), 0, l.Encrypted, l.Payload})
			had[me], hinted[me] = had[me]+1, hinted[me]+l.Missed
			must(0, c.Ack(l))
		}
		if complete {
			r.log(event{Actor: name, What: drained, Since: began})
		}
		flushed := c.Flush(ctx)
		missed, err := c.Missed(ctx)
		if err = errors.Join(flushed, err, c.Close()); err != nil {
			r.wrong(name, "a turn did not end: %v", err)
		} else if missed != had[1-me] || hinted[me] > missed {
			r.wrong(name, "a reader that had missed %d letters was told of %d, and by its letters of %d", had[1-me], missed, hinted[me])
		}
		cancel()
	}
}
