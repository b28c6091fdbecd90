package record

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/mail"
)

// library runs a puppet: an application of the Go or the TypeScript client, which takes orders and gives reports as
// lines of JSON.
type library struct {
	*device
	orders *json.Encoder
}

func (l *library) start(stderr io.Writer) (*os.Process, func() *os.ProcessState) {
	dir := filepath.Join(l.home, l.user.name)
	cmd := l.command(l.puppet, dir)
	if l.kind == typeScriptClient {
		cmd = l.command("node", must(filepath.Abs("testdata/puppet.mjs")), dir)
	}
	cmd.Env = append(cmd.Env, roleVariable+"=puppet", "LANTERNET_RECORD_TYPESCRIPT="+typeScript())
	cmd.Stderr, cmd.Stdout = stderr, &lines{take: func(line []byte) {
		var r report
		must(0, json.Unmarshal(line, &r))
		l.hear(r)
	}}
	l.orders = json.NewEncoder(must(cmd.StdinPipe()))
	return l.launch(cmd, func() {})
}

func (l *library) tell(o order) { _ = l.orders.Encode(o) } // The process may have ended.

// puppet is the Go client's. testdata/puppet.mjs does the same.
type puppet struct {
	*client.Client
	ctx     context.Context
	sending sync.WaitGroup
	works   bool
}

func playPuppet(dir string) {
	c, err := client.Open(client.Config{
		Network: must(node.ReadNetwork(os.Getenv("LANTERNET_NETWORK"))),
		Secret:  must(node.ReadKey(filepath.Join(dir, "identity.key"))), Dir: filepath.Join(dir, "library"),
		Grant: grantIn(dir),
	})
	p := &puppet{ctx: context.Background(), Client: c, works: filepath.Base(dir) == worker}
	p.exitOn(err)
	for _, s := range p.Pending() {
		p.sending.Go(func() { _, err := s.Delivered(p.ctx); p.fail(givenUp, label{}, err) })
	}
	queue := make(chan order, 10_000)
	go func() {
		for o := range queue {
			p.obey(o)
		}
	}()
	go func() { p.exitOn(p.Wait(p.ctx)) }()
	for input := json.NewDecoder(os.Stdin); ; {
		var o order
		if input.Decode(&o) != nil || o.Do == closeProgram {
			break
		}
		queue <- o
	}
	p.exitOn(p.Close())
}

// exitOn ends the process if the client has failed, as an application under a supervisor would.
func (p *puppet) exitOn(err error) {
	if err != nil && !errors.Is(err, client.ErrClosed) {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func (p *puppet) say(r report) { must(os.Stdout.Write(append(must(json.Marshal(r)), '\n'))) }

// fail reports an error, unless the client has ended, which leaves a message to the next one.
func (p *puppet) fail(what string, l label, err error) {
	if err == nil {
		return
	}
	ctx, cancel := context.WithTimeout(p.ctx, 100*time.Millisecond)
	defer cancel()
	if errors.Is(p.Wait(ctx), context.DeadlineExceeded) {
		p.say(report{What: what, Message: l, Error: err.Error()})
	}
}

func (p *puppet) obey(o order) {
	answer := report{What: done}
	var err error
	switch o.Do {
	case notReading:
		return
	case sendMessage:
		p.send(o)
		return
	case following, draining:
		go func() {
			for p.read(o.Do) == nil && !p.works { // A client has only one queue.
				time.Sleep(300 * time.Millisecond)
			}
		}()
		return
	case enrol:
		err = p.Enrol(p.ctx)
		if answer.Unlisted = errors.Is(err, client.ErrUnlisted); answer.Unlisted {
			err = p.AddDevice(p.ctx, p.DeviceKey(), "further")
		}
		answer.Key = p.DeviceKey().String()
	case removeDevice:
		var key mail.DeviceKey
		must(0, key.UnmarshalText([]byte(o.Key)))
		err = p.RemoveDevice(p.ctx, key)
	case listRecords:
		answer.Records, err = p.records()
	case finishSending:
		p.sending.Wait()
	case finishReading:
		err = p.read(draining)
	}
	if err != nil {
		p.exitOn(err)
		return
	}
	p.say(answer)
}

func (p *puppet) send(o order) {
	var s *client.Sending
	var err error
	if to := must(client.ParseIdentity(o.To)); o.File || o.Group != "" {
		s, err = p.Post(p.ctx, to, mail.Envelope{Name: "swept.bin", Group: o.Group}, bytes.NewReader(o.Payload))
	} else {
		s, err = p.Send(p.ctx, to, o.Payload)
	}
	switch {
	case errors.Is(err, client.ErrMaybeSaved):
		p.say(report{What: inDoubt, Message: o.Message, Error: err.Error()})
	case err != nil:
		p.say(report{What: unsent, Message: o.Message, Error: err.Error()})
	default:
		p.say(report{What: promised, Message: o.Message})
		p.sending.Go(func() { p.await(o.Message, s) })
	}
}

func (p *puppet) await(l label, s *client.Sending) {
	if _, err := s.Accepted(p.ctx); err == nil {
		p.say(report{What: accepted, Message: l})
	}
	delivery, err := s.Delivered(p.ctx)
	if p.fail(givenUp, l, err); err == nil {
		p.say(report{What: receipted, Message: l, ID: fmt.Sprintf("%x", [32]byte(delivery.ID()))})
	}
}

func (p *puppet) read(how string) error {
	began, letters, take := time.Now(), p.Receive, p.takeLetters
	if how == draining {
		letters = p.Drain
	}
	if p.works {
		take = p.takeJobs
	}
	err := take(letters(p.ctx))
	if p.exitOn(err); err == nil {
		p.say(report{What: drained, Since: began})
	}
	return err
}

func (p *puppet) sayRead(l *client.Letter) {
	got := letter{l.From, l.Proof.String(), l.Missed, l.Encrypted, l.Payload}
	id := fmt.Sprintf("%x", [32]byte(l.ID()))
	p.say(report{What: read, Letter: sweptLetter{got, id, l.Incomplete, l.Lost, l.Unchecked}})
}

// takeLetters acknowledges each letter, and flushes after one in four.
func (p *puppet) takeLetters(letters iter.Seq2[client.Letter, error]) error {
	for l, err := range letters {
		if err != nil {
			return err
		}
		p.sayRead(&l)
		if err := p.Ack(l); err != nil {
			return err
		}
		if l.ID()[0] < 64 && p.Flush(p.ctx) == nil {
			p.say(report{What: flushed, All: true})
		}
	}
	return nil
}

func (p *puppet) takeJobs(letters iter.Seq2[client.Letter, error]) error {
	queue, err := client.NewWorkQueue(p.Client, client.WorkConfig{Workers: workers})
	if err != nil {
		return err
	}
	return queue.Work(p.ctx, letters, func(job *client.Job) error {
		switch attempt(job.Payload, job.Attempt) {
		case jobFails:
			return errors.New("not yet")
		case jobIsBad:
			return job.Bury(p.ctx, errors.New("it is bad"))
		}
		p.sayRead(&job.Letter)
		return nil
	})
}
