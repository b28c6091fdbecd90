package check

import (
	"cmp"
	"fmt"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/tools/audit/judge"
	"github.com/lanternet/lanternet/tools/audit/spec"
)

// Saved spells a record in the format of tools/audit. It adds the keys under which the host's nodes served at the end,
// and what went wrong with the run itself.
func (r *Record) Saved(serving []chain.Ref, problems []string, zero, end time.Time) []judge.Event {
	ms := func(d time.Duration) uint64 { return uint64(d.Milliseconds()) }
	all := []judge.Event{{What: judge.Began, At: zero, Host: r.Host, Count: r.Hosts, Network: &spec.Network{
		ID: spec.Hash(r.Network), Lifetime: ms(r.Params.Lifetime), Grace: ms(r.Params.Grace), Skew: ms(r.Params.Skew),
		MinSeats: r.Params.MinSeats, MaxSeats: r.Params.MaxSeats,
	}}}
	for _, founder := range r.Founders {
		all[0].Network.Founders = append(all[0].Network.Founders, spec.Hash(founder))
	}
	show := func(what string, b []byte) { all = append(all, judge.Event{What: what, At: end, Bytes: b}) }
	for _, key := range r.Roots {
		show(judge.Root, wire.Encode(&key))
	}
	for _, step := range r.Steps {
		show(judge.Link, wire.Encode(&step))
	}
	for _, head := range r.Heads {
		show(judge.Trusts, wire.Encode(&head))
	}
	for _, key := range r.Leaked {
		show(judge.Leaked, wire.Encode(&key))
	}
	for _, fork := range r.Forks {
		show(judge.Fork, wire.Encode(fork))
	}
	show(judge.Serving, spec.List(serving, func(key chain.Ref) []byte { return wire.Encode(&key) }))
	for _, e := range r.Events {
		if e.Nodes > 0 {
			all = append(all, judge.Event{What: judge.Fault, At: e.At, Detail: e.Do, Count: e.Nodes})
		}
	}
	for _, o := range r.Outages {
		e := judge.Event{What: judge.Outage, Since: o.From, At: o.To}
		if len(o.Struck) > 0 {
			e.Bytes = spec.List(o.Struck, func(p address.Prefix) []byte { return wire.Encode(&p) })
		}
		all = append(all, e)
	}
	for _, problem := range problems {
		all = append(all, judge.Event{What: judge.Wrong, At: end, Detail: problem})
	}
	turns := map[judge.Label]int{}
	for i, sent := range r.Sent {
		l := judge.Label{From: name(sent.Stream.Sender), To: name(sent.Stream.Recipient)}
		turns[l]++
		l.Number = turns[l]
		all = append(all, senderEvents(l, &r.Sent[i])...)
	}
	for i := range r.Mailboxes {
		all = append(all, readerEvents(&r.Mailboxes[i], end)...)
	}
	return append(all, judge.Event{What: judge.Ended, At: end})
}

// name is enough of a key or an address to tell apart those of one run.
func name(h [32]byte) string { return fmt.Sprintf("%x", h[:12]) }

func senderEvents(l judge.Label, s *Sent) []judge.Event {
	all := []judge.Event{{
		What: judge.Posted, At: s.Started, Since: s.Scheduled, Message: l, Detail: judge.UntilReceipt,
		Bytes: wire.Encode(&mail.Message{Stream: s.Stream, Payload: s.Payload[:], Salt: s.Salt}),
	}}
	if s.Unsent {
		all = append(all, judge.Event{What: judge.Unsent, At: s.Started, Message: l, Detail: s.Problem})
	} else if s.Problem != "" {
		all = append(all, judge.Event{What: judge.Note, At: s.Started, Message: l, Detail: s.Problem})
	}
	if s.Acceptance != nil {
		b := wire.Encode(s.Acceptance)
		all = append(all, judge.Event{What: judge.Promised, At: s.Accepted, Message: l, Bytes: b})
	} else if !s.Accepted.IsZero() {
		all = append(all, judge.Event{What: judge.Promised, At: s.Accepted, Message: l})
	}
	if s.Receipt != nil {
		b := wire.Encode(s.Receipt)
		all = append(all, judge.Event{What: judge.Receipted, At: s.Delivered, Message: l, Bytes: b, Count: s.Links})
	}
	return all
}

func readerEvents(box *Mailbox, end time.Time) (all []judge.Event) {
	reader := name(box.Recipient)
	for _, l := range box.Expected {
		label := judge.Label{From: name(l.Sender), To: reader}
		all = append(all, judge.Event{What: judge.Planned, At: l.At, Message: label, Bytes: l.Payload[:]})
	}
	for _, l := range box.Read {
		digested := *cmp.Or(l.Signed, &mail.Message{})
		digested.Payload = l.Payload[:]
		all = append(all, judge.Event{What: judge.Read, At: l.At, Actor: reader, Bytes: wire.Encode(&digested)})
		if l.Sender != digested.Stream.Sender {
			all = append(all, judge.Event{What: judge.Wrong, At: l.At, Actor: reader, Detail: "it got a false sender"})
		}
	}
	for _, trouble := range []string{box.Setback, box.Problem} {
		if trouble != "" {
			all = append(all, judge.Event{What: judge.Incomplete, At: end, Actor: reader, Detail: trouble})
		}
	}
	last := judge.Event{What: judge.Drained, At: end, Actor: reader, Stranded: box.Stranded}
	if box.Incomplete || box.Problem != "" {
		last.What = judge.Incomplete
	}
	return append(all, last)
}
