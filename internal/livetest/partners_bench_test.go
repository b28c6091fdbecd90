package livetest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/quorum"
)

// BenchmarkRecipients times one message to many new recipients, until all have receipts. A command's time includes
// its start, and that of the gateway does not.
func BenchmarkRecipients(b *testing.B) {
	newUser, file := startUsers(b), filepath.Join(b.TempDir(), "file")
	newUser(b).check(os.WriteFile(file, make([]byte, 100_000), 0o600))
	ways := []struct {
		name    string
		prepare func(*user, []string) (send func())
	}{
		{"Go", (*user).goToMany}, {"Gateway", (*user).gatewayToMany},
		{"TypeScript", func(u *user, to []string) func() {
			return func() { _, next := u.typeScript("many", strings.Join(to, ",")); next() }
		}},
		{"Commands", func(u *user, to []string) func() { return u.commandToMany(to, smallText) }},
		{"Receipts", func(u *user, to []string) func() { return u.commandToMany(to, smallText, "--receipts", u.dir) }},
		{"File", func(u *user, to []string) func() { return u.commandToMany(to, "--file", file) }},
	}
	for _, count := range []int{2, 200, 1000} {
		for _, way := range ways {
			b.Run(fmt.Sprint(count, "/", way.name), func(b *testing.B) {
				to := make([]string, count)
				for i := range to {
					to[i] = client.IdentityOf(quorum.GenerateSecret()).String()
				}
				send, began := way.prepare(newUser(b), to), time.Now()
				send()
				b.ReportMetric(time.Since(began).Seconds(), "s-send")
			})
		}
	}
}

func (u *user) goToMany(to []string) func() {
	return func() {
		c := u.open()
		var sendings []*client.Sending
		for _, text := range to {
			id, _ := client.ParseIdentity(text)
			sending, err := c.Queue(u.Context(), id, []byte(smallText))
			u.check(err)
			sendings = append(sendings, sending)
		}
		for _, sending := range sendings {
			_, err := sending.Delivered(u.Context())
			u.check(err)
		}
	}
}

func (u *user) commandToMany(to []string, args ...string) func() {
	return func() {
		_, next := u.lanternet(append([]string{"send", "--to", strings.Join(to, ",")}, args...)...)
		for range to {
			if line := next(); !bytes.Contains(line, []byte(`"delivered"`)) || bytes.Contains(line, []byte(`"error"`)) {
				u.Fatalf("%s", line)
			}
		}
	}
}

func (u *user) gatewayToMany(to []string) func() {
	call := u.gateway()
	call("POST", fmt.Sprint("/v1/messages?to=", u.identity()), nil) // a new gateway first finds its log
	var batch []map[string]string
	for i, id := range to {
		batch = append(batch, map[string]string{"key": fmt.Sprint("n-", i), "to": id, "text": smallText})
	}
	body, _ := json.Marshal(batch)
	return func() {
		answer, err := io.ReadAll(call("POST", "/v1/batches?wait=300", bytes.NewReader(body)))
		if u.check(err); bytes.Count(answer, []byte(`"delivered"`)) != len(to) {
			u.Fatalf("%.300s", answer)
		}
	}
}
