package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
)

// The member tells nobody of the read, and only fetches the statement without which its reader would go elsewhere.
func TestAMemberCannotHideItsReader(t *testing.T) {
	t.Parallel()
	w, erin := cramped(t, smallDisk), application("erin", 3)
	abandoned := w.from(application("sender", 0), application("nobody", 3), "")
	for range 38 {
		w.must("abandoned mail", w.try(abandoned.write(1, mail.MaxPayload)))
	}
	for range 29 {
		w.run(time.Hour)
	}
	w.must("the letter whose receipt warns the source", w.try(abandoned.write(1, 100)))
	letter := w.from(application("newcomer", 0), erin, "").write(1, 100)
	if err := w.try(letter); !errors.Is(err, mail.ErrNotRead) {
		t.Fatalf("before any read, a letter gets: %v", err)
	}
	asked := &peer.AskStatement{Subscriptions: []mail.Subscription{{Recipient: mail.AddressOf(erin.Public())}}}
	w.send(w.nodes[seats].Key, w.nodes[seats+1].Key, asked)
	w.run(5 * time.Second)
	w.must("once another member has made a statement", w.try(letter))
}
