package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// Rounds from before a split come when the member has let go of the other half, which it does only once under each key.
func TestALateRoundBringsBackNoMailOfTheOtherHalf(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim, late := w.nodes[seats], w.nodes[seats+1]
	var before chain.Ref
	for i := 0; w.status(victim).Key.Prefix.Len() < 2; i++ {
		before = w.status(victim).Ref
		w.startUnder(w.add(address.Address{}), address.Address{byte(2+i%2) << 6}.Prefix(2))
		w.run(15 * time.Second)
	}
	w.run(90 * time.Second) // it sheds after one minute, and the old key counts for two
	for _, quarter := range []byte{2, 3} {
		sender := identityUnder(address.Address{quarter << 6}.Prefix(2))
		s := w.writer(0)
		s.secret, s.stream.Sender = sender, sender.Public()
		item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
		w.tell(victim, late.Key, &peer.Propose{Key: before, Items: []peer.Item{item}})
		own := w.status(victim).Ref.Prefix.Contains(s.stream.Owner(mail.Outbox))
		if taken := !w.box(victim, mail.Outbox, &s).Empty(); taken != own {
			t.Errorf("the mail is its own half's: %v, and it takes it: %v", own, taken)
		}
	}
}
