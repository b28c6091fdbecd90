package livetest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// shift is some workers, each of whose jobs takes a pause, until so many jobs are done.
type shift struct {
	jobs, size, workers int
	pause               time.Duration
}

// BenchmarkWorkers times a work queue through each interface, from its start until the last job. Each job has its
// own group. Killed is a gateway that is killed after 0 to 5 s, again and again.
func BenchmarkWorkers(b *testing.B) {
	newUser := startUsers(b)
	ways := []struct {
		name string
		work func(*user, shift)
	}{
		{"Go", (*user).goWorkers}, {"Commands", (*user).commandWorkers}, {"TypeScript", (*user).typeScriptWorkers},
		{"Gateway", func(u *user, s shift) { u.gatewayWorkers(s, time.Hour) }},
		{"Killed", func(u *user, s shift) { u.gatewayWorkers(s, 5*time.Second) }},
	}
	const pause = 100 * time.Millisecond
	for name, s := range map[string]shift{
		"OneWorker": {400, 100, 1, pause}, "EightWorkers": {400, 100, 8, pause},
		"Many": {10_000, 100, 8, 0}, "File": {1, 20_000_000, 1, 0},
	} {
		for _, way := range ways {
			b.Run(name+"/"+way.name, func(b *testing.B) {
				to := newUser(b)
				newUser(b).postJobs(to.identity(), s)
				began := time.Now()
				way.work(to, s)
				b.ReportMetric(time.Since(began).Seconds(), "s-work")
			})
		}
	}
}

func (u *user) postJobs(to client.Identity, s shift) {
	c, content := u.open(), make([]byte, s.size)
	var last *client.Sending
	var err error
	for n := range s.jobs {
		last, err = c.QueuePost(u.Context(), to, mail.Envelope{Group: fmt.Sprint(n)}, bytes.NewReader(content))
		u.check(err)
	}
	_, err = last.Delivered(u.Context())
	u.check(err)
}

func (u *user) goWorkers(s shift) {
	c := u.open()
	queue, err := client.NewWorkQueue(c, client.WorkConfig{Workers: s.workers})
	u.check(err)
	var done atomic.Int64
	u.check(queue.Work(u.Context(), c.Drain(u.Context()), func(*client.Job) error {
		time.Sleep(s.pause)
		done.Add(1)
		return nil
	}))
	if done.Load() != int64(s.jobs) {
		u.Fatalf("%d jobs are done", done.Load())
	}
}

func (u *user) commandWorkers(s shift) {
	_, next := u.start(filepath.Join(u.bin, "lanternet"), "work", "--json", "--identities", u.dir, "--network",
		u.net.NetworkFile(), "--workers", fmt.Sprint(s.workers), "--", "sleep", fmt.Sprint(s.pause.Seconds()))
	for range s.jobs {
		next()
	}
}

func (u *user) typeScriptWorkers(s shift) {
	_, next := u.typeScript("work", fmt.Sprintf("%d,%d", s.workers, s.pause.Milliseconds()))
	for range s.jobs {
		next()
	}
}

// gatewayWorkers counts a job once a worker has done it, whatever becomes of the worker's DELETE.
func (u *user) gatewayWorkers(s shift, longestLife time.Duration) {
	var url atomic.Value
	var mu sync.Mutex
	done, over := map[string]bool{}, make(chan struct{})
	finish := sync.OnceFunc(func() { close(over) })
	web := http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: s.workers}}
	call := func(method, path string, answer any) {
		request, _ := http.NewRequestWithContext(u.Context(), method, fmt.Sprint(url.Load(), path), nil)
		response, err := web.Do(request)
		if err != nil {
			time.Sleep(5 * time.Millisecond)
			return
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		_ = json.Unmarshal(body, answer) // a job whose answer is cut short comes again
	}
	url.Store("")
	for range s.workers {
		go func() {
			for u.Context().Err() == nil {
				var leases []struct {
					Lease  string
					Letter struct{ ID string }
				}
				for call("POST", "/v1/leases", &leases); len(leases) > 0; leases = nil {
					time.Sleep(s.pause)
					call("DELETE", "/v1/leases/"+leases[0].Lease, nil)
					mu.Lock()
					if done[leases[0].Letter.ID] = true; len(done) == s.jobs {
						finish()
					}
					mu.Unlock()
				}
			}
		}()
	}
	for kills := 0; ; kills++ {
		cmd := exec.CommandContext(u.Context(), filepath.Join(u.bin, "lanternet"), "gateway", "--leases", "--json",
			"--listen", "127.0.0.1:0", "--identities", u.dir, "--network", u.net.NetworkFile())
		out, _ := cmd.StdoutPipe()
		u.check(cmd.Start())
		var started struct{ URL string }
		u.check(json.NewDecoder(out).Decode(&started))
		url.Store(started.URL)
		life := time.After(rand.N(longestLife))
		select {
		case <-over:
			life = nil
		case <-life:
		}
		if _, _ = cmd.Process.Kill(), cmd.Wait(); life == nil {
			u.ReportMetric(float64(kills), "kills")
			return
		}
	}
}
