package record

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
)

// In these scenarios the clients suffer too, and not only by being killed.

func TestClientsWithOldFullOrNoDisksKeepThePromises(t *testing.T) {
	recordWith(t, func(r *recorder) ([]role, []role) {
		return []role{
				{"restored0", "0", r.restoredSender}, {"restored1", "1", r.restoredSender},
				{"stateless0", "0", r.statelessSender}, {"stateless1", "1", r.statelessSender},
				{"cramped0", "0", r.crampedSender}, {"cramped1", "1", r.crampedSender},
			}, []role{
				{"library-reader", "1", r.libraryReader}, {"stateless-reader", "0", r.statelessReader},
				{"draining-reader", "1", r.drainingReader}, {"absent0", "0", r.absentReader},
			}
	}, crashes)
}

func TestTheTypeScriptClientKeepsThePromises(t *testing.T) {
	recordWith(t, func(r *recorder) ([]role, []role) {
		typeScript()
		return []role{
				{"typescript0", "0", r.librarySender}, {"typescript1", "1", r.librarySender}, {"library0", "0", r.librarySender}, {"steady1", "1", r.steadySender},
			}, []role{
				{"typescript-reader0", "0", r.libraryReader}, {"typescript-reader1", "1", r.libraryReader},
				{"draining-reader", "1", r.drainingReader}, {"absent0", "0", r.absentReader},
			}
	}, func(r *recorder) {
		crashes(r)
		members, _ := r.section(sides[1])
		r.fault("12 members of section 1 leave, so that it merges", func() { r.end(syscall.SIGUSR1, members[:12]...) })
		r.fault("20 nodes join", func() { r.add(20) })
	})
}

func TestABacklogIsDeliveredInTimeAfterAHeal(t *testing.T) {
	record(t, func(r *recorder) {
		away, _ := r.section(sides[1])
		here, _ := r.section(sides[0])
		r.outage("section 1 is down for 70 s, while 40 senders with 25 messages each come and go, and section 0 restarts", func() {
			r.kill(away...)
			for i := range 40 {
				r.senders.Go(func() { r.bulkSender(r.name(fmt.Sprint("bulk", i), "0"), "absent1", 25) })
				time.Sleep(500 * time.Millisecond)
			}
			time.Sleep(25 * time.Second)
			r.kill(here...)
			r.start(here...)
			time.Sleep(25 * time.Second)
			r.start(away...)
			r.senders.Go(func() { r.demandAccepted("absent1", time.Now()) })
		})
		time.Sleep(deadline)
	})
}

// crashes is a short script, for scenarios whose point is elsewhere.
func crashes(r *recorder) {
	third := r.third(0)
	r.fault("kill -9 a third of section 0, with its leader, for 10 s", func() { r.kill(third...); time.Sleep(10 * time.Second); r.start(third...) })
	minority := r.minority(1)
	r.outage("pause just under half of section 1 for 15 s", func() { r.freeze(15*time.Second, minority...) })
	all := r.running()
	r.outage("kill -9 every node for 5 s", func() { r.kill(all...); time.Sleep(5 * time.Second); r.start(all...) })
	r.fault("4 nodes join, so that the keys change", func() { r.add(4) })
}

// believe runs a `lanternet send` of one message, and notes what its exit code promises.
func (r *recorder) believe(l label, cmd *exec.Cmd) (code int) {
	r.log(event{Actor: l.From, What: posted, Message: l})
	code, stdout, stderr := finish(cmd)
	what := map[int]string{0: promised, 3: promised, 8: promised, 4: unsent, 6: unsent, 1: note}[code]
	if strings.Contains(stdout, "receipt verified") {
		what = receipted
	} else if what == "" {
		what = wrong
	}
	r.log(event{Actor: l.From, What: what, Message: l, Detail: fmt.Sprintf("exit code %d: %.1000s", code, stderr)})
	return code
}

func (r *recorder) send(l label, flags ...string) *exec.Cmd {
	args := []string{"send", l.To, payloadOf(l), "--as", l.From, "--timeout", "5s"}
	return r.command(r.program, append(args, flags...)...)
}

// resume waits until all that an identity has saved is delivered.
func (r *recorder) resume(name string) {
	for end := time.Now().Add(patience); ; time.Sleep(time.Second) {
		code, _, stderr := r.lanternet("send", "--resume", "--as", name)
		if code == 0 {
			return
		}
		if code != 3 && code != 6 && code != 8 || time.Now().After(end) {
			r.wrong(name, "send --resume ended with %d: %s", code, stderr)
			return
		}
	}
}

// restoredSender has its directory copied while a message is on its way, and put back a few messages later, when all are delivered.
func (r *recorder) restoredSender(name string) {
	dir, copied := r.identityDir(name), filepath.Join(r.dir, name+".old")
	for i := 0; pause(r.sending, 400*time.Millisecond); i++ {
		switch l := r.next(name, i); i % 11 {
		case 3:
			r.believe(l, r.send(l, "--accepted"))
			r.copyDir(dir, copied)
		case 10:
			r.resume(name)
			r.copyDir(copied, dir)
			fallthrough
		default:
			r.believe(l, r.send(l))
		}
	}
	r.resume(name)
}

// statelessSender has only its key, and opens a client for each message.
func (r *recorder) statelessSender(name string) {
	for i := 0; pause(r.sending, 500*time.Millisecond); i++ {
		l, c := r.next(name, i), must(client.Open(client.Config{Network: r.network, Secret: r.secret(name)}))
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		r.log(event{Actor: name, What: posted, Message: l})
		sending, err := c.Send(ctx, r.id(l.To), []byte(payloadOf(l)))
		if err == nil {
			_, err = sending.Delivered(ctx)
		}
		if cancel(); errors.Join(err, c.Close()) != nil {
			r.wrong(name, "%v got no receipt: %v", l, err)
		} else {
			r.log(event{Actor: name, What: receipted, Message: l})
		}
	}
}

// statelessReader has only its key. What it has acknowledged and flushed must not come again.
func (r *recorder) statelessReader(name string) {
	for last := false; !last; {
		last = !pause(r.reading, time.Second)
		began := time.Now()
		c := must(client.Open(client.Config{Network: r.network, Secret: r.secret(name), Reader: client.Sole}))
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		complete := true
		for l, err := range c.Drain(ctx) {
			if complete = err == nil; !complete {
				break
			}
			r.takeLetter(name, letter{l.From, l.Proof.String(), 0, l.Encrypted, l.Payload}) // It cannot know that it was the one who read the rest.
			must(0, c.Ack(l))
		}
		if complete {
			r.log(event{Actor: name, What: drained, Since: began})
		}
		if err := errors.Join(c.Flush(ctx), c.Close()); err != nil {
			r.wrong(name, "its acknowledgements were not flushed: %v", err)
		}
		cancel()
	}
}

// crampedSender can often write only to the first part of each file, which stands for a full or failing disk.
func (r *recorder) crampedSender(name string) {
	for i := 0; pause(r.sending, 400*time.Millisecond); i++ {
		l := r.next(name, i)
		cmd := r.send(l)
		if i%2 == 1 {
			cmd = r.command("prlimit", append([]string{fmt.Sprint("--fsize=", 4096*(1+rand.N(24)))}, cmd.Args...)...)
		}
		r.believe(l, cmd)
	}
	r.resume(name)
}

// bulkSender has some messages accepted, and never comes back.
func (r *recorder) bulkSender(name, to string, count int) {
	c := must(client.Open(client.Config{Network: r.network, Secret: r.secret(name)}))
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	sendings := map[label]*client.Sending{}
	for i := range count {
		l := label{From: name, To: to, Number: i + 1}
		r.log(event{Actor: name, What: posted, Message: l})
		if sending, err := c.Send(ctx, r.id(to), []byte(payloadOf(l))); err == nil {
			sendings[l] = sending
		}
	}
	for l, sending := range sendings {
		if _, err := sending.Accepted(ctx); err == nil {
			r.log(event{Actor: name, What: promised, Message: l, Detail: "left behind"})
		}
	}
}

// demandAccepted demands that a mailbox has all that the bulk senders left behind, 30 s after a heal.
func (r *recorder) demandAccepted(name string, healed time.Time) {
	time.Sleep(time.Until(healed.Add(deadline)))
	texts, err := r.peek(r.secret(name))
	found := map[label]bool{}
	for _, text := range texts {
		l, _ := parseLabel(text)
		found[l] = true
	}
	accepted, late := 0, 0
	r.mu.Lock()
	for _, e := range r.events {
		if e.Detail == "left behind" {
			if accepted++; !found[e.Message] {
				late++
			}
		}
	}
	r.mu.Unlock()
	if r.say("%d messages were accepted and left behind", accepted); err != nil || accepted == 0 || late > 0 {
		r.wrong(name, "P4: %d of %d accepted messages were missing %v after the heal (the drain's error: %v)", late, accepted, deadline, err)
	}
}

// typeScript builds that client, for those whose names ask for it, and returns its directory.
var typeScript = sync.OnceValue(func() string {
	cmd := exec.Command("npm", "run", "build")
	cmd.Dir = must(filepath.Abs("../../../clients/typescript"))
	if output, err := cmd.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, output))
	}
	return filepath.Join(cmd.Dir, "dist", "src")
})
