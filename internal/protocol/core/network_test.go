package core_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// seats is the size of every section here. One of them may be hostile.
const seats = 4

// network is a few machines whose frames take no time. The simulator draws
// faults at random; here a test plays one hostile peer, frame by frame.
type network struct {
	testing.TB
	*chain.Network
	genesis *genesis.Genesis
	now     time.Time
	nodes   []*node
	flying  []frame
	calls   call.ID
	// disk and mailbox are the limits of the nodes that start from now on. Zero means the default.
	disk, mailbox int64
	events        map[call.ID][]call.Event
	// pass sees each message that a machine sends, and says whether it arrives.
	pass func(from *node, to quorum.PublicKey, m peer.Message) bool
	// delays, if set, says after how long each copy of a frame arrives.
	delays  func(from *node, to quorum.PublicKey) []time.Duration
	delayed []delayedFrame // the earliest first
	// busy, if set, is the utilization that every machine keeps reporting.
	busy load.Utilization
	// untold are the anchors that were founded stale. They stay so, since no announcement of a key reaches them.
	untold []quorum.PublicKey
	// wordless says that no anchor's inclusion arrives, so that nobody leaps.
	wordless bool
}

type delayedFrame struct {
	frame
	due time.Time
}

type node struct {
	chain.Node
	secret  *quorum.Secret
	store   *kv.Memory
	machine core.Machine // nil while it is down
	wakeAt  time.Time
	host    quota.Host    // from which its frames come; local if it is zero
	waited  time.Duration // how long each frame waits for its CPU, as far as the machine is told
	gauged  time.Time     // when it was last told how busy its machine is
}

type frame struct {
	from, to quorum.PublicKey
	data     []byte
}

func (w *network) hostOf(key quorum.PublicKey) (host quota.Host) {
	if i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.Key == key }); i >= 0 {
		host = w.nodes[i].host
	}
	return host
}

func secret(name ...any) *quorum.Secret {
	return quorum.NewSecret(sha256.Sum256(fmt.Append(nil, name...)))
}

// newNetwork starts a section under each prefix of some length. Nodes are numbered in tree order.
func newNetwork(t testing.TB, depth int) *network { return newAgedNetwork(t, depth, 1) }

// newAgedNetwork gives each section so many links, which some nodes have missed.
func newAgedNetwork(t testing.TB, depth, links int, stale ...int) *network {
	return newAlteredNetwork(t, depth, func(config *genesis.Config) {
		config.Links = links
		for _, i := range stale {
			config.Nodes[i].Stale = true
		}
	})
}

// newAlteredNetwork lets a test change what is founded.
func newAlteredNetwork(t testing.TB, depth int, alter func(*genesis.Config)) *network {
	params := chain.DefaultParams()
	params.MinSeats, params.SplitSeats, params.MaxSeats = seats-1, seats, seats+1
	params.Batch = 0
	w := &network{TB: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), events: map[call.ID][]call.Event{}}
	config := genesis.Config{Name: "core", Params: params, Scheme: quorum.Ed25519(), Now: w.now, Links: 1}
	for i := range seats << depth {
		n := w.add(address.Address{byte(i / seats << (8 - depth)), byte(i)})
		config.Nodes = append(config.Nodes, genesis.Node{Secret: n.secret, Endpoint: n.Endpoint, Address: n.Address, Anchor: i == 0})
	}
	alter(&config)
	w.found(config)
	return w
}

// found makes the network's history, and starts its nodes.
func (w *network) found(config genesis.Config) {
	var err error
	if w.genesis, err = genesis.New(config); err != nil {
		w.Fatal(err)
	}
	w.Network = w.genesis.Network
	for _, n := range config.Nodes {
		if n.Anchor && n.Stale {
			w.untold = append(w.untold, n.Secret.Public())
		}
	}
	for i, n := range w.nodes {
		if err := core.Settle(w.Network, n.store, w.genesis.Settled(i)); err != nil {
			w.Fatal(err)
		}
		w.start(n)
	}
	w.run(3 * time.Second)
}

// add makes a node with an empty disk, and does not start it.
func (w *network) add(place address.Address) *node {
	n := &node{secret: secret("node", len(w.nodes)), store: kv.NewMemory()}
	n.Node = chain.Node{Contact: chain.Contact{Key: n.secret.Public(), Endpoint: fmt.Sprint("n", len(w.nodes), ":1")}, Address: place}
	w.nodes = append(w.nodes, n)
	return n
}

func (w *network) start(n *node) {
	var err error
	config := core.Config{Network: w.Network, Secret: n.secret, Anchor: w.genesis.Anchor(n.Key), Endpoint: n.Endpoint, API: n.API, Entropy: sha256.Sum256(fmt.Append(n.Key[:], w.now))}
	config.DiskBytes, config.MailboxBytes = w.disk, w.mailbox
	if n.machine, err = core.New(config, n.store, w.now); err != nil {
		w.Fatal(err)
	}
	w.turn(n)
}

// turn gives a node some inputs, and puts what it sends on its way.
func (w *network) turn(n *node, inputs ...core.Input) core.Effects {
	w.keepUtilized(n)
	for _, in := range inputs {
		n.machine.Step(w.now, in)
	}
	effects := n.machine.Flush(w.now)
	n.wakeAt = effects.WakeAt
	for _, reply := range effects.Replies {
		w.events[reply.Call] = append(w.events[reply.Call], reply.Event)
	}
	for _, send := range effects.Sends {
		data := send.Data
		if w.pass != nil || w.wordless || slices.Contains(w.untold, send.To.Key) {
			messages, err := peer.Decode(data)
			if err != nil {
				w.Fatalf("a machine sent a frame that nobody can read: %v", err)
			}
			data = peer.Encode(slices.DeleteFunc(messages, func(m peer.Message) bool { return w.loses(n, send.To.Key, m) })...)
		}
		if len(data) > 0 {
			w.launch(n, send.To.Key, data)
		}
	}
	for _, contact := range effects.Probes {
		w.turn(n, core.Reached{Contact: contact})
	}
	return effects
}

func (w *network) loses(from *node, to quorum.PublicKey, m peer.Message) bool {
	untold := is[*peer.Announce](m) && slices.Contains(w.untold, to)
	return untold || w.wordless && is[*peer.Included](m) || w.pass != nil && !w.pass(from, to, m)
}

func (w *network) launch(from *node, to quorum.PublicKey, data []byte) {
	if w.delays == nil || to == from.Key {
		w.flying = append(w.flying, frame{from.Key, to, data})
		return
	}
	for _, delay := range w.delays(from, to) {
		w.delayed = append(w.delayed, delayedFrame{frame{from.Key, to, slices.Clone(data)}, w.now.Add(delay)})
	}
	slices.SortStableFunc(w.delayed, func(a, b delayedFrame) int { return a.due.Compare(b.due) })
}

// land takes the first delayed frame on to its recipient, if it is due by some time, and reports whether it was.
func (w *network) land(by time.Time) bool {
	if len(w.delayed) == 0 || w.delayed[0].due.After(by) {
		return false
	}
	w.now, w.flying, w.delayed = w.delayed[0].due, append(w.flying, w.delayed[0].frame), w.delayed[1:]
	return true
}

// send puts a frame on its way, in anybody's name.
func (w *network) send(from, to quorum.PublicKey, messages ...peer.Message) {
	w.nameTokens(messages...)
	w.flying = append(w.flying, frame{from, to, peer.Encode(messages...)})
}

// nameTokens gives proposals that ask for votes, and name no tokens, those that the voters now have. Any member could have asked for them.
func (w *network) nameTokens(messages ...peer.Message) {
	for _, m := range only[*peer.Propose](messages) {
		if m.Tokens != nil || m.Voters == 0 || m.Reader {
			continue
		}
		for _, n := range w.nodes {
			if n.machine == nil {
				continue
			}
			if roster, token := core.Token(n.machine, m.Key); roster.Has(n.Key) && token != (peer.Token{}) {
				m.Tokens = append(m.Tokens, make([]peer.Token, len(roster)-len(m.Tokens))...)
				m.Tokens[roster.Seat(n.Key)] = token
			}
		}
	}
}

// attempt returns a proposal of one item with the voters' tokens, and the attestation that a certificate will complete.
func (w *network) attempt(key chain.Ref, voters int, item peer.Item) (*peer.Propose, *mail.Attestation) {
	m := &peer.Propose{Key: key, Items: []peer.Item{item}, Voters: 1<<voters - 1}
	w.nameTokens(m)
	_, paths := m.Batch(w.Network)
	return m, &mail.Attestation{Claim: item.Claim(), Key: key, Path: paths[0]}
}

// tell gives a node a frame at once, and returns what it then sends back.
func (w *network) tell(n *node, from quorum.PublicKey, messages ...peer.Message) (answers []peer.Message) {
	w.nameTokens(messages...)
	for _, send := range w.turn(n, core.Frame{From: from, Data: peer.Encode(messages...)}).Sends {
		if decoded, _ := peer.Decode(send.Data); send.To.Key == from {
			answers = append(answers, decoded...)
		}
	}
	return answers
}

func (w *network) run(d time.Duration) {
	storm := max(100_000, len(w.nodes)*len(w.nodes)/2)
	for end, steps := w.now.Add(d), 0; ; steps++ {
		if steps == storm {
			w.Fatal("the machines never come to rest")
		}
		if len(w.flying) > 0 {
			f := w.flying[0]
			w.flying = w.flying[1:]
			if i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.Key == f.to && n.machine != nil }); i >= 0 {
				w.turn(w.nodes[i], core.Frame{From: f.from, Host: w.hostOf(f.from), Data: f.data, Waited: w.nodes[i].waited})
			}
			continue
		}
		var next *node
		for _, n := range w.nodes {
			if n.machine != nil && !n.wakeAt.IsZero() && !n.wakeAt.After(end) && (next == nil || n.wakeAt.Before(next.wakeAt)) {
				next = n
			}
		}
		if next == nil && w.land(end) || next != nil && w.land(next.wakeAt) {
			continue
		}
		if next == nil {
			w.now = end
			return
		}
		if next.wakeAt.After(w.now) {
			w.now, steps = next.wakeAt, 0
		}
		w.turn(next)
	}
}

func (w *network) call(n *node, request call.Request) call.ID {
	w.calls++
	w.turn(n, core.Call{ID: w.calls, Request: request})
	return w.calls
}

func (w *network) status(n *node) call.Status {
	return w.events[w.call(n, call.Inspect{})][0].(call.Status)
}

// outcome returns nil if a Send was delivered, and otherwise why not.
func (w *network) outcome(id call.ID) error {
	for _, event := range w.events[id] {
		switch event := event.(type) {
		case call.Delivered:
			return nil
		case call.Refused:
			return event.Reason
		}
	}
	return fmt.Errorf("no answer after %d events", len(w.events[id]))
}

// has reports whether a call has had an event of some type.
func has[E call.Event](w *network, id call.ID) bool {
	return slices.ContainsFunc(w.events[id], func(event call.Event) bool {
		_, ok := event.(E)
		return ok
	})
}

// writer signs the messages of a stream from the first section to the last. A copy of one can equivocate.
type writer struct {
	net    *chain.Network
	secret *quorum.Secret
	stream mail.Stream
	at     mail.Position
}

// application returns the first identity of its name whose address starts with two given bits.
func application(name string, bits byte) *quorum.Secret {
	for i := 0; ; i++ {
		if s := secret(name, i); mail.AddressOf(s.Public())[0]>>6 == bits {
			return s
		}
	}
}

func (w *network) writer(nonce byte) writer {
	sender := application("sender", 0)
	recipient := mail.AddressOf(application("recipient", 3).Public())
	return writer{net: w.Network, secret: sender, stream: mail.Stream{Sender: sender.Public(), Recipient: recipient, Nonce: [8]byte{nonce}}}
}

func (s *writer) write(count, size int) (messages []mail.Message) {
	for range count {
		var m mail.Message
		m, s.at = mail.NewMessage(s.net, s.secret, s.stream, s.at, make([]byte, size))
		messages = append(messages, m)
	}
	return messages
}

// warm sends a few messages from the first section to the last, after which each hop on their way is a leader.
func (w *network) warm() *network {
	s := w.writer(255)
	for range 3 {
		id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
		if w.run(4 * time.Second); w.outcome(id) != nil {
			w.Fatal(w.outcome(id))
		}
	}
	return w
}

// attest has a whole section sign for where a writer stands.
func (w *network) attest(box mail.Box, s *writer) *mail.Attestation {
	key := w.genesis.Section(s.stream.Owner(box)).Key
	a := &mail.Attestation{Claim: mail.Claim{Box: box, Stream: s.stream, Position: s.at}, Key: key.Ref(w.Network)}
	a.Certificate = w.certify(w.genesis.Secrets(key), a.Digest(w.Network))
	return a
}

func (w *network) certify(secrets []*quorum.Secret, digest quorum.Hash) (certificate quorum.Certificate) {
	for seat, secret := range secrets {
		certificate.Signers = certificate.Signers.With(seat)
		certificate.Signatures = append(certificate.Signatures, w.Sign(secret, digest))
	}
	return certificate
}

// certified returns a parcel's packet, and the certificate that its source would answer the greeting with.
// The packet says that it has been passed on already, so that a member that does not lead opens it too.
func certified(from quorum.PublicKey, salt uint64, parcel peer.Parcel, a mail.Attestation) []peer.Message {
	parcel.From.Key, parcel.Token, parcel.Stream, parcel.Number = from, salt, a.Stream, a.Position.Number
	return []peer.Message{
		&peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(&parcel)}, To: a.Stream.Recipient, Salt: salt, Passed: true},
		&peer.Certified{Token: salt, Attestation: a},
	}
}

// only returns those of some messages that have one type.
func only[M peer.Message](messages []peer.Message) (found []M) {
	for _, message := range messages {
		if m, ok := message.(M); ok {
			found = append(found, m)
		}
	}
	return found
}

func is[M peer.Message](m peer.Message) bool {
	_, ok := m.(M)
	return ok
}
