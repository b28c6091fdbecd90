package record

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestFilesBatchesLeasesAndStampsHoldThroughKillsAndPauses(t *testing.T) {
	recordWith(t, serviceUsers, func(r *recorder) {
		down := func(d time.Duration, peers ...*peer) func() {
			return func() { r.kill(peers...); time.Sleep(d); r.start(peers...) }
		}
		r.fault("kill -9 a third of section 0, with its leader, for 10 s", down(10*time.Second, r.third(0)...))
		third := r.third(1)
		r.fault("pause a third of section 1, with its leader, for 15 s", func() { r.freeze(15*time.Second, third...) })
		minority := r.minority(0)
		r.outage("pause just under half of section 0 for 15 s", func() { r.freeze(15*time.Second, minority...) })
		r.outage("kill -9 every node for 5 s", down(5*time.Second, r.running()...))
	})
}

func serviceUsers(r *recorder) (senders, readers []role) {
	s := &services{recorder: r}
	senders = []role{
		{"batches0", "0", s.batchSender}, {"batches1", "1", s.batchSender}, {"files-gateway", "0", s.fileSender},
		{"files-command", "1", r.commandSender}, {"steady", "0", r.steadySender},
	}
	return senders, []role{
		{"lease-reader", "0", s.leaseReader}, {"command-reader", "1", r.commandReader}, {"absent", "0", r.absentReader},
	}
}

func isFile(l label) bool { return strings.HasPrefix(l.From, "files") && l.Number%2 == 1 }

// fileOf has two to eight messages' worth of bytes, in which a part that is out of place shows.
func fileOf(l label) string {
	content := make([]byte, 70_000*(1+l.Number%7))
	must(rand.NewChaCha8(sha256.Sum256([]byte(l.String()))).Read(content))
	return l.String() + " " + string(content)
}

func keyOf(l label) string { return fmt.Sprint(l.To, "-", l.Number) }

// services drives the users of gateways' batches, files and leases.
type services struct {
	*recorder
	ids sync.Map // by label
}

// identify demands that a message has one ID, in all its receipts and each time that it is read.
func (s *services) identify(actor string, l label, id string) {
	if first, _ := s.ids.LoadOrStore(l, id); id == "" || first != id {
		s.wrong(actor, "%v has the ID %q, and had %q", l, id, first)
	}
}

// killedGateway is a gateway that is killed and restarted every few seconds.
type killedGateway struct {
	name, url string
	starts    atomic.Int64
	stop      func()
}

func (s *services) startGateway(name string, flags ...string) *killedGateway {
	listen := freeAddress()
	ctx, cancel := context.WithCancel(s.Context())
	var running sync.WaitGroup
	g := &killedGateway{name: name, url: "http://" + listen + "/v1/", stop: func() { cancel(); running.Wait() }}
	running.Go(func() {
		s.harass(ctx, name+"'s gateway", func(int) *exec.Cmd {
			g.starts.Add(1)
			return s.command(s.program, append([]string{"gateway", name, "--listen", listen}, flags...)...)
		}, func([]byte) {})
	})
	return g
}

// insist repeats a call until it has an answer that is not 429.
func (g *killedGateway) insist(method, path, key, body string) (status int, answer string) {
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		status, answer = ask(method, g.url+path, key, body)
		if status != 0 && status != http.StatusTooManyRequests {
			break
		}
	}
	return status, answer
}

// postAnswer is what a gateway says of one message.
type postAnswer struct {
	Status             int
	Key, Reason, Error string
	Receipt            struct{ ID string }
}

// note records an answer. Only a call that did not wait may leave its message pending.
func (s *services) note(l label, answer postAnswer, wait int) {
	e := event{Actor: l.From, What: wrong, Message: l, Detail: fmt.Sprintf("%v had the answer %+v", l, answer)}
	switch {
	case answer.Key != keyOf(l):
	case answer.Status == http.StatusOK:
		e.What = receipted
		s.identify(l.From, l, answer.Receipt.ID)
	case answer.Status == http.StatusAccepted && wait == 0:
		e.What = promised
	}
	s.log(e)
}

func (s *services) postBatch(g *killedGateway, labels []label, wait int) {
	var batch []map[string]string
	for _, l := range labels {
		batch = append(batch, map[string]string{"key": keyOf(l), "to": s.id(l.To).String(), "text": payloadOf(l)})
	}
	status, text := g.insist(http.MethodPost, fmt.Sprint("batches?wait=", wait), "", string(must(json.Marshal(batch))))
	var answers []postAnswer
	if json.Unmarshal([]byte(text), &answers) != nil || len(answers) != len(labels) {
		s.wrong(g.name, "a batch had the answer %d %.300s", status, text)
		return
	}
	for i, l := range labels {
		s.note(l, answers[i], wait)
	}
}

func (s *services) postFiles(g *killedGateway, labels []label, wait int) {
	for _, l := range labels {
		path := fmt.Sprintf("messages?wait=%d&to=%v", wait, s.id(l.To))
		if isFile(l) {
			path += "&name=invoice.bin"
		}
		status, text := g.insist(http.MethodPost, path, keyOf(l), payloadOf(l))
		answer := postAnswer{Status: status}
		if json.Unmarshal([]byte(text), &answer) != nil {
			answer.Error = text
		}
		s.note(l, answer, wait)
	}
}

func (s *services) batchSender(name string) { s.send(name, 9, s.postBatch) }
func (s *services) fileSender(name string)  { s.send(name, 2, s.postFiles) }

// send posts groups of messages. At the end it demands every receipt, and checks a receipt file of each group.
func (s *services) send(name string, size int, post func(g *killedGateway, labels []label, wait int)) {
	g := s.startGateway(name)
	defer g.stop()
	var all []label
	postedAt := map[label]time.Time{}
	for pause(s.sending, 2*time.Second) {
		for range size {
			l := s.next(name, len(all))
			all, postedAt[l] = append(all, l), time.Now()
			s.log(event{Actor: name, What: posted, Message: l})
		}
		post(g, all[len(all)-size:], 0)
	}
	for group := range slices.Chunk(all, size) {
		post(g, group, 60)
		s.checkReceiptFile(g, group[0], postedAt[group[0]])
	}
}

// checkReceiptFile demands a file that proves the message, with a stamp from between its posting and now.
func (s *services) checkReceiptFile(g *killedGateway, l label, postedAt time.Time) {
	status, text := g.insist(http.MethodGet, "messages/"+keyOf(l)+"/receipt", "", "")
	if status != http.StatusOK {
		s.wrong(g.name, "the receipt file of %v had the answer %d %.300s", l, status, text)
		return
	}
	path := filepath.Join(s.dir, g.name+".receipt")
	must(0, os.WriteFile(path, []byte(text), 0o600))
	s.verify(g.name, l, path)
	var finding struct {
		Recorded time.Time `json:"recorded_by"`
	}
	_, stdout, _ := s.lanternet("verify", path, "--json")
	err := json.Unmarshal([]byte(stdout), &finding)
	if err != nil || finding.Recorded.Before(postedAt) || time.Until(finding.Recorded) > s.network.Params.Skew {
		s.wrong(g.name, "%v was posted at %v, and verify says %s", l, postedAt, stdout)
	}
}

// loan is the last lease of a sender's letter.
type loan struct {
	message label
	starts  int64     // of the gateway, before the lease was asked for
	until   time.Time // the earliest that the lease can end
	status  int       // of the call that took the letter: 404 if there was none, and 0 if it had no answer
}

// leaseReader takes letters by leases, and lets one lease in 40 run out.
func (s *services) leaseReader(name string) {
	const term = 2 * time.Second
	g := s.startGateway(name, "--leases")
	defer g.stop()
	loans, count := map[string]loan{}, 0
	for pause(s.reading, 10*time.Millisecond) {
		next := loan{starts: g.starts.Load(), until: time.Now().Add(term)}
		status, text := ask(http.MethodPost, fmt.Sprint(g.url, "leases?max=10&wait=1&for=", term.Seconds()), "", "")
		var leases []struct {
			Lease  string
			Letter struct {
				letter
				ID string
			}
		}
		if status != 0 && json.Unmarshal([]byte(text), &leases) != nil {
			s.wrong(name, "a call for leases had the answer %d %.300s", status, text)
		}
		for _, lease := range leases {
			next.message, _ = parseLabel(string(lease.Letter.Payload))
			s.identify(name, next.message, lease.Letter.ID)
			s.judgeLease(g, loans[next.message.From], next.message, lease.Letter.letter)
			count++
			next.status = http.StatusNotFound
			if count%40 != 0 {
				next.status, _ = ask(http.MethodDelete, g.url+"leases/"+lease.Lease, "", "")
			}
			loans[next.message.From] = next
		}
	}
}

// judgeLease permits a repeat only of a sender's last letter, after its lease has run out or its gateway was killed.
// Every other letter goes to the judge as one that is new.
func (s *services) judgeLease(g *killedGateway, last loan, l label, got letter) {
	switch {
	case l != last.message && last.status == http.StatusNotFound:
		s.wrong(g.name, "%v was lent, though %v had not been taken", l, last.message)
	case l != last.message || string(got.Payload) != payloadOf(l):
		s.takeLetter(g.name, got)
	case g.starts.Load() != last.starts:
	case last.status == http.StatusNoContent:
		s.wrong(g.name, "%v was lent again after it had been taken", l)
	case time.Now().Before(last.until):
		s.wrong(g.name, "%v was lent twice at once", l)
	}
}
