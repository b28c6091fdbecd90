package vectors

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

type encodings struct {
	Network    json.RawMessage   `json:"network"`
	NetworkID  quorum.Hash       `json:"network_id"`
	Identities []identity        `json:"identities"`
	Values     []value           `json:"values"`
	Malformed  []value           `json:"malformed"`
	Signatures []signature       `json:"signatures"`
	Joint      []jointSignature  `json:"joint_signatures"`
	Stated     []statedSignature `json:"stated_signatures"`
	Summed     []jointSignature  `json:"summed_signatures"`
	NodeKeys   []nodeKey         `json:"node_keys"`
}

type identity struct {
	Name    string           `json:"name"`
	Seed    blob             `json:"seed"`
	Key     quorum.PublicKey `json:"key"`
	Address address.Address  `json:"address"`
}

type value struct {
	Name     string        `json:"name"`
	Type     string        `json:"type"`
	Bytes    blob          `json:"bytes"`
	Digest   quorum.Hash   `json:"digest,omitzero"`
	Children []quorum.Hash `json:"children,omitempty"`
}

type signature struct {
	Name      string           `json:"name"`
	Key       quorum.PublicKey `json:"key"`
	Digest    quorum.Hash      `json:"digest"`
	Signature blob             `json:"signature"`
	Valid     bool             `json:"valid"`
}

func (e *encodings) add(name, kind string, v wire.Value, digest quorum.Hash, children ...chain.Trusted) {
	entry := value{Name: name, Type: kind, Bytes: wire.Encode(v), Digest: digest}
	for _, child := range children {
		entry.Children = append(entry.Children, child.Ref.ID)
	}
	e.Values = append(e.Values, entry)
}

func secretOf(name string) *quorum.Secret { return quorum.NewSecret(sha256.Sum256([]byte(name))) }

func TestEncodingVectors(t *testing.T) {
	b := chaintest.New(chaintest.Config{Name: "vectors"})
	revision := b.Revise(b.NewAnchors, b.NewOfflineKeys, func(t *chain.Terms) { t.LeastWire, t.Admission = 1, []byte{1, 2} })
	e := &encodings{Network: b.Network.File(), NetworkID: b.Network.ID, Malformed: malformed(), Signatures: signatures(), Joint: jointSignatures(), Stated: statedSignatures(), Summed: summedSignatures(), NodeKeys: nodeKeys()}
	e.add("the file's second", "Revision", revision, revision.ID(b.Network))
	for _, name := range []string{"alice", "bob", "node"} {
		secret := secretOf(name)
		seed := secret.Seed()
		e.Identities = append(e.Identities, identity{name, seed[:], secret.Public(), mail.AddressOf(secret.Public())})
	}
	for _, n := range []number{0, 127, 128, 1<<64 - 1} {
		e.add(jsonOf(n), "uint", &n, quorum.Hash{})
	}
	for _, text := range []string{"*", "1", "01101000", "011010001"} {
		prefix := chaintest.Prefix(text)
		e.add(text, "Prefix", &prefix, quorum.Hash{})
	}
	e.addChain(b)
	e.addMail(b)
	golden(t, "encoding.json", e)

	for kind := range decoders() {
		if !slices.ContainsFunc(e.Values, func(v value) bool { return v.Type == kind }) {
			t.Errorf("no vector for %s", kind)
		}
	}
	for _, v := range e.Values {
		if err := roundTrip(t, v.Type, v.Bytes); err != nil {
			t.Errorf("%s: %v", v.Name, err)
		}
	}
	for _, v := range e.Malformed {
		if err := roundTrip(t, v.Type, v.Bytes); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: got %v, want it refused", v.Name, err)
		}
	}
}

func jsonOf(v any) string {
	text, _ := json.Marshal(v)
	return string(text)
}

// addChain adds one link of each kind, each from the child of the one before.
func (e *encodings) addChain(b *chaintest.Builder) {
	n, none := b.Network, quorum.Hash{}
	link := func(name string, l chain.Link, children ...chain.Trusted) {
		e.add(name, "Link", &l, l.Digest(n), children...)
		for _, child := range children {
			e.add("key "+child.Ref.String(), "Key", child.Key, child.Ref.ID)
		}
		b.Advance(time.Minute + time.Millisecond)
	}
	b.Rooted = true
	first, rival := b.Genesis(), b.Branch()
	e.add("the network's", "Params", &n.Params, none)
	e.add("the founders", "Census", n.GenesisCensus(), first.Census)
	move := chain.Move{Listed: n.Founders[1], Endpoint: "moved.example:7420", API: "http://moved.example:7421", Number: 1 << 40}
	move.Signature = n.Sign(b.Secret(move.Listed.Key), move.Digest(n))
	e.add("of the second founder", "Move", &move, move.Digest(n))
	e.add("the same, in a list", "Moves", &chain.Moves{move}, none)
	e.add("the founders", "Roster", &first.Roster, none)
	e.add("the first key", "Key", first.Key, first.Ref.ID)
	e.add("the first key", "Ref", &first.Ref, none)
	key := b.Renew(first)
	link("renew", b.Last(), key)
	key = b.Change(key)
	link("change", b.Last(), key)
	zero, one := b.Split(key)
	link("split", b.Last(), zero, one)
	vouch := b.Vouch(zero, one.Ref)
	e.add("0 for 1", "Vouch", &vouch, chain.VouchDigest(n, zero.Ref.ID, one.Ref))
	zero = b.Ask(zero)
	link("0 asks", b.Last(), zero)
	one = b.Accept(one)
	link("1 accepts", b.Last(), one)
	key = b.Merge(zero, one)
	link("0 yields", b.Links[len(b.Links)-2])
	link("1 absorbs", b.Last(), key)
	left, right := b.Split(key)
	link("split again", b.Last(), left, right)
	left = b.Ask(left)
	link("0 asks again", b.Last(), left)
	right = b.Ask(right)
	link("1 asks too", b.Last(), right)
	left = b.Accept(left)
	link("0 accepts, though it has asked", b.Last(), left)
	left = b.Change(left)
	link("0 changes, and keeps its pledge", b.Last(), left)
	key = b.Merge(left, right)
	link("1 yields", b.Links[len(b.Links)-2])
	link("0 absorbs", b.Last(), key)
	e.add("after the merge", "Census", b.Census(key), key.Census)

	checkpoint, scope := b.Checkpoint(key.Ref), chaintest.Prefix("1")
	e.add("for the merged key", "Checkpoint", checkpoint, chain.CheckpointDigest(n, key.Ref))
	e.add("the checkpoint's", "Certificate", &checkpoint.Certificate, none)
	joint := b.CertifyJointly(n.Latest().Signers(), n.Latest().Threshold, chain.CheckpointDigest(n, key.Ref))
	e.add("the same, joint, with its key", "Certificate", &joint, none)
	unstated := joint
	unstated.Key = nil
	e.add("the same, without its key", "Certificate", &unstated, none)
	short := slices.Clone(b.Links[:4])
	for i := range short {
		short[i].Parent, short[i].Certificate = none, joint
	}
	pledged, bare := b.Vouch(zero, one.Ref), vouch
	bare.By = chain.Key{Prefix: zero.Prefix, Generation: zero.Generation}
	e.add("with short links, a pledged signer and a bare one", "Proof", &chain.Proof{Links: append(short[:1:1], short...), Trail: []chain.Vouch{pledged, bare}}, none)
	e.add("empty", "Proof", &chain.Proof{}, none)
	e.add("with every field", "Proof", &chain.Proof{Links: b.Links[:2], Trail: []chain.Vouch{vouch}, Checkpoint: checkpoint, Widen: &scope}, none)
	b.Table = []chain.Trusted{one}
	tabled := b.Branch().Renew(key)
	b.Table = nil
	certified := b.Certified(key, key.Roster.Quorum(), one)
	e.add("for one key", "TableCertificate", &certified.Certificate, certified.Certificate.Digest(n))
	every := []chain.Base{{Key: *key.Key}, {Key: *zero.Key, Warrant: chain.ByPledge}, b.InRoot(tabled, one), certified}
	e.add("with a base of each kind", "Proof", &chain.Proof{Checkpoint: checkpoint, Bases: every}, none)
	e.add("with a tip", "Known", &chain.Known{Scope: scope, Heads: []chain.Ref{first.Ref}, Tips: []chain.Ref{one.Ref}}, none)
	e.add("from the first key", "Step", &chain.Step{Parent: *first.Key, Link: b.Links[0]}, none)
	rival.Change(first)
	e.add("of the first key", "Fork", &chain.Fork{Key: *first.Key, Links: [2]chain.Link{b.Links[0], rival.Last()}}, none)
}

// addMail adds two messages from alice to bob, and all that is signed about them.
func (e *encodings) addMail(b *chaintest.Builder) {
	n, alice, bob, node := b.Network, secretOf("alice"), secretOf("bob"), secretOf("node").Public()
	stream := mail.Stream{Sender: alice.Public(), Recipient: mail.AddressOf(bob.Public()), Nonce: [8]byte{1, 2, 3, 4, 5, 6, 7, 8}}
	e.add("alice to bob", "Stream", &stream, quorum.Hash{})
	hello, first := mail.NewMessage(n, alice, stream, mail.Position{}, []byte("hello"))
	e.add("first, saying hello", "Message", &hello, first.Hash)
	empty, second := mail.NewMessage(n, alice, stream, first, nil)
	e.add("second, and empty", "Message", &empty, second.Hash)
	salted := mail.Message{Stream: stream, After: first, Payload: []byte("hello"), Salt: 1<<63 + 5}
	e.add("another second, with a salt", "Message", &salted, salted.Sign(n, alice).Hash)
	ranked, _ := mail.NewMessage(n, alice, stream, mail.Position{}, []byte("again"))
	ranked.SetRank(n, alice, 300)
	e.add("a first one, with the rank 300", "Message", &ranked, ranked.Signs(n, ranked.Position(n)))
	ranked.SetRank(n, alice, mail.Unranked)
	e.add("the same, unranked", "Message", &ranked, n.Digest("unranked", new(ranked.Position(n))))
	empty.SetRank(n, alice, 300)
	e.add("the empty second, with the rank 300", "Message", &empty, empty.Signs(n, second))
	ack := mail.NewAck(n, bob, stream, second)
	serving := b.Head(stream.Recipient).Ref
	question := call.Question{Asker: bob.Public(), Key: serving, Nonce: 1 << 63, Box: mail.Inbox, Streams: []mail.Stream{stream}, Reached: []call.Number{2}, Floor: 200, Acks: []mail.Ack{ack}, Again: true}
	marks := call.Marks{Question: question, Signature: n.Sign(bob, question.Digest(n))}
	e.add("bob's, with an acknowledgement", "Marks", &marks, question.Digest(n))
	top := mail.SignedRank{Rank: empty.Rank, Hash: second.Hash, Signature: empty.Signature}
	answer := call.Answer{
		Word: call.Word{
			Serving: serving, Heads: []call.Number{2}, Past: call.Past{Top: top, Own: true},
			Pending:      []call.Span{{Nonce: stream.Nonce, Released: 1, Head: 200}},
			Sent:         &call.Sent{Awaited: []address.Address{stream.Recipient}},
			Acknowledged: []call.Number{2}, Dropped: []call.Number{130}, AllDropped: 300,
			Others: []call.Number{1 << 60}, Untouched: 400, Unread: true,
		},
		Path: []mail.Branch{{Left: true, Hash: second.Hash}},
	}
	answered := answer.Digest(n, marks.Asked(n))
	answer.Signers = []call.Signer{{Key: node, Signature: n.Sign(secretOf("node"), answered)}}
	e.add("one answer to that, with every field set", "Marked", &call.Marked{Answers: []call.Answer{answer}}, answered)
	e.add("bob's, of both", "Ack", &ack, n.Digest("ack", &stream, &second, &ack.Device))
	parts := []mail.Ack{
		mail.Device{Number: 1, Of: 3}.Ack(n, bob, stream, second),
		mail.Device{Number: 2, Of: 3}.Ack(n, bob, stream, first),
		mail.Device{Number: 3, Of: 3}.Ack(n, bob, stream, second),
	}
	e.add("the first of three", "Device", &parts[0].Device, quorum.Hash{})
	e.add("of the first of bob's three devices, of both", "Ack", &parts[0], n.Digest("ack", &stream, &second, &parts[0].Device))
	e.add("of all three, of the first message", "Ack", new(mail.CombineAcks(parts)), n.Digest("ack", &stream, &first, &parts[1].Device))
	rules := []mail.DeviceRule{
		{Kind: mail.DeviceListed, Key: mail.DeviceKey{0xb0, 1}, Number: 1, Of: 3, Name: "phone"},
		{Kind: mail.DeviceJoining, Key: mail.DeviceKey{0xa0, 2}, Name: "café"},
		{Kind: mail.DeviceWelcomed, Key: mail.DeviceKey{0xa0, 2}},
		{Kind: mail.NumberClosed, Number: 2, Of: 4},
	}
	for i := range rules {
		list := mail.ListDevices(n, rules[:i+1])
		e.add(fmt.Sprintf("bob's rule %d, and the version of his list after it", i+1), "DeviceRule", &rules[i], list.Version)
	}
	list := mail.ListDevices(n, rules)
	device, _ := list.Place(rules[1].Key)
	e.add("the place of café in that list", "Device", &device, quorum.Hash{})
	e.add("café's, of both", "Ack", new(device.Ack(n, bob, stream, second)), n.Digest("ack", &stream, &second, &device))
	pass := mail.NewPass(n, bob, node, b.Now)
	e.add("bob's, for node", "Pass", &pass, n.Digest("pass", &node, wire.Func(func(c *wire.Coder) { c.Time(&pass.Time) })))
	genesis := b.Genesis()
	busy := mail.Busy{Key: genesis.Ref, Period: b.Now.Truncate(mail.BusyPeriod)}
	loaded := mail.BusyDigest(n, busy.Key, busy.Period)
	busy.Certificate = b.Certify(genesis.Roster, genesis.Roster.Witnesses(), loaded)
	e.add("of just over a third of the first key's members", "Busy", &busy, loaded)
	api := url("https://node.example:7422")
	e.add("of a node, as a pass for a salvage names it", "URL", &api, quorum.Hash(mail.SalvageAt(n, string(api))))
	claim := mail.Claim{Box: mail.Inbox, Stream: stream, Position: second, Crowded: true}
	e.add("of the inbox", "Claim", &claim, n.Digest("claim", &claim))
	beside := mail.Claim{Stream: stream, Position: second, Kept: true, Others: 1 << 60}
	e.add("of the outbox, beside other streams", "Claim", &beside, n.Digest("claim", &beside))
	receipt := mail.Receipt{Message: first, Later: []quorum.Hash{sha256.Sum256(nil)}, Attestation: attest(b, b.At("*"), claim, 3)}
	e.add("second of three claims", "Attestation", &receipt.Attestation, receipt.Attestation.Digest(n))
	e.add("for the first message", "Receipt", &receipt, quorum.Hash{})
	e.addLift(b, stream, first)
}

// addLift adds a guess that follows a position, and all that is signed to lift it.
func (e *encodings) addLift(b *chaintest.Builder, stream mail.Stream, after mail.Position) {
	n, alice := b.Network, secretOf("alice")
	m, position := mail.NewMessage(n, alice, stream, after, []byte("slow"))
	m.SetRank(n, alice, mail.RankStep+mail.GuessMark)
	e.add("a guess", "Message", &m, m.Signs(n, position))
	rank, raised := mail.LiftAbove(2*mail.RankStep + mail.GuessMark)
	question := call.Question{
		Asker: alice.Public(), Key: b.Head(stream.Owner(mail.Outbox)).Ref, Streams: []mail.Stream{stream},
		Floor: m.Rank - 1, Announces: mail.Announce(n, alice, position, rank),
	}
	marks := call.Marks{Question: question, Signature: n.Sign(alice, question.Digest(n))}
	e.add("that announces its lift above the guess 2560", "Marks", &marks, question.Digest(n))
	absent := mail.Claim{Box: mail.Inbox, Stream: stream, Position: mail.AbsentPosition(position.Number, 1<<63+7)}
	e.add("that the guess is absent, for the nonce 2^63+7", "Claim", &absent, n.Digest("claim", &absent))
	m.SetRank(n, alice, rank)
	e.add("the guess, lifted", "Message", &m, m.Signs(n, position))
	lifted := mail.Claim{Box: mail.Inbox, Stream: stream, Position: position, Full: true, Lift: m.Lift(position)}
	e.add("with that lift", "Claim", &lifted, n.Digest("claim", &lifted))
	follower, next := mail.NewMessage(n, alice, stream, position, []byte("behind"))
	follower.SetRank(n, alice, 2*mail.RankStep+mail.FollowerMark)
	e.add("a guess that follows it", "Message", &follower, follower.Signs(n, next))
	follower.SetRank(n, alice, raised)
	e.add("the follower, raised", "Message", &follower, follower.Signs(n, next))
	gapped := lifted
	gapped.Position, gapped.Crowded, gapped.Gap = next, true, mail.Gap{First: 1, Last: 2}
	e.add("that tells its sender of a gap", "Claim", &gapped, n.Digest("claim", &gapped))
	lifted.Stream = stream.Sequel(position)
	lifted.Position = lifted.Stream.OwnPosition(next)
	e.add("of a sequel behind that lift", "Claim", &lifted, n.Digest("claim", &lifted))
}

// attest certifies a claim in a batch of three, so that its path turns both ways.
func attest(b *chaintest.Builder, key chain.Trusted, claim mail.Claim, signers int) mail.Attestation {
	digest, paths := mail.Batch(b.Network, key.Ref.ID, []mail.Claim{{}, claim, {Kept: true}})
	return mail.Attestation{Claim: claim, Key: key.Ref, Path: paths[1], Certificate: b.Certify(key.Roster, signers, digest)}
}

func malformed() []value {
	hash := make([]byte, 32)
	renewal := slices.Concat(hash, blob{0, 0}, hash, blob{0x81, 0x80, 0x80, 0x80, 0x30}, hash, hash, hash)
	lifting := func(number, rank uint64) []byte {
		claim := wire.Encode(&mail.Claim{Box: mail.Inbox, Position: mail.Position{Number: 1}})
		return slices.Concat(claim[:len(claim)-2], blob{2, byte(number), byte(rank)}, make(blob, 5*32), blob{0})
	}
	gap := func(first, last byte) []byte {
		claim := wire.Encode(&mail.Claim{Box: mail.Inbox, Position: mail.Position{Number: 3}})
		return append(claim[:len(claim)-1], 2, first, last)
	}
	sequel := slices.Concat(blob{1}, hash, hash, blob("\xffsequel\xff"), hash[:8], blob{0}, hash, blob{1}, hash, blob{0, 0})
	return []value{
		{Name: "a gap from message 0", Type: "Claim", Bytes: gap(0, 1)},
		{Name: "a gap that ends before it begins", Type: "Claim", Bytes: gap(2, 1)},
		{Name: "a sequel whose base is 0", Type: "Claim", Bytes: sequel},
		{Name: "a lift beyond its position", Type: "Claim", Bytes: lifting(2, 2)},
		{Name: "a lift of no message", Type: "Claim", Bytes: lifting(0, 2)},
		{Name: "a lift with an odd rank", Type: "Claim", Bytes: lifting(1, 3)},
		{Name: "nothing", Type: "uint", Bytes: blob{}},
		{Name: "padded with a zero", Type: "uint", Bytes: blob{0x80, 0}},
		{Name: "2^64", Type: "uint", Bytes: append(bytes.Repeat([]byte{0x80}, 9), 2)},
		{Name: "a trailing byte", Type: "uint", Bytes: blob{1, 0}},
		{Name: "a bit beyond its length", Type: "Prefix", Bytes: blob{1, 0xc0}},
		{Name: "65 bits", Type: "Prefix", Bytes: append(blob{65}, hash[:9]...)},
		{Name: "33 members", Type: "Roster", Bytes: append(blob{33}, bytes.Repeat(hash, 33)...)},
		{Name: "two signers and one signature", Type: "Certificate", Bytes: slices.Concat(blob{3}, hash, hash)},
		{Name: "a list that states a key", Type: "Certificate", Bytes: slices.Concat(blob{0x81, 0x80, 0x80, 0x80, 0x20}, hash, hash, hash)},
		{Name: "a head of 2^34", Type: "Certificate", Bytes: slices.Concat(blob{0x80, 0x80, 0x80, 0x80, 0x40}, hash, hash)},
		{Name: "a short link comes first", Type: "Proof", Bytes: slices.Concat(blob{1, 1}, renewal, blob{0, 0, 0})},
		{Name: "a link that could be short is whole", Type: "Proof", Bytes: slices.Concat(blob{2, 0}, renewal, blob{0}, renewal, blob{0, 0, 0})},
		{Name: "a pledge of zeros", Type: "Vouch", Bytes: slices.Concat(blob{0, 0, 1}, hash, blob{0}, hash, hash, blob{0, 1}, hash, blob{0}, blob{0, 0}, hash, blob{0})},
		{Name: "a pledge of zeros", Type: "Key", Bytes: slices.Concat(blob{0, 0, 0, 1}, hash, hash, hash, blob{0, 1}, hash, blob{0})},
		{Name: "joint, with no signature", Type: "Certificate", Bytes: blob{0x83, 0x80, 0x80, 0x80, 0x10}},
		{Name: "joint, with two signatures", Type: "Certificate", Bytes: slices.Concat(blob{0x83, 0x80, 0x80, 0x80, 0x10}, hash, hash, hash, hash)},
		{Name: "kind 7", Type: "Link", Bytes: slices.Concat(hash, blob{7, 0}, hash, blob{0})},
		{Name: "born after the year 9999", Type: "Link", Bytes: slices.Concat(hash, blob{0, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x40}, hash, blob{0})},
		{Name: "the third of two", Type: "Device", Bytes: blob{3, 2}},
		{Name: "the first of one", Type: "Device", Bytes: blob{1, 1}},
		{Name: "a version of zeros", Type: "Device", Bytes: slices.Concat(blob{17, 2}, make(blob, 32))},
		{Name: "a device with no key", Type: "DeviceRule", Bytes: slices.Concat(blob{2}, make(blob, 11))},
		{Name: "a name of two lines", Type: "DeviceRule", Bytes: slices.Concat(blob{2, 1}, make(blob, 9), blob{1, '\n'})},
		{Name: "a boolean of 2", Type: "Proof", Bytes: blob{0, 0, 0, 2, 0}},
		{Name: "128 links that are not there", Type: "Proof", Bytes: blob{0x80, 1, 0, 0, 0}},
	}
}

// unreduce adds the order of the group to a signature's S.
func unreduce(good []byte) []byte {
	unreduced, carry := slices.Clone(good), 0
	order := [32]byte{0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58, 0xd6, 0x9c, 0xf7, 0xa2, 0xde, 0xf9, 0xde, 0x14, 31: 0x10}
	for i, digit := range order {
		carry += int(unreduced[32+i]) + int(digit)
		unreduced[32+i], carry = byte(carry), carry>>8
	}
	return unreduced
}

// signatures includes the cases in which Ed25519 libraries differ.
func signatures() []signature {
	alice, digest := secretOf("alice"), quorum.Hash(sha256.Sum256([]byte("digest")))
	seed := alice.Seed()
	good := ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), digest[:])
	neutral := quorum.PublicKey{1}
	wrapped := slices.Concat(blob{0xee}, bytes.Repeat([]byte{0xff}, 30), blob{0x7f}) // y = p + 1
	return []signature{
		{"ordinary", alice.Public(), digest, good, true},
		{"of another digest", alice.Public(), quorum.Hash{}, good, false},
		{"S is not reduced", alice.Public(), digest, unreduce(good), false},
		{"holds only with the cofactor", neutral, digest, make([]byte, 64), true},
		{"R is not canonical", neutral, digest, append(wrapped, make([]byte, 32)...), true},
		{"the key is not on the curve", quorum.PublicKey{2}, digest, make([]byte, 64), false},
	}
}

func TestSignatureVectorsHoldAloneAndInBatches(t *testing.T) {
	scheme, bob := quorum.Ed25519(), secretOf("bob")
	for _, s := range signatures() {
		keys := []quorum.PublicKey{s.Key, bob.Public()}
		both := []quorum.Signature{quorum.Signature(s.Signature), scheme.Sign(bob, s.Digest)}
		if alone, batched := scheme.Verify(s.Digest, keys[:1], both[:1]), scheme.Verify(s.Digest, keys, both); alone != s.Valid || batched != s.Valid {
			t.Errorf("%s: alone %v, in a batch %v, want %v", s.Name, alone, batched, s.Valid)
		}
	}
}

func roundTrip(t *testing.T, kind string, data []byte) error {
	v := decoders()[kind]()
	if err := wire.Decode(data, v); err != nil {
		return err
	}
	if again := wire.Encode(v); !bytes.Equal(again, data) {
		t.Errorf("%s has two spellings:\n%x\n%x", kind, data, again)
	}
	return nil
}

// FuzzDecoders checks that no input makes a decoder panic, allocate out of
// proportion, or accept a second spelling.
func FuzzDecoders(f *testing.F) {
	var e encodings
	read(f, "encoding.json", &e)
	for _, v := range slices.Concat(e.Values, e.Malformed) {
		f.Add([]byte(v.Bytes))
	}
	all := decoders()
	f.Fuzz(func(t *testing.T, data []byte) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for kind := range all {
			roundTrip(t, kind, data)
		}
		runtime.ReadMemStats(&after)
		if used, limit := after.TotalAlloc-before.TotalAlloc, uint64(len(all)*(16<<10+32*len(data))); used > limit {
			t.Errorf("%d bytes made the decoders allocate %d", len(data), used)
		}
	})
}
