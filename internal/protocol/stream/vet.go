package stream

import (
	"bytes"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Signatures checks those of senders and recipients. It remembers the last batch that it has found good.
type Signatures struct {
	net     *chain.Network
	entries *entries

	vetted       map[*mail.Message]*vetted
	vettedAsides map[quorum.Signed]bool
}

// vetted is a message as it was when its signature was found good.
type vetted struct {
	mail.Message
	position mail.Position
}

// Vet checks the senders' signatures of all that is new in some updates, at
// once, which takes half the work. It only saves Check the trouble: if one is
// wrong, Check finds out which.
func (s *Signatures) Vet(updates ...*Update) { s.VetWith(nil, updates...) }

// VetWith is Vet with other signatures in the same batch, and reports whether all were good.
func (s *Signatures) VetWith(others []quorum.Signed, updates ...*Update) bool {
	var batch []quorum.Signed
	var granted mail.Grant // the latest in the batch
	known := 0
	var messages []*mail.Message
	var positions []mail.Position
	var asides []quorum.Signed // of Tops and acknowledgements
	for _, u := range updates {
		if signed, ok := s.aside(u); ok && len(asides) < MaxRun && !s.vettedAsides[signed] {
			asides = append(asides, signed)
		}
		if len(u.Messages) == 0 {
			continue
		}
		head := s.entries.get(u.Box, u.Stream).Head.Number
		for i := range u.Messages {
			if m := &u.Messages[i]; s.vetted[m] != nil {
				known++
			} else if m.Number() > head && vettable(m) && len(batch) < MaxRun {
				position := m.Position(s.net)
				batch = append(batch, quorum.Signed{Key: m.Stream.Signer(), Digest: m.Signs(s.net, position), Signature: m.Signature})
				if grant := m.Stream.Grant; !grant.IsZero() && grant != granted {
					batch, granted = append(batch, grant.Signature(s.net)), grant
				}
				messages, positions = append(messages, m), append(positions, position)
			}
		}
	}
	if !s.net.AllSigned(slices.Concat(batch, asides, others)) {
		return false
	}
	if len(asides) > 0 {
		s.vettedAsides = make(map[quorum.Signed]bool, len(asides))
	}
	for _, signed := range asides {
		s.vettedAsides[signed] = true
	}
	if len(batch) > 0 && known == 0 { // else it is still at the frame that it vetted last
		s.vetted = make(map[*mail.Message]*vetted, len(batch))
	}
	for i, m := range messages {
		s.vetted[m] = &vetted{*m, positions[i]}
	}
	return true
}

// vettable reports whether nothing but signatures could make Message.Check fail.
func vettable(m *mail.Message) bool {
	if m.Stream.IsPlain() {
		return len(m.Payload) <= mail.MaxPayload
	}
	fits := m.Stream.Grant.IsZero() || m.Stream.Grant.Terms().Device == m.Stream.Signer()
	return len(m.Payload) <= mail.MaxPayload && fits && (!m.Stream.Unlocks || m.Rank == 0)
}

// aside returns the signature that an update needs beside its messages' and its attestation's, if that is just one.
func (s *Signatures) aside(u *Update) (signed quorum.Signed, ok bool) {
	switch {
	case u.Top.Rank > 0 && !s.entries.get(u.Box, u.Stream).Top.Covers(u.Top):
		return u.Top.By(s.net, u.Stream.Sender), true
	case u.Ack != nil && u.Ack.Position.Number > s.entries.get(u.Box, u.Stream).Released.Number:
		return u.Ack.Sole(s.net)
	}
	return signed, false
}

// TopSigned reports whether a stream's top rank is its sender's.
func (s *Signatures) TopSigned(stream mail.Stream, top mail.SignedRank) bool {
	return s.vettedAsides[top.By(s.net, stream.Sender)] || top.SignedBy(s.net, stream.Sender)
}

// checkAck is Ack.Check, but for one that the last Vet found good.
func (s *Signatures) checkAck(ack *mail.Ack) error {
	if signed, ok := ack.Sole(s.net); ok && s.vettedAsides[signed] {
		return nil
	}
	return ack.Check(s.net)
}

// Check is Message.Check, but for a message that the last Vet found good.
func (s *Signatures) Check(m *mail.Message) (mail.Position, error) {
	if v := s.vetted[m]; v != nil && v.Stream == m.Stream && v.After == m.After && v.Rank == m.Rank && v.Signature == m.Signature && bytes.Equal(v.Payload, m.Payload) {
		return v.position, nil
	}
	return m.Check(s.net)
}
