package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// listed returns "NUMBER:STATE" for the records of a page, and the records.
func (w *world) listed(c *client.Client, q client.Query) (string, []client.Record) {
	w.Helper()
	page, err := c.Records.List(q)
	w.check(err)
	var words []string
	for _, r := range page.Records {
		words = append(words, fmt.Sprint(r.Number, ":", r.State))
	}
	return strings.Join(words, " "), page.Records
}

func (w *world) lists(c *client.Client, want string) []client.Record {
	w.Helper()
	got, records := w.listed(c, client.Query{})
	if got != want {
		w.Fatalf("the records are %q, want %q", got, want)
	}
	return records
}

func (w *world) silenceSends(silent bool) {
	members := w.members(alice())
	w.do(func() {
		for _, n := range members {
			if n.conduct = nil; silent {
				n.conduct = answering[call.Send](nil)
			}
		}
	})
}

func TestRecords(t *testing.T) {
	for name, test := range map[string]func(*world, client.Config, client.Identity){
		"GiveReceiptsDaysLater":         recordsGiveReceiptsDaysLater,
		"GiveARestoredMessagesReceipt":  recordGivesARestoredMessagesReceipt,
		"KeepToTheirRetention":          recordsKeepToTheirRetention,
		"AreOnlyPendingWithoutAStore":   recordsAreOnlyPendingWithoutAStore,
		"WithdrawOnlyWhatNoNodeHasSeen": recordsWithdrawOnlyWhatNoNodeHasSeen,
		"AreStampedAtTheNextStart":      recordIsStampedAtTheNextStart,
		"OutlastAWrongClock":            recordsOutlastAWrongClock,
		"KeepAConfirmation":             recordKeepsAConfirmation,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) { test(w, client.Config{Secret: alice(), Dir: w.TempDir()}, client.IdentityOf(bob())) })
		})
	}
}

// Nobody asks for a stamp, and no key outlives the pause.
func recordsGiveReceiptsDaysLater(w *world, config client.Config, to client.Identity) {
	c, contents := w.open(config), [][]byte{[]byte("a secret text"), bytes.Repeat([]byte("file"), mail.PartSize)}
	w.send(c, string(contents[0]))
	file, err := c.Post(w.Context(), to, mail.Envelope{Name: "f"}, bytes.NewReader(contents[1]))
	w.check(err)
	delivery, err := file.Delivered(w.within(time.Minute))
	w.check(err)
	id, sent := delivery.ID(), time.Now()
	time.Sleep(10 * time.Minute)
	w.check(c.Close())
	if state, _ := os.ReadFile(filepath.Join(config.Dir, "client.db")); bytes.Contains(state, contents[0]) {
		w.Error("the directory has the content")
	}
	time.Sleep(5 * 24 * time.Hour)
	w.grow(func(b *chaintest.Builder) { b.RenewAll() })
	page, err := client.ListRecords(config.Dir, client.Query{To: to, Limit: 1})
	if w.check(err); len(page.Records) != 1 || page.Records[0].ID != id || page.Records[0].Envelope.Name != "f" || page.Next == 0 {
		w.Fatalf("the first page is %+v", page)
	}
	c = w.open(config)
	for i, r := range w.lists(c, fmt.Sprint(file.Number, ":delivered 1:delivered")) {
		d, err := c.Records.Receipt(w.within(time.Minute), r.Serial)
		w.check(err)
		w.check(d.Shows(w.chain.Network, to, contents[1-i]))
		if at := w.finding(d, w.chain.Network).Recorded; !r.Stamped || at.IsZero() || at.After(sent.Add(time.Hour)) {
			w.Errorf("the receipt of %+v is dated %v", r, at)
		}
	}
}

// The client is killed while the message is on its way, and has none of its content afterwards.
func recordGivesARestoredMessagesReceipt(w *world, config client.Config, to client.Identity) {
	w.silenceSends(true)
	c := w.open(config)
	w.send(c, "hello")
	config.Dir = w.copyOf(config.Dir)
	w.check(c.Close())
	c = w.open(config)
	r := w.lists(c, "1:pending")[0]
	if _, err := c.Records.Receipt(w.Context(), r.Serial); !errors.Is(err, client.ErrNoReceipt) {
		w.Errorf("its receipt gives %v", err)
	}
	if err := c.Records.Erase(r.Serial); !errors.Is(err, client.ErrStillPending) {
		w.Errorf("its erasure gives %v", err)
	}
	w.silenceSends(false)
	w.delivered(c.Pending()[0], 5*time.Minute)
	d, err := c.Records.Receipt(w.within(time.Minute), r.Serial)
	w.check(err)
	w.check(d.Shows(w.chain.Network, to, []byte("hello")))
	w.check(c.Records.Erase(r.Serial))
	if _, err := c.Records.Get(r.Serial); !errors.Is(err, client.ErrNoRecord) {
		w.Errorf("after its erasure it gives %v", err)
	}
}

func recordsKeepToTheirRetention(w *world, config client.Config, to client.Identity) {
	config.Keep.For = time.Hour
	c := w.open(config)
	w.send(c, "plain")
	owed, err := c.Records.Queue(w.Context(), "owed", to, nil)
	w.check(err)
	w.delivered(owed, time.Minute)
	config.Keep = client.Keep{} // the directory remembers it
	c = w.reopen(c, config)
	time.Sleep(30 * time.Minute)
	w.check(c.Records.Erase(w.sendAndList(c)[0].Serial)) // a receipt bears the clock out
	time.Sleep(29 * time.Minute)
	w.lists(c, "2:delivered 1:delivered")
	time.Sleep(2 * time.Minute)
	w.check(c.Records.SetKey(w.lists(c, "2:delivered")[0].Serial, ""))
	w.lists(c, "")
}

// sendAndList has a message delivered, and returns the records.
func (w *world) sendAndList(c *client.Client) []client.Record {
	w.delivered(w.send(c, "hello"), time.Minute)
	_, records := w.listed(c, client.Query{})
	return records
}

// To the client the network's keys look long retired, as they do under a clock that is 40 days ahead.
func recordsOutlastAWrongClock(w *world, config client.Config, _ client.Identity) {
	c := w.open(config)
	w.sendAndList(c)
	w.check(c.Close())
	time.Sleep(40 * 24 * time.Hour)
	c = w.open(config)
	second := w.send(c, "second")
	time.Sleep(time.Minute)
	w.lists(c, "2:pending 1:delivered")
	w.grow(func(b *chaintest.Builder) { b.RenewAll() })
	w.delivered(second, 10*time.Minute)
	w.lists(c, "2:delivered")
}

func recordsAreOnlyPendingWithoutAStore(w *world, config client.Config, to client.Identity) {
	config.Dir = ""
	c := w.open(config)
	first := w.send(c, "first")
	w.send(c, "second")
	records := w.lists(c, "2:pending 1:pending")
	if withdrawn, err := c.Records.Withdraw(records[0].Serial); err != nil || len(withdrawn) != 1 || records[0].To != to {
		w.Errorf("%d are withdrawn: %v", len(withdrawn), err)
	}
	w.delivered(first, time.Minute)
	w.lists(c, "")
}

// The members take the first message and say nothing, so the stream shows them no more than a window.
func recordsWithdrawOnlyWhatNoNodeHasSeen(w *world, config client.Config, to client.Identity) {
	w.silenceSends(true)
	c := w.open(config)
	for i := range mail.Window + 3 {
		_, err := c.Queue(w.Context(), to, fmt.Append(nil, i))
		w.check(err)
	}
	time.Sleep(time.Minute)
	_, records := w.listed(c, client.Query{Limit: client.MaxPage})
	_, oldest := w.listed(c, client.Query{Until: records[0].Time.Add(time.Microsecond), Before: records[0].Serial - mail.Window - 1})
	if _, err := c.Records.Withdraw(oldest[0].Serial); !errors.Is(err, client.ErrSeen) {
		w.Errorf("message %d, which nodes have, gives %v", oldest[0].Number, err)
	}
	if withdrawn, err := c.Records.Withdraw(records[1].Serial); err != nil || len(withdrawn) != 2 {
		w.Fatalf("%d are withdrawn: %v", len(withdrawn), err)
	}
	c = w.reopen(c, config)
	if _, err := c.Records.Withdraw(records[2].Serial); !errors.Is(err, client.ErrSeen) {
		w.Errorf("a restored message gives %v", err)
	}
	w.silenceSends(false)
	w.delivered(w.send(c, "last"), 10*time.Minute)
	if got, _ := w.listed(c, client.Query{Limit: 3}); got != fmt.Sprint(mail.Window+2, ":delivered 0:withdrawn 0:withdrawn") {
		w.Errorf("the newest records are %s", got)
	}
	var texts []string
	for letter, err := range w.open(client.Config{Secret: bob()}).Drain(w.within(10 * time.Minute)) {
		w.check(err)
		texts = append(texts, string(letter.Payload))
	}
	if len(texts) != mail.Window+2 || texts[mail.Window+1] != "last" {
		w.Errorf("%d messages have arrived", len(texts))
	}
}

func recordKeepsAConfirmation(w *world, config client.Config, to client.Identity) {
	c := w.open(config)
	sending, err := c.Post(w.Context(), to, mail.Envelope{Confirm: true}, strings.NewReader("sign"))
	w.check(err)
	id := w.delivered(sending, time.Minute).Receipt.Message.Hash
	_, err = w.open(client.Config{Secret: bob()}).ConfirmID(w.Context(), c.Identity(), id)
	w.check(err)
	_, err = c.AwaitConfirmation(w.within(time.Minute), to, id)
	w.check(err)
	c = w.reopen(c, config)
	r := w.lists(c, "1:delivered")[0]
	d, err := c.Records.Receipt(w.within(time.Minute), r.Serial)
	if w.check(err); r.Confirmed.IsZero() || d.Confirmation == nil {
		w.Errorf("the record is %+v", r)
	}
	w.finding(d, w.chain.Network)
}

// The second client starts while the first receipt's key lives, and the third once that of the second has expired.
func recordIsStampedAtTheNextStart(w *world, config client.Config, to client.Identity) {
	for i, pause := range []time.Duration{time.Hour, 24 * time.Hour} {
		c := w.open(config)
		w.delivered(w.send(c, "hello"), time.Minute)
		w.check(c.Records.AwaitStamps(w.within(time.Minute)))
		if _, records := w.listed(c, client.Query{To: to}); records[0].Stamped {
			w.Error("a brief run has waited for the anchors")
		}
		w.check(c.Close())
		time.Sleep(pause)
		w.grow(func(b *chaintest.Builder) { b.RenewAll() })
		c = w.open(config)
		w.check(c.Records.AwaitStamps(w.within(10 * time.Minute)))
		if _, records := w.listed(c, client.Query{To: to}); !records[0].Stamped {
			w.Errorf("receipt %d has no stamp", i+1)
		}
		w.check(c.Close())
	}
}
