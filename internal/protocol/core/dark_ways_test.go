package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Sections 001 and 010 are down, so no routed question passes between 000 and 011. The anchor is a neighbour of both.
func TestStoppedSectionsKeepNoNewKeyFromHealthyOnes(t *testing.T) {
	t.Parallel()
	for name, listed := range map[string]bool{"MembersKnown": true, "MembersUnknown": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mailPastStoppedSections(t, listed)
		})
	}
}

func mailPastStoppedSections(t *testing.T, listed bool) {
	w := newStaleTree(t, []string{"1", "000", "001", "010", "011"})
	source, sender := w.nodes[seats+1], identityIn("000")
	name := mail.Stream{Sender: sender.Public(), Recipient: mail.AddressOf(identityIn("011").Public())}
	s := writer{net: w.Network, secret: sender, stream: name}
	send := func(what string) {
		id := w.call(source, call.Send{Messages: s.write(1, 1)})
		w.run(30 * time.Second)
		w.must(what, w.outcome(id))
	}
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !listed || !relayed(m) }
	send("the first letter") // the source looks up the members only if the parcel is lost
	w.pass = nil
	stop(w.nodes[2*seats : 4*seats])
	for range 2 {
		w.run(w.Params.Renewal + time.Minute)
		send("a letter under new keys")
		w.provesWell(source, w.status(w.nodes[4*seats]).Ref.Prefix)
	}
}
