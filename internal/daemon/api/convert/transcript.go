package convert

import (
	"crypto/sha256"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Some answers are one member's bare word: a refusal of messages, that a reader has caught up, what a mailbox
// holds, and that acknowledgements were taken. A client believes them from enough members, and a forwarder or a router speaks for all.
// So the member signs them, with all that led to them.

// Transcript is a running hash of the fields of a call.
type Transcript struct {
	sum  quorum.Hash
	over bool // the reader has caught up, which a member says only once
}

func (t *Transcript) add(fields ...[]byte) {
	for _, field := range fields {
		h := sha256.New()
		h.Write(t.sum[:])
		h.Write(field)
		h.Sum(t.sum[:0])
	}
}

// WordDigest is what a member signs to stand by an answer, given the fields of the request and of the response.
func WordDigest(n *chain.Network, purpose quorum.Purpose, fields ...[]byte) quorum.Hash {
	t := new(Transcript)
	t.add(fields...)
	return n.Digest(purpose, &t.sum)
}

// ListedDigest is what a member signs for a page of a listing.
func ListedDigest(n *chain.Network, request *pb.ListRequest, response *pb.ListResponse) quorum.Hash {
	fields := [][]byte{request.GetPass(), request.GetAfter(), response.GetNext(), response.GetServing()}
	if request.GetDevices() {
		return WordDigest(n, "listed-devices", append(fields, response.GetBoxes()...)...)
	}
	return WordDigest(n, "listed", append(fields, response.GetBoxes()...)...)
}

// AcknowledgedDigest is what a member signs to say that it has taken acknowledgements, or that it lacks some of their mail.
func AcknowledgedDigest(n *chain.Network, request *pb.AcknowledgeRequest, response *pb.AcknowledgeResponse) quorum.Hash {
	if response.GetGap() {
		return WordDigest(n, "not-held", request.GetAcks()...)
	}
	return WordDigest(n, "acknowledged", request.GetAcks()...)
}

// RefusalDigest is what a member signs to refuse a Send.
func RefusalDigest(n *chain.Network, request *pb.SendRequest, reason pb.Reason) quorum.Hash {
	return n.Digest("refused", &sendTranscript(request).sum, wire.Func(func(c *wire.Coder) { c.Uint(new(uint64(reason))) }))
}

func sendTranscript(request *pb.SendRequest) *Transcript {
	t := new(Transcript)
	t.add(request.GetKnown())
	t.add(request.GetMessages()...)
	if request.GetRecount() {
		t.add([]byte("recount"))
	}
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
	case len(response.GetWithheld()) > 0:
		t.end(response)
		return n.Digest("withheld", &t.sum), true
	case response.GetCaughtUp():
		t.end(response)
		return n.Digest("caught-up", &t.sum), true
	case len(response.GetHolders()) == 0 && !t.over:
		for _, run := range response.GetRuns() {
			t.add(run.GetMessages()...)
		}
	}
	return digest, false
}

func (t *Transcript) end(response *pb.ReadResponse) {
	t.over = true
	t.add(response.GetServing())
	t.add(response.GetWithheld()...)
	if restored := response.GetRestored(); len(restored) > 0 {
		t.add(restored)
	}
}
