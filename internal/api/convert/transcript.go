package convert

import (
	"crypto/sha256"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/api/pb"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Three answers are one member's bare word: a refusal of messages, where a stream has ended, and that a reader has caught up. A client believes them
// from enough members, and a forwarder speaks for all. So in a forwarded call the member signs them, with all that led to them.
// It signs where a stream has ended in a direct call too.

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
	return n.Digest("refused", &sendTranscript(request).sum, wire.Func(func(c *wire.Coder) { c.Uint(new(uint64(reason))) }))
}

// EndedDigest is what a member signs to say where the stream of a Send has ended.
func EndedDigest(n *chain.Network, request *pb.SendRequest, ended *pb.Ended) quorum.Hash {
	t := sendTranscript(request)
	t.add(ended.GetEnding())
	return n.Digest("ended", &t.sum)
}

func sendTranscript(request *pb.SendRequest) *Transcript {
	t := new(Transcript)
	t.add(request.GetKnown())
	t.add(request.GetMessages()...)
	return t
}

// NewTranscript starts the transcript of a Read.
func NewTranscript(request *pb.ReadRequest) *Transcript {
	t := new(Transcript)
	t.add(request.GetPass(), request.GetSeen(), request.GetDevice())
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
