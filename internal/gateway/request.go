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
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// No part of a request is ignored if its caller may rely on it: it has its effect, or the request is refused.

const (
	// defaultWait is the time within which the network promises a receipt.
	defaultWait = 30 * time.Second
	maxWait     = time.Hour
)

const keyRule = "of up to 200 letters, digits and _ - + / . : = that starts with none of the last three"

var validKey = regexp.MustCompile(`^[\w+/-][\w.:+/=-]{0,199}$`)

// singleHeaders are those that the gateway reads, and that are no lists.
var singleHeaders = []string{"Authorization", "Content-Type", "Idempotency-Key"}

func badRequest(format string, args ...any) error {
	return problem{fmt.Errorf(format, args...), http.StatusBadRequest}
}

// checkRequest refuses a request with more than its call takes. After it, each parameter and header has one value.
func checkRequest(r *http.Request, parameters []string) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return badRequest("the URL's query is malformed: %w; in a value, write %% as %%25 and ; as %%3B", err)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if !slices.Contains(parameters, name) {
			taken := cmp.Or(strings.Join(parameters, ", "), "none")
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
	aboutJobs := strings.HasPrefix(r.URL.Path, "/v1/leases") || strings.HasPrefix(r.URL.Path, "/v1/dead")
	if r.Method == http.MethodPost && !aboutJobs {
		return nil
	}
	if n, _ := io.ReadFull(r.Body, make([]byte, 1)); n > 0 {
		return badRequest("this call takes no body")
	}
	return nil
}

// keyIn returns the key in the path /v1/messages/KEY. A text that no post could give may be another identity's key.
func keyIn(r *http.Request) (string, error) {
	key, err := url.PathUnescape(strings.Split(r.URL.EscapedPath(), "/")[3])
	if err != nil || !validKey.MatchString(key) {
		return "", errNoSuchKey
	}
	return key, nil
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

// numberIn returns a parameter that is a whole number within bounds.
func numberIn(r *http.Request, name string, usual, least, most int) (int, error) {
	query := r.URL.Query()
	if !query.Has(name) {
		return usual, nil
	}
	number, err := strconv.Atoi(query.Get(name))
	if err != nil || number < least || number > most {
		return 0, badRequest("%s is %q, and not a whole number from %d to %d", name, query.Get(name), least, most)
	}
	return number, nil
}

// readPost returns the record that a POST asks for. After an error too, that may have a body to drop.
func readPost(w http.ResponseWriter, r *http.Request, large bodies) (posted *record, err error) {
	posted = &record{Key: strings.Trim(r.Header.Get("Idempotency-Key"), `"`), State: pending}
	if !validKey.MatchString(posted.Key) {
		return posted, badRequest("give an Idempotency-Key %s", keyRule)
	}
	if !r.URL.Query().Has("to") {
		return posted, badRequest("give the recipient in the URL, as in /v1/messages?to=IDENTITY")
	}
	if posted.To, err = client.ParseIdentity(r.URL.Query().Get("to")); err != nil {
		return posted, badRequest("to: %w", err)
	}
	if posted.Envelope, err = readEnvelope(r.URL.Query()); err != nil {
		return posted, err
	}
	if given := r.URL.Query().Get("type"); posted.Envelope != nil && posted.Envelope.Type != given {
		posted.Spaced = &spaced{Type: given}
	}
	return posted, readContent(w, r, posted, large)
}

// readContent gives a record a body without its Content-Encoding. The recipient gets no headers, so a body that means
// nothing without its headers is refused.
func readContent(w http.ResponseWriter, r *http.Request, posted *record, large bodies) error {
	if strings.HasPrefix(strings.ToLower(r.Header.Get("Content-Type")), "multipart/") {
		const advice = "post the content itself as the body, as with curl --data-binary @FILE"
		return problem{errors.New("the body is multipart: " + advice), http.StatusUnsupportedMediaType}
	}
	if r.Header.Get("Content-Range") != "" {
		return badRequest("a message cannot be posted in parts, so it takes no Content-Range")
	}
	limit := int64(client.MaxPlaintext)
	if posted.Envelope != nil {
		limit = mail.MaxFile
	}
	const limits = "a message has at most %d bytes, without its Content-Encoding, or %d if it has a name or a type"
	tooLarge := problem{fmt.Errorf(limits, client.MaxPlaintext, mail.MaxFile), http.StatusRequestEntityTooLarge}
	if r.ContentLength > mail.MaxFile && r.Header.Get("Content-Encoding") == "" {
		return tooLarge
	}
	// A compressed body is bounded too, since it can be of any length and still hold nothing.
	encoded := bufio.NewReader(http.MaxBytesReader(w, r.Body, 2*limit))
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
		return problem{err, http.StatusUnsupportedMediaType}
	}
	var size int64
	if err == nil {
		size, err = large.fill(posted, io.LimitReader(body, limit+1))
	}
	if rest, _ := encoded.Peek(1); err == nil && len(rest) > 0 {
		err = errors.New("more follows its end")
	}
	switch {
	case size > limit || errors.As(err, new(*http.MaxBytesError)):
		return tooLarge
	case errors.As(err, new(*fs.PathError)):
		return fmt.Errorf("the gateway cannot save the body, and has sent nothing: %w", err)
	case err != nil && encoding != "":
		return badRequest("the body is not whole %s, as its Content-Encoding says: %w", encoding, err)
	case err != nil:
		return badRequest("the body is not whole: %w", err)
	}
	return nil
}
