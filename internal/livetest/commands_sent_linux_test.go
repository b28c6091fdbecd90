package livetest

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/sentimport"
	"github.com/lanternet/lanternet/mail"
)

// sent returns the records that the command lists, and "NUMBER:STATE" for each.
func (l *live) sent(flags ...string) (records []client.Record, summary string) {
	out, _ := l.lanternet(0, "", append([]string{"sent", "--json"}, flags...)...)
	for line := range strings.Lines(out) {
		var r client.Record
		l.check(json.Unmarshal([]byte(line), &r))
		records, summary = append(records, r), strings.TrimSpace(fmt.Sprint(summary, " ", r.Number, ":", r.State))
	}
	return records, summary
}

func (l *live) listsSent(want string, flags ...string) []client.Record {
	l.Helper()
	records, got := l.sent(flags...)
	if got != want {
		l.Fatalf("sent %v lists %q, want %q", flags, got, want)
	}
	return records
}

func sentListsMessagesAndGivesReceipts(l *live) {
	l.lanternet(0, "", "keygen", "me", "bob", "carl")
	l.listsSent("")
	l.lanternet(0, "one\ntwo\n", "send", "bob", "--lines")
	l.randomFile("file", 2*mail.MaxSingle)
	l.lanternet(0, "", "send", "carl", "--file", "file")
	l.owe("bob", "owed", "owed.json")
	all := l.listsSent("3:delivered 4:delivered 2:delivered 1:delivered")
	serial := func(i int) string { return fmt.Sprint(all[i].Serial) }
	l.listsSent("3:delivered 2:delivered", "--to", "bob", "--limit", "2", "--since", "1h", "--until", time.Now().Format(time.DateOnly))
	l.listsSent("1:delivered", "--before", serial(2))
	l.listsSent("", "--state", "pending,unknown")
	l.contains(l.word("sent"), "carl", `file "file"`, "yet to be written")
	for _, bad := range []string{"bob", "--since=soon", "--state=sent", "--limit=0", "--receipt=r.json", "--keep-size=5", "--to=nobody", "--state=", "--since="} {
		l.lanternet(2, "", "sent", bad)
	}

	l.writeFile("two", "two")
	for i, check := range map[int][]string{1: {"carl", "file"}, 2: {"bob", "two"}} {
		l.contains(l.word("sent", serial(i), "--receipt", "r.json"), "stamped")
		l.contains(l.word("verify", "r.json", "--to", check[0], "--payload", check[1]), "recorded by")
	}
	l.lanternet(0, "", "sent", serial(2), "--erase")
	l.lanternet(1, "", "sent", serial(2))
	l.listsSent("3:delivered", "--keep-for", "0")
	l.lanternet(0, "", "send", "bob", "next")
	l.listsSent("3:delivered")
	l.lanternet(0, "", "send", "--resume", "--receipt", "owed.json")
	l.listsSent("")
}

// One message has its receipt in its note, one is saved, and one was never saved.
func oldNotesBecomeRecords(l *live) {
	me, dir := l.name("me", "0"), l.stateOf("me", "send")
	bob, err := client.ParseIdentity(l.word("keygen", "bob"))
	l.check(err)
	l.lanternet(0, "", "send", "bob", "first", "--receipt", "kept.json")
	receipt, err := os.ReadFile(filepath.Join(l.dir, "kept.json"))
	l.check(err)
	c, err := client.Open(client.Config{Network: l.net.Network, Secret: me, Dir: dir, Hold: true})
	l.check(err)
	_, err = c.Send(l.ctx, bob, []byte("second"))
	l.check(err)
	l.check(c.Close())
	l.dropRecords(filepath.Join(dir, "client.db"))
	l.check(os.MkdirAll(filepath.Join(dir, "receipts"), 0o700))
	for i, text := range []string{"first", "second", "third"} {
		note := map[string]any{"File": filepath.Join(l.dir, text+".json"), "To": bob, "Number": i + 1, "Content": []byte(text)}
		if i == 0 {
			note["Dossier"] = json.RawMessage(receipt)
		}
		encoded, _ := json.Marshal(note)
		l.check(os.WriteFile(filepath.Join(dir, "receipts", fmt.Sprint(i, ".json")), encoded, 0o600))
	}
	l.listsSent("2:pending", "--to", "bob", "--state", "pending")
	l.listsSent("1:delivered", "--to", "bob", "--state", "delivered")
	for _, text := range []string{"second", "first"} {
		l.writeFile(text, text)
		l.lanternet(0, "", "send", "--resume", "--receipt", text+".json")
		l.lanternet(0, "", "verify", text+".json", "--to", "bob", "--payload", text)
	}
	l.lanternet(1, "", "send", "--resume", "--receipt", "third.json")
}

// dropRecords makes a client's file one of format 4.
func (l *live) dropRecords(path string) {
	db, err := boltfile.Open(path)
	l.check(err)
	l.check(db.Update(func(tx *boltfile.Tx) error {
		ledger, state := tx.Store(sentimport.Bucket), tx.Store([]byte("state"))
		var keys []string
		ledger.Scan(nil, []byte{0xff}, func(key, _ []byte) bool { keys = append(keys, string(key)); return true })
		for _, key := range keys {
			ledger.Delete([]byte(key))
		}
		owner, _ := state.Get([]byte("o"))
		owner[0] = 4
		state.Put([]byte("o"), owner)
		return nil
	}))
	l.check(db.Close())
}
