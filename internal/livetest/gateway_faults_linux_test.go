package livetest

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// fill sends to a recipient until the sender's share of its mailbox is full, and returns the client, which goes on trying.
func (l *live) fill(secret, recipient *quorum.Secret) *client.Client {
	sender := l.open(client.Config{Secret: secret})
	for range 100 {
		sending, err := sender.Send(l.ctx, client.IdentityOf(recipient), make([]byte, client.MaxPlaintext))
		l.check(err)
		if _, err = sending.Accepted(l.ctx); errors.Is(err, mail.ErrMailboxFull) {
			return sender
		}
		_, err = sending.Delivered(l.ctx)
		l.check(err)
	}
	l.Fatal("the mailbox never filled")
	return nil
}

// ask makes one call to a gateway. Only a post has a text. The status is 0 if there was no answer.
func (g *gatewayProcess) ask(method, path, key, text string) (status int, answer sent) {
	if method != http.MethodPost {
		text = ""
	}
	request, _ := http.NewRequestWithContext(g.ctx, method, fmt.Sprint(g.url.Load(), path), strings.NewReader(text))
	request.Header.Set("Idempotency-Key", key)
	request.Close = true // or the transport would post again by itself
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, answer
	}
	defer response.Body.Close()
	_ = json.NewDecoder(response.Body).Decode(&answer)
	return response.StatusCode, answer
}

// The gateway is cut off while it takes the messages, and is killed. When it is back, the recipient's mailbox is full for a while.
func gatewayKeepsWhatItAnswered202(l *live) {
	const messages = 3000
	bob := secretIn("11")
	_ = l.fill(l.name("me", "00"), bob).Close()
	var cutOff atomic.Bool
	cutOff.Store(true)
	g := l.gateway("--via", l.meddler(l.net.Nodes()[0].API, &cutOff, nil))
	for i := range messages {
		if answer := g.post(fmt.Sprint(i), client.IdentityOf(bob), fmt.Sprint(i), 0); answer.State != "pending" {
			l.Fatalf("message %d: %+v", i, answer)
		}
	}
	g.kill()
	cutOff.Store(false)
	g.start()
	states, reason := map[string]int{}, ""
	for i := range messages {
		_, answer := g.ask(http.MethodGet, fmt.Sprintf("/v1/messages/%d?wait=0", i), "", "")
		states[answer.State], reason = states[answer.State]+1, answer.Reason
	}
	if states["pending"]+states["delivered"] != messages {
		l.Errorf("all %d had a 202, and after a restart they are %v: %s", messages, states, reason)
	}
}

// limitFiles sets how large a running process may write its files. At 0 every write fails, as on a full disk.
func limitFiles(pid int, size uint64) {
	_ = unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil)
}

// A caller posts again after each 429, as it is told to, while the disk is full for a moment now and then.
func gatewayStaysInStepWhenItsJournalFails(l *live) {
	secret := secretIn("10")
	bob := client.IdentityOf(secret)
	_ = l.fill(l.name("me", "01"), secret).Close()
	g := l.gateway()
	keys, send := []string{"0"}, fmt.Sprintf("/v1/messages?wait=0&to=%v", bob)
	for g.post(keys[len(keys)-1], bob, keys[len(keys)-1], 1).State != "refused" {
		keys = append(keys, fmt.Sprint(len(keys)))
	}
	key := keys[len(keys)-1]
	for range 500 {
		pid, full := g.cmd.Process.Pid, make(chan struct{})
		time.AfterFunc(rand.N(4*time.Millisecond), func() { limitFiles(pid, 0); close(full) })
		status, _ := g.ask(http.MethodPost, send, key, key)
		<-full
		if limitFiles(pid, unix.RLIM_INFINITY); status != 0 {
			continue
		}
		time.Sleep(100 * time.Millisecond)
		status, answer := g.ask(http.MethodGet, "/v1/messages/"+key+"?wait=0", "", "")
		if status == 0 { // it has exited, as docs/gateway.md promises
			g.kill()
			g.start()
			break
		}
		if answer.State == "pending" {
			break
		}
	}

	// The disk is well again, and Bob reads his mail.
	var mu sync.Mutex
	var texts []string
	reader := l.open(client.Config{Secret: secret})
	go func() {
		for letter, err := range reader.Receive(l.ctx) {
			if err == nil && reader.Ack(letter) == nil && letter.Payload[0] != 0 {
				mu.Lock()
				texts = append(texts, string(letter.Payload))
				mu.Unlock()
			}
		}
	}()
	settle := func(key string, wait int) (answer sent) {
		for answer.State = "refused"; answer.State == "refused"; time.Sleep(100 * time.Millisecond) {
			answer = g.post(key, bob, key, wait)
		}
		return answer
	}
	settle(key, 10)
	keys = append(keys, "a", "b", "c")
	for _, key := range keys[len(keys)-3:] {
		settle(key, 5)
	}
	g.kill()
	g.start()
	var states []string
	for _, key := range keys {
		states = append(states, settle(key, 20).State)
	}
	time.Sleep(2 * time.Second)
	mu.Lock()
	defer mu.Unlock()
	if !slices.Equal(texts, keys) || slices.ContainsFunc(states, func(state string) bool { return state != "delivered" }) {
		l.Errorf("posted %q, whose states are %q, and Bob read %q", keys, states, texts)
	}
}

// The disk is full for one acknowledgement, while more mail waits than the event stream holds.
func gatewayExitsWhenItsClientFails(l *live) {
	l.name("me", "00")
	l.name("bob", "10")
	l.lanternet(0, strings.Join(numbers(300), "\n")+"\n", "send", "bob", "--lines")
	g := l.gateway("bob")
	response, err := http.Get(fmt.Sprint(g.url.Load(), "/v1/mail"))
	l.check(err)
	defer response.Body.Close()
	lines, id := bufio.NewScanner(response.Body), ""
	for range 256 {
		id = strings.TrimPrefix(l.hear(lines, "id: "), "id: ")
	}
	time.Sleep(time.Second)
	limitFiles(g.cmd.Process.Pid, 0)
	first, _ := g.ask(http.MethodDelete, "/v1/mail/"+id, "", "")
	limitFiles(g.cmd.Process.Pid, unix.RLIM_INFINITY)
	time.Sleep(10 * time.Second)
	if again, _ := g.ask(http.MethodDelete, "/v1/mail/"+id, "", ""); again != 0 && again != http.StatusNoContent {
		l.Errorf("the acknowledgement got %d; ten seconds after the disk had room again the gateway still runs, and it gets %d", first, again)
	}
}

// The webhook takes bodies of up to 100 kB, as Express does by default. A stranger's letter is larger once it is in JSON.
func oneLetterDoesNotBlockAWebhook(l *live) {
	l.name("me", "00")
	l.name("stranger", "01")
	l.name("bob", "11")
	taken, refused := make(chan string, 10), make(chan struct{}, 1000)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var letter struct{ Text string }
		if json.NewDecoder(http.MaxBytesReader(w, r.Body, 100<<10)).Decode(&letter) != nil {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			refused <- struct{}{}
			return
		}
		taken <- letter.Text
	}))
	defer server.Close()
	l.gateway("bob", "--webhook", server.URL)
	for _, text := range []string{"before", "after"} { // the first is the control
		l.lanternet(0, "", "send", "bob", text)
		select {
		case <-taken:
		case <-time.After(40 * time.Second):
			l.Fatalf("the honest letter %q has not reached the webhook in 40 s", text)
		}
		l.lanternet(0, strings.Repeat("x", 60000), "send", "bob", "--as", "stranger")
		<-refused
	}
}
