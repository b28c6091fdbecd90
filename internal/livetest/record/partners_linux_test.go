package record

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
)

// One sender writes to all partners at once. A stranger asks one for confirmations, and another is blocked.
func TestMessagesToManyTheirRecordsAndMailboxRulesKeepThePromises(t *testing.T) {
	recordOnTwenty(t, func(r *recorder) (senders, readers []role) {
		for i := range 8 {
			readers = append(readers, role{fmt.Sprint("partner", i), fmt.Sprint(i % 2), r.noticeReader})
		}
		return []role{{"office", "0", r.mailingSender}, {"curious", "1", r.curiousSender}, {"pest", "1", r.blockedSender}}, readers
	}, func(r *recorder) { r.failInEachWay(func() {}) })
}

// noticeReader takes texts that have only a sender's name and a number.
func (r *recorder) noticeReader(name string) {
	r.harass(r.reading, name, func(int) *exec.Cmd { return r.command(r.program, "recv", name, "--json") }, func(line []byte) {
		var got letter
		l := label{To: name}
		must(0, json.Unmarshal(line, &got))
		if _, err := fmt.Sscan(string(got.Payload), &l.From, &l.Number); err != nil || r.secret(l.From) == nil || r.id(l.From) != got.From {
			r.wrong(name, "it was given %.300s", line)
			return
		}
		r.log(event{Actor: name, What: read, Message: l})
	})
}

// mailingSender kills most sends, and resumes some from a backup. Only `sent` says what became of each message.
func (r *recorder) mailingSender(name string) {
	latest := map[string]uint64{}
	for number := 1; pause(r.sending, 200*time.Millisecond); number++ {
		cmd := r.command(r.program, "send", fmt.Sprint(name, " ", number), "--as", name)
		for _, to := range r.recipients {
			cmd.Args = append(cmd.Args, "--to", to)
			r.log(event{Actor: name, What: posted, Message: label{From: name, To: to, Number: number}})
		}
		must(0, cmd.Start())
		time.AfterFunc(rand.N(400*time.Millisecond), func() { _ = cmd.Process.Kill() })
		_ = cmd.Wait()
		if dir := r.identityDir(name); number%4 == 0 {
			r.copyDir(dir, r.dir+"/backup")
			r.insist("send", "--resume", "--as", name)
			r.copyDir(r.dir+"/backup", dir)
		}
		r.insist("send", "--resume", "--as", name)
		outcomes := map[string]int{}
		for _, to := range r.recipients {
			var record client.Record
			e := event{Actor: name, What: unsent, Message: label{From: name, To: to, Number: number}}
			e.Detail = r.insist("sent", "--as", name, "--to", to, "--limit", "1", "--json")
			if json.Unmarshal([]byte(e.Detail), &record) == nil && record.Serial != latest[to] {
				if e.What, latest[to] = receipted, record.Serial; record.State != client.StateDelivered {
					e.What = wrong
				}
			}
			outcomes[e.What]++
			r.log(e)
		}
		if len(outcomes) > 1 {
			r.wrong(name, "message %d was not saved for all or for none: %v", number, outcomes)
		}
	}
}

func (r *recorder) curiousSender(name string) {
	for number := 1; pause(r.sending, time.Second); number++ {
		l := label{From: name, To: r.recipients[0], Number: number}
		r.log(event{Actor: name, What: posted, Message: l})
		code, stdout, stderr := r.lanternet("send", l.To, fmt.Sprint(name, " ", number), "--as", name, "--confirm", "--timeout", "3s")
		what := map[int]string{3: promised, 8: promised, 6: unsent}[code]
		if what == "" {
			what = wrong
		}
		r.log(event{Actor: name, What: what, Message: l, Detail: fmt.Sprintf("exit code %d: %s%s", code, stdout, stderr)})
	}
	r.insist("send", "--resume", "--as", name)
}

// blockedSender writes to each partner that has blocked it. Its mail is no notice, so a reader that shows any is wrong.
func (r *recorder) blockedSender(name string) {
	for _, to := range r.recipients {
		r.insist("mailbox", to, "--block", name)
	}
	for i := 0; pause(r.sending, 2*time.Second); i++ {
		to := r.recipients[i%len(r.recipients)]
		code, stdout, stderr := r.lanternet("send", to, "unwanted", "--as", name, "--timeout", "3s")
		r.log(event{Actor: name, What: note, Detail: strings.TrimSpace(fmt.Sprint("exit code ", code, ": ", stdout, stderr))})
	}
}
