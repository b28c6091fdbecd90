package core_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// turmoil is a section of four that renews its key every few seconds, with a hostile member that has
// the keys of senders, of recipients and of the whole section at the far end. It plants genuine and
// contradictory mail, and shows each peer another state in its snapshots, reports and proposals.
type turmoil struct {
	*network
	random    *rand.Rand
	hostile   *node
	honest    []*node
	boxes     []*material
	far       []farKey
	fetches   map[uint64]*peer.Fetch
	values    map[quorum.Hash][]byte // what it proposes in place of its machine's values
	forkEvery int                    // of the far end's renewals
	mute      bool                   // it casts no votes
}

// farKey is one of the keys of the far end, with the links that have led to it during the test.
type farKey struct {
	*chain.Key
	links []chain.Link
}

// material is all that can be said about one box.
type material struct {
	box       mail.Box
	stream    mail.Stream
	recipient *quorum.Secret
	positions []mail.Position
	messages  map[mail.Position]mail.Message
	rivals    []mail.Message // none if the sender and the far end are honest
	certified uint64         // the furthest number for which, with the hostile member, a quorum has voted
}

func newTurmoil(t *testing.T, seed uint64) *turmoil {
	params := chain.DefaultParams()
	params.MinSeats, params.SplitSeats, params.MaxSeats = seats, seats, seats+1
	params.Batch, params.Renewal, params.Lifetime = 0, 15*time.Second, 4*time.Minute
	params.Skew, params.Grace = 20*time.Second, 30*time.Second
	w := &network{TB: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), events: map[call.ID][]call.Event{}}
	config := genesis.Config{Name: "turmoil", Params: params, Scheme: quorum.Ed25519(), Now: w.now, Links: 1}
	for i := range 2 * seats {
		n := w.add(address.Address{byte(i / seats << 7), byte(i)})
		config.Nodes = append(config.Nodes, genesis.Node{Secret: n.secret, Endpoint: n.Endpoint, Address: n.Address, Anchor: i == seats})
	}
	w.found(config)
	stop(w.nodes[seats:])
	u := &turmoil{network: w, random: rand.New(rand.NewPCG(seed, 1)), hostile: w.nodes[0], honest: w.nodes[1:seats]}
	u.fetches, u.values, w.pass = map[uint64]*peer.Fetch{}, map[quorum.Hash][]byte{}, u.cheat
	u.forkEvery = pick(u, []int{4, 12, math.MaxInt})
	u.far = []farKey{{Key: w.genesis.Section(w.nodes[seats].Address).Key}}
	return u
}

// renew gives the far end some more keys, and now and then forks its chain.
func (u *turmoil) renew() {
	parent, secrets := u.far[len(u.far)-1], u.genesis.Secrets(u.far[0].Key)
	if u.chance(u.forkEvery) {
		parent = u.farKey()
	}
	for range u.random.IntN(6) {
		link := chain.Link{Statement: chain.Statement{Parent: parent.ID(u.Network), Birth: chain.Millis(u.now), Roots: [2]quorum.Hash{{byte(len(u.far))}}}}
		link.Certificate = u.certify(secrets, link.Digest(u.Network))
		children, _ := link.Apply(u.Network, parent.Key)
		parent = farKey{children[0], append(slices.Clone(parent.links), link)}
		u.far = append(u.far, parent)
	}
}

func (u *turmoil) farKey() farKey { return pick(u, u.far[max(0, len(u.far)-6):]) }

func pick[T any](u *turmoil, from []T) T { return from[u.random.IntN(len(from))] }

func (u *turmoil) chance(in int) bool { return u.random.IntN(in) == 0 }

// open makes the material for one more box.
func (u *turmoil) open() {
	b := &material{box: mail.Box(u.random.IntN(2)), messages: map[mail.Position]mail.Message{}}
	near, far := application("near", 0), application("far", 3)
	sender := near
	if b.recipient = far; b.box == mail.Inbox {
		sender, b.recipient = far, near
	}
	b.stream = mail.Stream{Sender: sender.Public(), Recipient: mail.AddressOf(b.recipient.Public()), Nonce: [8]byte{byte(len(u.boxes))}}
	write := func(at mail.Position, payload byte) {
		for at.Number < 5 {
			var m mail.Message
			m, at = mail.NewMessage(u.Network, sender, b.stream, at, []byte{payload})
			b.positions, b.messages[at] = append(b.positions, at), m
		}
	}
	if write(mail.Position{}, 0); !u.chance(3) {
		first := b.messages[pick(u, b.positions)]
		write(first.After, 1)
		b.rivals = []mail.Message{first, b.messages[b.positions[5]]}
		b.positions = append(b.positions, mail.Position{Number: pick(u, []uint64{1, 2, 3, 4, 5, 6, 7, math.MaxUint64}), Hash: quorum.Hash{1}})
	}
	u.boxes = append(u.boxes, b)
}

func (u *turmoil) recent() *material { return pick(u, u.boxes[max(0, len(u.boxes)-3):]) }

// page returns the messages from a position down to a number, latest first.
func (b *material) page(at mail.Position, after uint64) (run []mail.Message) {
	for m, ok := b.messages[at]; ok && at.Number > after; m, ok = b.messages[at] {
		run, at = append(run, m), m.After
	}
	return run
}

// word returns the far end's attestation. An honest far end gives one only for what was sent.
func (u *turmoil) word(key farKey, b *material, at mail.Position) *mail.Attestation {
	if !slices.Contains(b.positions, at) {
		return nil
	}
	a := &mail.Attestation{Claim: mail.Claim{Box: 1 - b.box, Stream: b.stream, Position: at}, Key: key.Ref(u.Network)}
	a.Certificate = u.certify(u.genesis.Secrets(u.far[0].Key), a.Digest(u.Network))
	return a
}

// plant proposes something about a box to some members, and notes if it is then certified.
func (u *turmoil) plant(members ...*node) {
	b, far := u.recent(), u.farKey()
	item := peer.Item{Update: stream.Update{Box: b.box, Stream: b.stream}, Position: pick(u, b.positions)}
	item.Messages = b.page(item.Position, 0)
	slices.Reverse(item.Messages)
	switch {
	case b.box == mail.Inbox:
		if item.Attestation = u.word(far, b, item.Position); u.chance(2) {
			item.Ack = new(mail.NewAck(u.Network, b.recipient, b.stream, pick(u, b.positions)))
		}
	case u.chance(3):
		item.Attestation = u.word(far, b, pick(u, b.positions))
	case u.chance(8):
		item.Rivals = mail.Headers(b.rivals...)
	}
	votes := map[chain.Ref]int{}
	for _, n := range members {
		if n.machine != nil {
			key := u.status(n).Ref
			m := &peer.Propose{Key: key, Voters: 1<<seats - 1, Items: []peer.Item{item}, Proofs: []chain.Proof{{Links: far.links}}}
			votes[key] += len(only[*peer.Vote](u.tell(n, u.hostile.Key, m)))
			if votes[key] >= 2 {
				b.certified = max(b.certified, item.Position.Number)
			}
		}
	}
}

// invent returns a state in which some records are missing, or are any that could be put together.
func (u *turmoil) invent(state quorum.Hash) quorum.Hash {
	trees := merkle.Open(u.hostile.store)
	for range u.random.IntN(3) {
		b := u.recent()
		r := &stream.Record{Summary: stream.Summary{Box: b.box, Stream: b.stream, Head: pick(u, b.positions)}}
		if run := b.page(r.Head, 0); len(run) > 0 && !u.chance(4) {
			r.Released = pick(u, run).After
		} else if r.Released = pick(u, b.positions); r.Released.Number >= r.Head.Number {
			r.Released = r.Head
		}
		r.Forked = b.box == mail.Outbox && u.chance(8)
		if b.box == mail.Inbox {
			r.Ack = new(mail.NewAck(u.Network, b.recipient, b.stream, r.Released))
		}
		change := merkle.Record{Key: stream.KeyOf(r.Slot()), Value: wire.Encode(r)}
		if u.chance(6) {
			change.Value = nil
		}
		state, _ = trees.Update(state, []merkle.Record{change})
	}
	return state
}

// cheat loses some messages, above all certificates for the table of keys, and rewrites what the hostile member's machine sends.
func (u *turmoil) cheat(from *node, to quorum.PublicKey, message peer.Message) bool {
	if fetch, ok := message.(*peer.Fetch); ok && to == u.hostile.Key {
		u.fetches[fetch.Session] = fetch
	}
	if (is[*peer.Listed](message) && !u.chance(3)) || u.chance(50) {
		return false
	}
	if from != u.hostile || to == from.Key {
		return true
	}
	switch m := message.(type) {
	case *peer.Contents:
		m.Root = u.invent(m.Root)
	case *peer.Prepare:
		m.Snapshot = peer.Tree{Root: u.invent(m.Snapshot.Root)}
	case *peer.Report:
		m.State = peer.Tree{Root: u.invent(m.State.Root)}
		m.Signature = u.Sign(from.secret, peer.ReportDigest(u.Network, m.Key.ID, m.State.Root))
	case *peer.Fetched:
		u.answer(m)
		return !u.chance(8)
	case *peer.Ballot:
		u.tamper(m)
		return !u.mute
	}
	return true
}

// answer gives what was asked of the material, or less, or more.
func (u *turmoil) answer(m *peer.Fetched) {
	fetch, ok := u.fetches[m.Session]
	if !ok {
		return
	}
	m.Pieces = nil
	for _, want := range fetch.Boxes {
		i := slices.IndexFunc(u.boxes, func(b *material) bool { return stream.SlotOf(b.box, b.stream) == want.Slot })
		if i < 0 {
			continue
		}
		b := u.boxes[i]
		piece := peer.Piece{Slot: want.Slot, Messages: b.page(want.End, pick(u, []uint64{0, want.After, want.After, want.End.Number - 1, want.End.Number}))}
		piece.Attestation, piece.Rivals = u.word(u.farKey(), b, want.Mark), mail.Headers(b.rivals...)
		m.Pieces = append(m.Pieces, piece)
	}
}

// tamper puts another closing state in the hostile member's proposals.
func (u *turmoil) tamper(b *peer.Ballot) {
	m, roster := &b.Message, u.genesis.Section(u.hostile.Address).Key.Roster
	config := agreement.Config{Domain: u.Domain, Key: b.Key.ID, Generation: b.Key.Generation, Roster: roster, Secret: u.hostile.secret}
	if m.Prevote == nil || roster[config.Leader(m.Round)] != u.hostile.Key {
		return
	}
	var p successor.Proposal
	if wire.Decode(m.Value, &p) == nil && (u.values[m.Prevote.Hash] == nil || u.chance(4)) {
		p.State = u.invent(p.State)
		p.Roots[0] = p.State
		u.values[m.Prevote.Hash] = wire.Encode(&p)
	}
	if value := u.values[m.Prevote.Hash]; value != nil {
		m.Value, m.Prevote = value, config.Vote(agreement.Position{Round: m.Round, Step: agreement.Prevote}, config.Hash(value))
	}
}

// stir runs for a second. Between any two frames the hostile member may plant mail, and an honest one may restart.
func (u *turmoil) stir() {
	for end := u.now.Add(time.Second); u.now.Before(end); {
		if len(u.flying) == 0 {
			u.now = u.now.Add(100 * time.Millisecond)
			for _, n := range u.nodes[:seats] {
				u.turn(n)
			}
			continue
		}
		i := u.random.IntN(min(len(u.flying), 4))
		f := u.flying[i]
		u.flying = slices.Delete(u.flying, i, i+1)
		to := slices.IndexFunc(u.nodes[:seats], func(n *node) bool { return n.Key == f.to })
		if to < 0 {
			continue
		}
		messages, _ := peer.Decode(f.data)
		switch {
		case slices.ContainsFunc(messages, is[*peer.Close]):
			u.plant(u.nodes[to])
			u.plant(u.nodes[to])
		case u.chance(100):
			u.plant(pick(u, u.honest), u.hostile)
		case u.chance(200):
			u.plant(u.honest[u.random.IntN(2):]...)
		case u.chance(400):
			u.start(pick(u, u.honest))
		}
		u.tell(u.nodes[to], f.from, messages...)
	}
}

// audit demands that a member that has activated holds all of its key's root, and all that was certified in it.
func (u *turmoil) audit(n *node, certified []uint64) {
	status, ledger := u.status(n), stream.Open(u.Network, n.store)
	whole := ledger.Versions.Trees().Compare(quorum.Hash{}, status.Key.Root, stream.Range(status.Key.Prefix), func(d merkle.Difference) bool {
		r, ok := stream.ParseRecord(d.Key, d.To)
		missing, err := ledger.Records.Lacks(r, r.Head, true)
		return ok && err == nil && missing.Number == 0 && ledger.Records.Covers(ledger.Get(r.Box, r.Stream).Record(), r)
	})
	if !whole {
		u.Fatalf("%s lacks some of the root of %v", n.Endpoint, status.Ref)
	}
	for i, number := range certified {
		key := stream.KeyOf(stream.SlotOf(u.boxes[i].box, u.boxes[i].stream))
		value, _ := ledger.Versions.Trees().Get(status.Key.Root, key)
		if r, _ := stream.ParseRecord(key, value); u.boxes[i].rivals == nil && (r.Head.Number < number || r.Forked) {
			u.Fatalf("the root of %v has lost message %d of box %d", status.Ref, number, i)
		}
	}
	ledger.Each(address.Prefix{}, func(_ stream.Slot, e *stream.Entry) bool {
		if run := ledger.First(e, 0, math.MaxUint64, math.MaxInt); len(run) != e.Held() || e.Bytes != int64(len(run)*stream.Size(&mail.Message{Payload: []byte{0}})) {
			u.Fatalf("%s has %d bodies and %d bytes in a box that holds %d", n.Endpoint, len(run), e.Bytes, e.Held())
		}
		return true
	})
}

// succeed runs until the honest members all serve under a later key, and audits them.
func (u *turmoil) succeed(second func()) {
	var certified []uint64
	for _, b := range u.boxes {
		certified = append(certified, b.certified)
	}
	var last uint64
	for _, n := range u.honest {
		last = max(last, u.status(n).Ref.Generation)
	}
	for waiting, end := slices.Clone(u.honest), u.now.Add(2*time.Minute); len(waiting) > 0; {
		second()
		u.rescueUnconfirmed(u.honest)
		waiting = slices.DeleteFunc(waiting, func(n *node) bool {
			status := u.status(n)
			done := status.Stage == call.Member && status.Ref.Generation > last
			if done {
				u.audit(n, certified)
			} else if u.now.After(end) {
				u.Fatalf("after two minutes %s is %s at %v", n.Endpoint, status.Stage, status.Ref)
			}
			return done
		})
	}
}

// FuzzHandoversInTurmoil demands that every handover ends, also once the hostile member has gone, and loses nothing that was certified.
func FuzzHandoversInTurmoil(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		u := newTurmoil(t, seed)
		for end := u.now.Add(6 * time.Minute); u.now.Before(end); { // long enough for a sweep
			u.open()
			u.renew()
			u.mute = u.chance(2)
			u.succeed(u.stir)
		}
		u.hostile.machine = nil
		u.succeed(func() { u.run(time.Second) })
	})
}
