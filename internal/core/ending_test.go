package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/mail"
)

// A section that absorbs its sibling keeps its own table. That may still admit a key under which the sibling has recorded streams, and then forgotten them.
func TestAnInboxTakesNoOldStreamUnderAnOldKey(t *testing.T) {
	t.Parallel()
	w, stale, _ := staleNetwork(t, 4)
	old, destination := w.genesis.Sections[0].Former(), w.reopen(stale[0])
	for closed, want := range map[time.Duration]error{time.Hour: nil, 4 * time.Hour: chain.ErrRetired} {
		s := w.writer(0)
		s.stream.Closes = mail.Seconds(w.now.Add(-closed))
		s.write(1, 1)
		a := &mail.Attestation{Claim: mail.Claim{Stream: s.stream, Position: s.at}, Key: old.Ref(w.Network)}
		a.Certificate = w.certify(w.genesis.Secrets(old), a.Digest(w.Network))
		if err := destination.Admits(a); !errors.Is(err, want) {
			t.Errorf("for a stream that closed %v ago the verdict is %v", closed, err)
		}
	}
}
