package relay

import (
	"crypto/sha256"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// A relay cannot tell a good answer from a bad one, and it can pass on only so
// many. So one liar on the way back could crowd out all the honest answers.
// The widest packets are therefore guarded: an answer must be signed by a
// member of a key that a trail confirms, and each member gets one. The trail
// costs more than the answer, so each relay passes it on only once.

// Answer sends a message back. If subject is set, relays gather a trail for that key.
func (a *Arrival) Answer(m peer.Message, subject *chain.Ref) {
	r := a.relay
	answer := &peer.Answer{Packet: a.flight.id, Cargo: peer.Cargo{Body: peer.Encode(m)}, Subject: subject}
	if own := *r.atlas.Own(); a.flight.guarded {
		answer.Subject = &own.Ref
		answer.Author = &peer.Author{Node: r.env.Self.Key, Signature: r.env.Sign(r.digest(answer)), Key: own.Key}
	}
	r.back(a.flight, answer)
}

// digest is what makes two answers the same, and what an author signs.
func (r *Relay) digest(answer *peer.Answer) quorum.Hash {
	body := quorum.Hash(sha256.Sum256(answer.Body))
	return r.env.Net.Digest("answer", &answer.Packet, &body, wire.Func(func(c *wire.Coder) { wire.Optional(c, &answer.Subject) }))
}

// Answer takes an answer from a peer.
func (r *Relay) Answer(from quorum.PublicKey, answer *peer.Answer) {
	f, ok := r.flights[answer.Packet]
	if !ok {
		return
	}
	i := slices.IndexFunc(f.next, func(hop nextHop) bool { return hop.node == from })
	if i < 0 || f.next[i].answers == maxAnswers {
		return
	}
	f.next[i].answers++
	if !f.guarded {
		answer.Author = nil // so that whoever gets an answer with one may rely on it
	}
	if f.wide && !r.admit(f, answer) {
		return
	}
	r.vouched(answer, f.origin != nil, func() { r.back(f, answer) })
}

// admit reports whether an answer to a wide packet is new and worth passing on.
// Copies are dropped, so a spoilt one must not get to be the first.
func (r *Relay) admit(f *flight, answer *peer.Answer) bool {
	digest := r.digest(answer)
	if slices.Contains(f.passed, digest) {
		return false
	}
	if !f.guarded {
		if !r.sound(answer) {
			return false
		}
	} else if !r.authentic(f, answer, digest) {
		return false
	}
	f.passed = append(f.passed, digest)
	return true
}

// source is a key of the section that a guarded packet is for.
type source struct {
	chain.Trusted
	trail []chain.Vouch
	shown bool // the key and its trail have been sent back
}

func (f *flight) source(ref *chain.Ref) *source {
	if i := slices.IndexFunc(f.sources, func(s *source) bool { return s.Ref == *ref }); i >= 0 {
		return f.sources[i]
	}
	return nil
}

// authentic reports whether an answer is the first from some member of the
// packet's destination. If so, it gives the answer the key and the trail that show it.
func (r *Relay) authentic(f *flight, answer *peer.Answer, digest quorum.Hash) bool {
	author, subject := answer.Author, answer.Subject
	if author == nil || subject == nil || slices.Contains(f.authors, author.Node) {
		return false
	}
	s := f.source(subject)
	if s == nil {
		if author.Key == nil || author.Key.Ref(r.env.Net) != *subject || !subject.Prefix.Contains(f.to) ||
			!r.sound(answer) || (len(answer.Trail) == 0 && !r.atlas.Counts(*subject)) {
			return false
		}
		s = &source{Trusted: chain.Trusted{Key: author.Key, Ref: *subject}, trail: slices.Clip(answer.Trail)}
		f.sources = append(f.sources, s)
	}
	if !s.Roster.Has(author.Node) || !r.env.Net.Signed(author.Node, digest, author.Signature) {
		return false
	}
	f.authors, author.Key, answer.Trail = append(f.authors, author.Node), s.Key, s.trail
	return true
}

// sound reports whether an answer has the trail that it should have by now. It cuts
// off whatever follows that, which would mislead the next relay.
func (r *Relay) sound(answer *peer.Answer) bool {
	if own, subject := r.atlas.Own().Prefix, answer.Subject; subject == nil || own.Overlaps(subject.Prefix) || own.Neighbours(subject.Prefix) {
		answer.Trail = nil
		return true
	}
	for n := range answer.Trail {
		if err := r.atlas.CheckTrail(r.env.Now, *answer.Subject, answer.Trail[:n+1]); !atlas.Missing(err) {
			answer.Trail = answer.Trail[:n+1]
			return err == nil
		}
	}
	return false
}

func (r *Relay) back(f *flight, answer *peer.Answer) {
	origin := f.origin
	if answer.Author != nil && origin == nil {
		if s := f.source(answer.Subject); s != nil && s.shown {
			answer.Author.Key, answer.Trail = nil, nil
		} else if s != nil {
			s.shown = true
		}
	}
	for _, node := range f.upstream {
		r.env.Send(chain.Contact{Key: node}, answer)
	}
	if !f.wide {
		f.origin, f.next = nil, nil // it takes one answer, and stays to stop copies of the packet
	} else if origin == nil && r.kept+answer.Size() <= maxKept && r.flights[f.id] == f {
		f.answers, r.kept = append(f.answers, answer), r.kept+answer.Size()
	}
	if origin != nil {
		origin(answer)
	}
}
