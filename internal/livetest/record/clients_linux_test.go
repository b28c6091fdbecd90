package record

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/quorum"
)

const (
	roleVariable = "LANTERNET_RECORD_ROLE"
	viaVariable  = "LANTERNET_RECORD_VIA"
)

func payloadOf(l label) string {
	if isFile(l) {
		return fileOf(l)
	}
	padding := 200
	if l.Number%50 == 0 {
		padding = 60_000
	} else if l.Number%3 == 0 {
		padding = 4000
	}
	return l.String() + " " + strings.Repeat(strconv.Itoa(l.Number%10), padding)
}

func parseLabel(payload string) (l label, ok bool) {
	_, err := fmt.Sscanf(payload, "%s %s %d %d", &l.From, &l.To, &l.Number, &l.Run)
	return l, err == nil && payload == payloadOf(l)
}

// letter is what `lanternet recv --json` and the gateway give, and what the library's reader prints.
type letter struct {
	From      client.Identity `json:"from"`
	Proof     string          `json:"proof"`
	Missed    uint64          `json:"missed"`
	Encrypted bool            `json:"encrypted"`
	Payload   []byte          `json:"payload"`
}

// playRole is the main function of a child process that uses package client. Its arguments are its identity's directory, its run, and for a sender NAME=IDENTITY for each recipient.
func playRole(role string, args []string) {
	if role == "application" {
		playApplication(args[0])
		return
	}
	if role == "puppet" {
		playPuppet(args[0])
		return
	}
	dir, run, ctx := args[0], must(strconv.Atoi(args[1])), context.Background()
	c := must(client.Open(client.Config{
		Network: must(node.ReadNetwork(os.Getenv("LANTERNET_NETWORK"))),
		Secret:  must(node.ReadKey(filepath.Join(dir, "identity.key"))), Dir: filepath.Join(dir, "library"), Via: os.Getenv(viaVariable),
		Grant: grantIn(dir),
	}))
	emit := func(value any) { must(os.Stdout.Write(append(must(json.Marshal(value)), '\n'))) }
	switch role {
	case "reader":
		for l, err := range c.Receive(ctx) {
			emit(letter{must(l, err).From, l.Proof.String(), l.Missed, l.Encrypted, l.Payload})
			must(0, c.Ack(l))
		}
	case "worker":
		playWorker(ctx, c)
	case "finisher":
		for _, sending := range c.Pending() {
			must(sending.Delivered(ctx))
		}
		must(0, c.Close())
	case "sender":
		for i := run; ; i++ {
			name, text, _ := strings.Cut(args[2+i%(len(args)-2)], "=")
			to := must(client.ParseIdentity(text))
			l := label{From: filepath.Base(dir), To: name, Number: int(c.Sent(to)) + 1, Run: run}
			emit(event{What: posted, Message: l})
			sending := must(c.Send(ctx, to, []byte(payloadOf(l))))
			go func() {
				if _, err := sending.Accepted(ctx); err == nil {
					emit(event{What: promised, Message: l})
				}
				if _, err := sending.Delivered(ctx); err != nil {
					emit(event{What: wrong, Message: l, Detail: "it was given up: " + err.Error()})
				} else {
					emit(event{What: receipted, Message: l})
				}
			}()
			time.Sleep(rand.N(600 * time.Millisecond))
		}
	}
}

// recorder drives the clients, and keeps what they say.
type recorder struct {
	*fleet
	recipients []string
	via        string   // the forwarder of those that have "via" in their names
	secrets    sync.Map // of *quorum.Secret by name
	sending    context.Context
	reading    context.Context
	senders    sync.WaitGroup
	readers    sync.WaitGroup
	darkUntil  atomic.Int64 // until when no node may answer, in Unix nanoseconds

	mu     sync.Mutex
	events []event
}

func (r *recorder) log(e event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if e.At.IsZero() {
		e.At = time.Now()
	}
	r.events = append(r.events, e)
}

func (r *recorder) wrong(actor, format string, args ...any) {
	r.log(event{Actor: actor, What: wrong, Detail: fmt.Sprintf(format, args...)})
}

func (r *recorder) name(name, under string) string {
	r.secrets.Store(name, r.identity(name, under))
	return name
}

func (r *recorder) secret(name string) *quorum.Secret {
	value, _ := r.secrets.Load(name)
	secret, _ := value.(*quorum.Secret)
	return secret
}

func (r *recorder) id(name string) client.Identity { return client.IdentityOf(r.secret(name)) }

// next returns the ith message of a sender that writes to each recipient in turn.
func (r *recorder) next(from string, i int) label {
	return label{From: from, To: r.recipients[i%len(r.recipients)], Number: 1 + i/len(r.recipients)}
}

func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// harass runs a program until ctx ends, and kills and restarts it every few seconds for as long as messages are sent.
func (r *recorder) harass(ctx context.Context, actor string, command func(run int) *exec.Cmd, line func([]byte)) {
	for run := 0; pause(ctx, 200*time.Millisecond); run++ {
		var stderr strings.Builder
		cmd := command(run)
		r.log(event{Actor: actor, What: restarted})
		cmd.Stderr = &stderr
		lines := bufio.NewReader(must(cmd.StdoutPipe()))
		must(0, cmd.Start())
		life, end := context.WithCancel(ctx)
		go func() {
			if !pause(life, 2*time.Second+rand.N(10*time.Second)) || r.sending.Err() != nil {
				<-life.Done()
			}
			_ = cmd.Process.Kill()
		}()
		for text, err := lines.ReadBytes('\n'); err == nil; text, err = lines.ReadBytes('\n') {
			line(text)
		}
		_ = cmd.Wait()
		end()
		if code := cmd.ProcessState.ExitCode(); code != -1 && code != 6 {
			r.wrong(actor, "it ended with %d: %s", code, stderr.String())
		}
	}
}

func (r *recorder) child(role, name string, run int) *exec.Cmd {
	cmd := r.command(must(os.Executable()), r.identityDir(name), strconv.Itoa(run))
	if strings.HasPrefix(name, "typescript") {
		cmd = r.command("node", must(filepath.Abs("testdata/application.mjs")), r.identityDir(name), strconv.Itoa(run))
		cmd.Env = append(cmd.Env, "LANTERNET_RECORD_TYPESCRIPT="+typeScript())
	}
	cmd.Env = append(cmd.Env, roleVariable+"="+role)
	if strings.Contains(name, "via") {
		cmd.Env = append(cmd.Env, viaVariable+"="+r.via)
	}
	for _, to := range r.recipients {
		cmd.Args = append(cmd.Args, to+"="+r.id(to).String())
	}
	return cmd
}

// librarySender is an application of package client that is killed, and resumes from Sent.
func (r *recorder) librarySender(name string) {
	r.harass(r.sending, name, func(run int) *exec.Cmd { return r.child("sender", name, run) }, func(line []byte) {
		var e event
		must(0, json.Unmarshal(line, &e))
		e.Actor = name
		r.log(e)
	})
	cmd := r.child("finisher", name, 0)
	must(0, cmd.Start())
	defer time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }).Stop()
	if err := cmd.Wait(); err != nil {
		r.wrong(name, "its pending messages got no receipts: %v", err)
	}
}

// steadySender is never killed, so its waits are the network's. It also looks at what proofs carry.
func (r *recorder) steadySender(name string) {
	c, ctx := r.open(client.Config{Secret: r.secret(name)}), r.Context()
	var held sync.Map // when the first receipt came under each key
	var waits sync.WaitGroup
	for i := 0; pause(r.sending, 400*time.Millisecond); i++ {
		l, began := r.next(name, i), time.Now()
		r.log(event{Actor: name, What: posted, Message: l})
		sending := must(c.Send(ctx, r.id(l.To), []byte(payloadOf(l))))
		waits.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 2*patience)
			defer cancel()
			d, err := sending.Delivered(ctx)
			if err != nil {
				r.wrong(name, "%v got no receipt: %v", l, err)
				return
			}
			r.log(event{Actor: name, What: receipted, Message: l, Since: began})
			if since, _ := held.LoadOrStore(d.Receipt.Attestation.Key, d.At); since.(time.Time).Before(began) && d.Links > 0 {
				r.wrong(name, "P5: %d links came for %v, under a key that the sender held", d.Links, l)
			}
			if 3*d.Receipt.Attestation.Certificate.Signers.Len() <= 2*len(d.Key.Roster) || !d.Key.Prefix.Contains(r.id(l.To).Address()) {
				r.wrong(name, "P1: the receipt of %v is not a quorum's of its recipient's section", l)
			}
		})
	}
	waits.Wait()
}

// commandSender runs `lanternet send` for each message, interrupts or kills some, and believes the exit codes.
func (r *recorder) commandSender(name string) {
	for i := 0; pause(r.sending, 700*time.Millisecond); i++ {
		l, receipt := r.next(name, i), filepath.Join(r.dir, name+".receipt")
		args := []string{"send", l.To, payloadOf(l), "--as", name, "--timeout", "5s"}
		if isFile(l) {
			must(0, os.WriteFile(receipt+".file", []byte(payloadOf(l)), 0o600))
			args[2] = "--file=" + receipt + ".file"
		}
		switch i % 5 {
		case 0:
			args = append(args, "--accepted")
		case 1:
			args = append(args, "--receipt", receipt)
		}
		var stdout, stderr strings.Builder
		cmd := r.command(r.program, args...)
		cmd.Stdout, cmd.Stderr = &stdout, &stderr
		r.log(event{Actor: name, What: posted, Message: l})
		must(0, cmd.Start())
		if signal, ok := map[int]syscall.Signal{2: syscall.SIGKILL, 3: syscall.SIGINT}[i%5]; ok {
			time.AfterFunc(rand.N(80*time.Millisecond), func() { _ = cmd.Process.Signal(signal) })
		}
		_ = cmd.Wait()
		code := cmd.ProcessState.ExitCode()
		e := event{Actor: name, What: note, Message: l, Detail: fmt.Sprintf("exit code %d: %s", code, stderr.String())}
		switch {
		case strings.Contains(stdout.String(), "receipt verified"):
			e.What = receipted
		case code == 0, code == 3, code == 8:
			e.What = promised
		case code == 4, code == 6:
			e.What = unsent
		case code == 2:
			e.What = wrong
		}
		r.log(e)
		if code == 0 && i%5 == 1 {
			r.verify(name, l, receipt)
		}
	}
	if code, _, stderr := r.lanternet("send", "--resume", "--as", name); code != 0 {
		r.wrong(name, "send --resume ended with %d: %s", code, stderr)
	}
}

// verify demands that a receipt file proves its own message, and no other.
func (r *recorder) verify(name string, l label, receipt string) {
	for payload, want := range map[string]int{payloadOf(l): 0, payloadOf(l) + "x": 5} {
		must(0, os.WriteFile(receipt+".payload", []byte(payload), 0o600))
		if code, _, stderr := r.lanternet("verify", receipt, "--payload", receipt+".payload", "--to", l.To); code != want {
			r.wrong(name, "verify ended with %d and not %d for %v: %s", code, want, l, stderr)
		}
	}
	r.log(event{Actor: name, What: note, Message: l, Detail: "verified"})
}

// passingSenders are new identities, each of which has one message accepted and never comes back.
func (r *recorder) passingSenders() {
	for i := 0; pause(r.sending, 3*time.Second); i++ {
		l := label{From: r.name(fmt.Sprint("passer", i), strconv.Itoa(i/len(r.recipients)%2)), To: r.recipients[i%len(r.recipients)], Number: 1}
		r.log(event{Actor: "passers", What: posted, Message: l})
		code, _, stderr := r.lanternet("send", l.To, payloadOf(l), "--as", l.From, "--accepted", "--timeout", "10s")
		what := map[int]string{0: promised, 4: unsent, 6: unsent}[code]
		if what == "" {
			what = note
		}
		r.log(event{Actor: "passers", What: what, Message: l, Detail: fmt.Sprintf("exit code %d: %s", code, stderr)})
	}
}

func freeAddress() string {
	listener := must(net.Listen("tcp", "127.0.0.2:0"))
	defer listener.Close()
	return listener.Addr().String()
}

// ask makes one call of a gateway. The status is 0 if there was no answer.
func ask(method, url, key, body string) (status int, answer string) {
	request := must(http.NewRequest(method, url, strings.NewReader(body)))
	request.Header.Set("Idempotency-Key", key)
	response, err := (&http.Client{Timeout: patience}).Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(text)
}

// gatewaySender posts each message to a gateway that is killed, until it has an answer.
func (r *recorder) gatewaySender(name string) {
	listen := freeAddress()
	ctx, stop := context.WithCancel(r.Context())
	var gateway sync.WaitGroup
	defer gateway.Wait()
	defer stop()
	gateway.Go(func() {
		r.harass(ctx, name, func(int) *exec.Cmd { return r.command(r.program, "gateway", name, "--listen", listen) }, func([]byte) {})
	})
	post := func(l label, wait int) (status int) {
		var answer string
		url := fmt.Sprintf("http://%s/v1/messages?wait=%d&to=%v", listen, wait, r.id(l.To))
		for end := time.Now().Add(deadline); status == 0 && time.Now().Before(end); {
			if status, answer = ask(http.MethodPost, url, fmt.Sprint(l.To, "-", l.Number), payloadOf(l)); status == 0 {
				time.Sleep(50 * time.Millisecond)
			}
		}
		what := map[int]string{http.StatusOK: receipted, http.StatusAccepted: promised}[status]
		if what == "" {
			what = wrong
		}
		r.log(event{Actor: name, What: what, Message: l, Detail: fmt.Sprint(status, " ", answer)})
		return status
	}
	count := 0
	for ; pause(r.sending, 300*time.Millisecond); count++ {
		r.log(event{Actor: name, What: posted, Message: r.next(name, count)})
		post(r.next(name, count), 0)
	}
	for i := range count {
		if status := post(r.next(name, i), 60); status != http.StatusOK {
			r.wrong(name, "at the end %v has the status %d", r.next(name, i), status)
			return
		}
	}
}

// take notes a letter that a reader was given.
func (r *recorder) take(reader string, line []byte) {
	var got struct {
		letter
		File string // where `recv` has saved the payload
	}
	if err := json.Unmarshal(line, &got); err != nil {
		r.wrong(reader, "it was given %.300s", line)
		return
	}
	if got.File != "" {
		var err error
		if got.Payload, err = os.ReadFile(got.File); err != nil {
			r.wrong(reader, "it was given a file that is not there: %v", err)
		}
	}
	r.takeLetter(reader, got.letter)
}

func (r *recorder) takeLetter(reader string, got letter) {
	l, ok := parseLabel(string(got.Payload))
	if !ok || l.To != strings.TrimSuffix(reader, secondDevice) || r.secret(l.From) == nil || r.id(l.From) != got.From || !got.Encrypted || got.Proof != "section" {
		r.wrong(reader, "it was given %.300s", must(json.Marshal(got)))
		return
	}
	if got.Missed > 0 {
		r.wrong(reader, "it is the only reader, and was told that it missed %d before %v", got.Missed, l)
	}
	r.log(event{Actor: reader, What: read, Message: l})
}

func (r *recorder) libraryReader(name string) {
	r.harass(r.reading, name, func(run int) *exec.Cmd { return r.child("reader", name, run) }, func(line []byte) { r.take(name, line) })
}

func (r *recorder) commandReader(name string) {
	r.harass(r.reading, name, func(int) *exec.Cmd { return r.command(r.program, "recv", name, "--json") }, func(line []byte) { r.take(name, line) })
}

func (r *recorder) webhookReader(name string) {
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err == nil {
			r.take(name, body)
		}
	})
	hook := httptest.NewServer(handler)
	defer func() { hook.Close() }()
	listen := freeAddress()
	r.harass(r.reading, name, func(int) *exec.Cmd {
		hook.Close() // so that no letter from the gateway that was killed is noted after the restart
		hook = httptest.NewServer(handler)
		return r.command(r.program, "gateway", name, "--listen", listen, "--webhook", hook.URL)
	}, func([]byte) {})
}

func (r *recorder) drain(name string) (code int) {
	began := time.Now()
	args := []string{"recv", name, "--drain", "--json"}
	if strings.Contains(name, "via") {
		args = append(args, "--via", r.via)
	}
	code, stdout, stderr := r.lanternet(args...)
	for line := range strings.Lines(stdout) {
		r.take(name, []byte(line))
	}
	if code == 0 {
		r.log(event{Actor: name, What: drained, Since: began})
	} else if code != 6 {
		r.wrong(name, "recv --drain ended with %d: %s", code, stderr)
	}
	return code
}

func (r *recorder) drainingReader(name string) {
	for pause(r.reading, 3*time.Second) {
		r.drain(name)
	}
}

// absentReader acknowledges nothing until the end. Meanwhile clients with no state look at its mailbox.
func (r *recorder) absentReader(name string) {
	for pause(r.reading, 15*time.Second) {
		began := time.Now()
		texts, err := r.peek(r.secret(name))
		if err != nil {
			if !errors.Is(err, client.ErrIncomplete) && !errors.Is(err, context.DeadlineExceeded) {
				r.wrong(name, "a drain failed: %v", err)
			}
			continue
		}
		peek := event{Actor: name, What: peeked, Since: began}
		for _, text := range texts {
			l, _ := parseLabel(text)
			peek.Found = append(peek.Found, l)
		}
		r.log(peek)
	}
}
