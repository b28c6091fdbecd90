package convert

import (
	"crypto/sha256"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/api/pb"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Two answers are one member's bare word: a refusal of messages, and that a reader has caught up. A client believes them
// from enough members, and a forwarder speaks for all. So in a forwarded call the member signs them, with all that led to them.

// Transcript is a running hash of the fields of a call.
type Transcript struct{ sum quorum.Hash }

func (t *Transcript) add(fields ...[]byte) {
	for _, field := range fields {
		h := sha256.New()
		h.Write(t.sum[:])
		h.Write(field)
		h.Sum(t.sum[:0])
	}
}

// RefusalDigest is what a member signs to refuse a Send.
func RefusalDigest(n *chain.Network, request *pb.SendRequest, reason pb.Reason) quorum.Hash {
	var t Transcript
	t.add(request.GetKnown())
	t.add(request.GetMessages()...)
	return n.Digest("refused", &t.sum, wire.Func(func(c *wire.Coder) { c.Uint(new(uint64(reason))) }))
}

// NewTranscript starts the transcript of a Read.
func NewTranscript(request *pb.ReadRequest) *Transcript {
	t := new(Transcript)
	t.add(request.GetPass(), request.GetSeen())
	return t
}

// Add takes the next response. If that says that the reader has caught up, it returns what the member signs.
// Such a response has no mail, and a reader takes none from one with holders. So neither can hide any.
func (t *Transcript) Add(n *chain.Network, response *pb.ReadResponse) (digest quorum.Hash, caughtUp bool) {
	switch {
	case response.GetCaughtUp():
		t.add(response.GetServing())
		return n.Digest("caught-up", &t.sum), true
	case len(response.GetHolders()) == 0:
		for _, run := range response.GetRuns() {
			t.add(run.GetMessages()...)
		}
	}
	return digest, false
}
