package bench

import (
	"context"
	"crypto/sha256"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// load is this host's applications.
type load struct {
	*run
	senders map[int]*application // by rank; only those that have something to send
	readers map[int]*reader
	streams []*stream // in the order of their first messages
	guides  []*guide

	sent, delivered, read atomic.Int64
	draining              atomic.Bool
	recent                report.Histogram // of waits for receipts, since the last line of progress; under the run's lock

	mu         sync.Mutex
	transports map[int]*http.Transport
	opened     int
}

// stream is the messages from one sender to one recipient.
type stream struct {
	sender    *application
	to        quorum.PublicKey
	elsewhere bool // neither end is in the busiest recipient's section
	messages  []*message
}

// message is a send, and what came of it.
type message struct {
	workload.Message
	check.Sent
}

// newLoad picks this host's share out of the plan.
func newLoad(r *run) *load {
	l := &load{run: r, senders: map[int]*application{}, readers: map[int]*reader{}, transports: map[int]*http.Transport{}}
	if r.share.Index >= r.share.LoadHosts {
		return l
	}
	for rank, home := range r.share.deal.Homes(r.plan.RecipientIDs, r.share.LoadHosts) {
		if int(home) == r.share.Index {
			l.readers[rank] = &reader{application: application{Identity: r.plan.RecipientIDs[rank], role: "recipient", rank: rank}}
		}
	}
	homes, streams := r.share.deal.Homes(r.plan.SenderIDs, r.share.LoadHosts), map[[2]int]*stream{}
	for m := range r.plan.Messages() {
		if reader := l.readers[m.Recipient]; reader != nil {
			from := &r.plan.SenderIDs[m.Sender]
			reader.expected, reader.correspondents = append(reader.expected, expected{m, from.Key}), append(reader.correspondents, from.Address)
		}
		if pair := [2]int{m.Sender, m.Recipient}; int(homes[m.Sender]) == r.share.Index {
			if streams[pair] == nil {
				streams[pair] = l.addStream(m)
			}
			streams[pair].messages = append(streams[pair].messages, &message{Message: m})
		}
	}
	if !r.alone() {
		l.appointGuides()
	}
	return l
}

func (l *load) addStream(first workload.Message) *stream {
	sender, to := l.senders[first.Sender], &l.plan.RecipientIDs[first.Recipient]
	if sender == nil {
		sender = &application{Identity: l.plan.SenderIDs[first.Sender], role: "sender", rank: first.Sender}
		l.senders[first.Sender] = sender
	}
	sender.correspondents = append(sender.correspondents, to.Address)
	hot := l.genesis.Section(l.plan.RecipientIDs[0].Address).Key.Prefix
	s := &stream{sender: sender, to: to.Key, elsewhere: !hot.Contains(sender.Address) && !hot.Contains(to.Address)}
	l.streams = append(l.streams, s)
	return s
}

// abandon drops all applications, and reports whether there were any.
func (l *load) abandon() bool {
	had := len(l.senders)+len(l.readers) > 0
	l.senders, l.readers, l.streams, l.guides = nil, nil, nil, nil
	return had
}

// send hands over every message at its time, whatever became of the earlier
// ones, and returns when all have their receipts or it is too late.
func (l *load) send(ctx context.Context, giveUp time.Time) {
	const notice = 100 * time.Millisecond // for a stream to make its first payload
	ctx, cancel := context.WithDeadline(ctx, giveUp)
	defer cancel()
	var group sync.WaitGroup
	for _, s := range l.streams {
		sleepUntil(ctx, l.zero.Add(s.messages[0].At-notice))
		group.Go(func() {
			for _, m := range s.messages {
				if sending := l.hand(ctx, s, m); sending != nil {
					group.Go(func() { l.book(s, m, l.await(ctx, m, sending)) })
				} else {
					l.book(s, m, client.Delivery{})
				}
			}
		})
	}
	group.Wait()
}

// hand gives a message to its sender's client, at its time.
func (l *load) hand(ctx context.Context, s *stream, m *message) *client.Sending {
	payload := l.plan.Bytes(m.Message)
	m.Stream, m.Payload, m.Scheduled = mail.Stream{Sender: s.sender.Key, Recipient: mail.AddressOf(s.to)}, sha256.Sum256(payload), l.zero.Add(m.At)
	sleepUntil(ctx, m.Scheduled)
	m.Started = time.Now()
	l.sent.Add(1)
	sending, err := s.sender.client.Send(ctx, client.Identity(s.to), payload)
	if err != nil {
		m.Unsent, m.Problem = true, err.Error()
		return nil
	}
	m.Stream.Nonce = sending.Message.Stream.Nonce
	return sending
}

func (l *load) await(ctx context.Context, m *message, sending *client.Sending) client.Delivery {
	delivery, err := sending.Delivered(ctx)
	if l.Record != nil {
		// By now there is nothing to wait for.
		if acceptance, refusal := sending.Accepted(ctx); refusal == nil {
			m.Acceptance, m.Accepted = &acceptance.Attestation, acceptance.At
		}
	}
	if err != nil {
		m.Problem = err.Error()
		return client.Delivery{}
	}
	m.Delivered, m.Receipt, m.Links = time.Now(), &delivery.Receipt, delivery.Links
	l.delivered.Add(1)
	return delivery
}

// book enters a message in the summary, once it has its receipt or never will.
func (l *load) book(s *stream, m *message, delivery client.Delivery) {
	// A retry may pass through several nodes of one section.
	crossed := len(slices.CompactFunc(slices.Clone(delivery.Path), func(a, b client.Hop) bool { return a.Prefix.Overlaps(b.Prefix) }))
	window, ms := report.WindowAt(m.At), wait(m.Scheduled, m.Delivered)
	l.update(func(summary *report.Summary) {
		w := summary.Window(window)
		w.Counts.Add(report.Counts{report.Sent: 1}, 1)
		w.Lag, w.Crossed = max(w.Lag, m.Started.Sub(m.Scheduled)), max(w.Crossed, crossed)
		w.Receipt.Add(ms)
		if s.elsewhere {
			w.Elsewhere.Add(ms)
		}
		if m.Receipt != nil {
			w.Counts.Add(report.Counts{report.Delivered: 1, report.ClientLinks: int64(m.Links), report.ClientProofBytes: int64(delivery.ProofBytes)}, 1)
			summary.Crossing(window, crossed).Add(ms)
			l.recent.Add(ms)
		}
	})
}

// report enters every message and letter in the record.
func (l *load) report() {
	for _, s := range l.streams {
		for _, m := range s.messages {
			l.record.Sent = append(l.record.Sent, m.Sent)
		}
	}
	for _, r := range l.readers {
		r.report(l.run)
	}
}

// wait returns the milliseconds until something that may never have happened.
func wait(from, to time.Time) float64 {
	if to.IsZero() {
		return report.Infinite
	}
	return to.Sub(from).Seconds() * 1000
}

func (l *load) close() {
	for _, sender := range l.senders {
		sender.close()
	}
	for _, r := range l.readers {
		r.close()
	}
	for _, g := range l.guides {
		g.close()
	}
	for _, t := range l.transports {
		t.CloseIdleConnections()
	}
}
