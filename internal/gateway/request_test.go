package gateway

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/client"
)

func compressed[W io.WriteCloser](newWriter func(io.Writer) W, text string) string {
	var out bytes.Buffer
	w := newWriter(&out)
	io.WriteString(w, text)
	w.Close()
	return out.String()
}

func posted(key string, to client.Identity, content []byte) *record {
	r := &record{Key: key, To: to, State: pending}
	bodies("").fill(r, bytes.NewReader(content))
	return r
}

func TestNoPartOfARequestIsIgnored(t *testing.T) {
	g := open(t, offline(t))
	send, zipped := "/v1/messages?wait=0&to="+bob.String(), compressed(gzip.NewWriter, "hello")
	encoded := func(as string) []string { return []string{"Content-Encoding", as} }
	bomb := compressed(gzip.NewWriter, strings.Repeat("x", 16<<20))
	endless := strings.Repeat(compressed(gzip.NewWriter, ""), 20000)
	for _, c := range []struct {
		method, target, body string
		headers              []string
		status               int
		cause                string
	}{
		{"POST", send + "&to=" + g.Identity().String(), "", nil, 400, "parameter to is given more than once"},
		{"POST", send + "," + g.Identity().String(), "", nil, 400, "to: "},
		{"POST", send + "&wait=1", "", nil, 400, "parameter wait is given more than once"},
		{"POST", send + "&ttl=60", "", nil, 400, `no parameter \"ttl\": it takes to, wait, type`},
		{"POST", send + "&answers=17", "", nil, 400, "not the ID of a message"},
		{"POST", send + "&deadline=5m", "", nil, 400, "not a time"},
		{"POST", send + "&deadline=2030-01-01T00:00:00+00:00", "", nil, 400, "write + as %2B"},
		{"POST", send + "&confirm=", "", nil, 400, "neither true nor false"},
		{"POST", send + "&name=%ff", "", nil, 400, "bytes of UTF-8"},
		{"POST", send + "&ttl=%zz", "", nil, 400, "query is malformed"},
		{"POST", send + "&a=1;b=2", "", nil, 400, "query is malformed"},
		{"POST", "/v1/messages?wait=&to=" + bob.String(), "", nil, 400, "whole number of seconds"},
		{"POST", "/v1/messages", "to=" + bob.String(), nil, 400, "recipient in the URL"},
		{"POST", send, "", []string{"Idempotency-Key", "b"}, 400, "Idempotency-Key is given more than once"},
		{"POST", send, "", []string{"Content-Type", "Multipart/form-data; boundary=x"}, 415, "multipart"},
		{"POST", send, "hello", []string{"Content-Range", "bytes 0-4/10"}, 400, "Content-Range"},
		{"POST", send, "hello", encoded("br"), 415, `\"br\"`},
		{"POST", send, zipped, append(encoded("gzip"), encoded("gzip")...), 415, "gzip, gzip"},
		{"POST", send, "hello", encoded("gzip"), 400, "not whole gzip"},
		{"POST", send, zipped[:len(zipped)-1], encoded("gzip"), 400, "not whole gzip"},
		{"POST", send, zipped + "and more", encoded("gzip"), 400, "not whole gzip"},
		{"POST", send, compressed(zlib.NewWriter, "a") + "b", encoded("deflate"), 400, "more follows"},
		{"POST", send, bomb, encoded("gzip"), 413, "at most 65484"},
		{"POST", send, endless, encoded("gzip"), 413, "at most 65484"},
		{"GET", "/v1/mail?from=" + bob.String(), "", nil, 400, "it takes none"},
		{"GET", "/v1/messages/a?timeout=1", "", nil, 400, "it takes wait"},
		{"PUT", "/v1/senders/" + bob.String() + "/block", `{"for": "1h"}`, nil, 400, "takes no body"},
		{"DELETE", "/v1/mail/1,2", "", nil, 400, "ID of one message"},
	} {
		headers := append([]string{"Idempotency-Key", "a"}, c.headers...)
		got := g.call(c.method, "http://localhost"+c.target, c.body, headers...)
		if got.Code != c.status || !strings.Contains(got.Body.String(), c.cause) {
			t.Errorf("%s %q gives %d %s, want %d %s", c.target, c.headers, got.Code, got.Body, c.status, c.cause)
		}
	}
	if got := g.call("GET", "http://localhost/v1/messages/a?wait=0", ""); got.Code != http.StatusNotFound {
		t.Errorf("one of them made a message: %s", got.Body)
	}
}

func TestAMediaTypeKeepsItsPlus(t *testing.T) {
	for given, want := range map[string]string{
		"image/svg+xml": "image/svg+xml", "image/svg%2Bxml": "image/svg+xml", "purchase+order": "purchase order",
		"application/ld+json%3B+charset%3Dutf-8": "application/ld+json; charset=utf-8",
	} {
		query, _ := url.ParseQuery("type=" + given)
		if e, err := readEnvelope(query); err != nil || e.Type != want {
			t.Errorf("type=%s gives %v, %v", given, e, err)
		}
	}
}

// A post of the same key with other content would get 422.
func TestAnEncodedBodyIsTheSameMessage(t *testing.T) {
	g := open(t, offline(t))
	for i, text := range []string{"", "a=b&c=%20", strings.Repeat("x", client.MaxPlaintext)} {
		for _, c := range [][2]string{
			{"identity", text},
			{"GZIP", compressed(gzip.NewWriter, text)}, {"deflate", compressed(zlib.NewWriter, text)},
		} {
			got := g.call("POST", fmt.Sprintf("http://localhost/v1/messages?wait=0&to=%v&to=%[1]v", bob), c[1],
				"Idempotency-Key", fmt.Sprint(i), "Content-Encoding", c[0],
				"Content-Type", "application/x-www-form-urlencoded")
			if got.Code != http.StatusAccepted {
				t.Errorf("%d bytes as %s give %d: %s", len(text), c[0], got.Code, got.Body)
			}
		}
	}
}
