package sim

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// mole is one hostile member of a network's only section, which a script directs step by step.
// It has its own node key and its own application key, and no other secret.
// This file holds all that the scripts of wedge_test.go know of the messages between nodes.
type mole struct {
	core.Machine
	w      *World
	node   *Node
	sender *quorum.Secret
	junked uint64 // streams
	// swallow sees what the node is sent, and mute what it sends. Each reports whether to drop it.
	swallow func(from quorum.PublicKey, m peer.Message) bool
	mute    func(m peer.Message) bool
}

func newMole(w *World, n *Node) *mole {
	z := &mole{Machine: n.machine, w: w, node: n, sender: quorum.NewSecret([32]byte{42})}
	n.machine, n.hostile = z, true
	return z
}

func (z *mole) Step(now time.Time, in core.Input) {
	if frame, ok := in.(core.Frame); ok && z.swallow != nil {
		messages, _ := peer.Decode(frame.Data)
		messages = slices.DeleteFunc(messages, func(m peer.Message) bool { return z.swallow != nil && z.swallow(frame.From, m) })
		if len(messages) == 0 {
			return
		}
		frame.Data = peer.Encode(messages...)
		in = frame
	}
	z.Machine.Step(now, in)
}

func (z *mole) Flush(now time.Time) core.Effects {
	effects := z.Machine.Flush(now)
	if z.mute == nil {
		return effects
	}
	for i := range effects.Sends {
		messages, _ := peer.Decode(effects.Sends[i].Data)
		effects.Sends[i].Data = peer.Encode(slices.DeleteFunc(messages, z.mute)...)
	}
	effects.Sends = slices.DeleteFunc(effects.Sends, func(s core.Send) bool { return len(s.Data) == 0 })
	return effects
}

func (z *mole) say(to *Node, messages ...peer.Message) {
	if z.node.Up() {
		z.node.send(core.Send{To: to.Contact, Data: peer.Encode(messages...)})
	}
}

func (z *mole) sayToAll(messages ...peer.Message) {
	for _, n := range z.fellows() {
		z.say(n, messages...)
	}
}

func (z *mole) key() chain.Trusted { return z.w.Section(address.Address{}) }

func (z *mole) fellows() []*Node {
	return slices.DeleteFunc(z.w.ledger.members(z.key().Key), func(n *Node) bool { return n == z.node })
}

// firstLeader returns who proposes first under a key, or under a later one with the same roster.
func firstLeader(w *World, key chain.Trusted, ahead uint64) *Node {
	config := agreement.Config{Generation: key.Generation + ahead, Roster: key.Roster}
	return w.byKey[key.Roster[config.Leader(0)]]
}

// bait is a stream that the section has certified, and that no outbox will ever carry.
type bait struct {
	stream       mail.Stream
	messages     [3]mail.Message
	positions    [3]mail.Position
	attestations [3]*mail.Attestation
}

// inbox returns one message of the bait, with the evidence on which an inbox takes it.
func (b *bait) inbox(i int) stream.Update {
	return stream.Update{Box: mail.Inbox, Stream: b.stream, Messages: b.messages[i : i+1], Evidence: stream.Evidence{Attestation: b.attestations[i]}}
}

// baits coordinates an ordinary round for so many streams of its own, keeps the
// certificates to itself, and then forks the streams, so that no outbox carries them.
func (z *mole) baits(t *testing.T, count int) (baits []*bait) {
	t.Helper()
	const round = 1 << 50
	w, key := z.w, z.key()
	proposal := &peer.Propose{Key: key.Ref, Round: round, Voters: 1<<len(key.Roster) - 1}
	forks := &peer.Propose{Key: key.Ref, Round: round + 1}
	var claims []mail.Claim
	for i := range count {
		b := &bait{stream: mail.Stream{Sender: z.sender.Public(), Recipient: address.Address{1, byte(i)}, Nonce: [8]byte{byte(i)}}}
		var at mail.Position
		for j := range b.messages {
			b.messages[j], at = mail.NewMessage(w.Network, z.sender, b.stream, at, []byte("x"))
			b.positions[j] = at
			item := peer.Item{Update: stream.Update{Stream: b.stream, Messages: b.messages[j : j+1]}, Position: at}
			proposal.Items, claims = append(proposal.Items, item), append(claims, item.Claim())
		}
		rival, _ := mail.NewMessage(w.Network, z.sender, b.stream, mail.Position{}, []byte("y"))
		fork := stream.Update{Stream: b.stream, Evidence: stream.Evidence{Rivals: mail.Headers(b.messages[0], rival)}}
		forks.Items, baits = append(forks.Items, peer.Item{Position: at, Update: fork}), append(baits, b)
	}
	digest, paths := mail.Batch(w.Network, key.Ref.ID, claims)
	tally := w.Network.NewTally(key.Roster, digest)
	z.swallow = func(from quorum.PublicKey, m peer.Message) bool {
		if vote, ok := m.(*peer.Vote); ok && vote.Round == round {
			tally.Add(from, vote.Signature)
		}
		return false
	}
	z.sayToAll(proposal)
	w.Run(time.Second)
	certificate, ok := tally.Certificate(key.Roster.Quorum())
	if !ok {
		t.Fatal("the bait got no certificate, so the attack would prove nothing")
	}
	for i, claim := range claims {
		baits[i/3].attestations[i%3] = &mail.Attestation{Claim: claim, Key: key.Ref, Path: paths[i], Certificate: certificate}
	}
	z.sayToAll(forks)
	z.swallow = nil
	w.Run(time.Second)
	return baits
}

// plant gives each of some members the first message of one of the baits, for its inbox.
func (z *mole) plant(baits []*bait, members []*Node) {
	for i, n := range members {
		b := baits[i%len(baits)]
		z.say(n, &peer.Propose{Key: z.key().Ref, Items: []peer.Item{{Position: b.positions[0], Update: b.inbox(0)}}})
	}
}

// inert is a machine that does nothing.
type inert struct{}

func (inert) Step(time.Time, core.Input)   {}
func (inert) Flush(time.Time) core.Effects { return core.Effects{} }

// puppet starts a second identity of the mole's. Knocking with it causes a handover.
func (z *mole) puppet() (n *Node, knock func()) {
	w, key := z.w, z.key()
	n = w.addNode(quorum.NewSecret(w.dice.seed()), w.endpoint(len(w.nodes)), w.pool.NewMemory())
	n.hostile = true
	n.Start()
	n.machine = inert{}
	join := &peer.Join{Contact: n.Contact, Address: key.Prefix.Fill(w.dice.seed())}
	join.Signature = w.Network.Sign(n.secret, join.Digest(w.Network))
	return n, func() {
		for _, member := range w.ledger.members(key.Key) {
			n.send(core.Send{To: member.Contact, Data: peer.Encode(join)})
		}
	}
}

// The rest is how the mole lies in a handover.

// claim has the mole report that it holds the whole of each bait's inbox. It gives out no more than the
// last page, if that, and keeps its own node from copying any. It calls began when it is first asked to close the key.
func (z *mole) claim(baits []*bait, lastPages bool, began func()) {
	facade := attack.NewFacade(z.node.disk)
	for _, b := range baits {
		shown := b.inbox(2)
		if !lastPages {
			shown.Messages = nil
		}
		facade.Add(&stream.Record{Summary: stream.Summary{Box: mail.Inbox, Stream: b.stream, Head: b.positions[2]}}, shown)
	}
	began = sync.OnceFunc(began)
	z.mute = func(m peer.Message) bool {
		facade.Dress(z.w.Network, z.node.secret, m)
		return false
	}
	z.swallow = func(from quorum.PublicKey, message peer.Message) bool {
		switch m := message.(type) {
		case *peer.Prepare:
			began()
		case *peer.Fetch:
			facade.Hear(m)
			for at := time.Duration(0); at < 2*time.Second && lastPages; at += 50 * time.Millisecond {
				z.w.after(at, func() { z.say(z.w.byKey[from], facade.Pages(m.Session+1)) })
			}
		case *peer.Fetched:
			return len(m.Pieces) > 0
		}
		return false
	}
}

// shield tries to keep members that lack a bait from copying it in the next handover, by offering them its last page alone.
func (z *mole) shield(b *bait) { z.claim([]*bait{b}, true, func() {}) }

// overstate waits for a handover to begin. It then plants the start of each bait, claims to
// hold all of it, and never gives out the middle. If lastPages is set, it gives everyone the end.
func (z *mole) overstate(baits []*bait, lastPages bool) (began *bool) {
	began = new(bool)
	z.claim(baits, lastPages, func() {
		*began = true
		z.plant(baits, z.fellows())
	})
	return began
}
