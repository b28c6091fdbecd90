package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/mail"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (g *Gateway) saltOf(key string) uint64 {
	if sending, ok := g.sender.sendings.Load(key); ok {
		return sending.(*client.Sending).Message.Salt
	}
	return 0
}

// The journal is from any moment, and the rest of the directory from any other.
func TestEachKeyKeepsItsMessageInAnyBackup(t *testing.T) {
	config := offline(t)
	g := open(t, config)
	var moments []string
	for i := range 4 {
		check(t, g.sender.submit(posted(fmt.Sprint(i), bob, nil)))
		moments = append(moments, t.TempDir())
		check(t, g.journal.db.Update(func(*boltfile.Tx) error { // keeps other writers out
			return os.CopyFS(moments[i], os.DirFS(config.Client.Dir))
		}))
	}
	for saved, ofJournal := range moments {
		for age, ofRest := range moments {
			config.Client.Dir = t.TempDir()
			journal, err := os.ReadFile(filepath.Join(ofJournal, "journal.db"))
			check(t, errors.Join(err, os.CopyFS(config.Client.Dir, os.DirFS(ofRest))))
			check(t, os.WriteFile(filepath.Join(config.Client.Dir, "journal.db"), journal, 0o600))
			restored := open(t, config)
			for i := range saved + 1 {
				if key := fmt.Sprint(i); restored.saltOf(key) != g.saltOf(key) {
					t.Errorf("with the journal of moment %d and the rest of %d, key %d has another message", saved, age, i)
				}
			}
			restored.Close()
		}
	}
}

func TestABodyThatIsNotAsItWasPostedIsNotSent(t *testing.T) {
	content := bytes.Repeat([]byte("x"), 200_000)
	for name, harm := range map[string]func(string) error{
		"Missing": os.Remove,
		"Short":   func(path string) error { return os.Truncate(path, 100_000) },
		"Long":    func(path string) error { return os.Truncate(path, 200_001) },
		"Changed": func(path string) error { return os.WriteFile(path, bytes.ToUpper(content), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			config := offline(t)
			g, r := open(t, config), &record{Key: "a", To: bob, State: pending, draft: draft{Envelope: &mail.Envelope{Name: "f"}}}
			g.sender.bodies().fill(r, bytes.NewReader(content))
			g.journal.begin(r)
			check(t, errors.Join(g.Close(), harm(g.sender.bodies().path(r.Body))))
			g = open(t, config)
			g.expect(t, http.StatusTooManyRequests, "GET")
			g.call("POST", "http://localhost/v1/messages?wait=0&name=f&to="+bob.String(), string(content), "Idempotency-Key", "a")
			g.expect(t, http.StatusAccepted, "GET")
			if sent := g.client.Sent(bob); sent != uint64(r.Envelope.Parts()) {
				t.Errorf("%d parts are sent", sent)
			}
		})
	}
}

func TestASavedFileGoesOnFromEitherCopyOfItsContent(t *testing.T) {
	harms := map[string]func(string) error{
		"whole": func(string) error { return nil }, "missing": os.Remove,
		"short": func(path string) error { return os.Truncate(path, 100_000) },
	}
	for body, harmBody := range harms {
		for copied, harmCopy := range harms {
			t.Run(body+"/"+copied, func(t *testing.T) {
				config := offline(t)
				g, target := open(t, config), "http://localhost/v1/messages?wait=0&name=f&to="+bob.String()
				g.call("POST", target, strings.Repeat("x", 200_000), "Idempotency-Key", "a")
				salt := g.saltOf("a")
				bodies, _ := filepath.Glob(g.sender.bodies().path("*"))
				copies, _ := filepath.Glob(filepath.Join(clientDir(config.Client.Dir), "sending", "*"))
				check(t, errors.Join(g.Close(), harmBody(bodies[0]), harmCopy(copies[0])))
				switch {
				case body == "whole" || copied == "whole":
					g = open(t, config)
					check(t, g.client.Pending()[0].Intact())
					if g.saltOf("a") != salt {
						t.Error("the file is signed anew")
					}
				case copied == "missing":
					open(t, config).expect(t, http.StatusTooManyRequests, "GET")
				default:
					if _, err := Open(config); !errors.Is(err, client.ErrDamaged) {
						t.Error(err)
					}
				}
			})
		}
	}
}

// The gateway is cut off, and another copy has used the key. So its 202 is unchecked.
func TestA202ForAUsedKeyBecomesARefusalAndSendsNothing(t *testing.T) {
	g := open(t, offline(t))
	g.expect(t, http.StatusAccepted, "POST", "other")
	g.hear(receiptOfA)
	check(t, g.sender.takeBack(&record{To: bob}, g.client.Pending()[0]))
	g.expect(t, http.StatusUnprocessableEntity, "GET")
	if pending := g.client.Pending(); len(pending) > 0 {
		t.Errorf("%d messages are still to be sent", len(pending))
	}
}
