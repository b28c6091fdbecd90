package trial

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Load is the applications of one host, or of all.
type Load struct {
	Guides  []*Party  // with the identity of the first that each guides
	Senders []*Party  // only those that have something to send, by rank
	Readers []*Reader // by rank
	Streams []*Stream // in the order of their first messages
}

// Party is one identity.
type Party struct {
	workload.Identity
	Role           string
	Rank           int
	Host           int
	Correspondents []address.Address
	Guide          *Party // nil if it finds its own way
}

// Stream is the messages from one sender to one recipient.
type Stream struct {
	Sender   *Party
	To       quorum.PublicKey
	Messages []*Message

	elsewhere bool // neither end is in the busiest recipient's section
}

// Message is a send, and what came of it. Whoever sends it fills in the rest of Sent.
type Message struct {
	workload.Message
	check.Sent
	In *Stream
}

// Reader is a recipient. What it expects follows from the plan, wherever its senders are.
type Reader struct {
	Party
	Expected []Expected
	// Mailbox gets what is read.
	Mailbox check.Mailbox

	// If it had a timely reading, that left it with so many letters before the faults were lifted.
	timely   bool
	before   int
	reopened bool // it reads again, with the faults lifted
}

// Expected is a message that a Reader should get.
type Expected struct {
	workload.Message
	From quorum.PublicKey
}

// AllHosts stands for every host at once.
const AllHosts = -1

// Load deals the applications to the first few hosts, and picks out one host's share.
func (t *Trial) Load(deal *workload.Deal, hosts, host int) *Load {
	plan := t.Plan
	l, readers := new(Load), make([]*Reader, len(plan.RecipientIDs))
	here := func(home int32) bool { return host == AllHosts || int(home) == host }
	for rank, home := range deal.Homes(plan.RecipientIDs, hosts) {
		if here(home) {
			readers[rank] = &Reader{Party: Party{Identity: plan.RecipientIDs[rank], Role: "recipient", Rank: rank, Host: int(home)}}
			l.Readers = append(l.Readers, readers[rank])
		}
	}
	homes := deal.Homes(plan.SenderIDs, hosts)
	hot := t.Genesis.Section(plan.RecipientIDs[0].Address).Key.Prefix
	senders, streams := map[int]*Party{}, map[[2]int]*Stream{}
	for m := range plan.Messages() {
		from, to, pair := &plan.SenderIDs[m.Sender], &plan.RecipientIDs[m.Recipient], [2]int{m.Sender, m.Recipient}
		if r := readers[m.Recipient]; r != nil {
			r.Expected, r.Correspondents = append(r.Expected, Expected{m, from.Key}), append(r.Correspondents, from.Address)
		}
		if !here(homes[m.Sender]) {
			continue
		}
		if senders[m.Sender] == nil {
			senders[m.Sender] = &Party{Identity: *from, Role: "sender", Rank: m.Sender, Host: int(homes[m.Sender])}
		}
		s := streams[pair]
		if s == nil {
			s = &Stream{Sender: senders[m.Sender], To: to.Key, elsewhere: !hot.Contains(from.Address) && !hot.Contains(to.Address)}
			s.Sender.Correspondents = append(s.Sender.Correspondents, to.Address)
			streams[pair], l.Streams = s, append(l.Streams, s)
		}
		sent := check.Sent{Serial: m.Index, Stream: mail.Stream{Sender: from.Key, Recipient: to.Address}}
		s.Messages = append(s.Messages, &Message{Message: m, Sent: sent, In: s})
	}
	for _, rank := range slices.Sorted(maps.Keys(senders)) {
		l.Senders = append(l.Senders, senders[rank])
	}
	return l
}

// AppointGuides has the identities of a host that are in one cell, at one site, and equally stale share
// their trusted keys and their records of members. Each would otherwise measure the members and
// refresh the census for itself, which for a million identities is more calls than they send messages.
func (t *Trial) AppointGuides(l *Load) {
	type kind struct {
		host, site int
		cell       address.Prefix
		stale      bool
	}
	guides, cell := map[kind]*Party{}, t.Plan.Cells()
	parties := slices.Clone(l.Senders)
	for _, r := range l.Readers {
		parties = append(parties, &r.Party)
	}
	for _, p := range parties {
		like := kind{p.Host, t.Plan.RTT.Site(p.Key), cell(p.Address), p.Stale}
		if guides[like] == nil {
			guides[like] = &Party{Identity: p.Identity, Role: p.Role, Rank: p.Rank, Host: p.Host}
			l.Guides = append(l.Guides, guides[like])
		}
		p.Guide = guides[like]
		p.Guide.Correspondents, p.Correspondents = append(p.Guide.Correspondents, p.Correspondents...), nil
	}
}

// Early lists those that start before time 0: the guides, the senders, and the recipients that read during the run.
func (l *Load) Early() []*Party {
	parties := slices.Concat(l.Guides, l.Senders)
	for _, r := range l.Readers {
		if r.Reads {
			parties = append(parties, &r.Party)
		}
	}
	return parties
}

// Connecting lists the early parties that find their own way.
func (l *Load) Connecting() []*Party {
	return slices.DeleteFunc(l.Early(), func(p *Party) bool { return p.Guide != nil })
}

// Few is the least number of a host's clients that connect, or read their mail at the end, at a time.
// A member has its section witness what it serves, and readers who come together share those rounds.
const Few = 64

// AtOnce returns how many of some clients go at a time, if each must wait for round trips.
func AtOnce(clients int) int {
	const mostTurns = 100
	return max(Few, clients/mostTurns)
}

// ConnectTime returns how long a lone host waits for so many clients. Each takes about 20 ms of CPU, both ends together.
func ConnectTime(clients int) time.Duration {
	return StartTime + time.Duration(clients)*5*time.Millisecond
}

// Pool says which of a host's sets of connections a party uses. A client tries many
// members, so thousands of clients must share theirs, with others at the same site.
func (t *Trial) Pool(p *Party) int {
	// socketBudget keeps one process's connections to nodes well within the usual limit on open files.
	const socketBudget = 8000
	sites := max(len(t.Plan.RTT), 1)
	return p.Rank%max(socketBudget/(sites*t.Plan.Nodes), 1)*sites + t.Plan.RTT.Site(p.Key)
}

// Start is what an application knows when it starts.
type Start struct {
	Keys     []*chain.Key
	Censuses []*chain.Census
	Nodes    []*workload.Node
}

// Start is Way, with the keys that the application trusts.
func (t *Trial) Start(p *Party) Start {
	start := t.Way(p)
	start.Keys = t.trust(p)
	return start
}

// Way has an application start from random running nodes. With a history it knows its own
// section too, since asking a stale node the way would bring that node up to date before time 0.
func (t *Trial) Way(p *Party) Start {
	start := Start{Nodes: t.Entrances(p.Role+"'s entrance", p.Rank)}
	if t.Plan.History.Links > 0 {
		start.Censuses = []*chain.Census{t.Genesis.Section(p.Address).Census}
	}
	return start
}

// trust returns the keys that an identity is seeded with. In a large network
// that is only those around itself and its correspondents, since a thousand
// clients cannot each hold a table of thousands.
func (t *Trial) trust(p *Party) []*chain.Key {
	const everything = 256
	keys := t.Genesis.Trust(p.Address, p.Stale)
	if len(keys) <= everything {
		return keys
	}
	own := t.Genesis.Section(p.Address).Key.Prefix
	regions := map[address.Prefix]bool{own.Parent().Parent(): true}
	for _, a := range p.Correspondents {
		regions[t.Genesis.Section(a).Key.Prefix.Parent().Parent()] = true
	}
	var kept []*chain.Key
	for _, key := range keys {
		near := key.Prefix.Neighbours(own)
		for n := 0; n < key.Prefix.Len() && !near; n++ {
			near = regions[key.Prefix.Shorten(n)]
		}
		if near {
			kept = append(kept, key)
		}
	}
	return kept
}

// Book enters a message in the summary, once it has its receipt or never will.
// It returns the milliseconds that it took.
func (t *Trial) Book(m *Message, path []call.Hop, proofBytes int) float64 {
	// A retry may pass through several nodes of one section.
	crossed := len(slices.CompactFunc(slices.Clone(path), func(a, b call.Hop) bool { return a.Prefix.Overlaps(b.Prefix) }))
	t.mu.Lock()
	defer t.mu.Unlock()
	m.Scheduled = t.Zero.Add(m.At)
	window, ms := report.WindowAt(m.At), wait(m.Scheduled, m.Delivered)
	w := t.summary.Window(window)
	w.Counts.Add(report.Counts{report.Sent: 1}, 1)
	w.Lag, w.Crossed = max(w.Lag, m.Started.Sub(m.Scheduled)), max(w.Crossed, crossed)
	w.Receipt.Add(ms)
	if ms > float64(check.Deadline.Milliseconds()) {
		t.summary.Overdue(m.At)
	}
	if m.In.elsewhere {
		w.Elsewhere.Add(ms)
	}
	if m.Receipt != nil {
		w.Counts.Add(report.Counts{report.Delivered: 1, report.ClientLinks: int64(m.Links), report.ClientProofBytes: int64(proofBytes)}, 1)
		t.summary.Crossing(window, crossed).Add(ms)
		t.summary.Window(t.window(m.Delivered)).Receipts++
	}
	return ms
}

// wait returns the milliseconds until something that may never have happened.
func wait(from, to time.Time) float64 {
	if to.IsZero() {
		return report.Infinite
	}
	return to.Sub(from).Seconds() * 1000
}

// Fullest returns the readers, with the fullest mailboxes first.
func (l *Load) Fullest() []*Reader {
	return slices.SortedStableFunc(slices.Values(l.Readers), func(a, b *Reader) int { return len(b.Expected) - len(a.Expected) })
}

// Due returns how many messages should be read during the run.
func (l *Load) Due() (due int) {
	for _, r := range l.Readers {
		if r.Reads {
			due += len(r.Expected)
		}
	}
	return due
}

// Enter puts every message and letter in the record. Digest returns the SHA-256 of a message's payload.
func (t *Trial) Enter(l *Load, digest func(workload.Message) quorum.Hash) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range l.Streams {
		for _, m := range s.Messages {
			t.record.Sent = append(t.record.Sent, m.Sent)
		}
	}
	for _, r := range l.Readers {
		r.Mailbox.Recipient = r.Address
		if found := len(r.Mailbox.Read) - r.before; r.timely && found > 0 && r.Mailbox.Setback == "" {
			r.Mailbox.Setback = fmt.Sprintf("%d letters were not there", found)
		}
		times := map[quorum.PublicKey][]time.Time{}
		for _, letter := range r.Mailbox.Read {
			times[letter.Sender] = append(times[letter.Sender], letter.At)
		}
		for _, m := range r.Expected {
			letter := check.Letter{Serial: m.Index, Sender: m.From, Payload: digest(m.Message), At: t.Zero.Add(m.At)}
			r.Mailbox.Expected = append(r.Mailbox.Expected, letter)
			var read time.Time
			if from := times[letter.Sender]; len(from) > 0 {
				read, times[letter.Sender] = from[0], from[1:]
			}
			if r.Reads {
				t.summary.Window(report.WindowAt(m.At)).Read.Add(wait(letter.At, read))
			}
		}
		t.record.Mailboxes = append(t.record.Mailboxes, r.Mailbox)
	}
}
