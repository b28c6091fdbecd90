package record

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lanternet/lanternet/tools/audit/judge"
)

const (
	// worker is the user who reads by a work queue, which has so many workers.
	worker, workers = "carol", 4
	// deadList stands in a bad job's label for the mailbox, since the job must end there.
	deadList = "dead"
	// groupMark joins a sender's name and a group in a label, so that the checker demands order only in that group.
	groupMark = "~"
)

// asJob puts a message into one of two groups or none, and makes one in eleven bad.
func asJob(l label) (job label, group string) {
	group = []string{"", "g", "h"}[l.Number%3]
	name := judge.MailboxOf(l.From)
	if group != "" {
		l.From = strings.Replace(l.From, name, name+groupMark+group, 1)
	}
	if l.Number%11 == 5 {
		l.To = deadList
	}
	return l, group
}

func lineOf(l label) string { return judge.MailboxOf(l.From) }

func senderOf(l label) string {
	name, _, _ := strings.Cut(lineOf(l), groupMark)
	return name
}

type jobResult int

const (
	jobIsDone jobResult = iota
	jobFails
	jobIsBad
)

// attempt is a worker. Jobs take different times, so that they end out of order.
func attempt(payload []byte, number int) jobResult {
	l := labelIn(payload)
	time.Sleep(time.Duration(l.Number%4) * 5 * time.Millisecond)
	switch {
	case l.Number%7 == 3 && number == 1:
		return jobFails
	case l.To == deadList:
		return jobIsBad
	}
	return jobIsDone
}

func (g *gatewayUser) takeLeases() {
	for ok := true; ok; ok = pause(g.ctx, time.Millisecond) {
		status, body := g.call(http.MethodPost, "leases?wait=5&for=600", nil)
		var leases []struct {
			Lease  string
			Letter struct {
				sweptLetter
				Attempt int
			}
		}
		if status != http.StatusOK {
			g.excuseStatus(status, body, http.StatusConflict) // It has yet to hear that it was added.
			pause(g.ctx, 200*time.Millisecond)
			continue
		}
		must(0, json.Unmarshal(body, &leases))
		for _, lease := range leases {
			method, path := http.MethodDelete, "leases/"+lease.Lease
			switch attempt(lease.Letter.Payload, lease.Letter.Attempt) {
			case jobFails:
				method, path = http.MethodPut, path+"?for=0"
			case jobIsBad:
				method, path = http.MethodPost, path+"/dead?wait=0"
			case jobIsDone:
				g.hear(report{What: read, Letter: lease.Letter.sweptLetter})
			}
			status, body = g.call(method, path, nil)
			g.excuseStatus(status, body, http.StatusNoContent, http.StatusAccepted)
		}
	}
}

// excuseStatus reports an answer that is none of those expected.
func (g *gatewayUser) excuseStatus(status int, body []byte, expected ...int) {
	if status != 0 && !slices.Contains(expected, status) {
		g.hear(report{What: trouble, Error: fmt.Sprintf("%d %s", status, body)})
	}
}

// deadJobs returns the dead list as what a reader of that name has read. Jobs die in any order, so it sorts them.
func (c *cast) deadJobs() (events []event) {
	complain := func(format string, args ...any) []event {
		return []event{{At: time.Now(), Actor: deadList, What: wrong, Detail: fmt.Sprintf(format, args...)}}
	}
	code, stdout, stderr := c.lanternet("dead", worker, "--json")
	if code != 0 {
		return complain("dead ended with %d: %s", code, stderr)
	}
	var dead []*sentMessage
	for line := range strings.Lines(stdout) {
		var got sweptLetter
		must(0, json.Unmarshal([]byte(line), &got))
		if got.Payload == nil {
			_, content, _ := c.lanternet("dead", worker, "--content", got.ID)
			got.Payload = []byte(content)
		}
		found, _ := c.sent.Load(labelIn(got.Payload))
		m, _ := found.(*sentMessage)
		if m == nil || !bytes.Equal(got.Payload, sweptPayload(m.label, m.size)) || got.From != c.id(senderOf(m.label)) {
			return complain("it has what nobody sent: %.300s", line)
		}
		c.ids.identify(deadList, m.label, got.ID)
		c.arrived.Store(got.ID, true)
		dead = append(dead, m)
	}
	slices.SortFunc(dead, func(m, n *sentMessage) int { return m.posted.Compare(n.posted) })
	for _, m := range dead {
		events = append(events, event{At: time.Now(), Actor: deadList, What: read, Message: m.label})
	}
	return events
}
