package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// These tests have no node, so that nothing moves by itself. Package livetest runs the gateway in a network.

var bob = client.IdentityOf(quorum.GenerateSecret())

func offline(t *testing.T) Config {
	return Config{Client: client.Config{
		Network: chaintest.New(chaintest.Config{}).Network, Secret: quorum.GenerateSecret(), Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler),
	}}
}

func open(t *testing.T, config Config) *Gateway {
	t.Helper()
	g, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { g.Close() })
	g.keys.reread = func(context.Context) error { return nil } // there is no network to have other keys
	return g
}

func (g *Gateway) call(method, target, body string, headers ...string) *httptest.ResponseRecorder {
	return g.callWithin(context.Background(), method, target, body, headers...)
}

func (g *Gateway) callWithin(ctx context.Context, method, target, body string, headers ...string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequestWithContext(ctx, method, target, strings.NewReader(body)), httptest.NewRecorder()
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Add(pair[0], pair[1])
	}
	g.handler().ServeHTTP(response, request)
	return response
}

func TestOneKeyMakesOneMessage(t *testing.T) {
	g := open(t, offline(t))
	send := "http://localhost/v1/messages?wait=0&to="
	for i, c := range []struct {
		method, target, key, body string
		status                    int
	}{
		{"POST", send + bob.String(), "a", "hello", http.StatusAccepted},
		{"POST", send + bob.String(), `"a"`, "hello", http.StatusAccepted},
		{"POST", send + bob.String(), "a", "other", http.StatusUnprocessableEntity},
		{"POST", send + g.Identity().String(), "a", "hello", http.StatusUnprocessableEntity},
		{"POST", send + bob.String(), "", "hello", http.StatusBadRequest},
		{"POST", send + "bob", "b", "hello", http.StatusBadRequest},
		{"POST", send + bob.String(), "b", strings.Repeat("x", client.MaxPlaintext+1), http.StatusRequestEntityTooLarge},
		{"POST", send + client.Identity{2}.String(), "c", "to no key", http.StatusTooManyRequests},
		{"GET", "http://localhost/v1/messages/a?wait=0", "", "", http.StatusAccepted},
		{"GET", "http://localhost/v1/messages/b", "", "", http.StatusNotFound},
		{"GET", "http://localhost/v1/messages/a/receipt", "", "", http.StatusConflict},
		{"DELETE", "http://localhost/v1/messages/a", "", "", http.StatusConflict},
		{"DELETE", "http://localhost/v1/messages/c", "", "", http.StatusNoContent},
	} {
		if got := g.call(c.method, c.target, c.body, "Idempotency-Key", c.key); got.Code != c.status {
			t.Errorf("call %d: got %d, want %d: %s", i, got.Code, c.status, got.Body)
		}
	}
	if sent := len(g.client.Pending()); sent != 1 {
		t.Errorf("%d messages were sent", sent)
	}
}

// The gateway is killed after it has saved a record, and before the client has signed its message.
func TestResumingSignsOnlyWhatTheClientLacks(t *testing.T) {
	config := offline(t)
	g := open(t, config)
	check(t, g.sender.submit(posted("held", bob, []byte("the same"))))
	salt := g.saltOf("held")
	g.journal.begin(posted("unseen", bob, []byte("the same")))
	g.Close()

	g = open(t, config)
	if sent := g.client.Sent(bob); sent != 2 || g.saltOf("held") != salt {
		t.Errorf("%d messages were sent, want 2", sent)
	}
	for number, key := range []string{"held", "unseen"} {
		if r, err := g.journal.get(key); err != nil || r.State != pending || r.kept.Number != uint64(number+1) {
			t.Errorf("%s: got %+v, %v", key, r, err)
		}
	}
}

// Only a journal of format 5 has the client's records, and so is whole by itself.
func TestHalfADirectoryIsRefused(t *testing.T) {
	for format, needed := range map[int][]string{4: {"journal.db", "client"}, 5: {"journal.db"}} {
		for _, lost := range needed {
			config := offline(t)
			if format == 4 {
				format4(t, config, "a")
			} else {
				g := open(t, config)
				check(t, errors.Join(g.sender.submit(posted("a", bob, nil)), g.Close()))
			}
			refusedWithout(t, config, lost)
		}
	}
}

func refusedWithout(t *testing.T, config Config, lost string) {
	t.Helper()
	check(t, os.RemoveAll(filepath.Join(config.Client.Dir, lost)))
	if _, err := Open(config); err == nil || !strings.Contains(err.Error(), "unknown") {
		t.Errorf("without %s: %v", lost, err)
	}
}

func TestAJournalAloneBecomesAWholeDirectory(t *testing.T) {
	config := offline(t)
	g := open(t, config)
	check(t, g.sender.submit(posted("a", bob, nil)))
	salt := g.saltOf("a")
	check(t, errors.Join(g.Close(), os.RemoveAll(clientDir(config.Client.Dir))))
	if g = open(t, config); g.saltOf("a") != salt {
		t.Error("the message is signed anew")
	}
	check(t, g.Close())
	refusedWithout(t, config, "journal.db")
}

func TestWhoMayCall(t *testing.T) {
	g := open(t, offline(t))
	for _, c := range []struct {
		token, host, given string
		status             int
	}{
		{"", "127.0.0.1:7423", "", http.StatusOK},
		{"", "[::1]:7423", "", http.StatusOK},
		{"", "rebound.example.org:7423", "", http.StatusForbidden},
		{"secret", "gateway.example.org", "Bearer secret", http.StatusOK},
		{"secret", "127.0.0.1:7423", "", http.StatusUnauthorized},
		{"secret", "127.0.0.1:7423", "Bearer secre", http.StatusUnauthorized},
	} {
		g.config.Token = c.token
		if got := g.call("GET", "http://"+c.host+"/v1/identity", "", "Authorization", c.given); got.Code != c.status {
			t.Errorf("%+v: got %d", c, got.Code)
		}
	}
	public, err := net.Listen("tcp", ":0")
	if err != nil {
		t.Fatal(err)
	}
	defer public.Close()
	if g.config.Permits(public) != nil || new(Config).Permits(public) == nil {
		t.Error("a token, and only a token, should permit a public address")
	}
}

func TestAWebhookTakesALetterOnlyWithSuccess(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("/taken", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
	mux.Handle("/moved", http.RedirectHandler("/taken", http.StatusFound))
	server := httptest.NewServer(mux)
	defer server.Close()
	for path, taken := range map[string]bool{"/taken": true, "/moved": false, "/missing": false} {
		hook := newWebhook(&Config{Webhook: server.URL + path})
		if err := hook.call(t.Context(), new(client.Job)); (err == nil) != taken {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestTheDescriptionHasEveryCall(t *testing.T) {
	paths, _, _ := strings.Cut(string(description), "\nwebhooks:")
	routes, path := new(Gateway).routes(), ""
	for _, match := range regexp.MustCompile(`(?m)^  (/.*):$|^    (get|post|put|delete):$`).FindAllStringSubmatch(paths, -1) {
		if match[1] != "" {
			path = match[1]
			continue
		}
		call := strings.ToUpper(match[2]) + " " + path
		if routes[call] == nil {
			t.Errorf("%s is described, but not served", call)
		}
		delete(routes, call)
	}
	for call := range routes {
		t.Errorf("%s is served, but not described", call)
	}
}

func TestAnAcknowledgementMakesRoomInItsOwnStreamAlone(t *testing.T) {
	b, letters := newMailbox(), make([]client.Letter, maxUnacknowledged)
	for i := range letters { // two streams take turns
		letters[i].Message.Stream.Nonce[0], letters[i].Position = byte(i%2), mail.Position{Number: uint64(i/2 + 1), Hash: quorum.Hash{byte(i)}}
		b.add(t.Context(), &letters[i])
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if b.add(ended, new(client.Letter)) == nil {
		t.Fatal("a full mailbox took a letter")
	}
	b.drop(b.find(letters[2].Position.Hash.String()))
	if left, _ := b.after(0); len(b.room) != len(letters)-2 || left[0].Letter != &letters[1] || left[1].Letter != &letters[3] {
		t.Errorf("%d letters are left, from %+v", len(b.room), left[0])
	}
}

// The client is at work while the gateway resumes, so outcomes may be saved after it has listed its messages.
func TestResumingSkipsTheMessagesOfEveryStreamThatHasEnded(t *testing.T) {
	var held []*client.Sending
	for _, at := range []mark{{[8]byte{1}, 1}, {[8]byte{1}, 2}, {[8]byte{2}, 1}, {[8]byte{2}, 2}} {
		held = append(held, &client.Sending{Message: mail.Message{Stream: mail.Stream{Nonce: at.Nonce}, After: mail.Position{Number: at.Number - 1}}})
	}
	for last, ended := range map[mark]int{{}: 0, {[8]byte{1}, 1}: 1, {[8]byte{2}, 1}: 3, {[8]byte{2}, 2}: 4} {
		if left := last.after(held); len(left) != len(held)-ended {
			t.Errorf("after %v, %d messages are matched with keys", last, len(left))
		}
	}
}
