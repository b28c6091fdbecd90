package record

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// gatewayUser is a program that uses a gateway as its manual says. It outlasts the gateway's kills and restores, after
// which it posts again, in order, all that has no receipt, and the three messages before.
type gatewayUser struct {
	*device
	process *os.Process
	url     string
	ctx     context.Context // ends with the process
	// starting is held while work is added, and while ctx ends.
	starting sync.Mutex
	work     sync.WaitGroup
	queue    chan order

	posts      []order
	delivered  sync.Map     // by label
	unanswered atomic.Int64 // posts to this process that have yet to get a 200
}

func (g *gatewayUser) start(stderr io.Writer) (*os.Process, func() *os.ProcessState) {
	listen := freeAddress()
	cmd := g.command(g.fleet.program, "gateway", g.user.name, "--identities", g.home, "--listen", listen)
	cmd.Stderr = stderr
	if g.user.name == worker {
		cmd.Args = append(cmd.Args, "--leases")
	}
	ctx, cancel := context.WithCancel(g.Context())
	g.ctx, g.url, g.queue = ctx, "http://"+listen+"/v1/", make(chan order, 10_000)
	first := slices.IndexFunc(g.posts, g.lacksReceipt)
	if first < 0 {
		first = len(g.posts)
	}
	for _, o := range g.posts[max(first-3, 0):] {
		g.queue <- o
	}
	g.unanswered.Store(int64(len(g.queue)))
	g.spawn(g.postInOrder)
	process, wait := g.launch(cmd, func() {
		g.starting.Lock()
		cancel()
		g.starting.Unlock()
		g.work.Wait()
	})
	g.process = process
	return process, wait
}

func (g *gatewayUser) lacksReceipt(o order) bool {
	_, delivered := g.delivered.Load(o.Message)
	return !delivered
}

func (g *gatewayUser) spawn(work func()) {
	g.starting.Lock()
	defer g.starting.Unlock()
	if g.ctx.Err() == nil {
		g.work.Go(work)
	}
}

func (g *gatewayUser) tell(o order) {
	switch o.Do {
	case sendMessage:
		g.posts = append(g.posts, o)
		g.unanswered.Add(1)
		g.queue <- o
	case following, draining:
		g.startReading()
	case closeProgram:
		g.call(http.MethodGet, "identity", nil) // By now it handles the signal.
		_ = g.process.Signal(syscall.SIGTERM)
	case ping:
		g.spawn(func() {
			if status, _ := g.call(http.MethodGet, "identity", nil); status != 0 {
				g.hear(report{What: done})
			}
		})
	case listRecords:
		g.spawn(g.listRecords)
	case enrol:
		g.spawn(g.enrol)
	case removeDevice:
		g.spawn(func() { g.editDevices("--remove", o.Key); g.hear(report{What: done}) })
	case finishSending:
		posts := g.posts
		g.spawn(func() {
			for slices.ContainsFunc(posts, g.lacksReceipt) {
				if !pause(g.ctx, 50*time.Millisecond) {
					return
				}
			}
			g.hear(report{What: done})
		})
	case finishReading:
		g.startReading()
		g.hear(report{What: done})
	}
}

func (g *gatewayUser) startReading() {
	if g.user.name != worker {
		g.spawn(g.follow)
		return
	}
	for range workers {
		g.spawn(g.takeLeases)
	}
}

// open repeats a call until it is answered. It returns nil once the gateway has ended.
func (g *gatewayUser) open(method, path string, o *order) *http.Response {
	for ok := true; ok; ok = pause(g.ctx, 20*time.Millisecond) {
		request := must(http.NewRequestWithContext(g.ctx, method, g.url+path, nil))
		if o != nil {
			request = must(http.NewRequestWithContext(g.ctx, method, g.url+path, bytes.NewReader(o.Payload)))
			request.Header.Set("Idempotency-Key", sweptKey(o.Message))
		}
		if response, err := http.DefaultClient.Do(request); err == nil {
			return response
		}
	}
	return nil
}

// call returns the status 0 if the gateway has ended.
func (g *gatewayUser) call(method, path string, o *order) (status int, body []byte) {
	response := g.open(method, path, o)
	if response == nil {
		return 0, nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil
	}
	return response.StatusCode, body
}

func sweptKey(l label) string {
	return fmt.Sprint(strings.NewReplacer("/", ".", groupMark, ":").Replace(l.From), "-", l.To, "-", l.Number)
}

func (g *gatewayUser) postInOrder() {
	for {
		select {
		case <-g.ctx.Done():
			return
		case o := <-g.queue:
			if g.post(o, 0, http.StatusOK, http.StatusAccepted, http.StatusGone) != http.StatusOK {
				g.spawn(func() { g.post(o, 20, http.StatusOK) })
			}
		}
	}
}

// post repeats a message until it has one of some statuses, or the gateway has ended.
func (g *gatewayUser) post(o order, wait int, enough ...int) int {
	path := fmt.Sprint("messages?to=", o.To, "&wait=", wait)
	if o.File {
		path += "&name=swept.bin"
	}
	if o.Group != "" {
		path += "&group=" + o.Group
	}
	for ok := true; ok; ok = pause(g.ctx, 200*time.Millisecond) {
		status, body := g.call(http.MethodPost, path, &o)
		r := report{What: trouble, Message: o.Message, Error: fmt.Sprintf("%d %s", status, bytes.TrimSpace(body))}
		switch status {
		case 0, http.StatusTooManyRequests:
			continue
		case http.StatusOK:
			var answer postAnswer
			must(0, json.Unmarshal(body, &answer))
			r = report{What: receipted, Message: o.Message, ID: answer.Receipt.ID}
			g.delivered.Store(o.Message, true)
			defer g.unanswered.Add(-1)
		case http.StatusAccepted:
			r.What = promised
		case http.StatusGone:
			r.What = givenUp // for now: the history ends only once every key has a 200
			g.deleteOrphan(body)
		}
		if g.hear(r); slices.Contains(enough, status) {
			return status
		}
	}
	return 0
}

var dueKey = regexp.MustCompile(`behind that of the key (([a-z]+)(?::\w+)?(\.\d+)?-[a-z]+-\d+)`)

// deleteOrphan deletes the key that a 410 names as due, if that is a lost device's, which nobody can post again.
func (g *gatewayUser) deleteOrphan(answer []byte) {
	found := dueKey.FindSubmatch(answer)
	if found == nil {
		return
	}
	if _, lost := g.lost.Load(string(found[2]) + strings.ReplaceAll(string(found[3]), ".", "/")); lost {
		g.call(http.MethodDelete, "messages/"+string(found[1]), nil)
	}
}

// follow acknowledges each letter of the event stream, and waits for the network's word on one in four.
func (g *gatewayUser) follow() {
	for ok := true; ok; ok = pause(g.ctx, 200*time.Millisecond) {
		response := g.open(http.MethodGet, "mail", nil)
		if response == nil {
			return
		}
		if response.StatusCode != http.StatusOK {
			body, _ := io.ReadAll(response.Body)
			g.hear(report{What: trouble, Error: fmt.Sprintf("%d %s", response.StatusCode, body)})
		}
		g.takeEvents(bufio.NewReader(response.Body))
		response.Body.Close()
	}
}

func (g *gatewayUser) takeEvents(events *bufio.Reader) {
	for line, err := events.ReadBytes('\n'); err == nil && g.ctx.Err() == nil; line, err = events.ReadBytes('\n') {
		data, ok := bytes.CutPrefix(line, []byte("data: "))
		if !ok {
			continue
		}
		r, wait := report{What: read}, 0
		must(0, json.Unmarshal(data, &r.Letter))
		g.hear(r)
		if r.Letter.ID < "4" {
			wait = 5
		}
		switch status, body := g.call(http.MethodDelete, fmt.Sprint("mail/", r.Letter.ID, "?wait=", wait), nil); status {
		case http.StatusNoContent:
			g.hear(report{What: flushed})
		case http.StatusAccepted:
		default:
			g.hear(report{What: interrupted, Error: fmt.Sprintf("%d %s", status, body)})
			return
		}
	}
}

var (
	addCommand = regexp.MustCompile(`--add ([0-9a-f]{16})\b`)
	deviceKey  = regexp.MustCompile(`\b([0-9a-f]{16})\b`)
)

// enrol reads until it is refused, or is the identity's only device.
func (g *gatewayUser) enrol() {
	method, path := http.MethodGet, "mail"
	if g.user.name == worker {
		method, path = http.MethodPost, "leases?wait=0"
	}
	for response := g.open(method, path, nil); response != nil; response = g.open(method, path, nil) {
		answer := report{What: done, Unlisted: response.StatusCode == http.StatusConflict}
		var found []string
		if answer.Unlisted {
			found = addCommand.FindStringSubmatch(string(must(io.ReadAll(response.Body))))
		} else if g.made == 1 {
			found = deviceKey.FindStringSubmatch(g.editDevices())
		}
		response.Body.Close()
		if found == nil {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		if answer.Key = found[1]; answer.Unlisted {
			g.editDevices("--add", answer.Key)
		}
		g.hear(answer)
		return
	}
}

// editDevices runs the command on another machine, which has only the identity's key.
func (g *gatewayUser) editDevices(flags ...string) (stdout string) {
	code, stdout, stderr := g.lanternet(append([]string{"devices", g.user.name}, flags...)...)
	if code != 0 {
		g.wrong(g.actor, "devices %v ended with %d: %s", flags, code, stderr)
	}
	return stdout
}
