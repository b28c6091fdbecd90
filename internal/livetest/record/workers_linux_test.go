package record

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/tools/audit/judge"
)

const (
	// firm sends jobs from three devices with keys of their own.
	firm = "firm"
	// plainShop works with its identity's own key, and so has a dead list. The other shops' workers are devices.
	plainShop = "plain-shop"
	// Workers give up each job that ends in badJob, until their directory has the file mended.
	badJob, mended = " bad", "mended"
)

// shops is a run of work queues. Each worker prints a job's sender and content before it finishes that job.
type shops struct {
	*recorder
	unrevoked context.Context // ends when the workers and one of the firm's devices are to be removed
}

// A stuck job from one of the firm's devices waits beside the finished jobs of the others, while workers are killed,
// removed and replaced.
func TestWorkQueuesAndRevocableDevicesKeepThePromises(t *testing.T) {
	unrevoked, revoke := context.WithCancel(t.Context())
	defer revoke()
	recordOnTwenty(t, func(r *recorder) ([]role, []role) {
		typeScript()
		s := &shops{r, unrevoked}
		return []role{{firm, "0", s.sendJobs}}, []role{
			{"go-shop", "1", s.replacedWorker}, {"typescript-shop", "0", s.replacedWorker},
			{"command-shop", "1", s.replacedWorker}, {"gateway-shop", "0", s.replacedWorker},
			{plainShop, "1", func(name string) { s.work(r.reading, name, name) }},
		}
	}, func(r *recorder) {
		r.failInEachWay(revoke)
		r.check(os.WriteFile(filepath.Join(r.dir, mended), nil, 0o600))
		time.Sleep(deadline) // in which each stuck job is lent again, and each dying one dies
		r.succeed("dead", plainShop, "--retry-all")
		time.Sleep(deadline)
	})
}

// recordOnTwenty has two sections whose keys change every 15 s.
func recordOnTwenty(t *testing.T, cast func(*recorder) (senders, readers []role), script func(*recorder)) {
	long(t)
	params := twoOfTen(realParams())
	params.Renewal = 15 * time.Second
	recordIn(emptyFleet(t).found(20, params), cast, script)
}

// failInEachWay calls meanwhile after some disks have been backed up, and before they are put back.
func (r *recorder) failInEachWay(meanwhile func()) {
	killed, paused := r.third(0), r.third(1)
	r.fault("kill -9 a third of section 0 and pause a third of section 1, with their leaders, for 10 s", func() {
		r.kill(killed...)
		r.freeze(10*time.Second, paused...)
		r.start(killed...)
	})
	old := slices.Concat(r.third(0), r.third(1))
	r.fault("a third of each section comes back with a disk that is 10 s old", func() {
		r.backUp(old...)
		meanwhile()
		time.Sleep(10 * time.Second)
		r.kill(old...)
		r.rollBack(old...)
		r.start(old...)
	})
	empty := slices.Concat(r.third(0), r.third(1))
	r.fault("a third of each section comes back with an empty store", func() { r.kill(empty...); r.wipe(empty...); r.start(empty...) })
	r.outage("kill -9 every node for 5 s", func() {
		r.darkUntil.Store(math.MaxInt64)
		r.kill(r.peers...)
		time.Sleep(5 * time.Second)
		r.start(r.peers...)
		r.darkUntil.Store(time.Now().Add(3 * time.Second).UnixNano()) // by when they listen
	})
}

// isUnreached reports whether a command has rightly said that no node answers.
func (r *recorder) isUnreached(code int, began time.Time) bool {
	return code == 6 && began.UnixNano() < r.darkUntil.Load()
}

// insist runs a command that has to succeed, on any goroutine. It runs again while all nodes are down.
func (r *recorder) insist(args ...string) (stdout string) {
	began := time.Now()
	code, stdout, stderr := r.lanternet(args...)
	if r.isUnreached(code, began) {
		time.Sleep(200 * time.Millisecond)
		return r.insist(args...)
	}
	if code != 0 {
		r.wrong("script", "%v ended with %d: %s", args, code, stderr)
	}
	return strings.TrimSpace(stdout)
}

// grant makes a device as the guide does, and returns the function that removes it and then tries it as a thief would.
func (s *shops) grant(identity, device string) (remove func()) {
	grant := s.insist("devices", identity, "--grant", s.insist("keygen", device))
	s.insist("devices", device, "--join", grant)
	must(0, os.WriteFile(filepath.Join(s.identityDir(device), grantFile), []byte(grant), 0o600))
	return func() {
		key := must(node.ReadKey(filepath.Join(s.identityDir(device), "identity.key")))
		s.insist("devices", identity, "--remove", mail.PlaceOf(key.Public()).String())
		for range 4 { // before and after the disks from before the removal are back
			for _, args := range [][]string{
				{"send", plainShop, "from a thief", "--as", device},
				{"recv", device, "--drain", "--keep"},
				{"mailbox", device, "--discard", firm},
			} {
				if code, stdout, stderr := s.lanternet(args...); code == 0 || strings.Contains(stdout, firm+groupMark) {
					s.wrong(device, "once it was removed, %v ended with %d: %s%s", args, code, stdout, stderr)
				}
			}
			time.Sleep(4 * time.Second)
		}
	}
}

// job returns a group's ith. Only group a has bad ones. A job that is retried from the dead list has no order.
func (s *shops) job(group string, i int) (l label, content string) {
	l = s.next(firm+groupMark+group, i)
	if group != "a" || l.Number%5 != 2 {
		return l, l.String() + " good"
	}
	if l.To == plainShop {
		l.From += fmt.Sprint(l.Number)
	}
	return l, l.String() + badJob
}

func (s *shops) sendJobs(string) {
	var devices sync.WaitGroup
	defer devices.Wait()
	s.grant(firm, "laptop")
	s.grant(firm, "desk")
	removePhone := s.grant(firm, "phone")
	devices.Go(func() { s.sendByCommand(s.sending, "laptop", "a") })
	devices.Go(func() { s.sendByCommand(s.unrevoked, "phone", "p"); removePhone() })
	dir := s.identityDir("desk")
	c := s.open(client.Config{Secret: must(node.ReadKey(filepath.Join(dir, "identity.key"))), Grant: grantIn(dir)})
	for i := 0; pause(s.sending, 300*time.Millisecond); i++ {
		for _, group := range []string{"", "b", "c"} {
			l, content := s.job(group, i)
			began := time.Now()
			s.log(event{Actor: "desk", What: posted, Message: l})
			sending := must(c.Post(s.Context(), s.id(l.To), mail.Envelope{Group: group}, strings.NewReader(content)))
			devices.Go(func() {
				if _, err := sending.Delivered(s.within(patience)); err != nil {
					s.wrong("desk", "%v got no receipt: %v", l, err)
					return
				}
				s.log(event{Actor: "desk", What: receipted, Message: l, Since: began})
			})
		}
	}
}

func (s *shops) sendByCommand(life context.Context, device, group string) {
	for i := 0; pause(life, 300*time.Millisecond); i++ {
		l, content := s.job(group, i)
		e := event{Actor: device, What: receipted, Message: l, Since: time.Now()}
		s.log(event{Actor: device, What: posted, Message: l})
		switch code, _, stderr := s.lanternet("send", l.To, content, "--as", device, "--group", group); {
		case s.isUnreached(code, e.Since):
			e.What = unsent
		case code != 0:
			e.What, e.Detail = wrong, fmt.Sprintf("send ended with %d: %s", code, stderr)
		}
		s.log(e)
	}
}

// replacedWorker is a device that is removed, and then its heir, which must get all the jobs that are left.
func (s *shops) replacedWorker(name string) {
	remove := s.grant(name, name+"-first")
	s.work(s.unrevoked, name, name+"-first")
	s.log(event{Actor: name, What: judge.Removed})
	remove()
	s.grant(name, name+"-heir")
	s.log(event{Actor: name + secondDevice, What: judge.Listed})
	s.work(s.reading, name+secondDevice, name+"-heir")
}

// work runs a queue that is killed. After each kill the last job of each group may run again.
func (s *shops) work(life context.Context, actor, device string) {
	var last sync.Map
	done := func(line []byte) {
		from, content, _ := strings.Cut(string(line), " ")
		l := labelIn([]byte(content))
		if from != s.id(firm).String() {
			s.wrong(actor, "it was given %.300s", line)
		}
		last.Store(l.From, l)
		s.log(event{Actor: actor, What: read, Message: l})
	}
	stop := func() {}
	defer func() { stop() }()
	s.harass(life, actor, func(run int) *exec.Cmd {
		stop()
		e := event{Actor: actor, What: restarted}
		for _, l := range maps.Collect(last.Range) {
			e.Found = append(e.Found, l.(label))
		}
		s.log(e)
		switch kind, _, _ := strings.Cut(actor, "-"); kind {
		case goClient, typeScriptClient:
			return s.child("worker", device, run)
		case gatewayProgram:
			listen := freeAddress()
			stop = s.takeLeases(actor, "http://"+listen+"/v1/leases", done)
			return s.command(s.program, "gateway", device, "--leases", "--listen", listen)
		}
		const script = `job=$(cat); case $job in *bad) test -e mended || exit 65;; esac; echo "$LANTERNET_JOB_FROM $job"`
		return s.command(s.program, "work", device, "--workers", fmt.Sprint(workers), "--", "sh", "-c", script)
	}, func(line []byte) {
		if !strings.HasPrefix(actor, gatewayProgram) {
			done(line)
		}
	})
}

func isBad(dir string, content []byte) bool {
	_, err := os.Stat(filepath.Join(dir, mended))
	return err != nil && strings.HasSuffix(string(content), badJob)
}

// takeLeases starts the workers of one life of a gateway.
func (s *shops) takeLeases(actor, url string, done func([]byte)) (stop func()) {
	ctx, cancel := context.WithCancel(s.Context())
	var crew sync.WaitGroup
	for range workers {
		crew.Go(func() {
			for pause(ctx, 10*time.Millisecond) {
				var leases []struct {
					Lease  string
					Letter letter
				}
				if status, body := ask(http.MethodPost, url+"?wait=1&for=600", "", ""); status == http.StatusOK {
					must(0, json.Unmarshal([]byte(body), &leases))
				}
				for _, l := range leases {
					method, path, want := http.MethodPost, "/dead", http.StatusConflict
					if !isBad(s.dir, l.Letter.Payload) {
						method, path, want = http.MethodDelete, "", http.StatusNoContent
						done(fmt.Appendf(nil, "%v %s", l.Letter.From, l.Letter.Payload))
					}
					if status, body := ask(method, url+"/"+l.Lease+path, "", ""); status != 0 && status != want {
						s.wrong(actor, "%s for %s gave %d: %s", method, l.Letter.Payload, status, body)
					}
				}
			}
		})
	}
	return func() { cancel(); crew.Wait() }
}

// playWorker is the Go client's. It takes a refused burial for a death, and so returns nil.
func playWorker(ctx context.Context, c *client.Client) {
	queue := must(client.NewWorkQueue(c, client.WorkConfig{Workers: workers}))
	must(0, queue.Work(ctx, c.Receive(ctx), func(job *client.Job) error {
		if isBad(".", job.Payload) {
			_ = job.Bury(ctx, errors.New("it is bad"))
			return nil
		}
		_, err := fmt.Printf("%v %s\n", job.From, job.Payload)
		return err
	}))
}
