package transport

import (
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"testing"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Anybody can finish a handshake for a key of small order, and the protocol uses one of them to mean nobody.
func TestAPeerWithAKeyOfSmallOrderIsRefused(t *testing.T) {
	id := new(Identity)
	name := pkix.Name{CommonName: fmt.Sprintf("lanternet/%d/%v", wire.Version, id.network)}
	for key, sound := range map[quorum.PublicKey]bool{{}: false, {1}: false, quorum.GenerateSecret().Public(): true} {
		if _, err := id.recognise(&x509.Certificate{Subject: name, PublicKey: ed25519.PublicKey(key[:])}, nil); (err == nil) != sound {
			t.Errorf("key %.8s: %v", key, err)
		}
	}
}
