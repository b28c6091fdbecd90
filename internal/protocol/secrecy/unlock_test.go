package secrecy_test

import (
	"slices"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var firm, laptop, partner = quorum.NewSecret([32]byte{1}), quorum.NewSecret([32]byte{2}), quorum.NewSecret([32]byte{3})

// letter returns a message of the partner's, encrypted with some randomness.
func letter(t *testing.T, n *chain.Network, random quorum.Hash) *mail.Message {
	m := &mail.Message{Stream: mail.Stream{Sender: partner.Public(), Recipient: mail.AddressOf(firm.Public())}}
	to, _ := secrecy.PublicOf(firm.Public())
	payload, err := secrecy.Encrypt([]byte(secrecy.Mark), random, to, secrecy.Info(n, m.Stream, m.After), []byte("hello"))
	if m.Payload = payload; err != nil {
		t.Fatal(err)
	}
	return m
}

func TestACopiedKeyGetsNoSecretOfTheOriginal(t *testing.T) {
	n, own := chaintest.New(chaintest.Config{Seats: 1}).Network, secrecy.PrivateOf(firm)
	old := letter(t, n, quorum.Hash{1})
	moved, cut := *old, *old
	moved.Stream.Sender, cut.Payload = laptop.Public(), slices.Clone(old.Payload[:secrecy.Overhead])
	for m, opens := range map[*mail.Message]bool{old: true, &moved: false, &cut: false} {
		secret, needed := own.Share(n, m)
		if _, opened := secret.Open(n, firm.Public(), old); !needed || opened != opens || secret.IsVoid() == opens {
			t.Errorf("the secret for %d bytes from %v opens the original: %t", len(m.Payload), m.Stream.Sender, opened)
		}
	}
}

func TestAFalseUnlockOpensNothing(t *testing.T) {
	n := chaintest.New(chaintest.Config{Seats: 1}).Network
	list, err := secrecy.NewList(n, firm, nil, 1, []mail.KeyedDevice{{Key: laptop.Public(), Since: 1}}, 0)
	if err != nil {
		t.Fatal(err)
	}
	ring, sound := secrecy.Ring{}, letter(t, n, quorum.Hash{1})
	ring.Take(laptop, list)
	key, _ := secrecy.Encapsulated(sound.Payload)
	for value, taken := range map[quorum.Hash]bool{{1}: true, {2}: false} {
		unlock := secrecy.Unlock{Stream: sound.Stream, Last: 1, Secrets: []secrecy.Secret{{Encapsulated: key, Value: value}}}
		m := &mail.Message{Stream: sound.Stream.Unlocking([8]byte{1})}
		if m.Payload, err = unlock.Payload(n, partner, list.Lock, m.Stream, m.After); err != nil {
			t.Fatal(err)
		}
		if got := ring.Open(n, m) != nil; got != taken {
			t.Errorf("an unlock with the secret %v is taken: %t", value, got)
		}
	}
}
