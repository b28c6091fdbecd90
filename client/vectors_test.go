package client

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Encryption may be random, so these vectors were written once, and are only ever checked.
func TestVectors(t *testing.T) {
	var vectors struct {
		Network    quorum.Hash `json:"network_id"`
		Identities []struct {
			Seed             quorum.Hash
			Identity, X25519 string
		}
		NotIdentities []string `json:"not_identities"`
		Parts         []struct {
			About, Plaintext, Name string
			Size                   int64
			Index                  int
		}
		Messages []struct {
			About, Message, Info, Plaintext string
			Encrypted                       bool
		}
	}
	file, err := os.ReadFile("../testdata/vectors/client.json")
	if err != nil || json.Unmarshal(file, &vectors) != nil || len(vectors.Messages) == 0 {
		t.Fatalf("the vectors cannot be read: %v", err)
	}
	for _, v := range vectors.Identities {
		id := IdentityOf(quorum.NewSecret(v.Seed))
		parsed, err := ParseIdentity(" " + strings.ToUpper(v.Identity) + "\n")
		key, _ := secrecy.PublicOf(quorum.PublicKey(id))
		if id.String() != v.Identity || err != nil || parsed != id || hex.EncodeToString(key[:]) != v.X25519 {
			t.Errorf("%s: got %v, %v, %x, %v", v.Identity, id, parsed, key, err)
		}
	}
	for _, text := range vectors.NotIdentities {
		if _, err := ParseIdentity(text); err == nil {
			t.Errorf("%q was taken for an identity", text)
		}
	}
	for _, v := range vectors.Parts {
		plaintext, _ := hex.DecodeString(v.Plaintext)
		p, ok := mail.ParsePart(plaintext)
		if same := p.Envelope.Name == v.Name && p.Envelope.Size == v.Size && p.Index == v.Index; ok != (v.Name != "") || ok && !same {
			t.Errorf("%s: got %+v, %v", v.About, p, ok)
		}
	}
	n := &chain.Network{Domain: quorum.Domain{ID: vectors.Network}}
	alice := secrecy.PrivateOf(quorum.NewSecret(vectors.Identities[0].Seed))
	bob := secrecy.PrivateOf(quorum.NewSecret(vectors.Identities[1].Seed))
	for _, v := range vectors.Messages {
		var m mail.Message
		encoded, _ := hex.DecodeString(v.Message)
		if err := wire.Decode(encoded, &m); err != nil {
			t.Fatal(err)
		}
		plaintext, encrypted := bob.Open(n, &m)
		if encrypted != v.Encrypted || hex.EncodeToString(plaintext) != v.Plaintext || hex.EncodeToString(secrecy.Info(n, m.Stream, m.After)) != v.Info {
			t.Errorf("%s: got %q, encrypted %v", v.About, plaintext, encrypted)
		}
		if _, opened := alice.Open(n, &m); opened {
			t.Errorf("%s: another key opened it", v.About)
		}
	}
}
