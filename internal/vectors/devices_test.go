package vectors

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// deviceVectors are about a firm with a laptop and a desk, and its partner.
type deviceVectors struct {
	NetworkID  quorum.Hash     `json:"network_id"`
	Identities []identity      `json:"identities"`
	Values     []value         `json:"values"`
	Malformed  []value         `json:"malformed"`
	Signed     []signedValue   `json:"signed"`
	Lists      []someLists     `json:"lists"`
	Unlocks    []unlockedValue `json:"unlocks"`

	t                           *testing.T
	n                           *chain.Network
	firm, laptop, desk, partner *quorum.Secret
}

type signedValue struct {
	value

	Valid bool `json:"valid"`
}

type someLists struct {
	Name    string           `json:"name"`
	Lists   []blob           `json:"lists"`
	Places  []mail.DeviceKey `json:"places"`
	Version quorum.Hash      `json:"version"`
}

type unlockedValue struct {
	Name      string   `json:"name"`
	List      blob     `json:"list"`
	Letter    blob     `json:"letter"`
	Unlock    blob     `json:"unlock"`
	Plaintext blob     `json:"plaintext"`
	Opens     []string `json:"opens"`
}

func TestDevices(t *testing.T) {
	n := chaintest.New(chaintest.Config{Seats: 4}).Network
	v := &deviceVectors{t: t, n: n, NetworkID: n.ID}
	v.firm, v.laptop, v.desk, v.partner = v.key("firm"), v.key("laptop"), v.key("desk"), v.key("partner")
	v.addSigned()
	v.addMalformed()
	v.addLists()
	golden(t, "devices.json", v)
}

func (v *deviceVectors) key(name string) *quorum.Secret {
	seed := sha256.Sum256([]byte(name))
	secret := quorum.NewSecret(seed)
	v.Identities = append(v.Identities, identity{name, seed[:], secret.Public(), mail.AddressOf(secret.Public())})
	return secret
}

func deviceDecoder(kind string) wire.Value {
	all := decoders()
	all["Grant"], all["KeyList"] = zero[mail.Grant], zero[mail.KeyList]
	all["Unlock"], all["Confirmation"] = zero[secrecy.Unlock], zero[mail.Confirmation]
	return all[kind]()
}

func (v *deviceVectors) value(name, kind string, coded wire.Value) value {
	encoded, decoded := wire.Encode(coded), deviceDecoder(kind)
	if err := wire.Decode(encoded, decoded); err != nil || !bytes.Equal(wire.Encode(decoded), encoded) {
		v.t.Errorf("%s does not come back: %v", name, err)
	}
	return value{Name: name, Type: kind, Bytes: encoded}
}

func (v *deviceVectors) signed(name, kind string, coded wire.Value, valid bool, verdict error) {
	if valid != (verdict == nil) {
		v.t.Errorf("%s: %v", name, verdict)
	}
	v.Signed = append(v.Signed, signedValue{v.value(name, kind, coded), valid})
}

func (v *deviceVectors) stream(from *quorum.Secret, grant mail.Grant, to *quorum.Secret) mail.Stream {
	return mail.Stream{Sender: from.Public(), Grant: grant, Recipient: mail.AddressOf(to.Public()), Nonce: [8]byte{1}}
}

func (v *deviceVectors) addSigned() {
	n, grant := v.n, mail.NewGrant(v.n, v.firm, v.laptop.Public(), 7)
	later, stolen := grant.Terms(), mail.NewGrant(n, v.partner, v.laptop.Public(), 7).Terms()
	other := chaintest.New(chaintest.Config{Seats: 5}).Network
	later.Since, stolen.Identity = 8, v.firm.Public()
	incoming, head := v.stream(v.partner, mail.Grant{}, v.firm), mail.Position{Number: 3, Hash: quorum.Hash{3}}
	for _, c := range []struct {
		name   string
		grant  mail.Grant
		signer *quorum.Secret
	}{
		{"the laptop's", grant, v.laptop},
		{"the desk's, under the laptop's grant", grant, v.desk},
		{"under a grant with a later number", later.Grant(), v.laptop},
		{"under a grant that another has signed", stolen.Grant(), v.laptop},
		{"under another network's grant", mail.NewGrant(other, v.firm, v.laptop.Public(), 7), v.laptop},
	} {
		valid, letters := c.name == "the laptop's", v.stream(v.laptop, c.grant, v.partner)
		for _, name := range []mail.Stream{letters, letters.Unlocking([8]byte{2})} {
			m, _ := mail.NewMessage(n, c.signer, name, mail.Position{}, []byte("hello"))
			_, err := m.Check(n)
			v.signed(c.name, "Message", &m, valid, err)
		}
		for _, device := range []mail.Device{{}, {Number: 1, Of: 2}} {
			ack := c.grant.Ack(n, c.signer, device, incoming, head)
			v.signed(c.name, "Ack", &ack, valid, ack.CheckDevice(n))
		}
		confirmation := c.grant.Confirm(n, c.signer, head.Hash, time.UnixMilli(1e12))
		v.signed(c.name, "Confirmation", confirmation, valid, confirmation.Check(n))
	}
	ranked, _ := mail.NewMessage(n, v.partner, incoming.Unlocking([8]byte{2}), mail.Position{}, nil)
	ranked.SetRank(n, v.partner, 1025)
	_, err := ranked.Check(n)
	v.signed("an unlock with a rank", "Message", &ranked, false, err)
	dropped := mail.DroppedAck(incoming, head)
	v.signed("a drop", "Ack", dropped, false, dropped.CheckDevice(n))

	pass := mail.NewPass(n, v.laptop, v.partner.Public(), time.UnixMilli(1e12))
	pass.Grant = grant
	claim := mail.Claim{Box: mail.Inbox, Stream: incoming, Position: head, Lock: mail.NewLock(n, v.firm, [32]byte{9})}
	v.Values = append(v.Values, v.value("the laptop's", "Grant", &grant), v.value("the laptop's", "Pass", &pass),
		v.value("with a lock", "Claim", &claim))
}

func (v *deviceVectors) addMalformed() {
	mark, key, rest := bytes.Repeat([]byte{0xff}, 32), v.laptop.Public(), make([]byte, 40)
	zero := mail.GrantTerms{Identity: v.firm.Public(), Device: key}
	v.Malformed = []value{
		{Name: "a plain key behind the mark", Type: "Stream", Bytes: slices.Concat(mark, []byte{0}, key[:], rest)},
		{Name: "an unknown form", Type: "Stream", Bytes: slices.Concat(mark, []byte{4}, key[:], rest)},
		{Name: "a grant since 0", Type: "Stream", Bytes: slices.Concat(mark, []byte{1}, zero.Identity[:], key[:], make([]byte, 65), rest)},
	}
	for _, m := range v.Malformed {
		if wire.Decode(m.Bytes, decoders()[m.Type]()) == nil {
			v.t.Errorf("%s is decoded", m.Name)
		}
	}
}

func (v *deviceVectors) list(earlier mail.KeyLists, number uint32, devices ...mail.KeyedDevice) *mail.KeyList {
	l, err := secrecy.NewList(v.n, v.firm, earlier, number, devices, 1)
	if err != nil {
		v.t.Fatal(err)
	}
	return l
}

func (v *deviceVectors) addLists() {
	laptop := mail.KeyedDevice{Key: v.laptop.Public(), Since: 7, Name: "laptop"}
	desk := mail.KeyedDevice{Key: v.desk.Public(), Since: 8, Name: "desk"}
	both := v.list(mail.KeyLists{v.list(nil, 7, laptop)}, 8, laptop, desk)
	removal := v.list(mail.KeyLists{both}, 9, desk)
	add := func(name string, left int, lists ...*mail.KeyList) {
		entry, list := someLists{Name: name, Places: []mail.DeviceKey{}}, mail.ListDevices(v.n, mail.KeyLists(lists).Latest().Rules())
		for _, l := range lists {
			entry.Lists = append(entry.Lists, v.value(name, "KeyList", l).Bytes)
		}
		for _, d := range list.Devices {
			entry.Places = append(entry.Places, d.Key)
		}
		if entry.Version = list.Version; len(entry.Places) != left {
			v.t.Errorf("%s leaves %v", name, entry.Places)
		}
		v.Lists = append(v.Lists, entry)
	}
	add("a list from before the desk's grant", 2, v.list(nil, 7, laptop), both)
	add("the laptop's removal", 1, both, removal)
	add("a later rival brings nobody back", 1, v.list(mail.KeyLists{both}, 10, laptop, desk), removal)
	add("two removals at once", 0, removal, v.list(mail.KeyLists{both}, 9, laptop))

	v.unlock("by its sender", both, both, v.partner, false, "laptop", "desk")
	v.unlock("after the laptop's removal", removal, removal, v.partner, false, "desk")
	v.unlock("for the lock before", removal, both, v.partner, false, "desk")
	v.unlock("by the firm's own key", both, both, v.firm, true, "laptop", "desk")
	v.unlock("by its sender, with a shared secret", both, both, v.partner, true)
	v.unlock("by a stranger", both, both, v.key("stranger"), false)
}

// unlock adds a letter from the partner, which a signer unlocks for one list's lock, and devices open with another list.
func (v *deviceVectors) unlock(name string, list, locked *mail.KeyList, signer *quorum.Secret, shared bool, opens ...string) {
	n, text, random := v.n, []byte("for the firm"), quorum.Hash{5}
	incoming, own := v.stream(v.partner, mail.Grant{}, v.firm), v.stream(signer, mail.Grant{}, v.firm)
	to, _ := secrecy.PublicOf(v.firm.Public())
	payload, _ := secrecy.Encrypt([]byte(secrecy.Mark), random, to, secrecy.Info(n, incoming, mail.Position{}), text)
	letter, _ := mail.NewMessage(n, v.partner, incoming, mail.Position{}, payload)
	encapsulated, _ := secrecy.Encapsulated(payload)
	u := secrecy.Unlock{Stream: incoming, Last: 1, Shared: shared, Secrets: []secrecy.Secret{{Encapsulated: encapsulated, Value: random}}}
	if shared {
		u.Secrets[0], _ = secrecy.PrivateOf(v.firm).Share(n, &letter)
	}
	unlocks := own.Unlocking([8]byte{2})
	payload, _ = u.Payload(n, signer, locked.Lock, unlocks, mail.Position{})
	unlock, _ := mail.NewMessage(n, signer, unlocks, mail.Position{}, payload)
	for device, secret := range map[string]*quorum.Secret{"laptop": v.laptop, "desk": v.desk} {
		ring, opened := secrecy.Ring{}, []byte(nil)
		if ring.Take(secret, list); ring.Open(n, &unlock) != nil {
			opened, _ = ring.Open(n, &unlock).Secrets[0].Open(n, v.firm.Public(), &letter)
		}
		if bytes.Equal(opened, text) != slices.Contains(opens, device) {
			v.t.Errorf("%s: the %s has %q", name, device, opened)
		}
	}
	v.Values = append(v.Values, v.value(name, "Unlock", &u))
	entry := unlockedValue{name, wire.Encode(list), wire.Encode(&letter), wire.Encode(&unlock), text, append([]string{}, opens...)}
	v.Unlocks = append(v.Unlocks, entry)
}
