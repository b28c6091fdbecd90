package client_test

import (
	"crypto/subtle"
	"slices"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/mail"
)

func (n *node) takeAcks(acks []mail.Ack) {
	for _, ack := range acks {
		b := n.boxes[ack.Stream]
		if b != nil && slices.Contains(b.positions, ack.Position) && ack.Check(n.Network()) == nil && (b.ack == nil || ack.Position.Number > b.ack.Position.Number) {
			b.ack = &ack
		}
	}
}

// marks passes nothing on, so its signature will not do for another member.
func (n *node) marks(r call.Marks) call.Event {
	if !n.serves(mail.AddressOf(r.Asker)) {
		return call.Refused{Reason: mail.ErrElsewhere}
	}
	var answer call.Marked
	if n.takeAcks(r.Acks); r.Box == mail.Inbox {
		answer.Acknowledged = make([]call.Number, len(r.Streams))
		for i, s := range r.Streams {
			if b := n.boxes[s]; b != nil && b.ack != nil {
				answer.Acknowledged[i] = call.Number(b.ack.Position.Number)
			}
		}
		return n.signMarks(r, answer)
	}
	asked, past := r.Streams[0], &answer.Past
	for s, b := range n.boxes {
		if s.Sender != asked.Sender || s.Recipient != asked.Recipient {
			continue
		}
		if b.delivered > 0 {
			subtle.XORBytes(past.Sum[:], past.Sum[:], s.Nonce[:])
			past.Count, past.Own = past.Count+1, past.Own || s == asked
		}
		if b.delivered < len(b.messages) && (s != asked || b.delivered == 0) {
			answer.Pending = append(answer.Pending, call.Span{Nonce: s.Nonce, Released: uint64(b.delivered), Head: uint64(len(b.messages))})
		}
	}
	return n.signMarks(r, answer)
}

func (n *node) signMarks(r call.Marks, answer call.Marked) call.Marked {
	own, _ := n.seat()
	answer.Serving = own.Ref
	for _, m := range n.chain.Census(own).Members {
		if m.API == n.url {
			answer.Signature = n.Network().Sign(n.chain.Secret(m.Key), answer.Digest(n.Network(), r.Digest(n.Network())))
		}
	}
	return answer
}
