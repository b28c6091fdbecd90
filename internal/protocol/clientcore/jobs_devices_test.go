package clientcore_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The acknowledgement of one device's letter would cover the earlier letter of another device of its identity.
func TestAJobIsNotAcknowledgedBeforeAnotherDevicesEarlierOne(t *testing.T) {
	firm, now := quorum.PublicKey{1}, time.Unix(1e9, 0)
	device := func(key byte) mail.Stream {
		terms := mail.GrantTerms{Identity: firm, Device: quorum.PublicKey{key}}
		return mail.Stream{Sender: terms.Device, Grant: terms.Grant()}
	}
	type queue = clientcore.WorkQueue[string]
	type job = clientcore.Job[string]
	endings := map[string]func(*queue, *job){
		"finished":  func(q *queue, j *job) { q.Finish(now, j) },
		"discarded": func(q *queue, j *job) { q.Forget(now, map[mail.Stream]uint64{j.Stream: 1}) },
	}
	for how, end := range endings {
		for _, earlier := range []mail.Stream{{Sender: firm}, device(2)} {
			q, err := clientcore.NewWorkQueue[string](2, 0, nil)
			if err != nil {
				t.Fatal(err)
			}
			var jobs []*job
			for i, stream := range []mail.Stream{earlier, device(3)} {
				position := mail.Position{Number: 1, Hash: quorum.Hash{byte(i)}}
				q.Add(now, &job{Stream: stream, Position: position, From: firm, Group: "ab"[i:][:1]}, false)
				j, _ := q.Lend(now)
				jobs = append(jobs, j)
			}
			end(q, jobs[1])
			if acks := q.Flush().Acks; len(acks) > 0 {
				t.Errorf("the later job is %s, and is acknowledged while the earlier is out", how)
			}
			end(q, jobs[0])
			if acks := q.Flush().Acks; len(acks) != 2 || q.Held() > 0 {
				t.Errorf("both jobs are %s, and %d are acknowledged", how, len(acks))
			}
		}
	}
}
