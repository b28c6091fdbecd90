package gateway

import (
	"bytes"
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The message is in the journal alone, as when the client has no room for it, so the gateway would sign whatever it found there.
func TestAGatewayDoesNotSendWhatHasRottedInItsJournal(t *testing.T) {
	config := offline(t)
	g := open(t, config)
	if _, err := g.journal.begin(&record{Key: "a", To: bob, draft: draft{Content: []byte("pay 100")}, State: pending}); err != nil {
		t.Fatal(err)
	}
	g.Close()
	path := filepath.Join(config.Client.Dir, "journal.db")
	file, _ := os.ReadFile(path)
	spelt := func(text string) []byte { return base64.StdEncoding.AppendEncode(nil, []byte(text)) }
	if err := os.WriteFile(path, bytes.ReplaceAll(file, spelt("pay 100"), spelt("pay 900")), 0o600); err != nil {
		t.Fatal(err)
	}
	if g, err := Open(config); err == nil {
		r, _ := g.journal.get("a")
		t.Errorf("the gateway has signed %d messages, and the first says %q", g.client.Sent(bob), r.Content)
		g.Close()
	} else if !strings.Contains(err.Error(), "damaged") {
		t.Error(err)
	}
}
