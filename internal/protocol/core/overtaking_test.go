package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A client's mail is accepted, and its recipient is cut off. Another open client of the identity then opens a stream,
// at a member that lies, and so does not refuse that.
func TestALiarHasNoNewStreamCertifiedAheadOfAcceptedMail(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	near := w.nodes[:seats]
	isNear := func(key quorum.PublicKey) bool {
		return slices.ContainsFunc(near, func(n *node) bool { return n.Key == key })
	}
	ranked := func(s *writer) []mail.Message {
		messages := s.write(1, 1)
		messages[0].SetRank(w.Network, s.secret, mail.RankAt(w.now))
		return messages
	}
	earlier, later := w.writer(1), w.writer(2)
	certifiedEarly := false
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if accepted, ok := m.(*peer.Accepted); ok && accepted.Attestation.Stream == later.stream {
			certifiedEarly = true
		}
		return isNear(from.Key) == isNear(to)
	}
	first := w.call(near[0], call.Send{Messages: ranked(&earlier)})
	w.run(15 * time.Second)
	if !slices.ContainsFunc(w.events[first], func(event call.Event) bool {
		accepted, ok := event.(call.Accepted)
		return ok && accepted.Attestation.Kept
	}) {
		t.Fatal("the earlier message is not accepted")
	}
	opening := ranked(&later)
	item := peer.Item{Update: stream.Update{Stream: later.stream, Messages: opening}, Position: later.at}
	if votes := w.votesAmong(near, item); votes > 0 {
		t.Errorf("%d members vote for the new stream", votes)
	}
	second := w.call(near[1], call.Send{Messages: opening})
	if w.run(30 * time.Second); certifiedEarly || has[call.Accepted](w, second) {
		t.Error("the members that the liar gave the new stream have had it certified")
	}
	w.pass = nil
	w.run(30 * time.Second)
	w.must("the earlier message", w.outcome(first))
	w.must("the later message", w.try(opening))
}
