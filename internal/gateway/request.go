package gateway

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"compress/zlib"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternet/lanternet/client"
)

// No part of a request is ignored if its caller may rely on it: it has its effect, or the request is refused.

const (
	// defaultWait is the time within which the network promises a receipt.
	defaultWait = 30 * time.Second
	maxWait     = time.Hour
	// maxEncoded bounds a compressed body, which can be of any length and still hold nothing.
	maxEncoded = 2 * client.MaxPlaintext
)

var validKey = regexp.MustCompile(`^\w[\w.:-]{0,199}$`)

// singleHeaders are those that the gateway reads, and that are no lists.
var singleHeaders = []string{"Authorization", "Content-Type", "Idempotency-Key"}

func badRequest(format string, args ...any) error {
	return problem{fmt.Errorf(format, args...), http.StatusBadRequest}
}

// checkRequest refuses a request with more than its call takes. After it, each parameter and header has one value.
func checkRequest(r *http.Request, parameters []string) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return badRequest("the URL's query is malformed: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if !slices.Contains(parameters, name) {
			taken := cmp.Or(strings.Join(parameters, " and "), "none")
			return badRequest("this call has no parameter %q: it takes %s", name, taken)
		}
		if differ(query[name]) {
			return badRequest("the parameter %s is given more than once, and takes one value", name)
		}
	}
	for _, name := range singleHeaders {
		if differ(r.Header.Values(name)) {
			return badRequest("the header %s is given more than once, and takes one value", name)
		}
	}
	if r.Method == http.MethodPost {
		return nil
	}
	if n, _ := io.ReadFull(r.Body, make([]byte, 1)); n > 0 {
		return badRequest("this call takes no body")
	}
	return nil
}

func differ(values []string) bool {
	return slices.ContainsFunc(values, func(value string) bool { return value != values[0] })
}

// waiting returns a context that ends when the caller wants an answer.
func waiting(r *http.Request) (context.Context, context.CancelFunc, error) {
	wait := defaultWait
	if query := r.URL.Query(); query.Has("wait") {
		seconds, err := strconv.ParseUint(query.Get("wait"), 10, 32)
		if err != nil {
			return nil, nil, badRequest("wait is %q, and not a whole number of seconds", query.Get("wait"))
		}
		wait = min(time.Duration(seconds)*time.Second, maxWait)
	}
	ctx, cancel := context.WithTimeoutCause(r.Context(), wait, errNoReceiptYet)
	return ctx, cancel, nil
}

// readPost returns the key, the recipient and the content of a POST.
func readPost(w http.ResponseWriter, r *http.Request) (key string, to client.Identity, content []byte, err error) {
	key = strings.Trim(r.Header.Get("Idempotency-Key"), `"`)
	if !validKey.MatchString(key) {
		const rule = "of up to 200 letters, digits and _ . : - that starts with a letter or digit"
		return key, to, nil, badRequest("give an Idempotency-Key %s", rule)
	}
	if !r.URL.Query().Has("to") {
		return key, to, nil, badRequest("give the recipient in the URL, as in /v1/messages?to=IDENTITY")
	}
	if to, err = client.ParseIdentity(r.URL.Query().Get("to")); err != nil {
		return key, to, nil, badRequest("to: %w", err)
	}
	content, err = readContent(w, r)
	return key, to, content, err
}

// readContent returns a body without its Content-Encoding. The recipient gets no headers, so a body that means
// nothing without its headers is refused.
func readContent(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	if strings.HasPrefix(strings.ToLower(r.Header.Get("Content-Type")), "multipart/") {
		const advice = "post the content itself as the body, as with curl --data-binary @FILE"
		return nil, problem{errors.New("the body is multipart: " + advice), http.StatusUnsupportedMediaType}
	}
	if r.Header.Get("Content-Range") != "" {
		return nil, badRequest("a message cannot be posted in parts, so it takes no Content-Range")
	}
	encoded := bufio.NewReader(http.MaxBytesReader(w, r.Body, int64(maxEncoded)))
	var body io.Reader = encoded
	var err error
	encoding := strings.ToLower(strings.Join(r.Header.Values("Content-Encoding"), ", "))
	switch encoding {
	case "", "identity":
	case "gzip", "x-gzip":
		body, err = gzip.NewReader(encoded)
	case "deflate":
		body, err = zlib.NewReader(encoded)
	default:
		w.Header().Set("Accept-Encoding", "gzip, deflate")
		err = fmt.Errorf("the Content-Encoding is %q, and the gateway takes gzip, deflate or none", encoding)
		return nil, problem{err, http.StatusUnsupportedMediaType}
	}
	var content []byte
	if err == nil {
		content, err = io.ReadAll(io.LimitReader(body, int64(client.MaxPlaintext)+1))
	}
	if rest, _ := encoded.Peek(1); err == nil && len(rest) > 0 {
		err = errors.New("more follows its end")
	}
	switch {
	case len(content) > client.MaxPlaintext || errors.As(err, new(*http.MaxBytesError)):
		err = fmt.Errorf("a message has at most %d bytes, without its Content-Encoding", client.MaxPlaintext)
		return nil, problem{err, http.StatusRequestEntityTooLarge}
	case err != nil && encoding != "":
		return nil, badRequest("the body is not whole %s, as its Content-Encoding says: %w", encoding, err)
	case err != nil:
		return nil, badRequest("the body is not whole: %w", err)
	}
	return content, nil
}
