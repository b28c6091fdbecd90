package attack

import (
	"encoding/binary"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// agent is what every tactic has to work with. By itself it passes everything on.
type agent struct {
	*Machine
	tally   Counts
	group   ring
	senders map[address.Prefix]*quorum.Secret
}

func (*agent) hear(_ quorum.PublicKey, m peer.Message) peer.Message { return m }
func (*agent) say(_ chain.Contact, m peer.Message) peer.Message     { return m }
func (*agent) asked(_ call.ID, request call.Request) call.Request   { return request }
func (*agent) answer(event call.Event) call.Event                   { return event }
func (*agent) tick()                                                {}

func (a *agent) count(what string) { a.tally[what]++ }

// send queues messages, and counts them as one attempt.
func (a *agent) send(what string, to chain.Contact, messages ...peer.Message) {
	a.sendFrame(what, to, peer.Encode(messages...))
}

func (a *agent) sendFrame(what string, to chain.Contact, frame []byte) {
	if to.Key != a.self.Key {
		a.count(what)
		a.sends = append(a.sends, core.Send{To: to, Data: frame})
	}
}

func (a *agent) sendAll(what string, nodes []chain.Node, messages ...peer.Message) {
	frame := peer.Encode(messages...)
	for i := range nodes {
		a.sendFrame(what, nodes[i].Contact, frame)
	}
}

// proposal asks every member of a section to vote for some items.
func (a *agent) proposal(section *atlas.Section, round uint64, items ...peer.Item) *peer.Propose {
	return &peer.Propose{Key: section.Ref, Round: round, Items: items, Voters: 1<<len(section.Roster) - 1, Tokens: a.tokensOf(section)}
}

// tokensOf returns those that a section's members have told the attacker, or nil if all are zero.
func (a *agent) tokensOf(section *atlas.Section) []peer.Token {
	if a.tokensUnder != section.Ref {
		return nil
	}
	tokens := make([]peer.Token, len(section.Roster))
	for seat, member := range section.Roster {
		tokens[seat] = a.tokens[member]
	}
	if !slices.ContainsFunc(tokens, func(token peer.Token) bool { return token != peer.Token{} }) {
		return nil
	}
	return tokens
}

// Deposit returns what makes any member read some links: a parcel that it cannot pass to its leader, and the answer to its greeting.
func Deposit(from chain.Contact, token uint64, to address.Address, links []chain.Link) []peer.Message {
	parcel := &peer.Parcel{From: from, Token: token, Stream: mail.Stream{Recipient: to}}
	packet := &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(parcel)}, To: to, Salt: token, Passed: true, Shared: true}
	return []peer.Message{packet, &peer.Certified{Token: token, Links: links, Attestation: mail.Attestation{Claim: mail.Claim{Box: mail.Outbox, Stream: parcel.Stream}}}}
}

// Hand returns what makes the members of a section read a proof, if it comes from a fellow.
func Hand(section address.Prefix, proof chain.Proof) peer.Message {
	var sender quorum.PublicKey
	for i := uint64(0); !section.Contains(mail.AddressOf(sender)); i++ {
		binary.BigEndian.PutUint64(sender[:], i)
	}
	return &peer.Release{Update: stream.Update{Stream: mail.Stream{Sender: sender}}, Proof: &proof}
}

// boast has a message claim the best score, which makes the attacker its section's leader, and so its neighbours' next hop.
func boast(message peer.Message) peer.Message {
	const best = 1
	switch m := message.(type) {
	case *peer.Ping:
		m.Score = best
	case *peer.Pong:
		m.Score = best
	}
	return message
}

// parcelIn returns the parcel that a message carries, if it does.
func parcelIn(message peer.Message) (*peer.Parcel, bool) {
	if packet, ok := message.(*peer.Packet); ok {
		return peer.DecodeAs[*peer.Parcel](packet.Body)
	}
	return nil, false
}

// greetings returns more answers to a parcel than its source takes, each asking for something else.
func greetings(parcel *peer.Parcel) (all []peer.Message) {
	const many = 8
	for i := range uint64(many) {
		all = append(all, &peer.Greeting{Token: parcel.Token, After: parcel.Number + i})
	}
	return all
}

func (a *agent) reply(what string, id call.ID, event call.Event, last bool) {
	a.count(what)
	a.replies = append(a.replies, call.Reply{Call: id, Event: event, Last: last})
}

// atlas returns what the node knew at about the last tick, as its disk has it.
func (a *agent) atlas() *atlas.Atlas {
	if a.view == nil {
		view, err := atlas.Open(&env.Env{Net: a.net, Self: a.self, Store: kv.ReadOnly(a.store), Now: a.now})
		if err != nil {
			panic(err) // the machine has opened the same store
		}
		view.Move(a.home, chain.Neighbourhood)
		a.view = view
	}
	return a.view
}

func (a *agent) own() *atlas.Section { return a.atlas().Own() }

// somebody returns a node of the attacker's section, or as often of a neighbour.
func (a *agent) somebody() chain.Contact {
	nodes := a.own().Nodes()
	if neighbours := a.atlas().Neighbours(); len(neighbours) > 0 && a.oneIn(2) {
		nodes = pick(a, neighbours).Members
	}
	if len(nodes) == 0 {
		return a.self
	}
	return pick(a, nodes).Contact
}

// towards returns the members of the known section that is closest to an address.
func (a *agent) towards(to address.Address) []chain.Node {
	closest, target := a.own(), to.Prefix(address.MaxLen)
	for _, section := range a.atlas().Neighbours() {
		if section.Prefix.Distance(target) < closest.Prefix.Distance(target) {
			closest = &section
		}
	}
	return closest.Members
}

// seated reports whether the attacker has a seat in its section.
func (a *agent) seated() bool { return a.own().Roster.Has(a.self.Key) }

func (a *agent) oneIn(n int) bool { return a.random.IntN(n) == 0 }

func pick[T any](a *agent, from []T) T { return from[a.random.IntN(len(from))] }

func (a *agent) junk() (hash quorum.Hash) {
	for i := 0; i < len(hash); i += 8 {
		binary.BigEndian.PutUint64(hash[i:], a.random.Uint64())
	}
	return hash
}

// within returns a random address under a prefix.
func (a *agent) within(p address.Prefix) address.Address {
	place, first, last := address.Address(a.junk()), p.First(), p.Last()
	for i := range place {
		place[i] = place[i]&last[i] | first[i]
	}
	return place
}

// sender returns an identity of the attacker's own, whose outbox lies under a prefix.
func (a *agent) sender(under address.Prefix) *quorum.Secret {
	if a.senders == nil {
		a.senders = map[address.Prefix]*quorum.Secret{}
	}
	for a.senders[under] == nil {
		if secret := quorum.NewSecret(a.junk()); under.Contains(mail.AddressOf(secret.Public())) {
			a.senders[under] = secret
		}
	}
	return a.senders[under]
}

// open starts a stream from that identity.
func (a *agent) open(under address.Prefix, to address.Address) mail.Stream {
	nonce := a.junk()
	return mail.Stream{Sender: a.sender(under).Public(), Recipient: to, Nonce: [8]byte(nonce[:])}
}

// first signs a first message for such a stream, a different one each time.
func (a *agent) first(under address.Prefix, s mail.Stream, start string) (mail.Message, mail.Position) {
	rest := a.junk()
	return mail.NewMessage(a.net, a.sender(under), s, mail.Position{}, append([]byte(start), rest[:]...))
}

// ring is some secrets, by their public keys.
type ring map[quorum.PublicKey]*quorum.Secret

func newRing(seeds [][32]byte) ring {
	r := ring{}
	for _, seed := range seeds {
		secret := quorum.NewSecret(seed)
		r[secret.Public()] = secret
	}
	return r
}

// certify signs a digest for every seat of a roster that it can.
func (r ring) certify(n *chain.Network, roster quorum.Roster, digest quorum.Hash) (certificate quorum.Certificate) {
	for seat, member := range roster {
		if secret := r[member]; secret != nil {
			certificate.Signers = certificate.Signers.With(seat)
			certificate.Signatures = append(certificate.Signatures, n.Sign(secret, digest))
		}
	}
	return certificate
}

// collect starts a tally of votes for a digest, with those of the group.
func (a *agent) collect(key chain.Trusted, digest quorum.Hash) *quorum.Tally {
	tally := a.net.NewTally(key.Roster, digest)
	for member, secret := range a.group {
		tally.Add(member, a.net.Sign(secret, digest))
	}
	return tally
}

// attest makes a claim under a key, with whatever certificate certify gives.
func (a *agent) attest(key chain.Ref, claim mail.Claim, certify func(quorum.Hash) quorum.Certificate) *mail.Attestation {
	attestation := &mail.Attestation{Claim: claim, Key: key}
	attestation.Certificate = certify(attestation.Digest(a.net))
	return attestation
}

// takeOver drafts a link from a key to one in which the attacker sits alone, and so can sign anything.
func (a *agent) takeOver(parent chain.Trusted) (chain.Statement, chain.Trusted, *chain.Census) {
	census := &chain.Census{Members: []chain.Node{{Contact: a.self, Address: parent.Prefix.First()}}}
	statement := chain.Statement{
		Parent: parent.Ref.ID, Kind: chain.Change, Birth: parent.Birth,
		Children: []chain.Diff{chain.NewDiff(a.net, parent.Roster, census)},
	}
	if a.now.After(parent.Birth) {
		statement.Birth = chain.Millis(a.now)
	}
	return statement, a.child(parent, &statement), census
}

func (a *agent) child(parent chain.Trusted, statement *chain.Statement) chain.Trusted {
	children, err := statement.Apply(a.net, parent.Key)
	if err != nil {
		panic(err) // the attacker's statements lie only about who agreed to them
	}
	return chain.Trusted{Key: children[0], Ref: children[0].Ref(a.net)}
}

// recent keeps the last few of something.
type recent[T any] []T

const maxRecent = 32

func (r *recent[T]) add(item T) {
	if *r = append(*r, item); len(*r) > maxRecent {
		*r = slices.Delete(*r, 0, 1)
	}
}
