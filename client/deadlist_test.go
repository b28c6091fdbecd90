package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func (w *world) isFull(recipient address.Address) bool {
	room, limited := w.room[recipient]
	for stream, b := range w.boxes {
		if stream.Recipient == recipient {
			room -= len(b.messages) - int(b.released())
		}
	}
	return limited && room <= 0
}

// limit gives an identity's mailbox room for so many messages.
func (w *world) limit(secret *quorum.Secret, messages int) {
	w.do(func() {
		if w.room == nil {
			w.room = map[address.Address]int{}
		}
		w.room[client.IdentityOf(secret).Address()] = messages
	})
}

func (k *crew) bury(jobs ...string) {
	k.Helper()
	for _, job := range jobs {
		if err := k.jobs[job].Bury(k.within(10*time.Second), nil); err != nil && !errors.Is(err, context.DeadlineExceeded) {
			k.Fatal(err)
		}
	}
}

func TestEmptyingADeadListSparesTheFileThatWaitsForRoom(t *testing.T) {
	inWorld(t, func(w *world) {
		file := bytes.Repeat([]byte("x"), 5*mail.PartSize)
		w.receiptOf(w.postFile(w.post("a", "b"), mail.Envelope{}, file))
		w.limit(mail.DeadListSecret(bob()), 5)
		c := w.open(client.Config{Secret: bob()})
		k := w.crew(c, client.WorkConfig{})
		for _, job := range []string{"a", "b", string(file)} {
			k.gets(fmt.Sprintf("%.9s/1", job))
			k.bury(job)
		}
		w.deadAre(c, "a/1 ", "b/1 ")
		w.must(client.DeadListOf(c).Empty(w.within(time.Minute)))
		time.Sleep(time.Minute)
		if dead := w.deadAre(c, "xxxxxxxxx/1 "); !bytes.Equal(dead[0].Payload, file) {
			w.Error("the file is not whole")
		}
	})
}

func TestAStrangersLapsedJobsTakeNoRoomFromOthers(t *testing.T) {
	inWorld(t, func(w *world) {
		w.limit(mail.DeadListSecret(bob()), 2)
		w.limit(mail.DeadListSecret(mail.DeadListSecret(bob())), 2)
		c, lapsed := w.open(client.Config{Secret: bob()}), time.Now().Add(-time.Second)
		stranger, friend := w.open(client.Config{Secret: secretIn("010")}), w.open(client.Config{Secret: alice()})
		w.must(c.Allow(w.within(time.Minute), friend.Identity()))
		for _, job := range []string{"x", "y", "z"} {
			w.receiptOf(w.postFile(stranger, mail.Envelope{Group: job, Deadline: lapsed}, []byte(job)))
		}
		k := w.crew(c, client.WorkConfig{})
		k.gets("x/1", "y/1", "z/1")
		k.bury("x", "y", "z")
		for i, deadline := range []time.Time{{}, lapsed} {
			w.receiptOf(w.postFile(friend, mail.Envelope{Deadline: deadline}, fmt.Append(nil, i)))
			k.gets(fmt.Sprint(i, "/1"))
			k.bury(fmt.Sprint(i))
		}
		dead := w.deadAre(c, "x/1 ", "y/1 ", "0/1 ", "1/1 ")
		w.must(client.DeadListOf(c).Remove(w.within(time.Minute), dead[0].ID(), dead[2].ID()))
		time.Sleep(time.Minute)
		w.deadAre(c, "y/1 ", "z/1 ", "1/1 ")
		w.must(client.DeadListOf(c).Empty(w.within(time.Minute)))
		w.deadAre(c)
	})
}

// The queue's mailbox has room for one copy, and gets more only once the dying job is on the list.
func TestARetryFreesAFullDeadListThoughTheMailboxIsFullToo(t *testing.T) {
	inWorld(t, func(w *world) {
		w.postJobs("a1", "a2", "a3", "a4")
		w.limit(mail.DeadListSecret(bob()), 3)
		c := w.open(client.Config{Secret: bob()})
		k := w.crew(c, client.WorkConfig{})
		for _, job := range []string{"a1", "a2", "a3", "a4"} {
			k.gets(job + "/1")
			k.bury(job)
		}
		w.limit(bob(), 2)
		go func(ctx context.Context) {
			for jobs, err := k.Take(ctx, 1); err == nil; jobs, err = k.Take(ctx, 1) {
				_ = jobs[0].Finish()
			}
		}(w.within(10 * time.Minute))
		other := w.open(client.Config{Secret: bob()})
		if count, err := client.DeadListOf(other).RetryAll(w.within(5 * time.Minute)); count != 3 || err != nil {
			w.Errorf("%d are retried: %v", count, err)
		}
		w.deadAre(c, "a4/1 ")
	})
}

func TestJobsThatFindTheDeadListFullShareOneReading(t *testing.T) {
	inWorld(t, func(w *world) {
		const many = 20
		var jobs []string
		for i := range many {
			jobs = append(jobs, fmt.Sprintf("%c", 'a'+i))
		}
		w.postJobs(jobs...)
		k := w.crew(w.open(client.Config{Secret: bob()}), client.WorkConfig{})
		time.Sleep(10 * time.Second)
		w.limit(mail.DeadListSecret(bob()), 0)
		readings := 0
		for _, n := range w.members(mail.DeadListSecret(bob())) {
			w.do(func() {
				n.conduct = func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
					if _, reads := request.(call.Read); reads {
						w.do(func() { readings++ })
						time.Sleep(100 * time.Millisecond)
					}
					honest(request, emit)
				}
			})
		}
		taken, err := k.Take(w.within(0), many)
		w.must(err)
		for _, job := range taken {
			_ = job.Bury(w.within(0), nil)
		}
		time.Sleep(10 * time.Second)
		w.do(func() {
			if len(taken) != many || readings == 0 || readings >= many {
				w.Errorf("%d dying jobs have caused %d readings", len(taken), readings)
			}
		})
	})
}

func TestAJobThatWaitsForTheDeadListThroughRestartsGetsThereOnce(t *testing.T) {
	for _, size := range []int{9, 2 * mail.PartSize} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			inWorld(t, func(w *world) {
				job := bytes.Repeat([]byte("x"), size)
				w.receiptOf(w.postFile(w.post("a", "b", "c"), mail.Envelope{}, job))
				w.limit(mail.DeadListSecret(bob()), 3)
				config := client.Config{Secret: bob(), Dir: w.TempDir(), Reader: client.Sole}
				c := w.open(config)
				k := w.crew(c, client.WorkConfig{})
				for _, job := range []string{"a", "b", "c", string(job)} {
					k.gets(fmt.Sprintf("%.9s/1", job))
					k.bury(job)
				}
				for range 3 {
					c = w.crash(config)
					k.stop()
					k = w.crew(c, client.WorkConfig{})
					k.gets()
				}
				if copies := len(c.Pending()); copies != 1 {
					w.Errorf("%d copies wait for room", copies)
				}
				for _, want := range [][]string{{"xxxxxxxxx/1 "}, nil} {
					w.must(client.DeadListOf(c).Empty(w.within(time.Minute)))
					time.Sleep(5 * time.Minute)
					w.deadAre(c, want...)
				}
				w.holds(0)
			})
		})
	}
}
