package client

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestAnOpeningShowsOneContentToOneRecipient(t *testing.T) {
	n, alice, bob := &chain.Network{}, quorum.GenerateSecret(), quorum.GenerateSecret()
	to, content := IdentityOf(bob), []byte("I owe you 10")
	stream, after := mail.Stream{Sender: alice.Public(), Recipient: to.Address()}, mail.Position{Number: 7, Hash: quorum.Hash{7}}
	sealed, err := seal(n, alice, to, stream, after, content)
	if err != nil {
		t.Fatal(err)
	}
	key := secrecy.PrivateOf(bob)
	if opened, _ := key.Open(n, &mail.Message{Stream: stream, After: after, Payload: sealed}); !bytes.Equal(opened, content) {
		t.Fatalf("the recipient reads %q", opened)
	}
	unreadable, _ := seal(n, alice, IdentityOf(alice), stream, after, content)
	for name, c := range map[string]struct {
		payload, claimed []byte
		to               Identity
		sound            bool
	}{
		"encrypted":                {sealed, content, to, true},
		"raw":                      {content, content, to, true},
		"other content":            {sealed, []byte("I owe you 11"), to, false},
		"other raw content":        {content, []byte("I owe you 11"), to, false},
		"another recipient":        {content, content, IdentityOf(alice), false},
		"encrypted to another key": {unreadable, content, to, false},
	} {
		m := &mail.Message{Stream: stream, After: after, Payload: c.payload}
		d := Dossier{Receipt: &mail.Receipt{Message: m.Position(n)}, Opening: NewOpening(n, alice, m, content)}
		d.Receipt.Attestation.Stream = stream
		if err := d.Shows(n, c.to, c.claimed); (err == nil) != c.sound || (err != nil && !errors.Is(err, chain.ErrInvalid)) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestNoTwoMessagesShareAnEphemeralKey(t *testing.T) {
	alice, seeds := quorum.GenerateSecret(), map[quorum.Hash]bool{}
	for _, sender := range []*quorum.Secret{alice, quorum.GenerateSecret()} {
		for number := range uint64(2) {
			for _, content := range []string{"yes", "no"} {
				seeds[sealSeed(sender, secrecy.Info(&chain.Network{}, mail.Stream{}, mail.Position{Number: number}), []byte(content))] = true
			}
		}
	}
	if len(seeds) != 8 {
		t.Errorf("8 messages have %d seeds", len(seeds))
	}
}

// With the ephemeral key a node could work out the key stream, by encrypting zeros, and take it off what it stored.
func TestAnOpeningLetsNoNodeDecryptTheMessage(t *testing.T) {
	n, alice := &chain.Network{}, quorum.GenerateSecret()
	to, content := IdentityOf(quorum.GenerateSecret()), []byte("the safe opens with 1234")
	m := &mail.Message{Stream: mail.Stream{Sender: alice.Public(), Recipient: to.Address()}}
	m.Payload, _ = seal(n, alice, to, m.Stream, m.After, content)
	seed := *NewOpening(n, alice, m, content).Seed
	for _, with := range []func(quorum.Hash, Identity, []byte, []byte) ([]byte, error){encrypt, sealWith} {
		read, _ := with(seed, to, secrecy.Info(n, m.Stream, m.After), make([]byte, len(content)))
		for i := range read {
			read[i] ^= m.Payload[i]
		}
		if bytes.Contains(read, content) {
			t.Errorf("a node that stored the message reads %q", content)
		}
	}
}
