package livetest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
)

// backlog is a batch to one recipient, of which the mailbox takes only a part. So its reader decides when receipts come.
type backlog struct {
	*gatewayProcess
	reader     *client.Client
	keys, read []string
	envelope   map[string]any
}

func (g *gatewayProcess) postBacklog(name string) *backlog { return g.postBacklogWith(name, nil) }

func (g *gatewayProcess) postBacklogWith(name string, envelope map[string]any) *backlog {
	b := &backlog{gatewayProcess: g, reader: g.open(client.Config{Secret: secretIn("11"), Reader: client.Sole})}
	b.envelope = envelope
	for i := range 80 {
		b.keys = append(b.keys, fmt.Sprint(name, "-", i))
	}
	body := b.batch()
	if answer := g.fetch(http.StatusOK, "POST", "/v1/batches?wait=0", "", body); strings.Contains(string(answer), "refused") {
		g.Fatalf("the batch gets %s", answer)
	}
	g.answers(http.StatusOK, http.MethodGet, b.keys[0], b.reader.Identity())
	return b
}

func (b *backlog) batch() []byte {
	var batch []map[string]any
	for _, key := range b.keys {
		batch = append(batch, map[string]any{"key": key, "to": b.reader.Identity(), "text": fmt.Sprintf("%-60000s", key)})
		maps.Copy(batch[len(batch)-1], b.envelope)
	}
	body, _ := json.Marshal(batch)
	return body
}

// readUpTo reads until so many messages have come, and waits for the gateway to have the last one's receipt.
func (b *backlog) readUpTo(count int) {
	for len(b.read) < count {
		if status, answer := b.ask("GET", "/v1/messages/"+b.keys[count-1]+"?wait=0", "", ""); status/100 != 2 {
			b.Fatalf("%s had a 202, and now has %d: %s", b.keys[count-1], status, answer.Reason)
		}
		for letter, err := range b.reader.Drain(b.ctx) {
			b.check(errors.Join(err, b.reader.Ack(letter)))
			b.read = append(b.read, strings.TrimSpace(string(letter.Payload)))
			if len(b.read) == count {
				break
			}
		}
		b.check(b.reader.Flush(b.ctx))
		time.Sleep(50 * time.Millisecond)
	}
	b.answers(http.StatusOK, http.MethodGet, b.keys[count-1], b.reader.Identity())
}

// whilePaused has a backup find each file as it was at one moment.
func (g *gatewayProcess) whilePaused(do func()) {
	g.check(g.cmd.Process.Signal(syscall.SIGSTOP))
	g.check(unix.Waitid(unix.P_PID, g.cmd.Process.Pid, new(unix.Siginfo), unix.WSTOPPED, nil))
	do()
	g.check(g.cmd.Process.Signal(syscall.SIGCONT))
}

// Between the copy of the journal and that of the rest, old messages get receipts, and new ones set out.
func gatewayIsBackedUpWhileItRuns(l *live) {
	l.name("me", "00")
	g, state := l.gateway(), l.stateOf("me", "gateway")
	for _, order := range []string{"journal-first", "journal-last"} {
		var journal []byte
		var restore func()
		copies := []func(){
			func() { journal, _ = os.ReadFile(filepath.Join(state, "journal.db")) },
			func() { restore = l.backUp(state) },
		}
		if order == "journal-last" {
			slices.Reverse(copies)
		}
		saved := []*backlog{g.postBacklog(order + "-old")}
		g.whilePaused(copies[0])
		saved[0].readUpTo(30)
		if later := g.postBacklog(order + "-new"); order == "journal-last" {
			saved = append(saved, later)
		}
		g.whilePaused(copies[1])
		g.kill()
		restore()
		l.check(os.WriteFile(filepath.Join(state, "journal.db"), journal, 0o600))
		g.start()
		for _, b := range saved {
			b.readUpTo(len(b.keys))
			if !slices.Equal(b.read, b.keys) {
				l.Fatalf("%s: the recipient has read %q", order, b.read)
			}
			for _, key := range b.keys {
				g.answers(http.StatusOK, http.MethodGet, key, b.reader.Identity())
			}
		}
	}
}

// The backlog's last key stays pending, so a repeat of its post writes nothing.
func gatewayWhoseStateIsDeletedSavesNothing(l *live) {
	l.name("me", "00")
	for _, name := range []string{"new", "repeated"} {
		g := l.gateway()
		b := g.postBacklog(name)
		l.check(os.RemoveAll(l.stateOf("me", "gateway")))
		if name == "new" {
			b.keys = []string{"after"}
		}
		url := fmt.Sprint(g.url.Load(), "/v1/batches?wait=0")
		if answer, err := http.Post(url, "", bytes.NewReader(b.batch())); err == nil {
			l.check(answer.Body.Close())
			l.Fatalf("the %s post gets %s", name, answer.Status)
		}
		if _ = g.cmd.Wait(); g.cmd.ProcessState.ExitCode() != 1 {
			l.Errorf("the gateway ends with %v", g.cmd.ProcessState)
		}
	}
}

// stampOf stops a gateway just after a 200, and returns when that was, and the date of the stamp at the next start.
func (g *gatewayProcess) stampOf(key string, stop func()) (stopped, stamped time.Time) {
	g.answers(http.StatusOK, http.MethodPost, key, client.IdentityOf(secretIn("11")))
	stop()
	stopped = time.Now()
	g.start()
	d, err := client.ParseDossier(g.fetch(http.StatusOK, "GET", "/v1/messages/"+key+"/receipt", "", nil))
	if g.check(err); d.Stamp == nil {
		g.Fatalf("%s has no stamp", key)
	}
	return stopped, d.Stamp.Stamp.Time()
}

// A gateway that is killed stamps them at its next start.
func gatewayStampsItsReceiptsAsItStops(l *live) {
	l.name("me", "00")
	g := l.gateway()
	terminate := func() { l.check(errors.Join(g.cmd.Process.Signal(syscall.SIGTERM), g.cmd.Wait())) }
	for _, key := range numbers(5) {
		if stopped, stamped := g.stampOf("stopped-"+key, terminate); stamped.After(stopped) {
			l.Errorf("%s had no stamp when the gateway ended", key)
		}
		g.stampOf("killed-"+key, g.kill)
	}
}

// A backlog with envelopes is in the log, and its messages are only on the disk that is lost.
func gatewaySendsWhatALostCopyHadClaimed(l *live) {
	l.name("me", "00")
	g := l.gateway()
	b := g.postBacklogWith("n", map[string]any{"type": "text/plain", "deadline": "2100-01-01T00:00:00.123456+02:00"})
	g.kill()
	l.check(os.RemoveAll(l.stateOf("me", "gateway")))
	g.start()
	last := *b
	last.keys = b.keys[len(b.keys)-1:]
	l.contains(string(g.fetch(http.StatusOK, "POST", "/v1/batches", "", last.batch())), `"status":410`) // out of order
	read := make(chan error, 1)
	go func() { read <- b.readAll() }() // the backlog is larger than the mailbox
	for end := time.Now().Add(time.Minute); !b.isDelivered(last.keys[0]) && time.Now().Before(end); {
		g.fetch(http.StatusOK, "POST", "/v1/batches", "", b.batch())
	}
	b.hasArrivedOnce(read)
}

// A gateway without a state takes a second to find its log. The batch comes before that, and has new keys at its end.
func gatewaySendsALostBacklogThatIsPostedAtItsStart(l *live) {
	l.name("me", "00")
	g := l.gateway()
	b := g.postBacklog("n")
	g.kill()
	l.check(os.RemoveAll(l.stateOf("me", "gateway")))
	b.keys = append(b.keys, "new-1", "new-2")
	read := make(chan error, 1)
	go func() { read <- b.readAll() }()
	g.start()
	g.fetch(http.StatusOK, "POST", "/v1/batches?wait=0", "", b.batch())
	b.hasArrivedOnce(read)
}

// The state is lost while the file's last parts wait for room, which earlier messages take.
func gatewaySendsALostFileThatIsPostedAgain(l *live) {
	const earlier = 12
	l.name("me", "00")
	g, reader := l.gateway(), l.open(client.Config{Secret: secretIn("11"), Reader: client.Sole})
	content, post := bytes.Repeat([]byte("0123456789"), 95_000), fmt.Sprint("/v1/messages?name=a&to=", reader.Identity())
	for _, key := range numbers(earlier) {
		g.fetch(http.StatusOK, "POST", post, key, content[:60_000])
	}
	g.fetch(http.StatusAccepted, "POST", post+"&wait=0", "file", content)
	for messages := 0; messages < earlier+2; time.Sleep(10 * time.Millisecond) {
		box, err := reader.Mailbox(l.ctx)
		l.check(err)
		messages = int(box.Unread[0].Messages)
	}
	g.kill()
	l.check(os.RemoveAll(l.stateOf("me", "gateway")))
	var read [][]byte
	drain := func() {
		for letter, err := range reader.Drain(l.ctx) {
			l.check(errors.Join(err, reader.Ack(letter), reader.Flush(l.ctx)))
			read = append(read, letter.Payload)
		}
	}
	drain()
	g.start()
	g.fetch(http.StatusGone, "GET", "/v1/messages/file", "", nil)
	g.fetch(http.StatusUnprocessableEntity, "POST", post, "file", content[1:])
	g.fetch(http.StatusOK, "POST", post, "file", content)
	if drain(); len(read) != earlier+1 || !bytes.Equal(read[earlier], content) {
		l.Errorf("the recipient has read %.20q", read)
	}
}

func (b *backlog) isDelivered(key string) bool {
	status, _ := b.ask(http.MethodGet, "/v1/messages/"+key, "", "")
	return status == http.StatusOK
}

func (b *backlog) readAll() error {
	for letter, err := range b.reader.Receive(b.ctx) {
		if err := errors.Join(err, b.reader.Ack(letter)); err != nil {
			return err
		}
		b.read = append(b.read, strings.TrimSpace(string(letter.Payload)))
		if len(b.read) == len(b.keys) {
			break
		}
	}
	return b.reader.Flush(b.ctx)
}

// hasArrivedOnce checks the outcome of readAll.
func (b *backlog) hasArrivedOnce(read <-chan error) {
	for _, key := range b.keys {
		b.answers(http.StatusOK, http.MethodGet, key, b.reader.Identity())
	}
	b.check(<-read)
	if !slices.Equal(b.read, b.keys) {
		b.Fatalf("the recipient has read %q", b.read)
	}
	for letter, err := range b.reader.Drain(b.ctx) {
		b.Fatalf("the recipient also has %.20q: %v", letter.Payload, err)
	}
}

// One backlog is posted again key by key, and another as a batch.
func gatewaySendsALostBacklogThatIsPostedAgain(l *live) {
	l.name("me", "00")
	g := l.gateway()
	for _, way := range []string{"singly", "batch"} {
		b := g.postBacklog(way)
		g.kill()
		l.check(os.RemoveAll(l.stateOf("me", "gateway")))
		g.start()
		g.answers(http.StatusOK, http.MethodGet, b.keys[0], b.reader.Identity()) // it has read its log
		read := make(chan error, 1)
		go func() { read <- b.readAll() }() // the backlog is larger than the mailbox
		for _, key := range b.keys {
			for end := time.Now().Add(time.Minute); !b.isDelivered(key) && time.Now().Before(end); {
				if way == "batch" {
					g.fetch(http.StatusOK, "POST", "/v1/batches", "", b.batch())
				} else {
					g.post(key, b.reader.Identity(), fmt.Sprintf("%-60000s", key), 30)
				}
			}
			g.answers(http.StatusOK, http.MethodGet, key, b.reader.Identity())
		}
		b.hasArrivedOnce(read)
	}
}

func gatewaysOfTwoDevicesSendAKeyOnce(l *live) {
	secret, others := secretIn("10"), l.TempDir()
	l.check(node.WriteKey(filepath.Join(others, "me", "identity.key"), l.name("me", "01")))
	for _, g := range []*gatewayProcess{l.gateway("--device", "1/2"), l.gateway("--device", "2/2", "--identities", others)} {
		g.answers(http.StatusOK, http.MethodPost, "pay", client.IdentityOf(secret))
	}
	l.holds(secret, "pay")
}
