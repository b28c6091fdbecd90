package gateway

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/patience"
)

const (
	// webhookTime is how long a webhook has to take more of a call, and then to answer.
	webhookTime = 30 * time.Second
	// Up to maxBuffered of what a connection has taken may wait unread at the webhook, which gets byteTime for each byte.
	// The gateway's own socket would hide megabytes more, so it takes only maxUnsent beyond what is on its way.
	maxBuffered, maxUnsent = 1 << 20, 64 << 10
	byteTime               = time.Second / 16_000
	// A call that times out keeps an HTTP/2 connection, so only a ping shows that one has died.
	pingAfter, pingTime = 10 * time.Second, 15 * time.Second
	// probeTime is how long a host that has left a call unanswered has to take a new connection.
	probeTime = 5 * time.Second
)

// WebhookSecret signs a webhook's calls, as Standard Webhooks describes.
type WebhookSecret []byte

// ParseWebhookSecret reads a secret in base64, with or without "whsec_" before it.
func ParseWebhookSecret(text string) (WebhookSecret, error) {
	secret, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(strings.TrimPrefix(text, "whsec_"), "="))
	if err != nil || len(secret) < 24 || len(secret) > 64 {
		return nil, errors.New("a webhook's secret is whsec_ and then 24 to 64 bytes in base64")
	}
	return secret, nil
}

func (s WebhookSecret) sign(id, timestamp string, body io.Reader) (string, error) {
	mac := hmac.New(sha256.New, s)
	fmt.Fprintf(mac, "%s.%s.", id, timestamp)
	_, err := io.Copy(mac, body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil)), err
}

// webhook posts letters to the program, from any number of goroutines.
type webhook struct {
	url    string
	secret WebhookSecret
	dial   func(ctx context.Context, network, address string) (net.Conn, error)
	web    http.Client
	rest   rest
}

func newWebhook(config *Config) *webhook {
	dial := (&net.Dialer{Control: limitUnsent}).DialContext
	return &webhook{url: config.Webhook, secret: config.WebhookSecret, dial: dial, web: http.Client{
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: config.Workers, IdleConnTimeout: webhookTime,
			DialContext: dial, ForceAttemptHTTP2: true,
			HTTP2: &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTime},
		},
		// A redirect would turn the POST into a GET, whose success would lose the letter.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// call returns nil if the webhook has taken a job. A webhook that is down or busy costs the job no attempt.
func (h *webhook) call(ctx context.Context, job *client.Job) error {
	if err := h.rest.await(ctx); err != nil {
		return err
	}
	calling, cancel := patience.WithTimeout(ctx, webhookTime)
	defer cancel()
	var used atomic.Pointer[httptrace.GotConnInfo] // nil while the call has no connection
	calling = httptrace.WithClientTrace(calling, &httptrace.ClientTrace{
		GetConn: func(string) { used.Store(nil) },
		GotConn: func(info httptrace.GotConnInfo) { used.Store(&info) },
	})
	request, err := h.request(calling, job, time.Now())
	if err != nil {
		return err
	}
	response, err := h.web.Do(request)
	if err != nil && h.wasDown(ctx, used.Load()) {
		return fmt.Errorf("%w; %w", err, client.ErrNotAttempted)
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4096) // so that the connection can be used again
	if until, asked := retryAfter(response, time.Now()); asked {
		h.rest.extend(until)
		const text = "it answered %s, and is left alone until %s; %w"
		return fmt.Errorf(text, response.Status, until.Format(time.RFC3339), client.ErrNotAttempted)
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("it answered %s", response.Status)
	}
	return nil
}

// wasDown reports whether a call that got no answer is the fault of the webhook's host, and not of the job. A host that
// is switched off leaves its connections open, so only a new connection tells it from a webhook that hangs on a job.
func (h *webhook) wasDown(ctx context.Context, used *httptrace.GotConnInfo) bool {
	if used == nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, probeTime)
	defer cancel()
	conn, err := h.dial(ctx, "tcp", used.Conn.RemoteAddr().String())
	if err == nil {
		_ = conn.Close() // nothing was written
	}
	silence, ok := errors.AsType[net.Error](err) // after a refusal, the job may have crashed the webhook
	return ok && silence.Timeout() || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
}

// upload is the body of a call, and puts its timeout off when the connection takes more of it.
type upload struct {
	io.Reader
	ctx   context.Context
	taken int
}

func (u *upload) Read(p []byte) (int, error) {
	n, err := u.Reader.Read(p)
	u.taken += n
	patience.Renew(u.ctx, time.Duration(min(u.taken, maxBuffered))*byteTime)
	return n, err
}

func (h *webhook) request(ctx context.Context, job *client.Job, now time.Time) (*http.Request, error) {
	body, size, err := encodeJob(job, now)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, h.url, &upload{Reader: body, ctx: ctx})
	if err != nil {
		return nil, err
	}
	id, timestamp := job.ID().String(), strconv.FormatInt(now.Unix(), 10)
	request.ContentLength = size
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Idempotency-Key", id)
	request.Header.Set("Webhook-Id", id)
	request.Header.Set("Webhook-Timestamp", timestamp)
	if h.secret == nil {
		return request, nil
	}
	signed, _, err := encodeJob(job, now) // a file is read twice, and is never whole in memory
	if err != nil {
		return nil, err
	}
	signature, err := h.secret.sign(id, timestamp, signed)
	request.Header.Set("Webhook-Signature", signature)
	return request, err
}
