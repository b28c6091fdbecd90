package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/mail"
)

// maxExports is how many receipt files are written at once.
const maxExports = 16

// copyResult is what became of one recipient's message.
type copyResult struct {
	To   client.Identity `json:"to"`
	Name string          `json:"name,omitempty"`
	// Stage is delivered, accepted, saved, unknown or refused.
	Stage   string `json:"stage"`
	Hash    string `json:"hash,omitempty"`
	Receipt string `json:"receipt,omitempty"`
	Error   string `json:"error,omitempty"`

	record  mailingRecord   // as it was when the round began; zero if nothing could be saved for the recipient
	sending *client.Sending // nil if it had ended before this run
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
	s       *sendRun
	c       *client.Client
	mailing mailing
	results []copyResult
}

func newCopyResult(s *sendRun, to client.Identity, record mailingRecord, sending *client.Sending) copyResult {
	result := copyResult{To: to, Name: s.names()[to.Address()], Stage: stageSaved, record: record, sending: sending}
	if record.State != client.StatePending && sending == nil {
		result.Stage, result.Error = string(record.State), record.Reason
	}
	if record.State == client.StateDelivered {
		result.Hash = record.ID.String()
	}
	return result
}

// freshRound is for a mailing that this run has saved.
func freshRound(s *sendRun, c *client.Client, m mailing, saved []client.Addressee) *round {
	r, records := &round{s: s, c: c, mailing: m}, map[client.Identity]mailingRecord{}
	for _, record := range m {
		records[record.To] = record
	}
	for _, a := range saved {
		result := newCopyResult(s, a.To, records[a.To], a.Sending)
		if a.Err != nil {
			result.Stage, result.Error = string(client.StateRefused), a.Err.Error()
		}
		r.results = append(r.results, result)
	}
	return r
}

// resumedRounds takes the mailings' messages out of those from before.
func resumedRounds(s *sendRun, c *client.Client, all []mailing) (rounds []*round) {
	nameOf := func(m *client.Sending) sent.Letter {
		return sent.Letter{To: m.Message.Stream.Recipient, Number: m.Number}
	}
	others := map[sent.Letter]*client.Sending{}
	for _, m := range s.before {
		others[nameOf(m)] = m
	}
	for _, m := range all {
		r := &round{s: s, c: c, mailing: m}
		for _, record := range m {
			var sending *client.Sending
			// A file that is given up gives its numbers back, so a later message may have that of its record.
			if record.State == client.StatePending || record.State == client.StateDelivered {
				name := sent.Letter{To: record.Address, Number: record.Number}
				sending = others[name]
				delete(others, name)
			}
			r.results = append(r.results, newCopyResult(s, record.To, record, sending))
		}
		rounds = append(rounds, r)
	}
	s.before = slices.DeleteFunc(s.before, func(m *client.Sending) bool { return others[nameOf(m)] == nil })
	return rounds
}

// runRounds waits for some mailings side by side, and then reports each.
func runRounds(ctx context.Context, s *sendRun, rounds ...*round) (failed error) {
	var sendings []*client.Sending
	results := map[*client.Sending]*copyResult{}
	for _, r := range rounds {
		for i := range r.results {
			if m := r.results[i].sending; m != nil {
				sendings, results[m] = append(sendings, m), &r.results[i]
			}
		}
	}
	var done atomic.Int64
	stop := nowAndThen(func(waited time.Duration) {
		s.progress("%d of %s are done (%s)", done.Load(), count(len(sendings), "recipient"), span(waited))
	})
	s.awaitAll(ctx, sendings, func(ctx context.Context, m *client.Sending) error {
		defer done.Add(1)
		return results[m].follow(ctx)
	})
	stop()
	for _, r := range rounds {
		failed = errors.Join(failed, r.report(ctx))
	}
	return failed
}

// follow takes a message through its stages. A full mailbox ends the wait at once, and an overload does not.
func (r *copyResult) follow(ctx context.Context) error {
	err := accepted(ctx, r.sending)
	if err == nil {
		r.Stage = stageAccepted
		patience.Renew(ctx, 0)
	}
	var delivery client.Delivery
	if err == nil || errors.Is(err, mail.ErrOverloaded) {
		delivery, err = r.sending.Delivered(ctx)
	}
	switch {
	case err == nil:
		r.Stage, r.Hash = string(client.StateDelivered), delivery.ID().String()
		return nil
	case errors.Is(err, mail.ErrConflict), errors.Is(err, mail.ErrRemoved):
		r.Stage = string(client.StateUnknown)
	case errors.Is(err, mail.ErrSignature), errors.Is(err, mail.ErrTooLarge):
		r.Stage = string(client.StateRefused)
	}
	r.Error = err.Error()
	return err
}

// report writes the receipt files, and prints each recipient's result.
func (r *round) report(ctx context.Context) error {
	r.export(ctx)
	err := unlessStuck(ctx, r.print)
	if err == nil {
		err = r.end()
	}
	if err != nil {
		err = fmt.Errorf("the message to %s is saved: %w", count(len(r.results), "recipient"), err)
		return fail(exitSaved, err, "%s", r.hint())
	}
	return r.verdict()
}

func (r *round) hint() string {
	return fmt.Sprintf("do not send it again; `%s` goes on with it", r.s.resumeCommand(""))
}

// end notes what the user has been given, and lets go of the records if nothing is left to do.
func (r *round) end() error {
	if !slices.ContainsFunc(r.results, func(result copyResult) bool { return result.isOpen() }) {
		return r.mailing.release(r.c)
	}
	written := map[client.Identity]bool{}
	for _, result := range r.results {
		written[result.To] = result.Receipt != ""
	}
	return r.mailing.rekey(r.c, func(record mailingRecord) string {
		if record.key.command = ""; written[record.To] {
			record.key.file = ""
		}
		return record.key.String()
	})
}

// export writes the receipt files that are owed for delivered messages, which share one stamp.
func (r *round) export(ctx context.Context) {
	isDue := func(result copyResult) bool {
		return result.Stage == string(client.StateDelivered) && result.record.key.file != ""
	}
	if !slices.ContainsFunc(r.results, isDue) {
		return
	}
	defer r.s.meanwhile("waiting for the anchors' stamp for the receipts")()
	stamping, cancel := context.WithTimeout(ctx, r.s.timeout)
	defer cancel()
	_ = r.c.Records.Stamp(stamping) // each file that lacks its stamp says so
	writing, cancel := patience.WithTimeout(ctx, r.s.timeout)
	defer cancel()
	var exports errgroup.Group
	exports.SetLimit(maxExports)
	for i := range r.results {
		if result := &r.results[i]; isDue(*result) {
			exports.Go(func() error {
				if err := r.write(writing, result); err != nil {
					result.Error = "its receipt is not written: " + err.Error()
				}
				return nil
			})
		}
	}
	_ = exports.Wait() // each result has its error
}

// write replaces no file but one with the same receipt.
func (r *round) write(ctx context.Context, result *copyResult) error {
	record, err := r.c.Records.Get(result.record.Serial)
	if err != nil {
		return err
	}
	file := result.record.key.file
	if exists(file) && writtenBefore(file, record.ID) == nil {
		file = asideName(file, record.Serial)
	}
	if _, err := r.s.exportReceipt(ctx, r.c, &record, file, nil); err != nil {
		return err
	}
	patience.Renew(ctx, 0)
	result.Receipt = file
	return nil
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
	err := fmt.Errorf("there is no receipt for %d of %s: %s", len(failed), count(len(r.results), "recipient"), names)
	return fail(cmp.Or(code, exitFailure), err, "%s", hint)
}
