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

// format4 writes a state whose journal has some keys pending, and whose client has a file of its own.
func format4(t *testing.T, config Config, keys ...string) (salts []uint64) {
	j, err := openJournal(config.Client.Dir, config.Client.Log)
	check(t, err)
	inner := config.Client
	inner.Dir, inner.Hold = clientDir(inner.Dir), true
	c, err := client.Open(inner)
	check(t, err)
	for _, key := range keys {
		j.begin(posted(key, bob, nil))
		sending, err := c.Send(t.Context(), bob, nil)
		check(t, err)
		salts = append(salts, sending.Message.Salt)
	}
	check(t, errors.Join(c.Close(), j.close()))
	editJournal(t, config, func(tx *boltfile.Tx) { put(tx.Bucket(formatBucket), formatBucket, 4) })
	return salts
}

func (g *Gateway) saltOf(key string) uint64 {
	if sending, ok := g.sender.sendings.Load(key); ok {
		return sending.(*client.Sending).Message.Salt
	}
	return 0
}

func TestAStateOfFormat4(t *testing.T) {
	t.Run("KeepsItsSignedMessages", func(t *testing.T) {
		config := offline(t)
		salts := format4(t, config, "a", "b")
		for range 2 {
			g := open(t, config)
			if g.saltOf("a") != salts[0] || g.saltOf("b") != salts[1] {
				t.Error("a message is signed anew")
			}
			check(t, errors.Join(g.Close(), os.RemoveAll(clientDir(config.Client.Dir))))
		}
	})
	t.Run("IsRefusedWithoutItsClientsFile", func(t *testing.T) {
		config := offline(t)
		format4(t, config, "a")
		check(t, os.Remove(filepath.Join(clientDir(config.Client.Dir), "client.db")))
		for range 2 {
			if _, err := Open(config); err == nil || !strings.Contains(err.Error(), "is lost") {
				t.Fatal(err)
			}
		}
	})
	t.Run("SkipsWhatANewerClientHasEnded", func(t *testing.T) {
		g, stream := open(t, offline(t)), mail.Stream{Recipient: bob.Address(), Nonce: [8]byte{1}}
		file := posted("file", bob, nil)
		file.Envelope = &mail.Envelope{Size: 3 * mail.PartSize}
		records, _ := g.journal.begin(posted("a", bob, nil), file, posted("b", bob, nil))
		first := &mail.Message{Stream: stream, After: mail.Position{Number: 14}}
		left, err := g.sender.skipEnded(queue{mark{stream.Nonce, 10}, records}, first)
		if ended, _ := g.journal.get("file"); err != nil || len(left) != 1 || ended.State != unknown {
			t.Errorf("%d records are left, and the file is %s: %v", len(left), ended.State, err)
		}
	})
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

// The journal has the outcomes of two streams, and the client was killed before it had forgotten either.
func TestAnOutcomeThatComesAgainEndsNoOtherKey(t *testing.T) {
	config := offline(t)
	for _, key := range []string{"a", "b", "c"} {
		g := open(t, config)
		check(t, errors.Join(g.sender.submit(posted(key, bob, nil)), g.Close()))
	}
	for range 2 {
		g := open(t, config)
		for _, sending := range g.client.Pending()[:2] {
			g.sender.ended([]client.Outcome{{Message: sending.Message, Err: mail.ErrConflict}})
		}
		if r, _ := g.journal.get("c"); r.State != pending {
			t.Fatalf("the last key is %s", r.State)
		}
		g.Close()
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
			g, r := open(t, config), &record{Key: "a", To: bob, State: pending, Envelope: &mail.Envelope{Name: "f"}}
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

// The gateway is cut off, and another copy has used the key. That is a limit: see docs/limits.md.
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
