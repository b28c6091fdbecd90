package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var oddDeadlines = []string{
	"2099-01-08T17:00:00-24:00", "2099-01-08T17:00:00+24:60", "2099-01-08T17:00:00,123456789+23:60",
	"9999-12-31T23:59:59.9999Z", "9999-12-31T23:59:59-01:00", "1969-12-31T23:59:59-24:00", "0001-01-02T00:00:00+24:00",
}

// checkStorable has a record go through the journal, the log and an envelope's encoding.
func checkStorable(t *testing.T, j *journal, r *record) {
	var kept *record
	check(t, j.change(func(b books) (err error) {
		check(t, b.add(r, time.Now()))
		kept, err = b.read(r.Key)
		check(t, err)
		return errUnchanged
	}))
	digest := newDigest(kept.Envelope)
	digest.Write(kept.Content)
	if kept.Key != r.Key || kept.To != r.To || r.Body == "" && quorum.Hash(digest.Sum(nil)) != r.Digest {
		t.Errorf("%+v is read back as %+v", r, kept)
	}
	_, err := keylog.DecodePage((&keylog.Page{
		Contents: keylog.Contents{Entries: []keylog.Entry{{Key: scopeOf(bob) + r.Key}}},
	}).Encode())
	if kept.Envelope != nil {
		err = errors.Join(err, wire.Decode(wire.Encode(kept.Envelope), new(mail.Envelope)))
	}
	check(t, err)
}

func fuzzedJournal(f *testing.F) *journal {
	j, err := openJournal(f.TempDir(), nil)
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { j.close() })
	return j
}

func FuzzAPostThatIsTakenCanBeStored(f *testing.F) {
	for _, deadline := range oddDeadlines {
		f.Add("a", "deadline="+url.QueryEscape(deadline), "hello")
	}
	f.Add(strings.Repeat("/", 200), "name=%00%E2%80%A8&type=%22&confirm=T&answers="+strings.Repeat("f", 64), "\xff")
	j, large := fuzzedJournal(f), bodies(f.TempDir())
	f.Fuzz(func(t *testing.T, key, query, body string) {
		request := httptest.NewRequest(http.MethodPost, "/v1/messages", strings.NewReader(body))
		request.URL.RawQuery = "to=" + bob.String() + "&" + query
		request.Header.Set("Idempotency-Key", key)
		if r, err := readPost(httptest.NewRecorder(), request, large); err == nil {
			checkStorable(t, j, r)
		}
	})
}

func batchWith(fields string) ([]*record, error) {
	body := fmt.Sprintf(`[{"key": "a", "to": "%v", %s}]`, bob, fields)
	return readBatch(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/batches", strings.NewReader(body)), "")
}

func FuzzABatchThatIsTakenCanBeStored(f *testing.F) {
	for _, deadline := range oddDeadlines {
		f.Add(`"text": "", "deadline": "` + deadline + `"`)
	}
	f.Add(`"payload": "AP8=", "name": "\u0000\ud83d\ude00", "confirm": true`)
	f.Add(`"text": "\\\ud83d"`)
	j := fuzzedJournal(f)
	f.Fuzz(func(t *testing.T, fields string) {
		records, _ := batchWith(fields)
		spelt := strings.ToLower(fields)
		given := strings.Contains(spelt, "\uFFFD") || strings.Contains(spelt, "ufffd") || strings.Contains(spelt, "payload")
		for _, r := range records {
			checkStorable(t, j, r)
			if !given && strings.Contains(string(r.Content), "\uFFFD") {
				t.Errorf("the text becomes %q", r.Content)
			}
		}
	})
}

func TestABatchIsReadAsMeantOrRefused(t *testing.T) {
	for fields, want := range map[string]string{
		`"text": "\ud83d\uDE00"`: "😀", `"text": "\\ud83d"`: `\ud83d`, `"text": "\ufffd"`: "\uFFFD",
		`"text": "a\ud83db"`: "", `"text": "\uDE00"`: "", `"text": "\ud83d\ud83d\ude00"`: "", `"text": "a", "name": "\udfff"`: "",
		`"text": "a", "text": "b"`: "", `"text": "a", "TEXT": "b"`: "", `"text": "a", "\u006bey": "b"`: "",
	} {
		records, err := batchWith(fields)
		if want == "" && statusOf(err) != http.StatusBadRequest || want != "" && (err != nil || string(records[0].Content) != want) {
			t.Errorf("%s gives %v", fields, err)
		}
	}
}

// keyCalls are all calls about a key, with their statuses while it is pending.
var keyCalls = map[[2]string]int{
	{"GET", "?wait=0"}: 202, {"DELETE", ""}: 409, {"GET", "/receipt"}: 409, {"GET", "/reply"}: 409, {"GET", "/confirmation"}: 409,
}

func TestEveryKeyCanBeNamedInAPath(t *testing.T) {
	g := open(t, offline(t))
	for _, key := range []string{"/", "//", "/.", "/..", "/receipt", "+", "a/"} {
		g.sender.submit(posted(key, bob, nil))
		for call, want := range keyCalls {
			if got := g.call(call[0], "http://localhost/v1/messages/"+url.PathEscape(key)+call[1], ""); got.Code != want {
				t.Errorf("%s of the key %s gives %d", call, key, got.Code)
			}
		}
	}
	if got := g.call("DELETE", "http://localhost/v1/messages/", ""); got.Code != http.StatusNotFound {
		t.Errorf("a path with no key gives %d", got.Code)
	}
}

func TestNoPathNamesAnotherIdentitysKey(t *testing.T) {
	g, key := open(t, offline(t)), scopeOf(bob)+"a"
	g.hear(keylog.Contents{Entries: []keylog.Entry{{Key: key, Receipt: &keylog.Receipt{}}}})
	g.keys.stop(errors.New("no node answers")) // which spares a deletion the wait for one
	for call := range keyCalls {
		if got := g.call(call[0], "http://localhost/v1/messages/"+url.PathEscape(key)+call[1], ""); got.Code != http.StatusNotFound {
			t.Errorf("%s gives %d", call, got.Code)
		}
	}
}
