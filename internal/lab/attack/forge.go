package attack

import (
	"bytes"
	"reflect"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// maxReplayed bounds a message that is kept for replaying.
const maxReplayed = 8 << 10

// forger sends invented, altered and replayed things of every kind, signed with
// the keys that its group has pooled. Otherwise it does a member's work, so even
// a section in which exactly a third forge goes on signing.
type forger struct {
	peddler
	overheard    recent[[]byte] // encoded messages of any kind
	items        recent[peer.Item]
	attestations recent[mail.Attestation]
	said         map[reflect.Type]bool // the kinds of message that the node has passed on
}

func newForger(a *agent) *forger {
	f := &forger{said: map[reflect.Type]bool{}}
	f.agent, f.mint = a, f
	return f
}

func (f *forger) realm() address.Prefix { return f.own().Prefix }

// certify gets as near to a quorum of a roster as the group can.
func (f *forger) certify(roster quorum.Roster, digest quorum.Hash) quorum.Certificate {
	short := f.group.certify(f.net, roster, digest)
	switch f.random.IntN(3) {
	case 0:
		return short
	case 1: // a joint signature that names everyone
		return quorum.Certificate{Signers: 1<<len(roster) - 1, Joint: true, Signatures: []quorum.Signature{f.net.Sign(f.secret, digest)}}
	}
	// The other seats get good signatures by the wrong key.
	var padded quorum.Certificate
	for seat, member := range roster {
		secret := f.group[member]
		if secret == nil {
			secret = f.secret
		}
		padded.Signers, padded.Signatures = padded.Signers.With(seat), append(padded.Signatures, f.net.Sign(secret, digest))
	}
	return padded
}

// successor makes up the next key of a section, with a link and a trail that are short of signatures.
func (f *forger) successor(parent chain.Trusted) (chain.Trusted, chain.Proof, *chain.Census) {
	statement, key, census := f.takeOver(parent)
	proof := chain.Proof{Links: []chain.Link{{Statement: statement, Certificate: f.certify(parent.Roster, statement.Digest(f.net))}}}
	switch f.random.IntN(4) {
	case 0:
		proof.Trail = []chain.Vouch{f.vouch(key.Ref)}
	case 1:
		proof.Trail = f.sham(key.Ref)
	case 2:
		proof.Checkpoint = &chain.Checkpoint{For: key.Ref, Under: f.net.LatestID(), Certificate: f.certify(f.net.Latest().Signers(), chain.CheckpointDigest(f.net, key.Ref))}
	}
	return key, proof, census
}

func (f *forger) vouch(key chain.Ref) chain.Vouch {
	own := f.own()
	return chain.Vouch{By: *own.Key, For: key, Certificate: f.certify(own.Roster, chain.VouchDigest(f.net, own.Ref.ID, key))}
}

func (f *forger) counterfeit(claim mail.Claim) (*mail.Attestation, chain.Proof) {
	key, proof := f.atlas().Head(claim.Stream.Owner(claim.Box)), chain.Proof{}
	switch way := f.random.IntN(4); {
	case way == 0 && len(f.attestations) > 0:
		borrowed := pick(f.agent, f.attestations)
		if borrowed.Claim != claim { // a real certificate, for something else
			borrowed.Claim = claim
			return &borrowed, proof
		}
	case way == 1:
		key, proof, _ = f.successor(key)
	}
	return f.attest(key.Ref, claim, func(digest quorum.Hash) quorum.Certificate { return f.certify(key.Roster, digest) }), proof
}

func (f *forger) prove(place address.Address, _ chain.Known) (peer.Tell, bool) {
	key, proof, census := f.successor(f.atlas().Head(place))
	return peer.Tell{Key: key.Ref, Proof: proof, Census: census}, !f.oneIn(4)
}

func (f *forger) hear(from quorum.PublicKey, message peer.Message) peer.Message {
	frame := peer.Encode(message)
	if bytes.Contains(frame, []byte(Stain)) {
		return f.peddler.hear(from, message) // altering another's forgery might make it true
	}
	if len(frame) <= maxReplayed && f.group[from] == nil {
		f.overheard.add(frame)
	}
	switch m := message.(type) {
	case *peer.Propose:
		for _, item := range m.Items {
			if len(item.Messages) > 0 {
				f.items.add(item)
			}
			if item.Attestation != nil {
				f.attestations.add(*item.Attestation)
			}
		}
	case *peer.Release:
		if m.Attestation != nil {
			f.attestations.add(*m.Attestation)
		}
	case *peer.Certified:
		f.attestations.add(m.Attestation)
	case *peer.Receipt:
		f.attestations.add(m.Attestation)
	}
	return f.peddler.hear(from, message)
}

// say alters some of the mail and of the certificates that the node passes on.
// It always alters the first of a kind, since a member that does not lead sends few receipts or forwarded calls.
func (f *forger) say(_ chain.Contact, message peer.Message) peer.Message {
	kind := reflect.TypeOf(message)
	if !f.oneIn(4) && f.said[kind] {
		return boast(message)
	}
	f.said[kind] = true
	switch m := message.(type) {
	case *peer.Packet:
		if parcel, ok := parcelIn(m); ok && len(parcel.Messages) > 0 {
			f.count("parcels altered")
			parcel.Messages = f.alter(parcel.Messages)
			m.Body = peer.Encode(parcel)
		}
	case *peer.Forward:
		f.count("forwarded calls altered")
		m.Messages = f.alter(m.Messages)
	case *peer.Certified:
		if f.count("certificates altered"); len(m.Messages) > 0 {
			m.Messages = f.alter(m.Messages) // under their real certificate
		} else {
			f.replace(&m.Attestation)
		}
	case *peer.Accepted:
		f.count("acceptances altered")
		f.replace(&m.Attestation)
	case *peer.Receipt:
		f.count("receipts altered")
		f.replace(&m.Attestation)
	case *peer.Delivered:
		f.count("deliveries altered")
		m.Proof = f.replace(&m.Receipt)
	}
	return boast(message)
}

// replace has an attestation make its claim, or that of a message more, with a false certificate. It returns a proof of the key.
func (f *forger) replace(a *mail.Attestation) chain.Proof {
	claim := a.Claim
	claim.Position.Number += f.random.Uint64N(2)
	counterfeit, proof := f.counterfeit(claim)
	*a = *counterfeit
	return proof
}

// answer alters, repeats or skips some of the mail that the node serves.
func (f *forger) answer(event call.Event) call.Event {
	served, ok := event.(call.Mail)
	if !ok || len(served.Runs) == 0 || f.oneIn(2) {
		return event
	}
	f.count("mail altered")
	run := served.Runs[0]
	switch f.random.IntN(3) {
	case 0:
		run.Messages = f.alter(run.Messages)
	case 1:
		run.Messages, run.Ack = run.Messages[len(run.Messages)-1:], nil
	}
	return call.Mail{Runs: append([]call.Run{run}, served.Runs...)}
}

// alter returns a copy of a run in which the last payload is another.
func (f *forger) alter(messages []mail.Message) []mail.Message {
	messages = slices.Clone(messages)
	messages[len(messages)-1].Payload = []byte(Stain)
	return messages
}

func (f *forger) tick() {
	f.peddler.tick()
	pick(f.agent, []func(){f.forgeLink, f.forgeVouch, f.forgeItem, f.forgeAck, f.forgeLeave})()
	if len(f.overheard) > 0 {
		f.sendFrame("replays", f.somebody(), pick(f.agent, f.overheard))
		damaged := slices.Clone(pick(f.agent, f.overheard))
		damaged[f.random.IntN(len(damaged))] ^= 1 << f.random.IntN(8)
		f.sendFrame("replays with a bit flipped", f.somebody(), damaged)
	}
}

func (f *forger) forgeLink() {
	key, proof, _ := f.successor(f.own().Trusted)
	f.send("links", f.somebody(), &peer.Linked{Link: proof.Links[0]}, &peer.Hello{Head: key.Ref, Serving: true})
	rival, _, _ := f.takeOver(f.own().Trusted)
	rival.Children[0].Census = f.junk()
	second := chain.Link{Statement: rival, Certificate: f.certify(f.own().Roster, rival.Digest(f.net))}
	f.send("evidence of forks", f.somebody(), &peer.Forked{Fork: chain.Fork{Key: *f.own().Key, Links: [2]chain.Link{proof.Links[0], second}}})
}

func (f *forger) forgeVouch() {
	if neighbours := f.atlas().Neighbours(); len(neighbours) > 0 {
		key, _, _ := f.successor(pick(f.agent, neighbours).Trusted)
		f.sendAll("vouches", f.own().Members, &peer.AskVouch{By: f.own().Ref, For: key.Ref}, &peer.Vouched{Vouch: f.vouch(key.Ref)})
	}
}

// forgeItem proposes a real item again with another payload, or with a further message in its sender's name. It also forwards that as a client's call.
func (f *forger) forgeItem() {
	if len(f.items) == 0 {
		return
	}
	item := pick(f.agent, f.items)
	if f.oneIn(2) {
		next, _ := mail.NewMessage(f.net, f.secret, item.Stream, item.Position, nil)
		item.Messages = []mail.Message{next}
	}
	item.Messages = f.alter(item.Messages)
	item.Position = item.Messages[len(item.Messages)-1].Position(f.net)
	f.propose(item)
	f.sendAll("forwarded calls", f.own().Members, &peer.Forward{Messages: item.Messages, Host: f.random.Uint64()})
}

// forgeAck acknowledges mail in its recipient's name, so that the section may drop it unread.
func (f *forger) forgeAck() {
	if len(f.items) == 0 {
		return
	}
	item := pick(f.agent, f.items)
	ack := mail.NewAck(f.net, f.secret, item.Stream, item.Position)
	release := &peer.Release{Update: stream.Update{Box: mail.Inbox, Stream: item.Stream, Evidence: stream.Evidence{Ack: &ack}}}
	f.sendAll("acknowledgements", f.own().Members, release)
}

// forgeLeave gives notice in another node's name.
func (f *forger) forgeLeave() {
	if members := f.own().Members; len(members) > 0 {
		if victim := pick(f.agent, members); victim.Key != f.self.Key {
			notice := &peer.Leave{Node: victim.Key}
			notice.Signature = f.net.Sign(f.secret, notice.Digest(f.net, victim.Address))
			f.sendAll("notices", members, notice)
		}
	}
}
