package spec

// This file follows section 8 of docs/protocol.md.

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
)

// Stream names one sequence of messages from a public key to an address.
type Stream struct {
	Sender, Recipient Hash
	Nonce             [8]byte
	Base              Position `json:",omitzero"` // of a sequel: where the gap ends
}

const sequelMark = "\xffsequel\xff"

// Stream reads the name of a stream.
func (d *Decoder) Stream() Stream { return d.nonce(Stream{Sender: d.Hash(), Recipient: d.Hash()}) }

func (d *Decoder) nonce(s Stream) Stream {
	if s.Nonce = [8]byte(d.take(8)); string(s.Nonce[:]) == sequelMark {
		s.Nonce, s.Base = [8]byte(d.take(8)), d.position()
		d.need(s.Base.Number > 0, "sequel")
	}
	return s
}

// Encode is the inverse of Decoder.Stream.
func (s Stream) Encode() []byte { return cat(s.Sender[:], s.Recipient[:], s.encodeNonce()) }

func (s Stream) encodeNonce() []byte {
	if s.Base.Number == 0 {
		return s.Nonce[:]
	}
	return cat([]byte(sequelMark), s.Nonce[:], s.Base.Encode())
}

// Position is a place in a stream. Its hash fixes all messages up to there.
type Position struct {
	Number uint64
	Hash   Hash
}

func (d *Decoder) position() Position { return Position{d.uint(Unlimited), d.Hash()} }

// Encode returns the number and the hash.
func (p Position) Encode() []byte { return cat(Uint(p.Number), p.Hash[:]) }

// Advance returns the position to which some content hashes lead from p.
func (n *Network) Advance(s Stream, p Position, contents ...Hash) Position {
	base := s.Base // a sequel's messages are hashed as their sender has them
	s.Base = Position{}
	for _, content := range contents {
		after := Position{base.Number + p.Number, p.Hash}
		if p == (Position{}) {
			after = base
		}
		p = Position{p.Number + 1, n.Digest("message", s.Encode(), after.Encode(), content[:])}
	}
	return p
}

// Message is a signed payload. Its rank has been taken out of After.
type Message struct {
	Stream             Stream
	After              Position
	Payload, Signature []byte
	Salt, Rank         uint64
}

const rankFollows = 1 << 63

// Message reads a message.
func (d *Decoder) Message() Message {
	m := Message{Stream: d.Stream(), After: d.position()}
	if m.After.Number == 0 {
		m.Rank = binary.BigEndian.Uint64(m.After.Hash[:])
		clear(m.After.Hash[:8])
	} else if m.After.Number > rankFollows {
		m.After.Number, m.Rank = m.After.Number-rankFollows, d.uint(Unlimited)
	}
	m.Payload, m.Salt, m.Signature = d.Bytes(65536), d.uint(Unlimited), d.take(64)
	return m
}

// Encode is the inverse of Decoder.Message.
func (m Message) Encode() []byte {
	var rank []byte
	if m.Rank != 0 && m.After.Number == 0 {
		binary.BigEndian.PutUint64(m.After.Hash[:], m.Rank)
	} else if m.Rank != 0 {
		m.After.Number, rank = m.After.Number+rankFollows, Uint(m.Rank)
	}
	return cat(m.Stream.Encode(), m.After.Encode(), rank, Text(string(m.Payload)), Uint(m.Salt), m.Signature)
}

// Digested is a message that has the SHA-256 of its payload in place of the payload. That is enough to verify it.
type Digested Message

// Digested replaces the payload by its hash.
func (m Message) Digested() Digested {
	sum := sha256.Sum256(m.Payload)
	m.Payload = sum[:]
	return Digested(m)
}

// Digested reads a message whose payload is a hash.
func (d *Decoder) Digested() Digested {
	m := d.Message()
	d.need(len(m.Payload) == len(Hash{}), "the payload is no hash")
	return Digested(m)
}

// Encode is the inverse of Decoder.Digested.
func (m Digested) Encode() []byte { return Message(m).Encode() }

// Position returns the place that a message takes.
func (n *Network) Position(m Digested) Position {
	content := Hash(m.Payload)
	if m.Salt != 0 {
		content = sha512.Sum512_256(cat(binary.BigEndian.AppendUint64(nil, m.Salt), m.Payload))
	}
	return n.Advance(m.Stream, m.After, content)
}

// Authentic reports whether a message has its sender's signature.
func (n *Network) Authentic(m Digested) bool {
	digest := n.Position(m).Hash
	if m.Rank != 0 {
		digest = n.Digest("ranked", Uint(m.Rank), digest[:])
	}
	return signed(m.Stream.Sender, digest, m.Signature)
}

// Claim says that an outbox or inbox holds a stream up to a position.
type Claim struct {
	Inbox    bool
	Stream   Stream
	Position Position
	Kept     bool // an outbox's word that the messages are accepted
	// Lifted is the sender's number of the first message that is read with at least the rank Lift, or 0.
	Lifted, Lift uint64
	// An inbox has lost the earlier messages from FirstLost to LastLost, unless those are 0.
	FirstLost, LastLost uint64
	Digest              Hash

	provisional bool
}

// moreFollows is added to a claim's flag if a lift, a gap or the sum of other streams comes next.
const moreFollows = 2

// Claim reads a claim.
func (d *Decoder) Claim() Claim {
	all := d.rest
	c := Claim{Inbox: d.bool(), Stream: d.Stream(), Position: d.position()}
	flag := d.uint(moreFollows + 1)
	c.Kept = flag%2 == 1 && !c.Inbox // or else full
	if flag >= moreFollows {
		c.Lifted, c.Lift = d.uint(c.Stream.Base.Number+c.Position.Number), d.uint(Unlimited)
		d.need(c.Lifted > 0 && c.Lift%2 == 0 && c.Lift%256 != 0, "lift")
		d.take(32 + 64 + 32 + 32) // its message's hash and signature, and what leads to that hash
	}
	switch flag = d.uint(moreFollows + 1); {
	case flag < moreFollows:
		c.provisional = flag == 1 && !c.Inbox // or else crowded
	case c.Inbox:
		c.FirstLost, c.LastLost = d.uint(Unlimited), d.uint(Unlimited)
		d.need(0 < c.FirstLost && c.FirstLost <= c.LastLost, "gap")
	default:
		d.need(flag == moreFollows && d.uint(Unlimited) > 0, "sum of other streams")
	}
	c.Digest = d.network.Digest("claim", all[:len(all)-len(d.rest)])
	return c
}

// Attestation is a claim that a section has signed.
type Attestation struct {
	Claim
	Key  Ref
	Cert Certificate

	root Hash
}

// Attestation reads an attestation.
func (d *Decoder) Attestation() Attestation {
	a := Attestation{Claim: d.Claim(), Key: d.Ref()}
	a.root = a.Digest
	for range d.uint(16) {
		if left, h := d.bool(), d.Hash(); left {
			a.root = d.network.Digest("branch", h[:], a.root[:])
		} else {
			a.root = d.network.Digest("branch", a.root[:], h[:])
		}
	}
	a.Cert = d.certificate()
	return a
}

// SignedBy reports whether k holds the box, and has certified the claim. A reader makes do with witnesses of an inbox.
func (a Attestation) SignedBy(k *Key, reader bool) bool {
	owner, enough := a.Stream.Recipient, Quorum(len(k.Roster))
	if !a.Inbox {
		owner = AddressOf(a.Stream.Sender)
	} else if reader {
		enough = Witnesses(len(k.Roster))
	}
	signed := func(purpose string) bool {
		return a.Cert.good(k.Roster, enough, k.network.Digest(purpose, k.ID[:], a.root[:]), k.attesting(a.Cert))
	}
	switch {
	case k.Ref != a.Key, !k.Prefix.Contains(owner), reader && a.provisional:
		return false
	case a.Inbox && reader && signed("witness"):
		return true
	}
	return signed("hold")
}

// Receipt leads from one message, through the content hashes of Later ones, to an attestation.
type Receipt struct {
	Message Position
	Later   []Hash
	Attestation
}

// Receipt reads a receipt.
func (d *Decoder) Receipt() Receipt {
	return Receipt{d.position(), Many(d, 1024, (*Decoder).Hash), d.Attestation()}
}

// Leads reports whether a receipt leads from its message to an inbox's claim.
func (n *Network) Leads(r Receipt) bool {
	return r.Inbox && n.Advance(r.Stream, r.Message, r.Later...) == r.Position
}

// Ack is the acknowledgement of a recipient that lists no devices. No other kind is implemented.
type Ack struct {
	Stream    Stream
	Position  Position
	Key       Hash
	Signature []byte
}

// onlyDevice is the Device that speaks for a whole identity.
var onlyDevice = []byte{0, 0}

// Ack reads an acknowledgement.
func (d *Decoder) Ack() Ack {
	a := Ack{d.Stream(), d.position(), d.Hash(), d.take(64)}
	d.need(bytes.Equal(d.take(2), onlyDevice) && d.uint(7) == 0, "not an only device's")
	return a
}

// Encode is the inverse of Decoder.Ack.
func (a Ack) Encode() []byte {
	return cat(a.Stream.Encode(), a.Position.Encode(), a.Key[:], a.Signature, onlyDevice, Uint(0))
}

// AckDigest returns what a recipient signs to acknowledge a stream up to a position.
func (n *Network) AckDigest(s Stream, p Position) Hash {
	return n.Digest("ack", s.Encode(), p.Encode(), onlyDevice)
}

// Acknowledges reports whether an ack has the recipient's signature.
func (n *Network) Acknowledges(a Ack) bool {
	return AddressOf(a.Key) == a.Stream.Recipient && signed(a.Key, n.AckDigest(a.Stream, a.Position), a.Signature)
}

// Seen is how far a reader has come in each of its streams, as in section 5 of docs/api.md.
type Seen map[Stream]uint64

// Seen reads the cursors of a recipient.
func (d *Decoder) Seen(recipient Hash) Seen {
	seen := Seen{}
	for range d.uint(32768) {
		s := d.nonce(Stream{Sender: d.Hash(), Recipient: recipient})
		seen[s] = d.uint(Unlimited)
	}
	return seen
}

// Encode is the inverse of Decoder.Seen.
func (seen Seen) Encode() []byte {
	b := Uint(uint64(len(seen)))
	for s, n := range seen {
		b = append(b, cat(s.Sender[:], s.encodeNonce(), Uint(n))...)
	}
	return b
}
