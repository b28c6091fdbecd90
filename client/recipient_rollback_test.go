package client_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// givingUp answers each Send of a stream with the word of so many of the recipient's members that its second message is lost.
func (w *world) givingUp(stream mail.Stream, signers int) conduct {
	claim := mail.Claim{Box: mail.Inbox, Stream: stream, Position: mail.LostPosition(2)}
	word := w.attest(w.chain.Head(stream.Recipient), signers, claim)
	return func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
		if send, ok := request.(call.Send); ok && send.Messages[0].Stream == stream {
			emit(call.Delivered{Attestation: word})
			return
		}
		honest(request, emit)
	}
}

func TestARecipientsSectionGivesAStreamUp(t *testing.T) {
	// The client has receipts for three messages. Members then show a word that lacks so many of a quorum.
	sender := func(w *world, told *reports, lacking int) *client.Client {
		c := w.connected(client.Config{Secret: alice(), RolledBack: told.add})
		w.send(c, "1")
		w.send(c, "2")
		stream := w.delivered(w.send(c, "3"), time.Minute).Receipt.Attestation.Stream
		members := w.members(alice())
		if lacking > 0 {
			members = members[:2]
		}
		for _, m := range members {
			w.do(func() { m.conduct = w.givingUp(stream, w.chain.Head(stream.Recipient).Roster.Quorum()-lacking) })
		}
		return c
	}
	t.Run("ByAQuorum", func(t *testing.T) {
		inWorld(t, func(w *world) {
			var told reports
			c := sender(w, &told, 0)
			w.isInDoubt(w.send(c, "4"))
			w.arrives(w.send(c, "5"))
			told.expect(w, "the recipient's section has been rolled back: messages 2 to 3")
		})
	})
	t.Run("ByFewer", func(t *testing.T) {
		inWorld(t, func(w *world) {
			var told reports
			w.arrives(w.send(sender(w, &told, 1), "4"))
			told.expect(w)
		})
	})
}
