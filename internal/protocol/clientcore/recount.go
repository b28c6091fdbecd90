package clientcore

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A client may be an old copy of itself, on disk or in memory, and then its stream has messages of which it knows nothing.
// Once it suspects that, it asks for a recount, which proves what was delivered at each number from its first pending one on.
// Its messages that are there have their receipts. Those whose numbers others have taken can never arrive, and move to a fresh stream.

// recount is what a receipt shows of a stream after some position.
type recount struct {
	after     mail.Position
	contents  []quorum.Hash
	positions []mail.Position
}

// leadsTo works out the positions, and reports whether the last is an attestation's.
func (r *recount) leadsTo(n *chain.Network, a *mail.Attestation) bool {
	at := r.after
	for _, content := range r.contents[:min(len(r.contents), mail.Window)] {
		at = at.Next(n, a.Stream, content)
		r.positions = append(r.positions, at)
	}
	return at == a.Position && len(r.contents) <= mail.Window
}

// doubt has the stream ask for a recount from now on.
func (s *Stream) doubt() {
	if !s.doubted {
		s.doubted = true
		s.restart()
	}
}

// conflict says why no member gives a recount. Members sign the same refusal for a stream that they have closed.
func (s *Stream) conflict() error {
	if n := s.m.network; s.name.Before(mail.OldestKept(n, s.m.now.Add(n.Params.Skew))) {
		return mail.ErrClosed
	}
	return mail.ErrConflict
}

// restart ends the stream's calls, whose answers would be to another question.
func (s *Stream) restart() {
	s.m.sender.stop(s)
	s.m.sender.changed(s)
}

// arrived counts the first queued messages that the recount has in their places. It must reach beyond delivered.
func (r *recount) arrived(delivered uint64, queue []queued) (count int) {
	positions := r.positions[delivered-r.after.Number:]
	for count < min(len(queue), len(positions)) && queue[count].Position == positions[count] {
		count++
	}
	return count
}

// recounted takes in a verified receipt for a position that is not the stream's own.
func (s *Stream) recounted(v *verified) {
	a, skipped := &v.answer.Attestation, s.delivered.Number-v.recount.after.Number
	if arrived := v.recount.arrived(s.delivered.Number, s.queue); arrived > 0 {
		s.goOnAfter(arrived)
		s.m.report(Delivered{s, a, v.key.Key, v.answer.Path, v.spent, v.recount.contents[skipped:][arrived:], v.locked})
	}
	if len(s.queue) == 0 && s.midFile() {
		return
	}
	// A restored message cannot be written again. Nor can it be called lost, since the client that saved it may have moved it.
	if len(s.queue) == 0 || slices.ContainsFunc(s.queue, func(q queued) bool { return q.rewrite == nil }) {
		s.abandon(mail.ErrConflict)
		return
	}
	s.move()
}

// move gives the stream a new name, and its messages new places there. Each keeps its count.
// The name comes from the first of them, so two copies that both move it sign the same again, and it arrives once.
func (s *Stream) move() {
	m, displaced, held := s.m, s.queue, s.held
	m.sender.stop(s)
	m.save(s.identity, s.headKey(), nil)
	s.name.Nonce = mail.Dated([8]byte(displaced[0].Position.Hash[:]), s.name.Epoch())
	s.base, s.delivered, s.queue, s.bytes = s.base+s.delivered.Number, mail.Position{}, nil, 0
	s.accepted, s.kept, s.shown, s.refusal, s.doubted, s.ordering = 0, 0, 0, nil, false, ordering{ordered: true, unranked: true}
	for _, q := range displaced {
		s.submit(q.rewrite(s.name, s.Tail()), q.rewrite)
	}
	s.held = held
}
