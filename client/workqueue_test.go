package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// postJobs sends jobs from alice to bob. Each one's group is its first letter, unless that is "-".
func (w *world) postJobs(jobs ...string) {
	w.Helper()
	c := w.open(client.Config{Secret: alice()})
	for _, job := range jobs {
		w.receiptOf(w.postFile(c, mail.Envelope{Group: strings.Trim(job[:1], "-")}, []byte(job)))
	}
}

// crew takes the jobs of a queue that runs.
type crew struct {
	*world
	*client.WorkQueue
	jobs map[string]*client.Job
	stop func()
}

func (w *world) newCrew(c *client.Client, config client.WorkConfig) *crew {
	w.Helper()
	config.Workers = 100
	q, err := client.NewWorkQueue(c, config)
	w.must(err)
	return &crew{world: w, WorkQueue: q, jobs: map[string]*client.Job{}}
}

func (k *crew) run(c *client.Client) *crew {
	ctx, cancel := context.WithCancel(k.world.Context())
	done := make(chan error)
	go func() { done <- k.Run(ctx, c.Receive(ctx)) }()
	k.stop = sync.OnceFunc(func() { cancel(); <-done })
	k.Cleanup(k.stop)
	return k
}

func (w *world) crew(c *client.Client, config client.WorkConfig) *crew {
	return w.newCrew(c, config).run(c)
}

// gets checks which jobs are ready after 10 s, with their attempts.
func (k *crew) gets(want ...string) {
	k.Helper()
	time.Sleep(10 * time.Second)
	jobs, _ := k.Take(k.within(0), 100)
	var got []string
	for _, job := range jobs {
		k.jobs[string(job.Payload)], got = job, append(got, fmt.Sprintf("%.9s/%d", job.Payload, job.Attempt))
	}
	if !slices.Equal(got, want) {
		k.Fatalf("the workers have taken %q, want %q", got, want)
	}
}

func (k *crew) finish(jobs ...string) {
	k.Helper()
	for _, job := range jobs {
		k.must(k.jobs[job].Finish())
	}
}

func (w *world) deadAre(c *client.Client, want ...string) []client.Letter {
	w.Helper()
	jobs, err := client.DeadListOf(c).Jobs(w.within(time.Minute))
	var got []string
	for _, job := range jobs {
		got = append(got, fmt.Sprintf("%.9s/%d %s", job.Payload, job.Origin.Attempts, job.Origin.Reason))
	}
	if err != nil || !slices.Equal(got, want) {
		w.Fatalf("the dead list has %q, want %q: %v", got, want, err)
	}
	return jobs
}

func TestJobsKeepTheirGroupsOrderThroughACrash(t *testing.T) {
	inWorld(t, func(w *world) {
		w.postJobs("a1", "b1", "-1", "a2", "b2", "-2", "c1")
		config := client.Config{Secret: bob(), Dir: w.TempDir(), Reader: client.Sole}
		k := w.crew(w.open(config), client.WorkConfig{})
		k.gets("a1/1", "b1/1", "-1/1", "c1/1")
		k.finish("b1", "-1")
		w.must(k.jobs["a1"].GiveBack(time.Minute, nil))
		if err := k.jobs["a1"].Finish(); !errors.Is(err, client.ErrJobEnded) {
			w.Errorf("a job that was given back is finished: %v", err)
		}
		k.gets("b2/1", "-2/1")
		k.finish("-2")
		w.holds(7)

		c := w.crash(config)
		k.stop()
		k = w.crew(c, client.WorkConfig{})
		k.gets("b2/2", "c1/2")
		time.Sleep(25 * time.Second)
		k.gets()
		k.gets("a1/2")
		k.finish("a1", "b2", "c1")
		k.gets("a2/1")
		w.holds(4)
		k.finish("a2")
		w.must(c.Flush(w.within(time.Minute)))
		w.holds(0)
	})
}

func TestOnlyAJobWithAGroupDiesByDefault(t *testing.T) {
	inWorld(t, func(w *world) {
		w.postJobs("-1", "a1", "a2")
		c := w.open(client.Config{Secret: bob()})
		k := w.crew(c, client.WorkConfig{})
		for attempt := 1; attempt <= 10; attempt++ {
			k.gets(fmt.Sprint("-1/", attempt), fmt.Sprint("a1/", attempt))
			w.must(errors.Join(k.jobs["-1"].GiveBack(0, nil), k.jobs["a1"].GiveBack(0, errors.New("no"))))
		}
		k.gets("a2/1", "-1/11")
		w.must(k.jobs["a2"].GiveBack(0, client.ErrNotAttempted))
		k.gets("a2/1")
		w.deadAre(c, "a1/10 no")
	})
}

func TestAJobThatKillsItsProcessDies(t *testing.T) {
	inWorld(t, func(w *world) {
		w.postJobs("-1", "-2")
		config := client.Config{Secret: bob(), Dir: w.TempDir(), Reader: client.Sole}
		k := w.crew(w.open(config), client.WorkConfig{Attempts: 1})
		k.gets("-1/1")
		c := w.crash(config)
		k.stop()
		w.crew(c, client.WorkConfig{Attempts: 1}).gets("-2/1")
		w.deadAre(c, "-1/1 the queue stopped during the last attempt")
	})
}

// The first job keeps the others in the mailbox.
func TestADeadJobStaysDeadWithoutTheQueuesState(t *testing.T) {
	inWorld(t, func(w *world) {
		w.postJobs("a1", "b1", "c1")
		k := w.crew(w.open(client.Config{Secret: bob()}), client.WorkConfig{})
		k.gets("a1/1", "b1/1", "c1/1")
		w.must(k.jobs["b1"].Bury(w.within(time.Minute), errors.New("bad")))
		k.finish("c1")
		k.stop()
		c := w.open(client.Config{Secret: bob()})
		w.crew(c, client.WorkConfig{}).gets("a1/1", "c1/1")
		w.deadAre(c, "b1/1 bad")
	})
}

func TestADeadJobWithoutAGroupStaysDeadToo(t *testing.T) {
	inWorld(t, func(w *world) {
		w.postJobs("a1", "-1")
		k := w.crew(w.open(client.Config{Secret: bob()}), client.WorkConfig{})
		k.gets("a1/1", "-1/1")
		k.bury("-1")
		k.stop()
		w.crew(w.open(client.Config{Secret: bob()}), client.WorkConfig{}).gets("a1/1")
	})
}

// The process ends once the confirmation of a job's last attempt has been saved.
func TestAConfirmedJobNeverDies(t *testing.T) {
	inWorld(t, func(w *world) {
		w.receiptOf(w.postFile(w.open(client.Config{Secret: alice()}), mail.Envelope{Confirm: true}, []byte("a")))
		config, confirmed := client.Config{Secret: bob(), Dir: w.TempDir(), Reader: client.Sole}, make(chan bool, 9)
		k := w.crew(w.open(config), client.WorkConfig{Attempts: 1, Confirm: func(ctx context.Context, _ *client.Letter) error {
			confirmed <- true
			<-ctx.Done()
			return ctx.Err()
		}})
		k.gets("a/1")
		k.finish("a")
		<-confirmed
		c := w.crash(config)
		k.stop()
		w.crew(c, client.WorkConfig{Attempts: 1, Confirm: func(context.Context, *client.Letter) error {
			confirmed <- true
			return nil
		}}).gets()
		w.deadAre(c)
		w.holds(0)
		if len(confirmed) != 1 {
			w.Errorf("the next queue has confirmed it %d times", len(confirmed))
		}
	})
}

func TestAnIncompleteDrainWorksOffItsJobs(t *testing.T) {
	for name, room := range map[string]int{"ListHasRoom": 1, "ListIsFull": 0} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.postJobs("a1", "a2", "b1")
				w.limit(mail.DeadListSecret(bob()), room)
				c, ctx := w.open(client.Config{Secret: bob()}), w.within(time.Hour)
				var done []string
				err := w.newCrew(c, client.WorkConfig{}).Work(ctx, func(yield func(client.Letter, error) bool) {
					c.Drain(ctx)(yield)
					yield(client.Letter{}, new(client.RestoredError))
				}, func(job *client.Job) error {
					if time.Sleep(time.Minute); job.Group == "b" {
						return job.Bury(job.Context(), nil)
					}
					if job.Context().Err() == nil {
						done = append(done, string(job.Payload))
					}
					return nil
				})
				if !errors.Is(err, client.ErrIncomplete) || ctx.Err() != nil || len(done) != 2 {
					w.Errorf("it has done %q, and ends with %v", done, err)
				}
				w.must(c.Flush(w.within(time.Minute)))
				w.holds(1) // the dying job, or its copy
			})
		})
	}
}

// Nobody reads a dead list as a rule, so its mailbox is among the first to be refused as idle.
func TestAnIdleDeadListTakesAJob(t *testing.T) {
	inWorld(t, func(w *world) {
		w.postJobs("a1", "a2")
		c := w.open(client.Config{Secret: bob()})
		k := w.crew(c, client.WorkConfig{})
		k.gets("a1/1")
		w.do(func() { w.idle = client.IdentityOf(mail.DeadListSecret(bob())).Address() })
		w.must(k.jobs["a1"].Bury(w.within(time.Minute), errors.New("bad")))
		k.gets("a2/1")
		w.deadAre(c, "a1/1 bad")
	})
}

func TestADeadListIsRetriedAndEmptied(t *testing.T) {
	inWorld(t, func(w *world) {
		w.postJobs("a1", "b1", "c1", "d1", "a2")
		c, ctx := w.open(client.Config{Secret: bob()}), w.within(time.Hour)
		k, other := w.crew(c, client.WorkConfig{}), w.open(client.Config{Secret: bob()})
		list := client.DeadListOf(other)
		k.gets("a1/1", "b1/1", "c1/1", "d1/1")
		for _, job := range []string{"a1", "b1", "c1", "d1"} {
			w.must(k.jobs[job].Bury(ctx, errors.New("no")))
		}
		first := *k.jobs["a1"]
		dead := w.deadAre(other, "a1/1 no", "b1/1 no", "c1/1 no", "d1/1 no")
		if err := list.Remove(ctx, dead[1].ID(), quorum.Hash{1}); !errors.Is(err, client.ErrNotDead) {
			w.Errorf("an unknown ID gives %v", err)
		}
		w.must(list.Remove(ctx, dead[2].ID()))
		w.must(list.Retry(ctx, dead[0].ID()))
		w.deadAre(other, "b1/1 no", "d1/1 no")
		k.gets("a2/1")
		k.finish("a2")
		k.gets("a1/1")
		again := k.jobs["a1"]
		first.Origin = again.Origin
		if again.ID() != first.ID() || again.From != first.From || again.Envelope != first.Envelope {
			w.Errorf("the job comes again as %+v", again.Letter)
		}
		w.must(c.Allow(ctx, first.From))
		w.isAllowed(c, again.Letter, true)
		w.must(again.Bury(ctx, errors.New("still")))
		if deaths := w.deadAre(other, "b1/1 no", "d1/1 no", "a1/1 still")[2].Origin.Deaths; deaths != 2 {
			w.Errorf("it has died %d times", deaths)
		}
		if count, err := list.RetryAll(ctx); count != 3 || err != nil {
			w.Errorf("%d are retried: %v", count, err)
		}
		k.gets("b1/1", "d1/1", "a1/1")
		k.finish("b1", "d1")
		w.must(k.jobs["a1"].Bury(ctx, nil))
		w.must(list.Empty(ctx))
		w.deadAre(other)
		w.holds(0)
	})
}

// No queue runs at the retry. The next is given one sender's mail and then the other's, in either order.
func TestARetriedJobKeepsItsPlaceInABacklog(t *testing.T) {
	for name, copiesFirst := range map[string]bool{"CopiesFirst": true, "CopiesLast": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.postJobs("a1")
				c, ctx := w.open(client.Config{Secret: bob()}), w.within(time.Hour)
				k := w.crew(c, client.WorkConfig{})
				k.gets("a1/1")
				k.bury("a1")
				k.stop()
				w.postJobs("a2", "a3")
				time.Sleep(time.Second)
				_, err := client.DeadListOf(c).RetryAll(ctx)
				w.must(err)
				time.Sleep(time.Second)
				w.postJobs("a4")

				c = w.open(client.Config{Secret: bob()})
				var first, last []client.Letter
				for letter, err := range c.Drain(ctx) {
					if w.must(err); (letter.From == c.Identity()) == copiesFirst {
						first = append(first, letter)
					} else {
						last = append(last, letter)
					}
				}
				var done []string
				w.must(w.newCrew(c, client.WorkConfig{}).Work(ctx, func(yield func(client.Letter, error) bool) {
					for _, letter := range slices.Concat(first, last) {
						time.Sleep(time.Second)
						yield(letter, nil)
					}
				}, func(job *client.Job) error {
					done = append(done, string(job.Payload))
					return nil
				}))
				if !slices.Equal(done, []string{"a2", "a3", "a1", "a4"}) {
					w.Errorf("the group has run as %q", done)
				}
			})
		})
	}
}

// The longest message needs three parts once it has an envelope.
func TestALargeDeadJobComesBackAsItWas(t *testing.T) {
	inWorld(t, func(w *world) {
		longest, file := strings.Repeat("x", client.MaxPlaintext), bytes.Repeat([]byte("file"), 50_000)
		w.receiptOf(w.postFile(w.post(longest), mail.Envelope{Name: "f", Confirm: true}, file))
		c, ctx := w.open(client.Config{Secret: bob(), FilesOnDisk: true}), w.within(time.Hour)
		k := w.crew(c, client.WorkConfig{})
		var sent []client.Letter
		for range 2 {
			jobs, err := k.Take(ctx, 1)
			w.must(errors.Join(err, jobs[0].Bury(ctx, nil)))
			sent = append(sent, jobs[0].Letter)
		}
		_, err := client.DeadListOf(c).RetryAll(ctx)
		w.must(err)
		for i, want := range [][]byte{[]byte(longest), file} {
			jobs, err := k.Take(ctx, 1)
			w.must(err)
			job := jobs[0]
			content, _ := io.ReadAll(job.Content())
			sent[i].Origin = job.Origin
			if !bytes.Equal(content, want) || job.Envelope != sent[i].Envelope || len(job.Payload) != len(sent[i].Payload) {
				w.Errorf("job %d comes with %d bytes and %+v", i, len(content), job.Envelope)
			}
			w.must(job.Finish())
		}
	})
}

func TestAStrangerCanForgeNoDeadOrRetriedJob(t *testing.T) {
	inWorld(t, func(w *world) {
		carol, stranger := secretIn("010"), w.open(client.Config{Secret: alice()})
		forged := mail.Envelope{Origin: mail.Origin{From: carol.Public(), ID: quorum.Hash{1}, Deaths: 1}}
		for _, to := range []*quorum.Secret{bob(), mail.DeadListSecret(bob())} {
			sending, err := stranger.Post(w.Context(), client.IdentityOf(to), forged, strings.NewReader("x"))
			w.must(err)
			w.receiptOf(sending)
		}
		c := w.open(client.Config{Secret: bob()})
		k := w.crew(c, client.WorkConfig{})
		k.gets("x/1")
		if job := k.jobs["x"]; job.From != stranger.Identity() || job.Origin != (mail.Origin{}) {
			w.Errorf("the job is from %v, with %+v", job.From, job.Origin)
		}
		w.deadAre(c)
	})
}

func TestOnlyADrainEndsWhenStuckJobsTakeAllTheRoom(t *testing.T) {
	inWorld(t, func(w *world) {
		w.postJobs("a1", "a2", "a3", "b1")
		for _, drains := range []bool{true, false} {
			c, ctx := w.open(client.Config{Secret: bob(), Reader: client.Sole}), w.within(100*time.Second)
			k, letters, attempts := w.newCrew(c, client.WorkConfig{}), c.Receive(ctx), 0
			if drains {
				letters = c.Drain(ctx)
			}
			k.DropDeadList()
			k.SetRoom(2)
			err := k.Work(ctx, letters, func(job *client.Job) error { attempts++; return job.Bury(ctx, nil) })
			if errors.Is(err, client.ErrStuck) != drains || attempts != map[bool]int{true: 1, false: 4}[drains] {
				w.Errorf("after %d attempts, with a drain %v, the queue ends with %v", attempts, drains, err)
			}
			w.must(c.Close())
			w.holds(4)
		}
	})
}

// Refused letters take all the room. Another reader then takes three of alice's four.
func TestLettersThatWereDiscardedMakeRoomForOthers(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("a1", "a2", "a3", "a4")
		c, other := w.open(client.Config{Secret: bob()}), w.open(client.Config{Secret: bob()})
		k := w.newCrew(c, client.WorkConfig{})
		k.SetRoom(4)
		k.run(c).gets("a1/1")
		three := w.expect(first(3, other.Drain(w.within(time.Minute))), "a1", "a2", "a3")
		w.fromCarol("c1")
		k.gets()
		w.must(k.jobs["a1"].GiveBack(time.Hour, nil))
		w.ack(other, three...)
		time.Sleep(10 * time.Second)
		k.gets("a4/1", "c1/1")
	})
}

func TestADiscardTakesJobsFromTheirWorkers(t *testing.T) {
	inWorld(t, func(w *world) {
		w.postJobs("a1", "a2", "b1", "c1") // the last two have no room yet
		c := w.open(client.Config{Secret: bob()})
		k := w.newCrew(c, client.WorkConfig{})
		k.SetRoom(2)
		k.run(c).gets("a1/1")
		w.must(c.Discard(w.within(time.Minute), func(client.Identity) bool { return true }))
		if job := k.jobs["a1"]; job.Context().Err() == nil || !errors.Is(job.Finish(), client.ErrJobEnded) {
			w.Error("the worker still has its job")
		}
		k.gets()
	})
}

func TestSendersTakeTurnsHoweverManyGroupsTheyHave(t *testing.T) {
	inWorld(t, func(w *world) {
		w.postJobs("a", "b", "c")
		k := w.crew(w.open(client.Config{Secret: bob()}), client.WorkConfig{})
		time.Sleep(10 * time.Second)
		w.fromCarol("hello")
		k.gets("a/1", "hello/1", "b/1", "c/1")
	})
}

func TestWorkEndsWithItsDrain(t *testing.T) {
	inWorld(t, func(w *world) {
		var jobs []string
		for i := range 16 {
			jobs = append(jobs, fmt.Sprintf("%c", 'a'+i))
		}
		w.postJobs(jobs...)
		c, ctx, began := w.open(client.Config{Secret: bob()}), w.within(time.Hour), time.Now()
		q, err := client.NewWorkQueue(c, client.WorkConfig{Workers: 8, Attempts: 1})
		w.must(err)
		w.must(q.Work(ctx, c.Drain(ctx), func(job *client.Job) error {
			time.Sleep(time.Minute)
			if job.Group == "c" {
				return errors.New("no")
			}
			return nil
		}))
		if took := time.Since(began); took < 2*time.Minute || took > 2*time.Minute+10*time.Second {
			w.Errorf("16 jobs of a minute take eight workers %v", took)
		}
		w.deadAre(c, "c/1 no")
	})
}

func TestADeadJobIsNoSentMessage(t *testing.T) {
	inWorld(t, func(w *world) {
		w.postJobs("a1")
		c := w.open(client.Config{Secret: bob(), Dir: w.TempDir()})
		k := w.crew(c, client.WorkConfig{})
		k.gets("a1/1")
		w.must(k.jobs["a1"].Bury(w.within(time.Minute), errors.New("bad")))
		w.lists(c, "")
	})
}

func TestHealthyJobsEndWhenAnotherClientDiscardsThem(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("a1", "a2")
		k := w.crew(w.open(client.Config{Secret: bob()}), client.WorkConfig{})
		k.gets("a1/1")
		w.discardAll()
		time.Sleep(15 * time.Second)
		if err := k.jobs["a1"].Finish(); !errors.Is(err, client.ErrJobEnded) {
			w.Errorf("the discarded job is finished: %v", err)
		}
		k.gets()
	})
}
