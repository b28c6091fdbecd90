package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/mail"
)

const (
	// maxSending is how many recipients are served at once. It is the client's window of streams.
	maxSending = 512
	// maxCopies bounds the bytes of a file's copies, of which the client keeps one for each recipient that it serves.
	maxCopies = 128 << 20
	// maxExports is how many receipt files are written at once.
	maxExports = 16
)

// copyResult is what became of one recipient's message.
type copyResult struct {
	To   client.Identity `json:"to"`
	Name string          `json:"name,omitempty"`
	// Stage is delivered, accepted, saved, unknown or refused.
	Stage   string `json:"stage"`
	Hash    string `json:"hash,omitempty"`
	Receipt string `json:"receipt,omitempty"`
	Error   string `json:"error,omitempty"`
}

// The stages besides the states of a record.
const stageAccepted, stageSaved = "accepted", "saved"

func (r *copyResult) recipient() string { return cmp.Or(r.Name, r.To.String()) }

// isOpen reports whether a later run has something to do for the recipient.
func (r *copyResult) isOpen() bool {
	return r.Stage == stageSaved || r.Stage == stageAccepted || r.Stage == string(client.StateDelivered) && r.Error != ""
}

// round is one run's work on a mailing.
type round struct {
	*mailing
	s       *sendRun
	c       *client.Client
	content *os.File
	results []copyResult
	// moved is when any message last started or made progress, in Unix nanoseconds. Waits end a timeout after that.
	moved atomic.Int64
	done  atomic.Int64 // recipients
}

// runMailing takes a mailing as far as it can, and prints each recipient's result.
func runMailing(ctx context.Context, s *sendRun, c *client.Client, m *mailing) (err error) {
	r := &round{mailing: m, s: s, c: c, results: make([]copyResult, len(m.To))}
	if r.content, err = m.open(); err != nil {
		return err
	}
	book := s.nameBook()
	for i, to := range m.To {
		r.results[i] = copyResult{To: to, Name: book[to.Address()], Stage: stageSaved}
	}
	err = errors.Join(r.send(ctx), r.content.Close())
	if err == nil && len(m.Receipts) > 0 {
		err = r.export(ctx)
	}
	if err == nil {
		err = unlessStuck(ctx, r.print)
	}
	if err == nil {
		err = r.end()
	}
	if err != nil {
		return fail(exitSaved, fmt.Errorf("the message to %s is saved: %w", count(len(m.To), "recipient"), err), "%s", r.hint())
	}
	return r.verdict()
}

func (r *round) hint() string {
	return fmt.Sprintf("do not send it again; `%s` goes on with it", r.s.resumeCommand(""))
}

// end deletes the mailing if nothing is left to do. It saves the outcomes first.
func (r *round) end() error {
	if err := r.c.Records.Sync(); err != nil {
		return err
	}
	if slices.ContainsFunc(r.results, func(result copyResult) bool { return result.isOpen() }) {
		r.Told = true
		return r.commit()
	}
	if err := r.remove(); err != nil {
		return err
	}
	if unfinished, err := mailingsIn(r.s.stateDir).load(); err == nil {
		_ = releaseRecords(r.c, unfinished) // or the next resume does
	}
	return nil
}

// records returns the mailing's, by recipient.
func (r *round) records() (map[client.Identity]client.Record, error) {
	all, err := r.c.Records.Keyed()
	records := map[client.Identity]client.Record{}
	for _, record := range all {
		if strings.HasPrefix(record.Key, r.keyPrefix()) {
			records[record.To] = record
		}
	}
	return records, err
}

func (r *round) send(ctx context.Context) error {
	records, err := r.records()
	if err != nil {
		return err
	}
	earlier := r.adopt(records)
	defer nowAndThen(func(waited time.Duration) {
		r.s.progress("%d of %s are done (%s)", r.done.Load(), count(len(r.To), "recipient"), span(waited))
	})()
	var restored sync.WaitGroup
	var fresh errgroup.Group
	fresh.SetLimit(int(min(max(maxCopies/(r.Size+1), 2), maxSending)))
	r.touch()
	for i, to := range r.To {
		result := &r.results[i]
		switch record, saved := records[to]; {
		case earlier[to] != nil:
			restored.Go(func() { r.follow(ctx, earlier[to], result) })
		case saved:
			r.done.Add(1)
			result.Stage, result.Error = string(record.State), record.Reason
			if record.State == client.StateDelivered {
				result.Hash = record.ID.String()
			}
		default:
			fresh.Go(func() error { r.start(ctx, result); return nil })
		}
	}
	restored.Wait()
	return fresh.Wait()
}

// adopt takes the mailing's pending messages out of those from before.
func (r *round) adopt(records map[client.Identity]client.Record) map[client.Identity]*client.Sending {
	own, sendings := map[sent.Letter]client.Identity{}, map[client.Identity]*client.Sending{}
	for to, record := range records {
		own[sent.Letter{To: record.Address, Number: record.Number}] = to
	}
	r.s.before = slices.DeleteFunc(r.s.before, func(m *client.Sending) bool {
		to, isOwn := own[sent.Letter{To: m.Message.Stream.Recipient, Number: m.Number}]
		if isOwn {
			sendings[to] = m
		}
		return isOwn
	})
	return sendings
}

func (r *round) touch() { r.moved.Store(time.Now().UnixNano()) }

// patiently repeats a wait for as long as anything moves, the message itself or any other.
func (r *round) patiently(ctx context.Context, m *client.Sending, wait func(context.Context) error) error {
	for before := int64(0); ; {
		tick, cancel := context.WithTimeout(ctx, min(r.s.timeout, time.Second))
		err := wait(tick)
		cancel()
		if now, _ := m.Progress(); now > before || err == nil {
			before = now
			r.touch()
		}
		stalled := time.Since(time.Unix(0, r.moved.Load())) >= r.s.timeout
		if !errors.Is(err, context.DeadlineExceeded) || stalled {
			return err
		}
	}
}

// start hands the client a recipient's message. One that the client does not take is due in a later run.
func (r *round) start(ctx context.Context, result *copyResult) {
	m, err := r.queue(ctx, result.To)
	switch {
	case errors.Is(err, client.ErrIdentity): // no message can be encrypted to it
		result.Stage, result.Error = string(client.StateRefused), err.Error()
	case err != nil:
		result.Error = err.Error()
	default:
		r.follow(ctx, m, result)
	}
}

func (r *round) queue(ctx context.Context, to client.Identity) (*client.Sending, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	r.touch()
	ctx, cancel := context.WithTimeout(ctx, r.s.timeout) // it waits behind an earlier file to the same recipient
	defer cancel()
	return r.c.Records.QueueAt(ctx, r.key(to), r.Place, to, r.Envelope, io.NewSectionReader(r.content, 0, r.Size))
}

// follow takes a message through its stages. A full mailbox ends the wait at once, and an overload does not.
func (r *round) follow(ctx context.Context, m *client.Sending, result *copyResult) {
	defer r.done.Add(1)
	err := r.patiently(ctx, m, func(ctx context.Context) error { return accepted(ctx, m) })
	if err == nil {
		result.Stage = stageAccepted
	}
	if err == nil || errors.Is(err, mail.ErrOverloaded) {
		err = r.patiently(ctx, m, func(ctx context.Context) error {
			delivery, err := m.Delivered(ctx)
			if err == nil {
				result.Stage, result.Hash = string(client.StateDelivered), delivery.ID().String()
			}
			return err
		})
	}
	switch {
	case err == nil:
		return
	case errors.Is(err, mail.ErrConflict), errors.Is(err, mail.ErrRemoved):
		result.Stage = string(client.StateUnknown)
	case errors.Is(err, mail.ErrSignature), errors.Is(err, mail.ErrTooLarge):
		result.Stage = string(client.StateRefused)
	}
	result.Error = err.Error()
}

// export writes the receipt files of the delivered messages, which share one stamp.
func (r *round) export(ctx context.Context) error {
	records, err := r.records()
	if err != nil {
		return err
	}
	defer r.s.meanwhile("waiting for the anchors' stamp for the receipts")()
	stamping, cancel := context.WithTimeout(ctx, r.s.timeout)
	defer cancel()
	_ = r.c.Records.Stamp(stamping) // each file that lacks its stamp says so
	writing, cancel := patience.WithTimeout(ctx, r.s.timeout)
	defer cancel()
	var exports errgroup.Group
	exports.SetLimit(maxExports)
	for i, to := range r.To {
		result, record := &r.results[i], records[to]
		if result.Stage != string(client.StateDelivered) {
			continue
		}
		exports.Go(func() error {
			if _, err := r.s.exportReceipt(writing, r.c, &record, r.Receipts[i], nil); err != nil {
				result.Error = "its receipt is not written: " + err.Error()
				return nil
			}
			patience.Renew(writing, 0)
			result.Receipt = r.Receipts[i]
			return nil
		})
	}
	return exports.Wait()
}

func (r *round) print() error {
	for _, result := range r.results {
		err := r.s.print(result, func(w io.Writer) {
			fmt.Fprintln(w, strings.TrimSuffix(fmt.Sprintf("%s: %s; %s", result.recipient(), result.Stage, result.Error), "; "))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// verdict gives the exit code of the recipient that is furthest from done.
func (r *round) verdict() error {
	const most = 5 // names in the error
	var failed []string
	code, hint := 0, "send it again only to those, and ask first if it is `unknown`"
	for _, result := range r.results {
		if result.Error != "" {
			failed = append(failed, result.recipient())
		}
		switch {
		case result.Stage == stageSaved:
			code, hint = exitSaved, r.hint()
		case result.isOpen() && code != exitSaved:
			code, hint = exitPending, r.hint()
		}
	}
	if len(failed) == 0 {
		return nil
	}
	names := strings.Join(failed[:min(len(failed), most)], ", ")
	if len(failed) > most {
		names += ", and more"
	}
	err := fmt.Errorf("there is no receipt for %d of %s: %s", len(failed), count(len(r.To), "recipient"), names)
	return fail(cmp.Or(code, exitFailure), err, "%s", hint)
}
