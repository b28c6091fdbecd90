package record

import (
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/tools/audit/judge"
)

// mailboxes are written to in turn by every sender. Nobody acknowledges the mail of "keeper".
var mailboxes = []string{"keeper", "lib", "pair", "shop", "solo"}

// rollbackReport is how a client says that its mail's section has been put back.
var rollbackReport = regexp.MustCompile(`(?i)rolled back|rollback`)

// users are the shipped clients, on five machines.
//
//	desk   `send` and `recv` as solo, and the first device of pair
//	phone  the second device of pair
//	shop   a gateway with a webhook
//	lib    an application of the Go client
//	audit  drains of keeper, with no state
type users struct {
	*world
	desk, phone, shop, lib, audit *machine
	identities                    sync.Map // what others write to, by name
	over                          atomic.Bool
	working                       atomic.Int32 // the senders and the auditor that have not ended
	auditor                       sync.Mutex   // held during a drain
}

// newDesk makes a machine for clients.
func (w *world) newDesk(name string) *machine {
	m := newMachine(w.recorder, name, 200+w.desks)
	w.desks++
	w.check(os.Mkdir(m.data(), 0o700))
	return m
}

// user returns a command of the program that uses the machine's identities.
func (m *machine) user(args ...string) *exec.Cmd {
	return m.command(m.r.program, append(args, "--identities", m.data())...)
}

// run waits until the machine is on, and runs a command to its end.
func (m *machine) run(cmd *exec.Cmd) (code int, stdout, stderr string) {
	var out, errs strings.Builder
	cmd.Stdout, cmd.Stderr = &out, &errs
	code = m.start(cmd).wait()
	return code, out.String(), errs.String()
}

// keygen makes an identity on one machine, and copies its key to some others.
func (w *world) keygen(name string, m *machine, others ...*machine) (identity string) {
	identity = strings.TrimSpace(w.succeed("keygen", name, "--identities", m.data()))
	for _, other := range others {
		shell("cp -a %s/%s %s; sync -f %[3]s", m.data(), name, other.data())
	}
	return identity
}

func (w *world) startUsers() {
	u := &users{world: w}
	u.desk, u.phone, u.shop = w.newDesk("desk"), w.newDesk("phone"), w.newDesk("shop")
	u.lib, u.audit = w.newDesk("lib"), w.newDesk("audit")
	u.identities.Store("pair", w.keygen("pair", u.desk, u.phone))
	for name, m := range map[string]*machine{"solo": u.desk, "shop": u.shop, "keeper": u.audit} {
		u.identities.Store(name, w.keygen(name, m))
		shell("sync -f %s", m.disk())
	}
	u.follow("pair", u.desk, "--device", "1/2")
	u.follow("pair"+secondDevice, u.phone, "--device", "2/2")
	u.follow("solo", u.desk)
	u.installGateway()
	application := u.installApplication()
	each(append(u.machines(), u.audit), (*machine).boot)
	if !until(20*time.Second, func() bool { return u.identityOf("lib") != "" }) {
		w.Fatal("the application did not open")
	}
	w.users = u
	for _, work := range []func(){u.sendCommands, u.postToGateway, application.feed, u.auditKeeper} {
		u.working.Add(1)
		go func() {
			defer u.working.Add(-1)
			work()
		}()
	}
	sleep(8)
}

// machines are those on which schedules bring faults, which is all but the auditor's.
func (u *users) machines() []*machine { return []*machine{u.desk, u.phone, u.shop, u.lib} }

func (u *users) identityOf(name string) string {
	value, _ := u.identities.Load(name)
	identity, _ := value.(string)
	return identity
}

func (u *users) tell(m *machine, what string, l label, detail string) {
	u.log(event{Actor: l.From, Machine: m.name, What: what, Message: l, Detail: detail})
}

// happened reports whether the record so far has some kind of event, for a machine or for "".
func (r *recorder) happened(what, machine string) bool {
	return slices.ContainsFunc(r.soFar(), func(e event) bool { return e.What == what && e.Machine == machine })
}

// hear looks for the report of a rollback in what a client has said.
func (u *users) hear(name, said string) bool {
	if !rollbackReport.MatchString(said) {
		return false
	}
	if !u.happened(rolledBack, "") {
		u.wrong(name, "it reports a rollback, and there was none: %s", said)
	}
	u.log(event{Actor: name, What: reported, Detail: said})
	return true
}

// stderr keeps a client's log, and hears it.
func (u *users) stderr(name string) func() io.Writer {
	log := u.logFile(name)
	return func() io.Writer {
		return io.MultiWriter(log, &lines{take: func(line []byte) { u.hear(name, string(line)) }})
	}
}

// giveUp notes that a sender has stopped trying a message, which only an old disk excuses.
func (u *users) giveUp(m *machine, l label, why string) {
	if u.hear(l.From, why) || u.happened(restored, m.name) {
		u.tell(m, note, l, "given up: "+why)
	} else {
		u.wrong(l.From, "it gave up %v: %.300s", l, why)
	}
}

// messages yields a sender's messages at a pace, each with the time of its posting.
func (u *users) messages(from string, m *machine, pace float64) iter.Seq2[label, time.Time] {
	return func(yield func(label, time.Time) bool) {
		for n := 1; !u.over.Load(); n++ {
			m.awaitOn()
			l := label{From: from, To: mailboxes[n%len(mailboxes)], Number: n}
			if l.To == from {
				continue
			}
			u.tell(m, posted, l, "")
			if !yield(l, time.Now()) {
				return
			}
			sleep(pace)
		}
	}
}

// labelOf reads the text of a message, which is its label alone.
func labelOf(text []byte) (l label) {
	if fmt.Sscanf(string(text), "%s %s %d %d", &l.From, &l.To, &l.Number, &l.Run); l.String() != string(text) {
		return label{From: fmt.Sprintf("%.100q", text)}
	}
	return l
}

// reader returns what notes each letter that a reader is given.
func (u *users) reader(name string, m *machine) func(line []byte) {
	u.log(event{Actor: name, Machine: m.name, What: note, Detail: "it reads"})
	return func(line []byte) {
		var got letter
		if err := json.Unmarshal(line, &got); err != nil {
			u.wrong(name, "it was given %.300s", line)
			return
		}
		l := labelOf(got.Payload)
		if got.Missed > 0 && !u.happened(restored, m.name) && !u.happened(rolledBack, "") {
			u.wrong(name, "it was told that it missed %d before %v", got.Missed, l)
		}
		u.log(event{Actor: name, Machine: m.name, What: read, Message: l, Following: true})
	}
}

func (u *users) follow(name string, m *machine, flags ...string) {
	take, log := u.reader(name, m), u.logFile("recv-"+name)
	m.services = append(m.services, &service{name: name, retry: true, command: func() *exec.Cmd {
		cmd := m.user(append([]string{"recv", judge.MailboxOf(name), "--json"}, flags...)...)
		cmd.Stdout, cmd.Stderr = &lines{take: take}, log
		return cmd
	}})
}

func (u *users) sendCommands() {
	log := u.logFile("send")
	send := func(args ...string) (code int, detail string) {
		code, _, stderr := u.desk.run(u.desk.user(append([]string{"send", "--as", "solo"}, args...)...))
		log.WriteString(stderr)
		u.hear("solo", stderr)
		return code, fmt.Sprintf("exit code %d: %s", code, stderr)
	}
	for l, began := range u.messages("solo", u.desk, 0.3) {
		code, detail := send("--timeout", "40s", u.identityOf(l.To), l.String())
		e := event{Actor: l.From, Machine: u.desk.name, What: note, Message: l, Since: began, Detail: detail}
		switch code {
		case 0:
			e.What = receipted
		case 3, 8:
			e.What = promised
		case 4, 6:
			e.What = unsent
		case 2:
			e.What = wrong
		}
		u.log(e)
	}
	_, detail := send("--resume")
	u.log(event{Actor: "solo", What: note, Detail: "resumed with " + detail})
}

var token = strings.Repeat("t", 32)

func (m *machine) gateway(name string, flags ...string) *exec.Cmd {
	file := filepath.Join(m.r.dir, "token")
	must(0, os.WriteFile(file, []byte(token), 0o600))
	return m.user(append([]string{"gateway", name, "--listen", m.ip() + ":7423", "--token-file", file}, flags...)...)
}

// post posts to a machine's gateway, on a new connection. The status is 0 if there was no answer.
func (m *machine) post(to string, key int, text string, wait int) (status int, answer []byte) {
	url := fmt.Sprintf("http://%s:7423/v1/messages?to=%s&wait=%d", m.ip(), to, wait)
	request := must(http.NewRequest(http.MethodPost, url, strings.NewReader(text)))
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {fmt.Sprint("k", key)}}
	caller := http.Client{Timeout: seconds(float64(wait) + 5), Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := caller.Do(request)
	if err == nil {
		defer response.Body.Close()
		answer, err = io.ReadAll(response.Body)
	}
	if err != nil {
		sleep(0.5)
		return 0, []byte(err.Error())
	}
	return response.StatusCode, answer
}

func (u *users) installGateway() {
	take, stderr, hook := u.reader("shop", u.shop), u.stderr("shop"), u.shop.router()+":8000"
	go http.Serve(must(net.Listen("tcp", hook)), http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil {
			take(body)
		}
	}))
	u.shop.services = []*service{{name: "shop", command: func() *exec.Cmd {
		cmd := u.shop.gateway("shop", "--webhook", "http://"+hook+"/")
		cmd.Stderr = stderr()
		return cmd
	}}}
}

// postToGateway posts without waiting, and collects the outcomes meanwhile.
func (u *users) postToGateway() {
	saved := make(chan event, 1<<16)
	go func() {
		defer close(saved)
		for l, began := range u.messages("shop", u.shop, 0.4) {
			for {
				status, _ := u.shop.post(u.identityOf(l.To), l.Number, l.String(), 0)
				if status == http.StatusOK || status == http.StatusAccepted {
					break
				}
				sleep(0.2)
			}
			u.tell(u.shop, promised, l, "")
			saved <- event{Actor: l.From, Machine: u.shop.name, What: receipted, Message: l, Since: began}
		}
	}()
	for receipt := range saved {
		u.collect(receipt)
	}
}

// collect waits for one outcome. They are fetched one at a time, so a receipt dates from when the gateway verified it.
func (u *users) collect(receipt event) {
	l := receipt.Message
	for {
		switch status, answer := u.shop.post(u.identityOf(l.To), l.Number, l.String(), 3); status {
		case 0, http.StatusAccepted, http.StatusTooManyRequests:
			u.hear(l.From, string(answer))
		case http.StatusOK:
			var outcome struct{ Receipt struct{ Verified time.Time } }
			must(0, json.Unmarshal(answer, &outcome))
			receipt.At = outcome.Receipt.Verified
			u.log(receipt)
			return
		default:
			u.giveUp(u.shop, l, fmt.Sprintf("%d %s", status, answer))
			return
		}
	}
}

// peekAtKeeper drains with no state, and acknowledges nothing.
func (u *users) peekAtKeeper() (peek event) {
	u.auditor.Lock()
	defer u.auditor.Unlock()
	shell("rm -rf %s/keeper/recv-*", u.audit.data())
	peek = event{Actor: "keeper", What: peeked, Since: time.Now()}
	code, stdout, stderr := u.audit.run(u.audit.user("recv", "keeper", "--drain", "--keep", "--json", "--timeout", "60s"))
	for line := range strings.Lines(stdout) {
		var got letter
		must(0, json.Unmarshal([]byte(line), &got))
		peek.Found = append(peek.Found, labelOf(got.Payload))
	}
	if code != 0 {
		peek = event{Actor: "keeper", What: note, Detail: fmt.Sprintf("a drain ended with %d: %s", code, stderr)}
	}
	u.log(peek)
	return peek
}

func (u *users) auditKeeper() {
	for ; !u.over.Load(); sleep(6) {
		u.peekAtKeeper()
	}
	if u.peekAtKeeper().What != peeked {
		u.peekAtKeeper()
	}
}

// finish ends the sending, and gives the mail a minute to arrive. The last drain must then be complete.
func (u *users) finish() {
	u.over.Store(true)
	end := time.Now().Add(time.Minute)
	until(time.Minute, func() bool { return u.working.Load() == 0 })
	until(max(10*time.Second, time.Until(end)), func() bool { return u.working.Load() == 0 && u.allHasArrived() })
	last := u.peekAtKeeper()
	for _, l := range last.Found {
		u.log(event{Actor: "keeper", What: read, Message: l})
	}
	if last.What != peeked && !u.happened(abandoned, "") {
		u.wrong("keeper", "its last drain failed: %s", last.Detail)
	}
}

// allHasArrived takes a receipt for the reading of keeper's mail, which is yet to come.
func (u *users) allHasArrived() bool {
	events := u.soFar()
	for _, e := range events {
		if e.Message.To == "keeper" && (e.What == receipted || e.What == promised && e.Actor == "solo") {
			events = append(events, event{At: e.At, Actor: "keeper", What: read, Message: e.Message})
		}
	}
	failed := judge.Judge(events).Failed
	return failed[judge.Kept]+failed[judge.NeverDropped] == 0
}
