package stream

import (
	"bytes"
	"slices"

	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// vetted is a message as it was when its signature was found good.
type vetted struct {
	mail.Message
	position mail.Position
}

// Vet checks the senders' signatures of all that is new in some updates, at
// once, which takes half the work. It only saves Check the trouble: if one is
// wrong, Check finds out which.
func (l *Ledger) Vet(updates ...*Update) { l.VetWith(nil, updates...) }

// VetWith is Vet with other signatures in the same batch, and reports whether all were good.
func (l *Ledger) VetWith(others []quorum.Signed, updates ...*Update) bool {
	var batch []quorum.Signed
	known := 0
	var messages []*mail.Message
	var positions []mail.Position
	var asides []quorum.Signed // of Tops and acknowledgements
	for _, u := range updates {
		if signed, ok := l.aside(u); ok && len(asides) < MaxRun && !l.vettedAsides[signed] {
			asides = append(asides, signed)
		}
		if len(u.Messages) == 0 {
			continue
		}
		head := l.Get(u.Box, u.Stream).Head.Number
		for i := range u.Messages {
			if m := &u.Messages[i]; l.vetted[m] != nil {
				known++
			} else if m.Number() > head && len(m.Payload) <= mail.MaxPayload && len(batch) < MaxRun {
				position := m.Position(l.net)
				batch = append(batch, quorum.Signed{Key: m.Stream.Sender, Digest: m.Signs(l.net, position), Signature: m.Signature})
				messages, positions = append(messages, m), append(positions, position)
			}
		}
	}
	if !l.net.AllSigned(slices.Concat(batch, asides, others)) {
		return false
	}
	if len(asides) > 0 {
		l.vettedAsides = make(map[quorum.Signed]bool, len(asides))
	}
	for _, signed := range asides {
		l.vettedAsides[signed] = true
	}
	if len(batch) > 0 && known == 0 { // else it is still at the frame that it vetted last
		l.vetted = make(map[*mail.Message]*vetted, len(batch))
	}
	for i, m := range messages {
		l.vetted[m] = &vetted{*m, positions[i]}
	}
	return true
}

// aside returns the signature that an update needs beside its messages' and its attestation's, if that is just one.
func (l *Ledger) aside(u *Update) (signed quorum.Signed, ok bool) {
	switch {
	case u.Top.Rank > 0 && !l.Get(u.Box, u.Stream).Top.Covers(u.Top):
		return u.Top.By(l.net, u.Stream.Sender), true
	case u.Ack != nil && u.Ack.Position.Number > l.Get(u.Box, u.Stream).Released.Number:
		return u.Ack.Sole(l.net)
	}
	return signed, false
}

func (l *Ledger) topSigned(u *Update) bool { return l.TopSigned(u.Stream, u.Top) }

// TopSigned reports whether a stream's top rank is its sender's.
func (l *Ledger) TopSigned(stream mail.Stream, top mail.SignedRank) bool {
	return l.vettedAsides[top.By(l.net, stream.Sender)] || top.SignedBy(l.net, stream.Sender)
}

// checkAck is Ack.Check, but for one that the last Vet found good.
func (l *Ledger) checkAck(ack *mail.Ack) error {
	if signed, ok := ack.Sole(l.net); ok && l.vettedAsides[signed] {
		return nil
	}
	return ack.Check(l.net)
}

// Check is Message.Check, but for a message that the last Vet found good.
func (l *Ledger) Check(m *mail.Message) (mail.Position, error) {
	if v := l.vetted[m]; v != nil && v.Stream == m.Stream && v.After == m.After && v.Rank == m.Rank && v.Signature == m.Signature && bytes.Equal(v.Payload, m.Payload) {
		return v.position, nil
	}
	return m.Check(l.net)
}
