package stream

import (
	"errors"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestVettingLetsNoWrongSignatureThrough(t *testing.T) {
	n := network()
	n.Scheme = quorum.Ed25519()
	for name, spoiltBefore := range map[string]bool{"in the batch": true, "swapped in afterwards": false} {
		t.Run(name, func(t *testing.T) {
			l, good, bad := Open(n, kv.NewMemory()), write(n, 1, "abc"), write(n, 2, "abc")
			spoil := func() { bad.messages[1].Signature = bad.messages[2].Signature }
			if spoiltBefore {
				spoil()
			}
			l.Signatures.Vet(good.update(mail.Outbox, 0, 3), bad.update(mail.Outbox, 0, 3))
			if vetted := len(l.Signatures.vetted) == 6; vetted == spoiltBefore {
				t.Errorf("%d signatures were vetted", len(l.Signatures.vetted))
			}
			spoil()
			if e, err := l.Apply(good.update(mail.Outbox, 0, 3), mail.Position{}); err != nil || e.Head != good.at[3] {
				t.Errorf("the good stream reached %d: %v", e.Head.Number, err)
			}
			if e, err := l.Apply(bad.update(mail.Outbox, 0, 3), mail.Position{}); !errors.Is(err, mail.ErrSignature) || e.Head != bad.at[1] {
				t.Errorf("the spoilt stream reached %d: %v", e.Head.Number, err)
			}
		})
	}
}

func TestVettingDoesNotCoverAMessageThatHasChanged(t *testing.T) {
	n := network()
	for name, change := range map[string]func(*mail.Message){
		"payload":   func(m *mail.Message) { m.Payload = []byte("z") },
		"place":     func(m *mail.Message) { m.After.Number++ },
		"recipient": func(m *mail.Message) { m.Stream.Recipient[0]++ },
	} {
		l, u := Open(n, kv.NewMemory()), write(n, 1, "a").update(mail.Outbox, 0, 1)
		l.Signatures.Vet(u)
		change(&u.Messages[0])
		if _, err := l.Signatures.Check(&u.Messages[0]); !errors.Is(err, mail.ErrSignature) {
			t.Errorf("another %s: %v", name, err)
		}
	}
}
