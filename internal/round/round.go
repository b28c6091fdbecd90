// Package round gets a section to attest positions of streams, in one round trip.
//
// There is no leader and no consensus. A sender orders its own messages, so all
// that members need to agree is that there is one message for each number, and
// for that it is enough that none of them signs two. Any member coordinates: it
// proposes a batch of claims, each member makes them true on its disk and signs
// the batch, and the first quorum of signatures is the certificate.
package round

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/allowance"
	"github.com/lanternet/lanternet/internal/atlas"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/lag"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/repair"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/internal/trust"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// While this many rounds are young, new requests gather into the next batch.
	// So an idle coordinator never waits, and a busy one batches by itself.
	maxYoung = 4
	// maxInFlight bounds the claims that one coordinator has its section working on.
	maxInFlight = 512
	batchBytes  = 512 << 10
	// A round is repeated to those who have not voted, and given up after a few times.
	repeatAfter = time.Second
	maxRepeats  = 5
)

// Request asks for a position that this node holds to be attested.
type Request struct {
	Box      mail.Box
	Stream   mail.Stream
	After    uint64 // members are thought to hold the stream this far already
	Position mail.Position
	// Witness makes do with more than a third of the members, which is enough for a reader.
	Witness bool
	// Everyone asks the whole section, because something has already gone wrong.
	Everyone bool
	// Takeover marks what no client waits for here. A hostile member may have planted
	// it to be neither won nor lost, so it shares no round with the rest and holds none back.
	Takeover bool
	// Evidence is the outbox's attestation of Position, for an inbox.
	Evidence *mail.Attestation
	Proof    *chain.Proof // of Evidence's key, if the members will lack it too
	// Done is called once. The attestation may be of a later position.
	Done func(*mail.Attestation, error)

	since time.Time // when it was asked
	alone bool      // it has been objected to, and must not hold up others again
}

// joins reports whether a request may share a round with another.
func (r *Request) joins(other *Request) bool {
	return !r.alone && !other.alone && r.Witness == other.Witness && r.Takeover == other.Takeover
}

// Rounds is one node's part, as coordinator and as voter.
type Rounds struct {
	env    *env.Env
	atlas  *atlas.Atlas
	trust  *trust.Trust
	repair *repair.Repair
	ledger *stream.Ledger
	book   *allowance.Book
	// mailboxBytes is the size at which a mailbox is reported full.
	mailboxBytes int64

	queue     []*Request
	queued    map[stream.Slot]*Request // those that a later request may still join
	rounds    map[uint64]*round
	next      uint64
	young     int
	inFlight  int
	lingering env.Timer
	slow      int // rounds that are overdue, though nobody has objected to them

	post   post
	panel  panel
	opened [lateRounds]opening
	echoes map[stream.Slot]echo
	nonces map[quorum.PublicKey]*nonces // by coordinator
}

type round struct {
	id       uint64
	section  atlas.Section
	requests []*Request
	items    []peer.Item // without their messages
	paths    [][]mail.Branch
	tally    *quorum.Tally
	need     int
	digest   quorum.Hash
	since    time.Time

	asked     quorum.Seats
	excused   quorum.Seats // have declined or gone
	short     quorum.Seats // owe an offer
	cosign    cosigning
	impatient bool // a list will do
	retried   bool // has had its second try at a joint signature
	hedge     env.Timer
	grace     env.Timer

	helped   quorum.Seats   // were sent what they lacked
	declined quorum.Seats   // for good
	against  []quorum.Seats // by item: who has objected to it
	rivals   []quorum.Seats // by item: who holds another message
	repeats  int
	young    bool
	slow     bool
	heard    quorum.Seats // have voted, rightly or not
	voted    time.Time    // when the latest vote came
	timer    env.Timer
}

// New returns the part.
func New(e *env.Env, a *atlas.Atlas, t *trust.Trust, r *repair.Repair, ledger *stream.Ledger, book *allowance.Book, mailboxBytes int64) *Rounds {
	return &Rounds{
		env: e, atlas: a, trust: t, repair: r, ledger: ledger, book: book, mailboxBytes: mailboxBytes,
		queued: map[stream.Slot]*Request{}, rounds: map[uint64]*round{},
		panel: panel{takes: repeatAfter / 4, members: map[quorum.PublicKey]*panelist{}}, nonces: map[quorum.PublicKey]*nonces{},
		echoes: map[stream.Slot]echo{},
		next:   uint64(e.Rand.Uint32()), // so that votes from before a restart match nothing
	}
}

// Waiting is the number of requests not yet proposed.
func (r *Rounds) Waiting() int { return len(r.queue) }

// Strained reports whether the section is taking too long over a round that
// nothing is wrong with. It is then overloaded or has no quorum, and either
// way more work would only do harm.
func (r *Rounds) Strained() bool { return r.slow > 0 }

// Ask queues a request. Nothing is signed during a handover, so it may wait for one.
func (r *Rounds) Ask(request *Request) {
	request.since = r.env.Now
	slot := stream.SlotOf(request.Box, request.Stream)
	earlier, ok := r.queued[slot]
	if request.Witness || !ok || request.Position.Number < earlier.Position.Number {
		r.queue = append(r.queue, request)
		if !request.Witness {
			r.queued[slot] = request
		}
		return
	}
	first, second := earlier.Done, request.Done
	earlier.Done = func(a *mail.Attestation, err error) {
		first(a, err)
		second(a, err)
	}
	earlier.After, earlier.Position, earlier.Evidence = min(earlier.After, request.After), request.Position, request.Evidence
	earlier.Everyone, earlier.Takeover = earlier.Everyone || request.Everyone, earlier.Takeover && request.Takeover
	if request.Proof != nil {
		earlier.Proof = request.Proof
	}
}

// Changed tells the part that the atlas has. Rounds under an old key start again.
func (r *Rounds) Changed() {
	own := r.atlas.Own()
	if held := r.post.held; len(held) > 0 && held[0].round.section.Ref != own.Ref {
		r.releaseAll()
	}
	var again []*Request
	maps.DeleteFunc(r.panel.members, func(key quorum.PublicKey, _ *panelist) bool { return !own.Roster.Has(key) })
	maps.DeleteFunc(r.nonces, func(key quorum.PublicKey, _ *nonces) bool { return !own.Roster.Has(key) })
	for _, round := range r.inOrder() {
		if round.section.Ref != own.Ref {
			r.end(round)
			again = append(again, round.requests...)
		}
	}
	queue := append(again, r.queue...)
	r.queue = nil
	for _, request := range queue {
		switch {
		case !r.atlas.Seated():
			r.fail(request, mail.ErrUnavailable)
		case !own.Prefix.Contains(request.Stream.Owner(request.Box)):
			r.fail(request, mail.ErrElsewhere)
		default:
			r.queue = append(r.queue, request)
		}
	}
}

func (r *Rounds) inOrder() []*round {
	return slices.SortedFunc(maps.Values(r.rounds), func(a, b *round) int { return cmp.Compare(a.id, b.id) })
}

func (r *Rounds) dequeue(request *Request) {
	if slot := stream.SlotOf(request.Box, request.Stream); r.queued[slot] == request {
		delete(r.queued, slot)
	}
}

func (r *Rounds) fail(request *Request, err error) {
	r.dequeue(request)
	request.Done(nil, err)
}

// Flush proposes what has been asked for during the turn.
func (r *Rounds) Flush() {
	for full := false; len(r.queue) > 0 && r.mayPropose(full || r.queue[0].long()); {
		own, serving := r.atlas.Serving()
		if !serving && (!r.atlas.Witnessing() || !r.queue[0].Witness) {
			return
		}
		wait := r.queue[0].since.Add(r.linger()).Sub(r.env.Now)
		if wait > 0 && len(r.queue) < peer.MaxItems && !r.queue[0].long() {
			r.env.Set(&r.lingering, wait, func() {}) // the turn ends in another Flush
			return
		}
		r.env.Stop(&r.lingering)
		full = r.propose(own)
	}
}

// mayPropose reports whether there is room for another round. A section that is behind gets
// one at a time from each coordinator, so the slower it is, the larger and fewer they are.
// A long run, or what a full round has left over, may follow at once, since waiting would not make that any cheaper.
func (r *Rounds) mayPropose(ample bool) bool {
	if r.young > 0 && (r.Strained() || (r.env.Lag() >= lag.Congested && !ample)) {
		return false
	}
	return r.young < maxYoung && r.inFlight < maxInFlight
}

// propose opens a round for the front of the queue, and reports whether it is full.
func (r *Rounds) propose(own *atlas.Section) (full bool) {
	r.next++
	round := &round{id: r.next, section: *own, need: own.Roster.Quorum(), since: r.env.Now}
	m := &peer.Propose{Key: own.Ref, Round: round.id}
	var claims []mail.Claim
	all, news, size := false, false, 0
	for len(r.queue) > 0 && len(claims) < peer.MaxItems && size < batchBytes {
		request := r.queue[0]
		if len(claims) > 0 && !request.joins(round.requests[0]) {
			break
		}
		r.queue[0], r.queue = nil, r.queue[1:]
		r.dequeue(request)
		e := r.ledger.Get(request.Box, request.Stream)
		if e.Box == mail.Outbox && request.Position.Number < e.Released.Number {
			request.Position = e.Released // a receipt has overtaken it, and its hash may be forgotten
		}
		if !r.holds(e, request.Position, request.Evidence) {
			err := mail.ErrConflict
			if request.Position.Number < e.Released.Number || request.Position.Number > e.Head.Number {
				err = mail.ErrUnavailable // a release has overtaken it, or a handover has rolled it back, which says nothing against it
			}
			request.Done(nil, err)
			continue
		}
		item := peer.Item{Update: stream.Update{Box: e.Box, Stream: e.Stream}, Position: request.Position}
		item.Attestation = request.Evidence
		item.SecondHand = e.Box == mail.Outbox && r.book.Payer(e.Slot()) != r.book.Own()
		item.Full = e.Box == mail.Inbox && r.ledger.Mailbox(e.Stream.Recipient) >= r.mailboxBytes
		round.requests, round.items, claims = append(round.requests, request), append(round.items, item), append(claims, item.Claim())
		size += r.fill(&item, e, request.After)
		item.Hint = r.atlas.Hint(request.Evidence)
		m.Items = append(m.Items, item)
		all = all || request.Everyone || request.alone
		// All must hear if the far section is about to learn our key, or they would tell it again.
		// They need not vote: in a large network, for minutes after a handover, that is nearly every round.
		news = news || r.atlas.Untold(r.far(item.Claim()), own.Ref)
		if request.Proof != nil {
			m.Proofs, request.Proof = append(m.Proofs, *request.Proof), nil
		}
	}
	if len(claims) == 0 {
		return false
	}
	if round.requests[0].Witness {
		round.need = own.Roster.Witnesses()
	}
	digest, paths := mail.Batch(r.env.Net, own.Ref.ID, claims)
	round.digest, round.paths, round.tally = digest, paths, r.env.Net.NewTally(own.Roster, digest)
	round.against, round.rivals = make([]quorum.Seats, len(claims)), make([]quorum.Seats, len(claims))
	r.rounds[round.id] = round
	if r.inFlight += len(claims); !round.requests[0].Takeover {
		round.young, r.young = true, r.young+1
	}
	r.env.Set(&round.timer, repeatAfter, func() { r.repeat(round) })
	r.open(round, m, all, news, size > maxHeldProposal)
	return len(claims) == peer.MaxItems || size >= batchBytes
}

// far returns the section at the other end of a claim's stream, as far as this node knows.
func (r *Rounds) far(claim mail.Claim) address.Prefix {
	return r.atlas.Head(claim.Stream.Owner(1 - claim.Box)).Prefix
}

// fill adds to an item what a member that holds the stream up to after lacks, and returns its size.
func (r *Rounds) fill(item *peer.Item, e *stream.Entry, after uint64) (size int) {
	item.Messages = r.ledger.First(e, after, item.Position.Number, maxHeldBytes)
	if after < e.Released.Number {
		item.Ack = e.Ack
		if e.Box == mail.Outbox {
			item.Attestation = e.Attestation
		}
	}
	for i := range item.Messages {
		size += stream.Size(&item.Messages[i])
	}
	return size
}

func (r *Rounds) end(round *round) {
	r.env.Stop(&round.timer)
	r.env.Stop(&round.hedge)
	r.env.Stop(&round.grace)
	delete(r.rounds, round.id)
	r.inFlight -= len(round.requests)
	if round.slow {
		r.slow--
	}
	r.age(round)
}

// age stops a round from holding back the next.
func (r *Rounds) age(round *round) {
	if round.young {
		round.young, r.young = false, r.young-1
	}
}

// Decline helps a member that is behind, and breaks up a round that cannot finish.
func (r *Rounds) Decline(from quorum.PublicKey, m *peer.Decline) {
	round, ok := r.rounds[m.Round]
	if !ok {
		return
	}
	seat := round.section.Roster.Seat(from)
	if seat < 0 || slices.ContainsFunc(m.Objections, func(o peer.Objection) bool { return o.Item >= len(round.items) }) {
		return
	}
	final := func(o peer.Objection) bool {
		return o.Ground != peer.Unproved && (o.Ground != peer.Behind || round.helped.Has(seat))
	}
	for _, o := range m.Objections {
		if o.Ground != peer.Behind || final(o) {
			round.against[o.Item] = round.against[o.Item].With(seat)
		}
		if o.Ground == peer.Rival {
			round.rivals[o.Item] = round.rivals[o.Item].With(seat)
		}
	}
	if !slices.ContainsFunc(m.Objections, final) {
		r.help(round, seat, m.Objections)
		return
	}
	if round.declined = round.declined.With(seat); round.declined.Len() > len(round.section.Roster)-round.need {
		r.breakUp(round)
		return
	}
	r.excuse(round, seat)
	r.count(round)
}

// help proposes a round again to one member, with the messages that it lacks.
func (r *Rounds) help(round *round, seat int, objections []peer.Objection) {
	m := round.again(quorum.Seats(0).With(seat))
	size, behind := 0, false
	for _, o := range objections {
		if item := &m.Items[o.Item]; o.Ground == peer.Behind && size < batchBytes {
			size, behind = size+r.fill(item, r.ledger.Get(item.Box, item.Stream), o.Head), true
		}
	}
	if behind {
		round.helped = round.helped.With(seat)
		r.env.Send(chain.Contact{Key: round.section.Roster[seat]}, m)
	}
}

// breakUp proposes each item that was objected to by itself, and the rest together.
func (r *Rounds) breakUp(round *round) {
	r.end(round)
	if len(round.requests) == 1 {
		err := mail.ErrUnavailable
		if round.rivals[0].Len() >= round.section.Roster.Witnesses() {
			err = mail.ErrConflict
		}
		r.repair.Nudge() // it may be this node that is out of step
		round.requests[0].Done(nil, err)
		return
	}
	var rest, objected []*Request
	for i, request := range round.requests {
		if request.alone = round.against[i] != 0; request.alone {
			objected = append(objected, request)
		} else {
			rest = append(rest, request)
		}
	}
	r.queue = slices.Concat(rest, objected, r.queue)
}

func (r *Rounds) repeat(round *round) {
	round.repeats++
	r.age(round)
	objected := slices.ContainsFunc(round.against, func(seats quorum.Seats) bool { return seats != 0 })
	if !objected && !round.slow {
		round.slow, r.slow = true, r.slow+1
	}
	switch {
	case !objected && r.env.Now.Sub(round.voted) < repeatAfter/2:
		// Votes are still coming, so nothing was lost, and a repeat would be signed twice.
		r.env.Set(&round.timer, repeatAfter, func() { r.repeat(round) })
		return
	case round.repeats > maxRepeats:
		r.end(round)
		for _, request := range round.requests {
			request.Done(nil, mail.ErrUnavailable)
		}
		return
	case objected && len(round.requests) > 1 && round.repeats > 1:
		r.breakUp(round)
		return
	}
	// Without the messages, which those who are merely slow have already.
	late := round.asked &^ round.tally.Seats()
	round.helped = 0
	r.env.SendAll(round.members(late), round.again(late))
	r.hedge(round)
	r.env.Set(&round.timer, repeatAfter*time.Duration(min(1+round.repeats, 2)), func() { r.repeat(round) })
}
