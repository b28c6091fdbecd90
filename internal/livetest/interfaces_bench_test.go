package livetest

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var (
	manyMessages = flag.Int("messages", 100_000, "how many small messages BenchmarkInterfaces sends")
	revocable    = flag.Bool("revocable", false, "make each user of the benchmarks a device with a key of its own")
)

var smallText = strings.Repeat("x", 100)

// user is a new identity that has its state on disk, and uses one interface.
type user struct {
	*testing.B
	net      *localnet.Net
	bin, dir string
	secret   *quorum.Secret
	grant    mail.Grant
}

func (u *user) identity() client.Identity { return client.Identity(u.grant.For(u.secret.Public())) }

// join makes the user's key that of a new identity's device.
func (u *user) join() {
	owner, err := client.Open(client.Config{Network: u.net.Network})
	u.check(err)
	defer owner.Close()
	u.grant, err = client.DeviceKeysOf(owner).Grant(u.Context(), u.identity(), "")
	u.check(err)
	_, next := u.lanternet("devices", "--join", u.grantText())
	next()
}

func (u *user) grantText() string {
	text, err := u.grant.MarshalText()
	u.check(err)
	return string(text)
}

// load is so many small messages, or else a file.
type load struct {
	count int
	file  string
}

// A sender returns a function that ends once a load has all its receipts. A reader returns one that waits for the
// next of so many letters. Both have started up by then, except a command, which does not say when it has.
var interfaces = []struct {
	name   string
	sender func(*user, client.Identity) func(load)
	reader func(*user, int) func()
}{
	{"Go", (*user).goSender, (*user).goReader},
	{"Commands", (*user).commandSender, (*user).commandReader},
	{"Gateway", (*user).gatewaySender, (*user).gatewayReader},
	{"TypeScript", (*user).typeScriptSender, (*user).typeScriptReader},
}

// BenchmarkInterfaces times each interface in one section of 25. One is the median of 21 single messages, until the
// receipt and until a waiting reader has the letter. For Many and File, the reader starts once all has been sent.
func BenchmarkInterfaces(b *testing.B) {
	newUser, file := startUsers(b), filepath.Join(b.TempDir(), "file")
	newUser(b).check(os.WriteFile(file, bytes.Repeat([]byte{0xff}, 20_000_000), 0o600))
	for _, way := range interfaces {
		b.Run("One/"+way.name, func(b *testing.B) {
			to := newUser(b)
			timeSingles(b, way.sender(newUser(b), to.identity()), way.reader(to, singles))
		})
		for name, l := range map[string]load{"Many/": {count: *manyMessages}, "File/": {file: file}} {
			b.Run(name+way.name, func(b *testing.B) {
				to, letters := newUser(b), max(l.count, 1)
				send, began := way.sender(newUser(b), to.identity()), time.Now()
				send(l)
				sent, next := time.Now(), way.reader(to, letters)
				for range letters {
					next()
				}
				b.ReportMetric(sent.Sub(began).Seconds(), "s-send")
				b.ReportMetric(time.Since(sent).Seconds(), "s-read")
			})
		}
	}
}

// startUsers starts a section of 25, and returns what makes its users.
func startUsers(b *testing.B) func(*testing.B) *user {
	bin := build(b)
	net, err := localnet.Start(localnet.Config{Dir: b.TempDir(), Program: filepath.Join(bin, "lanternet"), Nodes: 25})
	newUser := func(b *testing.B) *user {
		u := &user{b, net, bin, b.TempDir(), quorum.GenerateSecret(), mail.Grant{}}
		u.check(node.WriteKey(filepath.Join(u.dir, "me", "identity.key"), u.secret))
		return u
	}
	newUser(b).check(err)
	b.Cleanup(net.Close)
	_, err = net.Settle(b.Context(), func(int, int) {})
	newUser(b).check(err)
	return func(b *testing.B) *user {
		u := newUser(b)
		if *revocable {
			u.join()
		}
		return u
	}
}

const singles = 21

func timeSingles(b *testing.B, send func(load), next func()) {
	var receipts, arrivals []float64
	for range singles {
		began, sent := time.Now(), make(chan float64, 1)
		go func() {
			defer close(sent)
			send(load{count: 1})
			sent <- time.Since(began).Seconds()
		}()
		next()
		arrivals = append(arrivals, time.Since(began).Seconds())
		receipts = append(receipts, <-sent)
	}
	b.ReportMetric(1000*slices.Sorted(slices.Values(receipts))[singles/2], "ms-send")
	b.ReportMetric(1000*slices.Sorted(slices.Values(arrivals))[singles/2], "ms-read")
}

func (u *user) check(err error) {
	u.Helper()
	if err != nil {
		u.Fatal(err)
	}
}

func (u *user) open() *client.Client {
	c, err := client.Open(client.Config{Network: u.net.Network, Secret: u.secret, Grant: u.grant, Dir: u.dir})
	u.check(err)
	u.Cleanup(func() { c.Close() })
	u.check(c.Connect(u.Context()))
	return c
}

func (u *user) goSender(to client.Identity) func(load) {
	c := u.open()
	return func(l load) {
		var last *client.Sending
		var err error
		for range l.count {
			last, err = c.Queue(u.Context(), to, []byte(smallText))
			u.check(err)
		}
		if l.file != "" {
			last, err = c.Post(u.Context(), to, mail.Envelope{Name: "file"}, u.content(l))
			u.check(err)
		}
		_, err = last.Delivered(u.Context())
		u.check(err)
	}
}

func (u *user) content(l load) io.Reader {
	file, err := os.Open(l.file)
	u.check(err)
	u.Cleanup(func() { file.Close() })
	return file
}

func (u *user) goReader(count int) func() {
	c, read := u.open(), make(chan error, count)
	go func() {
		for letter, err := range c.Receive(u.Context()) {
			if count--; err == nil && count%1000 == 0 {
				err = c.Ack(letter)
			}
			if read <- err; count == 0 {
				return
			}
		}
	}()
	return func() { u.check(<-read) }
}

// start runs a program, and returns its input and a function that waits for its next line.
func (u *user) start(program string, args ...string) (io.Writer, func() []byte) {
	cmd := exec.CommandContext(u.Context(), program, args...)
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	u.check(cmd.Start())
	u.Cleanup(func() { _ = cmd.Wait() })
	return in, u.lines(out)
}

func (u *user) lines(r io.Reader) func() []byte {
	buffered := bufio.NewReaderSize(r, 64<<10)
	return func() []byte {
		line, err := buffered.ReadBytes('\n')
		u.check(err)
		return line
	}
}

func (u *user) lanternet(args ...string) (io.Writer, func() []byte) {
	args = append(args, "--json", "--identities", u.dir, "--network", u.net.NetworkFile())
	return u.start(filepath.Join(u.bin, "lanternet"), args...)
}

func (u *user) commandSender(to client.Identity) func(load) {
	var in io.Writer
	var next func() []byte
	return func(l load) {
		if l.file != "" {
			_, next = u.lanternet("send", to.String(), "--file", l.file, "--timeout", "1h")
			next()
			return
		}
		if in == nil {
			in, next = u.lanternet("send", to.String(), "--lines", "--timeout", "1h")
		}
		go io.WriteString(in, strings.Repeat(smallText+"\n", l.count))
		for range l.count {
			next()
		}
	}
}

func (u *user) commandReader(count int) func() {
	_, next := u.lanternet("recv", "--count", fmt.Sprint(count))
	return func() { next() }
}

// gateway starts one, and returns a function that makes a call which must succeed.
func (u *user) gateway() func(method, path string, body io.Reader) io.Reader {
	_, next := u.lanternet("gateway", "--listen", "127.0.0.1:0")
	var started struct{ URL string }
	u.check(json.Unmarshal(next(), &started))
	calls := 0
	return func(method, path string, body io.Reader) io.Reader {
		calls++
		request, _ := http.NewRequestWithContext(u.Context(), method, started.URL+path, body)
		request.Header.Set("Idempotency-Key", fmt.Sprint("call-", calls))
		response, err := http.DefaultClient.Do(request)
		u.check(err)
		u.Cleanup(func() { response.Body.Close() })
		if response.StatusCode != http.StatusOK && method != http.MethodDelete {
			u.Fatal(path, response.Status)
		}
		return response.Body
	}
}

func (u *user) gatewaySender(to client.Identity) func(load) {
	call := u.gateway()
	post := func(path string, body io.Reader) string {
		answer, err := io.ReadAll(call("POST", path, body))
		u.check(err)
		return string(answer)
	}
	post(fmt.Sprint("/v1/messages?to=", u.identity()), nil) // a new gateway first finds its log
	return func(l load) {
		switch path := fmt.Sprint("/v1/messages?wait=300&to=", to); {
		case l.file != "":
			post(path+"&name=file", u.content(l))
		case l.count == 1:
			post(path, strings.NewReader(smallText))
		default:
			var messages []map[string]any
			for n := range l.count {
				messages = append(messages, map[string]any{"key": fmt.Sprint("n-", n), "to": to, "text": smallText})
			}
			for batch := range slices.Chunk(messages, 1000) {
				body, _ := json.Marshal(batch)
				answer := post("/v1/batches?wait=300", bytes.NewReader(body))
				if strings.Count(answer, `"delivered"`) != len(batch) {
					u.Fatalf("%.300s", answer)
				}
			}
		}
	}
}

func (u *user) gatewayReader(count int) func() {
	call := u.gateway()
	next := u.lines(call("GET", "/v1/mail", nil))
	return func() {
		var id []byte
		for found := false; !found; {
			id, found = bytes.CutPrefix(next(), []byte("id: "))
		}
		next()
		if count--; count%100 == 0 {
			call("DELETE", fmt.Sprintf("/v1/mail/%s?wait=0", bytes.TrimSpace(id)), nil)
		}
	}
}

// typeScript needs `npm run build` in clients/typescript.
func (u *user) typeScript(action string, argument any) (io.Writer, func() []byte) {
	in, next := u.start("node", "../../clients/typescript/dist/test/interfaces.bench.js", u.net.NetworkFile(),
		filepath.Join(u.dir, "store"), fmt.Sprintf("%x", u.secret.Seed()), action, fmt.Sprint(argument), u.grantText())
	next()
	return in, next
}

func (u *user) typeScriptSender(to client.Identity) func(load) {
	in, next := u.typeScript("send", to)
	return func(l load) {
		fmt.Fprintln(in, cmp.Or(l.file, fmt.Sprint(l.count)))
		next()
	}
}

func (u *user) typeScriptReader(count int) func() {
	_, next := u.typeScript("read", count)
	return func() { next() }
}
