package record

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
)

// said is a line of the application's output.
type said struct {
	What     string // "open", "failed", or what an event can be
	Identity string
	Pending  int
	Text     string
	Place    string // names a message also after a restart, when its text is not known
	Error    string
	Letter   json.RawMessage `json:",omitempty"`
}

// playApplication is the main function of an application of the Go client, which makes its own identity.
// It sends each line "RECIPIENT TEXT" of its input, and reads and acknowledges its mail.
func playApplication(dir string) {
	ctx := context.Background()
	c := must(client.Open(client.Config{Network: must(node.ReadNetwork(os.Getenv("LANTERNET_NETWORK"))), Dir: dir}))
	say := func(s said) { must(os.Stdout.Write(append(must(json.Marshal(s)), '\n'))) }
	place := func(s *client.Sending) string { return fmt.Sprint(s.Message.Stream.Recipient, "/", s.Number) }
	await := func(s *client.Sending, place string) {
		if _, err := s.Delivered(ctx); err != nil {
			say(said{What: "failed", Place: place, Error: err.Error()})
		} else {
			say(said{What: receipted, Place: place})
		}
	}
	pending := c.Pending()
	say(said{What: "open", Identity: c.Identity().String(), Pending: len(pending)})
	for _, s := range pending {
		go await(s, place(s))
	}
	go func() {
		for l, err := range c.Receive(ctx) {
			got := letter{must(l, err).From, l.Proof.String(), l.Missed, l.Encrypted, l.Payload}
			say(said{What: read, Letter: must(json.Marshal(got))})
			must(0, c.Ack(l))
		}
	}()
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		to, text, _ := strings.Cut(input.Text(), " ")
		s, err := c.Send(ctx, must(client.ParseIdentity(to)), []byte(text))
		if err != nil {
			say(said{What: unsent, Text: text, Error: err.Error()})
			continue
		}
		say(said{What: promised, Text: text, Place: place(s)})
		go await(s, place(s))
	}
	must(0, c.Close())
}

// application returns a command that runs playApplication, and the command's input.
func (m *machine) application(hear func(said)) (*exec.Cmd, io.Writer) {
	cmd := m.command(must(os.Executable()), filepath.Join(m.data(), "application"))
	cmd.Env = append(cmd.Env, roleVariable+"=application")
	cmd.Stdout = &lines{take: func(line []byte) {
		var s said
		must(0, json.Unmarshal(line, &s))
		hear(s)
	}}
	return cmd, must(cmd.StdinPipe())
}

// application drives the one on the machine lib.
type application struct {
	*users
	service  *service
	take     func(letter []byte)
	input    atomic.Value // of its present process
	answered chan struct{}
	began    sync.Map         // by label
	places   map[string]label // only the output of one process at a time touches it
}

func (u *users) installApplication() *application {
	a := &application{users: u, take: u.reader("lib", u.lib), answered: make(chan struct{}, 1), places: map[string]label{}}
	stderr := u.stderr("lib")
	a.service = &service{name: "lib", command: func() *exec.Cmd {
		cmd, input := u.lib.application(a.listen)
		cmd.Stderr = stderr()
		a.input.Store(input)
		return cmd
	}}
	u.lib.services = []*service{a.service}
	return a
}

func (a *application) listen(s said) {
	l, known := a.places[s.Place]
	switch {
	case s.What == "open":
		a.identities.Store("lib", s.Identity)
	case s.What == read:
		a.take(s.Letter)
	case s.Text != "":
		a.places[s.Place] = labelOf([]byte(s.Text))
		a.hear("lib", s.Error)
		a.tell(a.lib, s.What, a.places[s.Place], s.Error)
		select {
		case a.answered <- struct{}{}:
		default:
		}
	case !known: // The application was killed before it could say that it had saved the message.
	case s.What == receipted:
		began, _ := a.began.Load(l)
		a.log(event{Actor: l.From, Machine: a.lib.name, What: receipted, Message: l, Since: began.(time.Time)})
	default:
		a.giveUp(a.lib, l, s.Error)
	}
}

func (a *application) feed() {
	for l, began := range a.messages("lib", a.lib, 0.4) {
		a.began.Store(l, began)
		p := a.service.present.Load()
		if _, err := fmt.Fprintln(a.input.Load().(io.Writer), a.identityOf(l.To), l); err != nil {
			continue
		}
		select {
		case <-a.answered:
		case <-p.exited:
		}
	}
}
